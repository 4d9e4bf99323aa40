package state

import (
	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
)

// The numbers of two fields of Object, and their largest encoded size together.
const (
	modifiedTimeField = 4
	isDateSharedField = 13
	maxSharedDateSize = 13
)

// toSecond returns the part of a time that an HTTP date shows.
func toSecond(unixMilliseconds int64) int64 { return unixMilliseconds / 1000 }

// hashRoutingKey is part of the stored format, because tombstones are stored under it.
func hashRoutingKey(key []byte) uint64 { return xxhash.Sum64(key) }

// storeVersion makes value, an encoded Object, the current version of the command's key. It is the
// only place that gives a key a new modification time.
func (s *Machine) storeVersion(batch journal.Batch, command *metadata.Command, value []byte) (metadata.Status, error) {
	if command.GatewayTime == 0 || failpoint.IsEnabled("version-time-from-gateway") {
		if err := s.timeBounds.reset(batch); err != nil {
			return 0, err
		}
		return metadata.Status_STATUS_OK, batch.Set(metadata.MainTable, command.Key, value)
	}
	if err := s.timeBounds.advanceScan(batch); err != nil {
		return 0, err
	}
	keyHash, modifiedTime := hashRoutingKey(command.Key), command.GatewayTime
	deletedTime := s.tombstones.getTime(keyHash, command)
	if command.ProtocolVersion >= metadata.TimeFloorVersion {
		deletedTime = max(deletedTime, command.TimeFloor)
	}
	previousTime, err := s.timeBounds.findPreviousTime(batch, command, keyHash, deletedTime)
	if err != nil {
		return 0, err
	}
	if previousTime > 0 && toSecond(previousTime) >= toSecond(modifiedTime) {
		modifiedTime = max(modifiedTime, previousTime)
		if value = encodeWithSharedDate(value, modifiedTime); value == nil {
			return metadata.Status_STATUS_INVALID_REQUEST, nil
		}
	}
	if err := s.timeBounds.add(batch, keyHash, toSecond(modifiedTime)); err != nil {
		return 0, err
	}
	s.storedTime = modifiedTime
	return metadata.Status_STATUS_OK, batch.Set(metadata.MainTable, command.Key, value)
}

// encodeWithSharedDate returns a copy of the encoded Object with modifiedTime and is_date_shared, or nil
// if it is malformed. The fields are inserted where the summary ends; the last value of a field counts.
func encodeWithSharedDate(value []byte, modifiedTime int64) []byte {
	summary, err := cutSummary(value, objectSummaryFields)
	if err != nil {
		return nil
	}
	encoded := append(make([]byte, 0, len(value)+maxSharedDateSize), summary...)
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, modifiedTimeField, protowire.VarintType), uint64(modifiedTime))
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, isDateSharedField, protowire.VarintType), protowire.EncodeBool(true))
	return append(encoded, value[len(summary):]...)
}

// deleteVersion deletes the current version of the command's key, and keeps its time for the next one. current is
// that version, or nil if the caller has not read one.
func (s *Machine) deleteVersion(batch journal.Batch, command *metadata.Command, current *metadata.Object) (err error) {
	if command.GatewayTime != 0 && !failpoint.IsEnabled("delete-without-tombstone") {
		modifiedTime := current.GetModifiedTime()
		if current == nil {
			if modifiedTime, err = readModifiedTime(batch, command.Key); err != nil {
				return err
			}
		}
		if err := s.tombstones.add(batch, command, modifiedTime); err != nil {
			return err
		}
	}
	return batch.Delete(metadata.MainTable, command.Key)
}

// readModifiedTime returns 0 if the key is absent.
func readModifiedTime(reader journal.Reader, key []byte) (int64, error) {
	value, found, err := reader.Get(metadata.MainTable, key)
	if err != nil || !found {
		return 0, err
	}
	return decodeModifiedTime(value), nil
}

// decodeModifiedTime returns 0 for a malformed record: no client has read its time, and an error
// would fail every replica at the PUT or DELETE that removes it.
func decodeModifiedTime(value []byte) int64 {
	var object metadata.Object
	summary, err := cutSummary(value, objectSummaryFields)
	if err != nil || object.UnmarshalVTUnsafe(summary[1:]) != nil {
		return 0
	}
	return object.ModifiedTime
}
