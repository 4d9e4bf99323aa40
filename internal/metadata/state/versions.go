package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// The newest version of a key is in the main table or, if it is a delete marker, under keys.EncodeCurrentMarker. Every other
// has a row in the version table and an index row. So no command reads more than a few rows, however many versions
// the key has. See journal/decisions/versioning.md.

// keepsVersions also covers a bucket whose configuration a rebuild of the root shard has lost. That one acts as if it
// were suspended.
func (s *Machine) keepsVersions(command *metadata.Command) bool {
	if command.Versioning != metadata.Versioning_VERSIONING_UNSPECIFIED {
		return true
	}
	bucketID, _ := keys.GetBucketID(command.Key)
	return s.versionedBuckets[bucketID] && !failpoint.IsEnabled("forget-versioned-bucket")
}

// getNewWriteID derives an ID if the gateway did not know that the bucket keeps versions.
func getNewWriteID(command *metadata.Command) []byte {
	if len(command.NewWriteId) > 0 {
		return command.NewWriteId
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(command.GatewayTime)), command.Sequence)
}

func findCurrentMarker(reader journal.Reader, objectKey []byte) (*metadata.Object, error) {
	return getRecord[metadata.Object](reader, metadata.VersionTable, keys.EncodeCurrentMarker(objectKey))
}

// findNewestVersion returns nil if the key has no version.
func findNewestVersion(reader journal.Reader, objectKey []byte) (*metadata.Object, error) {
	if current, err := getRecord[metadata.Object](reader, metadata.MainTable, objectKey); err != nil || current != nil {
		return current, err
	}
	return findCurrentMarker(reader, objectKey)
}

// findVersion returns the row of a version or a marker as it is stored, or nil.
func findVersion(reader journal.Reader, objectKey, versionID []byte) (*metadata.Object, error) {
	newest, err := findNewestVersion(reader, objectKey)
	if err != nil || newest == nil || bytes.Equal(newest.GetVersionID(), versionID) {
		return newest, err
	}
	return findNoncurrentVersion(reader, objectKey, versionID)
}

func findNoncurrentVersion(reader journal.Reader, objectKey, versionID []byte) (*metadata.Object, error) {
	value, found, err := reader.Get(metadata.ContentTable, keys.EncodeVersionIndex(objectKey, versionID))
	if err != nil || !found {
		return nil, err
	}
	sequence, _, err := metadata.DecodeNumbered(value)
	if err != nil {
		return nil, err
	}
	return getRecord[metadata.Object](reader, metadata.VersionTable, keys.EncodeVersion(objectKey, sequence))
}

// findSelectedObject returns the version with command.VersionId or else the current one, and nil for a delete marker.
func findSelectedObject(reader journal.Reader, command *metadata.Command) (*metadata.Object, error) {
	if len(command.VersionId) == 0 {
		return getRecord[metadata.Object](reader, metadata.MainTable, command.Key)
	}
	version, err := findVersion(reader, command.Key, command.VersionId)
	if version.GetIsDeleteMarker() {
		return nil, err
	}
	return version, err
}

// checkFingerprints decides the conditions on versions. A shard accepts command.Versioning only while it is current (I13).
func checkFingerprints(reader journal.Reader, command *metadata.Command) (metadata.Status, error) {
	conditions := command.Conditions
	if conditions.NewestFingerprint != "" {
		if command.Versioning != metadata.Versioning_VERSIONING_ENABLED {
			return metadata.Status_STATUS_VERSIONING_NOT_ENABLED, nil
		}
		newest, err := findNewestVersion(reader, command.Key)
		if err != nil || newest == nil || newest.ComputeFingerprint() != conditions.NewestFingerprint {
			return metadata.Status_STATUS_PRECONDITION_FAILED, err
		}
	}
	if conditions.SourceFingerprint != "" {
		source, err := findVersion(reader, command.Key, conditions.SourceVersionId)
		if err != nil || source == nil || source.ComputeFingerprint() != conditions.SourceFingerprint {
			return metadata.Status_STATUS_OBJECT_REPLACED, err
		}
	}
	return metadata.Status_STATUS_OK, nil
}

