package state

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// The segments of a long part are in a segment row, which stays where it is when the upload completes. So a listing and a
// completion handle about 100 bytes for each part, whatever its size; see journal/decisions/largest-objects.md.
//
// Segment rows are in the part table, where every row counts as a reference (I12). They are deleted with their upload if
// the completion has not selected them, and otherwise with the object's layout rows.

func (s *Machine) putLongPart(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	part := &metadata.Part{}
	if metadata.DecodeRecord(command.Value, part) != nil {
		return metadata.Status_STATUS_INVALID_REQUEST, nil
	}
	if found, err := s.uploads.hasUpload(batch, command); err != nil || !found {
		return metadata.Status_STATUS_NO_SUCH_UPLOAD, err
	}
	s.uploads.remove(command)
	segmentRow := metadata.EncodeRecord(&metadata.Part{WriteId: part.WriteId, Segments: part.Segments})
	part.Segments, part.HasSegmentRow = nil, true
	return metadata.Status_STATUS_OK, errors.Join(
		batch.Set(metadata.PartTable, keys.EncodeSegmentRow(command.Key, command.UploadId, command.PartNumber), segmentRow),
		batch.Set(metadata.PartTable, keys.EncodePart(command.Key, command.UploadId, command.PartNumber), metadata.EncodeRecord(part)))
}

// deleteSegmentRows deletes those of an upload, except the rows of keptParts, which ascend by number.
func deleteSegmentRows(batch journal.Batch, objectKey, uploadID []byte, keptParts []*metadata.Part) error {
	remaining, nextNumber := keys.GetPrefixSpan(keys.EncodeSegmentRowPrefix(objectKey, uploadID)), uint32(0)
	for _, part := range keptParts {
		if !part.HasSegmentRow || failpoint.IsEnabled("delete-selected-segment-rows") {
			continue
		}
		rowKey := keys.EncodeSegmentRow(objectKey, uploadID, part.Number)
		if part.Number > nextNumber {
			if err := deleteRows(batch, metadata.PartTable, keys.Span{Start: remaining.Start, End: rowKey}); err != nil {
				return err
			}
		}
		remaining.Start, nextNumber = keys.GetSuccessor(rowKey), part.Number+1
	}
	return deleteRows(batch, metadata.PartTable, remaining)
}

// deleteLayoutSegmentRows precedes the replacement or the deletion of a key's layout rows.
func deleteLayoutSegmentRows(batch journal.Batch, objectKey []byte, layout layoutRows) error {
	first, err := getRecord[metadata.Part](batch, layout.table, layout.getKey(0))
	if err != nil || len(first.GetSegmentUploadId()) == 0 {
		return err
	}
	return deleteSegmentRows(batch, objectKey, first.SegmentUploadId, nil)
}

var errSegmentRowAbsent = errors.New("the segment row is absent")

// loadSegmentRow moves the segments of a part of a layout into it, and returns their encoded size.
func loadSegmentRow(reader journal.Reader, objectKey []byte, part *metadata.Part) (size int, err error) {
	row, err := getRecord[metadata.Part](reader, metadata.PartTable, keys.EncodeSegmentRow(objectKey, part.SegmentUploadId, part.Number))
	if err != nil {
		return 0, err
	}
	if row == nil || !bytes.Equal(row.WriteId, part.WriteId) {
		return 0, fmt.Errorf("part %d of key %q: %w", part.Number, objectKey, errSegmentRowAbsent)
	}
	part.Segments, part.HasSegmentRow = row.Segments, false
	return row.SizeVT(), nil
}
