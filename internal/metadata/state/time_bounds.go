package state

import (
	"bytes"
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

const (
	// The slots take 4 KiB, and grow up to 1 MiB while more than one PUT in putsPerFalsePositive reads needlessly.
	minTimeSlots         = 1 << 10
	maxTimeSlots         = 1 << 18
	putsPerFalsePositive = 32
	// timeScanStepRows is the number of records that one write scans while the bound is incomplete.
	timeScanStepRows = 64
)

// timeBounds holds upper bounds on the seconds of a shard's records, so that most PUTs need not read
// the record that they replace. A bound that is too high costs a read and never changes a result.
type timeBounds struct {
	// shardSecond covers every record before scanKey, or all of them if scanKey is empty. The scan finds
	// the records that commands without a gateway_time wrote. Both fields are in one local row.
	shardSecond int64
	scanKey     []byte
	isStored    bool

	// A record is covered by baseSecond, or else by both of the slots that its key hash selects.
	baseSecond int64
	slots      []uint32
	// falsePositiveScore rises by putsPerFalsePositive with each needless read, and falls by 1 with each PUT.
	falsePositiveScore int
}

func getTimeBoundsKey() []byte { return encodeLocalKey(counterPrefix, timeBoundCounter) }

func newTimeBounds() timeBounds { return timeBounds{scanKey: keys.GetObjectSpan().Start} }

func loadTimeBounds(reader localReader) (timeBounds, error) {
	value, found, err := reader.GetLocal(getTimeBoundsKey())
	if err != nil || !found {
		return newTimeBounds(), err
	}
	second, scanKey, err := metadata.DecodeNumbered(value)
	return timeBounds{shardSecond: int64(second), scanKey: scanKey, isStored: true, baseSecond: int64(second)}, err
}

func (b *timeBounds) store(batch journal.Batch) error {
	b.isStored = true
	return batch.SetLocal(getTimeBoundsKey(), metadata.EncodeNumbered(uint64(b.shardSecond), b.scanKey))
}

// reset discards the bounds. It leaves the rows of a replica with protocol version 1.
func (b *timeBounds) reset(batch journal.Batch) error {
	if !b.isStored {
		return nil
	}
	*b = newTimeBounds()
	return batch.DeleteLocal(getTimeBoundsKey())
}

func (b *timeBounds) advanceScan(batch journal.Batch) error {
	if len(b.scanKey) == 0 {
		return nil
	}
	span, rowCount := keys.Span{Start: b.scanKey}, 0
	b.scanKey = nil
	err := scanRows(batch, metadata.MainTable, span, func(key, value []byte) error {
		if rowCount++; rowCount > timeScanStepRows {
			b.scanKey = bytes.Clone(key)
			return errStopScan
		}
		if !failpoint.IsEnabled("time-bound-omits-old-records") {
			b.shardSecond = max(b.shardSecond, toSecond(decodeModifiedTime(value)))
		}
		return nil
	})
	if err != nil {
		return err
	}
	b.baseSecond = b.shardSecond
	return b.store(batch)
}

func (b *timeBounds) getSlots(keyHash uint64) (first, second *uint32) {
	if b.slots == nil {
		b.slots = make([]uint32, minTimeSlots)
	}
	mask := uint64(len(b.slots) - 1)
	return &b.slots[keyHash&mask], &b.slots[(keyHash>>32)&mask]
}

// toSlotValue preserves order, so a lower slot value implies an earlier second.
func toSlotValue(second int64) uint32 { return uint32(min(max(second, 0), math.MaxUint32)) }

// findPreviousTime returns the later of deletedTime and the time of the key's record. It may omit a
// record from an earlier second than the command.
func (b *timeBounds) findPreviousTime(reader journal.Reader, command *metadata.Command, keyHash uint64, deletedTime int64) (int64, error) {
	second := toSecond(command.GatewayTime)
	firstSlot, secondSlot := b.getSlots(keyHash)
	isInSlots := min(*firstSlot, *secondSlot) >= toSlotValue(second)
	b.falsePositiveScore = max(b.falsePositiveScore-1, 0)
	if !isInSlots && len(b.scanKey) == 0 && b.baseSecond < second {
		return deletedTime, nil
	}
	recordTime, err := readModifiedTime(reader, command.Key)
	previousTime := max(recordTime, deletedTime)
	if isInSlots && toSecond(previousTime) < second {
		b.countFalsePositive()
	}
	return previousTime, err
}

// countFalsePositive doubles the slots if they cause too many reads. Repeating them keeps every bound.
func (b *timeBounds) countFalsePositive() {
	b.falsePositiveScore += putsPerFalsePositive
	if b.falsePositiveScore > len(b.slots) && len(b.slots) < maxTimeSlots {
		b.slots, b.falsePositiveScore = slices.Repeat(b.slots, 2), 0
	}
}

// add covers a new record.
func (b *timeBounds) add(batch journal.Batch, keyHash uint64, second int64) error {
	firstSlot, secondSlot := b.getSlots(keyHash)
	*firstSlot, *secondSlot = max(*firstSlot, toSlotValue(second)), max(*secondSlot, toSlotValue(second))
	if second <= b.shardSecond {
		return nil
	}
	b.shardSecond = second
	return b.store(batch)
}

// merge updates only the stored row, because the state machine is reopened after a merge.
func (b *timeBounds) merge(batch journal.Batch, absorbed *timeBounds) error {
	if !b.isStored && !absorbed.isStored {
		return nil
	}
	b.shardSecond = max(b.shardSecond, absorbed.shardSecond)
	if len(absorbed.scanKey) > 0 && (len(b.scanKey) == 0 || bytes.Compare(absorbed.scanKey, b.scanKey) < 0) {
		b.scanKey = absorbed.scanKey
	}
	return b.store(batch)
}
