package state

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// Replicas must agree on these values, so changing one needs a new protocol version.
const (
	maxTombstones = 4096
	// From protocol version 3, a shard keeps up to maxRecentTombstones to hold the floor below the current second.
	maxRecentTombstones = 8 * maxTombstones
	// maxGatewaySkew, in milliseconds, is the largest difference between two clocks that both accept
	// one client's signatures. In protocol version 2, a shard forgets times that are further ahead.
	maxGatewaySkew = 30 * 60 * 1000
)

// tombstoneSet holds the modification times of a shard's deleted versions, or in the root shard the latest one
// of each deleted bucket: the latest times by key hash, and one floor for the rest.
type tombstoneSet struct {
	floor int64
	times map[uint64]tombstone
}

type tombstone struct {
	modifiedTime int64
	// bucketPrefix starts the routing keys of the version's bucket. It is empty in protocol version 2.
	bucketPrefix string
}

func scanTombstones(reader localReader, visit func(keyHash uint64, stored tombstone)) error {
	return scanLocalRows(reader, tombstonePrefix, func(keyHash uint64, value []byte) error {
		modifiedTime, bucketPrefix, err := metadata.DecodeNumbered(value)
		visit(keyHash, tombstone{int64(modifiedTime), string(bucketPrefix)})
		return err
	})
}

func loadTombstones(reader localReader) (tombstoneSet, error) {
	floor, err := getLocalNumber(reader, counterPrefix, tombstoneFloorCounter)
	tombstones := tombstoneSet{int64(floor), make(map[uint64]tombstone)}
	if err != nil {
		return tombstones, err
	}
	return tombstones, scanTombstones(reader, func(keyHash uint64, stored tombstone) { tombstones.times[keyHash] = stored })
}

// readBucketTimeFloor returns an upper bound on the times of the deleted versions of the bucket of objectKey. The floor
// is read last because it replaces tombstones.
func readBucketTimeFloor(reader localReader, objectKey []byte) (latestTime int64, err error) {
	scanErr := scanTombstones(reader, func(_ uint64, stored tombstone) {
		if bytes.HasPrefix(objectKey, []byte(stored.bucketPrefix)) {
			latestTime = max(latestTime, stored.modifiedTime)
		}
	})
	floor, err := getLocalNumber(reader, counterPrefix, tombstoneFloorCounter)
	return max(latestTime, int64(floor)), errors.Join(scanErr, err)
}

// readDeletedTime is like getTime for a reader, which must not use the tombstoneSet.
func readDeletedTime(reader localReader, key []byte) (int64, error) {
	deletedTime, keyErr := getLocalNumber(reader, tombstonePrefix, hashRoutingKey(key))
	floor, err := getLocalNumber(reader, counterPrefix, tombstoneFloorCounter)
	return int64(max(deletedTime, floor)), errors.Join(keyErr, err)
}

// getMaxValidTime returns the time after which command ignores the floor, and discards tombstones.
func getMaxValidTime(command *metadata.Command) int64 {
	if command.ProtocolVersion >= metadata.TimeFloorVersion {
		return math.MaxInt64
	}
	return command.GatewayTime + maxGatewaySkew
}

// getTime returns the latest time that a deleted version of the command's key can have had.
func (t *tombstoneSet) getTime(keyHash uint64, command *metadata.Command) int64 {
	if t.floor > getMaxValidTime(command) {
		return t.times[keyHash].modifiedTime
	}
	return max(t.times[keyHash].modifiedTime, t.floor)
}

func (t *tombstoneSet) add(batch journal.Batch, command *metadata.Command, modifiedTime int64) error {
	keyHash, added := hashRoutingKey(command.Key), tombstone{modifiedTime: modifiedTime}
	if modifiedTime <= t.getTime(keyHash, command) {
		return nil
	}
	if _, isObjectKey := keys.GetBucketID(command.Key); isObjectKey && command.ProtocolVersion >= metadata.TimeFloorVersion {
		added.bucketPrefix = string(command.Key[:keys.BucketPrefixSize])
	}
	previousCount := len(t.times)
	if err := t.raiseTime(batch, keyHash, added); err != nil {
		return err
	}
	if command.ProtocolVersion < metadata.TimeFloorVersion || len(t.times) > maxRecentTombstones {
		return t.evictIfFull(batch, getMaxValidTime(command), math.MaxInt64)
	}
	// An eviction may free nothing, so the next one waits until the set has grown.
	if len(t.times) == previousCount || previousCount%(maxTombstones/2) != 0 {
		return nil
	}
	// A floor in the second of a new version would mark its date as shared. Another gateway may still be in the previous second.
	return t.evictIfFull(batch, math.MaxInt64, (toSecond(command.GatewayTime)-1)*1000-1)
}

func (t *tombstoneSet) raiseTime(batch journal.Batch, keyHash uint64, added tombstone) error {
	added.modifiedTime = max(added.modifiedTime, t.times[keyHash].modifiedTime)
	t.times[keyHash] = added
	return batch.SetLocal(encodeLocalKey(tombstonePrefix, keyHash), metadata.EncodeNumbered(uint64(added.modifiedTime), []byte(added.bucketPrefix)))
}

func (t *tombstoneSet) setFloor(batch journal.Batch, floor int64) error {
	if floor == t.floor {
		return nil
	}
	t.floor = floor
	return setLocalNumber(batch, counterPrefix, tombstoneFloorCounter, uint64(floor))
}

// evictIfFull discards the times after maxValidTime, and replaces the earlier half of the others with the floor,
// which it does not raise above maxFloor.
func (t *tombstoneSet) evictIfFull(batch journal.Batch, maxValidTime, maxFloor int64) error {
	if len(t.times) <= maxTombstones {
		return nil
	}
	isInvalid := func(modifiedTime int64) bool { return modifiedTime > maxValidTime }
	var floor int64
	if !isInvalid(t.floor) {
		floor = t.floor
	}
	times := make([]int64, 0, len(t.times))
	for _, stored := range t.times {
		times = append(times, stored.modifiedTime)
	}
	if times = slices.DeleteFunc(times, isInvalid); len(times) > 0 {
		slices.Sort(times)
		floor = max(floor, min(times[len(times)/2], maxFloor))
	}
	for keyHash, stored := range t.times {
		if stored.modifiedTime <= floor || isInvalid(stored.modifiedTime) {
			delete(t.times, keyHash)
			if err := batch.DeleteLocal(encodeLocalKey(tombstonePrefix, keyHash)); err != nil {
				return err
			}
		}
	}
	return t.setFloor(batch, floor)
}

func (t *tombstoneSet) merge(batch journal.Batch, absorbed *tombstoneSet) error {
	for keyHash, stored := range absorbed.times {
		if err := t.raiseTime(batch, keyHash, stored); err != nil {
			return err
		}
	}
	if err := t.setFloor(batch, max(t.floor, absorbed.floor)); err != nil {
		return err
	}
	// A merge has no time that could bound the floor, so it leaves the eviction to add, unless a replica may run protocol version 2.
	if len(t.times) <= maxRecentTombstones && t.hasBucketPrefix() {
		return nil
	}
	return t.evictIfFull(batch, math.MaxInt64, math.MaxInt64)
}

// hasBucketPrefix reports whether a tombstone has a bucketPrefix, which implies that every node has protocol version 3.
func (t *tombstoneSet) hasBucketPrefix() bool {
	for _, stored := range t.times {
		if stored.bucketPrefix != "" {
			return true
		}
	}
	return false
}