// writeVersionRow stores version in the row that its fields select.
func writeVersionRow(batch journal.Batch, objectKey []byte, version *metadata.Object) error {
	table, rowKey := metadata.MainTable, objectKey
	if !version.IsLatest() {
		table, rowKey = metadata.VersionTable, keys.EncodeVersion(objectKey, version.VersionSequence)
	} else if version.IsDeleteMarker {
		table, rowKey = metadata.VersionTable, keys.EncodeCurrentMarker(objectKey)
	}
	return batch.Set(table, rowKey, metadata.EncodeRecord(version))
}

func (s *Machine) addObjectVersion(batch journal.Batch, command *metadata.Command, value []byte, layout []*metadata.Part) (metadata.Status, error) {
	object := &metadata.Object{}
	if metadata.DecodeRecord(value, object) != nil {
		return metadata.Status_STATUS_INVALID_REQUEST, nil
	}
	if len(layout) > 0 {
		if err := writeContentLayout(batch, command.Key, object, layout); err != nil {
			return 0, err
		}
	}
	return s.addVersion(batch, command, object)
}

// addSharingVersion adds a version with the bytes of source, and the attributes of update.
func (s *Machine) addSharingVersion(batch journal.Batch, command *metadata.Command, source, update *metadata.Object) (metadata.Status, error) {
	if err := s.shareContent(batch, command.Key, source); err != nil {
		return 0, err
	}
	if err := loadContent(batch, command.Key, source); err != nil {
		return 0, err
	}
	added := source
	added.WriteId, added.Revision, added.RequestId, added.UploadId = getNewWriteID(command), 0, update.RequestId, nil
	added.Headers, added.Tags, added.ModifiedTime = update.Headers, update.Tags, update.ModifiedTime
	added.IsDateShared, added.NoncurrentTime, added.PromotionTime = false, 0, 0
	return s.addVersion(batch, command, added)
}

// addVersion makes added the key's newest version. It keeps all others, except a null version if added is one.
func (s *Machine) addVersion(batch journal.Batch, command *metadata.Command, added *metadata.Object) (metadata.Status, error) {
	bucketID, _ := keys.GetBucketID(command.Key)
	previous, err := findNewestVersion(batch, command.Key)
	if err = cmp.Or(err, s.versionedBuckets.add(batch, bucketID)); err != nil {
		return 0, err
	}
	added.VersionSequence, added.HasVersionId = previous.GetVersionSequence()+1, command.Versioning == metadata.Versioning_VERSIONING_ENABLED
	if err := s.replaceNewestVersion(batch, command, previous, added); err != nil || previous == nil {
		return metadata.Status_STATUS_OK, err
	}
	if !added.HasVersionId && !previous.HasVersionId || failpoint.IsEnabled("overwrite-version") {
		return metadata.Status_STATUS_OK, releaseContent(batch, command.Key, previous)
	}
	if !added.HasVersionId {
		nullVersion, err := findNoncurrentVersion(batch, command.Key, metadata.NullVersionID)
		if err == nil && nullVersion != nil {
			err = s.removeVersion(batch, command, nullVersion)
		}
		if err != nil {
			return 0, err
		}
	}
	return metadata.Status_STATUS_OK, s.demoteVersion(batch, command.Key, previous, added)
}

// replaceNewestVersion stores added, and sets its time, which is not before that of previous.
func (s *Machine) replaceNewestVersion(batch journal.Batch, command *metadata.Command, previous, added *metadata.Object) error {
	if added.IsDeleteMarker {
		added.ModifiedTime = max(command.GatewayTime, previous.GetModifiedTime())
		if previous != nil && !previous.IsDeleteMarker {
			if err := s.deleteVersion(batch, command, previous); err != nil {
				return err
			}
		}
		return writeVersionRow(batch, command.Key, added)
	}
	if previous.GetIsDeleteMarker() {
		if previous.ModifiedTime > command.GatewayTime {
			command.TimeFloor = max(command.TimeFloor, previous.ModifiedTime)
		}
		if err := batch.Delete(metadata.VersionTable, keys.EncodeCurrentMarker(command.Key)); err != nil {
			return err
		}
	}
	_, err := s.storeVersion(batch, command, metadata.EncodeRecord(added)) // It refuses only a malformed record.
	added.ModifiedTime = max(added.ModifiedTime, s.storedTime)
	return err
}

