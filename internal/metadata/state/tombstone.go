package state

import (
	"maps"
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
)

// Replicas must agree on these values, so changing one needs a new protocol version.
const (
	maxTombstones = 4096
	// maxGatewaySkew, in milliseconds, is the largest difference between two clocks that both accept
	// one client's signatures. A time that is further ahead never passes from one key to another.
	maxGatewaySkew = 30 * 60 * 1000
)

// tombstoneSet holds the modification times of a shard's deleted versions: the latest ones by key
// hash, and one floor for the rest.
type tombstoneSet struct {
	floor int64
	times map[uint64]int64
}

func loadTombstones(reader localReader) (tombstoneSet, error) {
	floor, err := getLocalNumber(reader, counterPrefix, tombstoneFloorCounter)
	tombstones := tombstoneSet{int64(floor), make(map[uint64]int64)}
	if err != nil {
		return tombstones, err
	}
	return tombstones, scanLocalRows(reader, tombstonePrefix, func(keyHash uint64, value []byte) error {
		modifiedTime, _, err := metadata.DecodeNumbered(value)
		tombstones.times[keyHash] = int64(modifiedTime)
		return err
	})
}

// getTime returns the latest time that a deleted version of the key can have had.
func (t *tombstoneSet) getTime(keyHash uint64, gatewayTime int64) int64 {
	if t.floor > gatewayTime+maxGatewaySkew {
		return t.times[keyHash]
	}
	return max(t.times[keyHash], t.floor)
}

func (t *tombstoneSet) add(batch journal.Batch, keyHash uint64, modifiedTime, gatewayTime int64) error {
	if modifiedTime <= t.getTime(keyHash, gatewayTime) {
		return nil
	}
	if err := t.raiseTime(batch, keyHash, modifiedTime); err != nil {
		return err
	}
	return t.evictIfFull(batch, gatewayTime+maxGatewaySkew)
}

func (t *tombstoneSet) raiseTime(batch journal.Batch, keyHash uint64, modifiedTime int64) error {
	t.times[keyHash] = max(t.times[keyHash], modifiedTime)
	return setLocalNumber(batch, tombstonePrefix, keyHash, uint64(t.times[keyHash]))
}

func (t *tombstoneSet) setFloor(batch journal.Batch, floor int64) error {
	if floor == t.floor {
		return nil
	}
	t.floor = floor
	return setLocalNumber(batch, counterPrefix, tombstoneFloorCounter, uint64(floor))
}

// evictIfFull discards the times after maxValidTime, which would otherwise stay for as long as they
// are ahead, and replaces the earlier half of the others with the floor.
func (t *tombstoneSet) evictIfFull(batch journal.Batch, maxValidTime int64) error {
	if len(t.times) <= maxTombstones {
		return nil
	}
	isInvalid := func(modifiedTime int64) bool { return modifiedTime > maxValidTime }
	var floor int64
	if !isInvalid(t.floor) {
		floor = t.floor
	}
	if times := slices.DeleteFunc(slices.Sorted(maps.Values(t.times)), isInvalid); len(times) > 0 {
		floor = max(floor, times[len(times)/2])
	}
	for keyHash, modifiedTime := range t.times {
		if modifiedTime <= floor || isInvalid(modifiedTime) {
			delete(t.times, keyHash)
			if err := batch.DeleteLocal(encodeLocalKey(tombstonePrefix, keyHash)); err != nil {
				return err
			}
		}
	}
	return t.setFloor(batch, floor)
}

func (t *tombstoneSet) merge(batch journal.Batch, absorbed *tombstoneSet) error {
	for keyHash, modifiedTime := range absorbed.times {
		if err := t.raiseTime(batch, keyHash, modifiedTime); err != nil {
			return err
		}
	}
	if err := t.setFloor(batch, max(t.floor, absorbed.floor)); err != nil {
		return err
	}
	return t.evictIfFull(batch, math.MaxInt64)
}
