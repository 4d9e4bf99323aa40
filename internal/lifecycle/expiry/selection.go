package expiry

import (
	"bytes"
	"fmt"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
)

// findPassedDeadline returns false unless a rule has expired candidate, whose Key it sets from rowKey.
func (s *sweep) findPassedDeadline(target lifecycle.Target, rowKey []byte, candidate lifecycle.Candidate) (_ lifecycle.Deadline, isExpired bool) {
	candidate.Key = decodeRowKey(rowKey)
	deadline, found := s.policy.FindDeadline(target, &candidate)
	return deadline, found && deadline.Time <= s.now
}

// decodeRowKey returns the name of the object that a row belongs to.
func decodeRowKey(rowKey []byte) string {
	return metadata.ViewAsString(keys.DecodeObject(keys.TrimSuffix(rowKey)))
}

// buildAbort returns a command without a condition if idleSince is nil.
func buildAbort(row *metadata.KeyValue, upload *metadata.Upload, idleSince *metadata.ActivityTime) *metadata.Command {
	return &metadata.Command{
		Operation: metadata.Operation_OPERATION_ABORT_UPLOAD, Key: keys.TrimSuffix(row.Key), UploadId: upload.Id, IdleSince: idleSince,
	}
}

func decodeRow(row *metadata.KeyValue, record metadata.Message) error {
	if err := metadata.DecodeRecord(row.Value, record); err != nil {
		return fmt.Errorf("row %q: %w", row.Key, err)
	}
	return nil
}

// selectUploads needs no condition, because an upload's ID is never reused and its creation time never changes.
func (s *sweep) selectUploads(rows []*metadata.KeyValue) (expirations []expiration, _ error) {
	for _, row := range rows {
		upload := &metadata.Upload{}
		if err := decodeRow(row, upload); err != nil {
			return nil, err
		}
		if deadline, isExpired := s.findPassedDeadline(lifecycle.IncompleteUpload, row.Key, lifecycle.Candidate{StartTime: upload.CreatedTime}); isExpired {
			expirations = append(expirations, expiration{buildAbort(row, upload, nil), kindUpload, deadline.RuleID})
		}
	}
	return expirations, nil
}

func describeVersion(version *metadata.Object, startTime int64) lifecycle.Candidate {
	return lifecycle.Candidate{Size: int64(version.Size), Tags: object.Pairs(version.Tags), StartTime: startTime}
}

// selectObjects returns a client's conditional DELETE. The revision covers the tags and the modification time.
func (s *sweep) selectObjects(rows []*metadata.KeyValue) (expirations []expiration, _ error) {
	for _, row := range rows {
		current := &metadata.Object{}
		if err := decodeRow(row, current); err != nil {
			return nil, err
		}
		deadline, isExpired := s.findPassedDeadline(lifecycle.CurrentVersion, row.Key, describeVersion(current, current.ModifiedTime))
		if !isExpired {
			continue
		}
		// An empty write ID would be no condition.
		if len(current.WriteId) == 0 {
			return nil, fmt.Errorf("row %q has no write ID", row.Key)
		}
		command := &metadata.Command{Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Key: row.Key}
		if !failpoint.IsEnabled("expire-without-recheck") {
			command.Conditions = &metadata.Conditions{WriteId: current.WriteId, Revision: current.Revision}
		}
		expirations = append(expirations, expiration{command, kindObject, deadline.RuleID})
	}
	return expirations, nil
}

// versionCount is the number of noncurrent versions of one key that a sweep has passed.
type versionCount struct {
	objectKey []byte
	count     int
}

// selectVersions takes rows of the version table, which has each key's versions from the newest to the oldest.
func (s *sweep) selectVersions(rows []*metadata.KeyValue) (expirations []expiration, _ error) {
	for index, row := range rows {
		version, objectKey := &metadata.Object{}, keys.TrimSuffix(row.Key)
		if err := decodeRow(row, version); err != nil {
			return nil, err
		}
		if !bytes.Equal(objectKey, s.passedVersions.objectKey) {
			s.passedVersions = versionCount{objectKey: objectKey}
		}
		target, kind, candidate := lifecycle.LoneMarker, kindMarker, describeVersion(version, version.ModifiedTime)
		if !version.IsLatest() {
			target, kind, candidate.StartTime, candidate.NewerCount = lifecycle.NoncurrentVersion, kindVersion, version.NoncurrentTime, s.passedVersions.count
			s.passedVersions.count++
		} else if index+1 < len(rows) && bytes.Equal(objectKey, keys.TrimSuffix(rows[index+1].Key)) {
			continue // The shard decides for a marker that ends the page.
		}
		if deadline, isExpired := s.findPassedDeadline(target, row.Key, candidate); isExpired {
			expirations = append(expirations, expiration{&metadata.Command{
				Operation: metadata.Operation_OPERATION_EXPIRE_VERSION, Key: objectKey, VersionId: version.GetVersionID(),
				Conditions: &metadata.Conditions{WriteId: version.WriteId, Revision: version.Revision}, RetainedCount: uint32(deadline.RetainedCount),
			}, kind, deadline.RuleID})
		}
	}
	return expirations, nil
}