// demoteVersion stores version, whose row successor has taken, as a noncurrent one.
func (s *Machine) demoteVersion(batch journal.Batch, objectKey []byte, version, successor *metadata.Object) error {
	if err := s.storeContent(batch, objectKey, version); err != nil {
		return err
	}
	for index, part := range version.Parts {
		version.Parts[index] = &metadata.Part{WriteId: part.WriteId}
	}
	version.NoncurrentTime, version.PromotionTime = max(successor.ModifiedTime, 1), 0
	version.Revision++
	indexKey := keys.EncodeVersionIndex(objectKey, version.GetVersionID())
	return errors.Join(writeVersionRow(batch, objectKey, version), batch.Set(metadata.ContentTable, indexKey, metadata.EncodeNumbered(version.VersionSequence, nil)))
}

// deleteSelectedVersion decides the conditions for the version with command.VersionId.
func (s *Machine) deleteSelectedVersion(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	version, err := findVersion(batch, command.Key, command.VersionId)
	if err != nil {
		return 0, err
	}
	if !command.Conditions.IsEmpty() {
		if status := command.Conditions.Evaluate(version); status != metadata.Status_STATUS_OK {
			return status, nil
		}
	}
	if version == nil {
		return metadata.Status_STATUS_OK, nil
	}
	return metadata.Status_STATUS_OK, s.removeVersion(batch, command, version)
}

// removeVersion permanently deletes version, a stored row of the command's key. If it is the newest, the next takes its row.
func (s *Machine) removeVersion(batch journal.Batch, command *metadata.Command, version *metadata.Object) error {
	err := releaseContent(batch, command.Key, version)
	switch {
	case err != nil:
		return err
	case !version.IsLatest():
		return deleteNoncurrentRows(batch, command.Key, version)
	case version.IsDeleteMarker:
		err = batch.Delete(metadata.VersionTable, keys.EncodeCurrentMarker(command.Key))
	default:
		err = s.deleteVersion(batch, command, version)
	}
	if err != nil || version.VersionSequence == 0 {
		return err
	}
	return s.promoteNextVersion(batch, command, version)
}

func deleteNoncurrentRows(batch journal.Batch, objectKey []byte, version *metadata.Object) error {
	return errors.Join(
		batch.Delete(metadata.VersionTable, keys.EncodeVersion(objectKey, version.VersionSequence)),
		batch.Delete(metadata.ContentTable, keys.EncodeVersionIndex(objectKey, version.GetVersionID())))
}

// promoteNextVersion starts its scan at removed, and so does not step over the deleted rows of newer versions.
func (s *Machine) promoteNextVersion(batch journal.Batch, command *metadata.Command, removed *metadata.Object) error {
	var next *metadata.Object
	span := keys.Span{Start: keys.EncodeVersion(command.Key, removed.VersionSequence-1), End: keys.GetRowSpan(command.Key).End}
	err := scanRows(batch, metadata.VersionTable, span, func(_, value []byte) error {
		next = &metadata.Object{}
		return cmp.Or(metadata.DecodeRecord(bytes.Clone(value), next), errStopScan)
	})
	if err != nil || next == nil {
		return err
	}
	if err := errors.Join(deleteNoncurrentRows(batch, command.Key, next), loadContent(batch, command.Key, next)); err != nil {
		return err
	}
	if !next.IsDeleteMarker && !failpoint.IsEnabled("promote-without-time") {
		// A client may hold the date of any newer version. The first had noncurrent_time, and a tombstone has the latest.
		next.IsDateShared = next.IsDateShared || toSecond(next.NoncurrentTime) == toSecond(next.ModifiedTime)
		next.PromotionTime = max(command.GatewayTime, s.tombstones.getTime(hashRoutingKey(command.Key), command))
	}
	next.NoncurrentTime = 0
	next.Revision++
	return writeVersionRow(batch, command.Key, next)
}
