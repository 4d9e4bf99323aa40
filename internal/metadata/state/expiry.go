package state

import (
	"bytes"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// expireVersion never changes what a read of the key returns. The revision covers the tags of the version, and the
// time since which it is noncurrent, but not the other versions of its key.
func (s *Machine) expireVersion(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	version, err := findVersion(batch, command.Key, command.VersionId)
	if err != nil {
		return 0, err
	}
	expected := command.Conditions
	isReplaced := !bytes.Equal(version.GetWriteId(), expected.GetWriteId()) || version.GetRevision() != expected.GetRevision()
	if version == nil || isReplaced && !failpoint.IsEnabled("expire-changed-version") {
		return metadata.Status_STATUS_OBJECT_REPLACED, nil
	}
	if isRemovable, err := isRemovableByRule(batch, command, version); err != nil || !isRemovable {
		return metadata.Status_STATUS_PRECONDITION_FAILED, err
	}
	return metadata.Status_STATUS_OK, s.removeVersion(batch, command, version)
}

func isRemovableByRule(reader journal.Reader, command *metadata.Command, version *metadata.Object) (bool, error) {
	noncurrent := keys.Span{Start: keys.GetSuccessor(keys.EncodeCurrentMarker(command.Key)), End: keys.GetRowSpan(command.Key).End}
	if version.IsLatest() {
		olderCount, err := countVersionRows(reader, noncurrent, 1)
		return version.IsDeleteMarker && (olderCount == 0 || failpoint.IsEnabled("expire-marker-over-versions")), err
	}
	noncurrent.End = keys.EncodeVersion(command.Key, version.VersionSequence)
	newerCount, err := countVersionRows(reader, noncurrent, command.RetainedCount)
	return newerCount == command.RetainedCount || failpoint.IsEnabled("expire-retained-version"), err
}

// countVersionRows stops at limit.
func countVersionRows(reader journal.Reader, span keys.Span, limit uint32) (count uint32, err error) {
	if limit == 0 {
		return 0, nil
	}
	err = scanRows(reader, metadata.VersionTable, span, func(_, _ []byte) error {
		if count++; count == limit {
			return errStopScan
		}
		return nil
	})
	return count, err
}
