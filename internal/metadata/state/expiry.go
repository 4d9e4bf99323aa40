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
	if isRemovable, err := s.isRemovableByRule(batch, command, version); err != nil || !isRemovable {
		return metadata.Status_STATUS_PRECONDITION_FAILED, err
	}
	return metadata.Status_STATUS_OK, s.removeVersion(batch, command, version)
}

// retainedVersions has the result of the last count of a key's newest noncurrent versions, which steps over every deleted row among
// them. It is valid only in a run of commands that expire older versions of that key.
type retainedVersions struct {
	count uint32
	// olderRows follows the rows that were counted.
	olderRows keys.Span
}

func (s *Machine) isRemovableByRule(reader journal.Reader, command *metadata.Command, version *metadata.Object) (bool, error) {
	rowKey, retained := keys.EncodeVersion(command.Key, version.VersionSequence), s.retained
	if retained != nil && !version.IsLatest() && retained.count == command.RetainedCount && retained.olderRows.Contains(rowKey) {
		return true, nil
	}
	s.retained = nil
	noncurrent := keys.Span{Start: keys.GetSuccessor(keys.EncodeCurrentMarker(command.Key)), End: keys.GetRowSpan(command.Key).End}
	if version.IsLatest() {
		olderRow, err := findVersionRow(reader, noncurrent, 1)
		return version.IsDeleteMarker && (olderRow == nil || failpoint.IsEnabled("expire-marker-over-versions")), err
	}
	if command.RetainedCount == 0 {
		return true, nil
	}
	lastRow, err := findVersionRow(reader, keys.Span{Start: noncurrent.Start, End: rowKey}, command.RetainedCount)
	if lastRow != nil {
		s.retained = &retainedVersions{command.RetainedCount, keys.Span{Start: keys.GetSuccessor(lastRow), End: noncurrent.End}}
	}
	return lastRow != nil || failpoint.IsEnabled("expire-retained-version"), err
}

// findVersionRow returns the key of the row in span with the given ordinal, from 1, or nil if there are fewer.
func findVersionRow(reader journal.Reader, span keys.Span, ordinal uint32) (rowKey []byte, err error) {
	err = scanRows(reader, metadata.VersionTable, span, func(key, _ []byte) error {
		if ordinal--; ordinal == 0 {
			rowKey = bytes.Clone(key)
			return errStopScan
		}
		return nil
	})
	return rowKey, err
}
