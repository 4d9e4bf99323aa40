package state

import (
	"cmp"
	"errors"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// A version's parts enter the content table when it is first replaced or shared, or at once if they are external. Their rows
// then keep their keys until the last version with that content ID is deleted. So a frame still has one reference (I12),
// and a current version has at most a copy of it.

// maxCopiedLayoutRows bounds the work of a journal entry that replaces many long objects from before the bucket's
// versioning. Replicas must agree on the value, so changing it needs a new protocol version.
const maxCopiedLayoutRows = 20000

func getContentLayout(objectKey, contentID []byte) layoutRows {
	return layoutRows{metadata.ContentTable, keys.EncodeContentLayoutPrefix(objectKey, contentID)}
}

func writeContentLayout(batch journal.Batch, objectKey []byte, version *metadata.Object, parts []*metadata.Part) error {
	version.ContentId = version.WriteId
	layout := getContentLayout(objectKey, version.ContentId)
	for index, part := range parts {
		if err := batch.Set(layout.table, layout.getKey(uint32(index)), metadata.EncodeRecord(part)); err != nil {
			return err
		}
	}
	return nil
}

// storeContent gives version a content ID, unless it has one or has no parts. The caller must store version.
func (s *Machine) storeContent(batch journal.Batch, objectKey []byte, version *metadata.Object) error {
	if len(version.ContentId) > 0 || len(version.Parts) == 0 && version.ExternalPartCount == 0 {
		return nil
	}
	version.ContentId = version.WriteId
	for _, part := range version.Parts {
		if err := batch.Set(metadata.ContentTable, keys.EncodeContentPart(objectKey, part.WriteId), metadata.EncodeRecord(part)); err != nil {
			return err
		}
	}
	if version.ExternalPartCount == 0 {
		return nil
	}
	// The segment rows stay, and belong to the copied rows.
	layout, index := getContentLayout(objectKey, version.ContentId), uint32(0)
	err := scanRows(batch, metadata.LayoutTable, getLayoutSpan(objectKey, 0), func(_, value []byte) error {
		index++
		return batch.Set(layout.table, layout.getKey(index-1), value)
	})
	s.copiedLayoutRows += int(index)
	return errors.Join(err, truncateLayout(batch, objectKey, 0))
}

// shareContent counts one more version with the content of source, a stored row.
func (s *Machine) shareContent(batch journal.Batch, objectKey []byte, source *metadata.Object) error {
	if len(source.ContentId) == 0 {
		if err := s.storeContent(batch, objectKey, source); err != nil || len(source.ContentId) == 0 {
			return err
		}
		if err := writeVersionRow(batch, objectKey, source); err != nil {
			return err
		}
	}
	if failpoint.IsEnabled("share-without-count") {
		return nil
	}
	count, err := readShareCount(batch, objectKey, source.ContentId)
	return errors.Join(err, batch.Set(metadata.ContentTable, keys.EncodeShareCount(objectKey, source.ContentId), metadata.EncodeNumbered(count+1, nil)))
}

func readShareCount(reader journal.Reader, objectKey, contentID []byte) (uint64, error) {
	value, _, err := reader.Get(metadata.ContentTable, keys.EncodeShareCount(objectKey, contentID))
	count, _, decodeErr := metadata.DecodeNumbered(value)
	return count, errors.Join(err, decodeErr)
}

// releaseContent precedes the permanent deletion of version, and deletes its parts unless another version has them.
func releaseContent(batch journal.Batch, objectKey []byte, version *metadata.Object) error {
	if len(version.ContentId) == 0 {
		return nil
	}
	count, err := readShareCount(batch, objectKey, version.ContentId)
	switch countKey := keys.EncodeShareCount(objectKey, version.ContentId); {
	case err != nil:
		return err
	case count == 1:
		return batch.Delete(metadata.ContentTable, countKey)
	case count > 1:
		return batch.Set(metadata.ContentTable, countKey, metadata.EncodeNumbered(count-1, nil))
	}
	for _, part := range version.Parts {
		err = errors.Join(err, batch.Delete(metadata.ContentTable, keys.EncodeContentPart(objectKey, part.WriteId)))
	}
	if err != nil || version.ExternalPartCount == 0 {
		return err
	}
	layout := getContentLayout(objectKey, version.ContentId)
	return errors.Join(deleteLayoutSegmentRows(batch, objectKey, layout), deleteRows(batch, layout.table, layout.getSpan(0)))
}

// loadContent replaces the parts of a noncurrent version, which have only their write IDs, with the stored ones. An absent row
// makes only that version unreadable, whereas an error would fail every replica's store at each replay.
func loadContent(reader journal.Reader, objectKey []byte, version *metadata.Object) error {
	for index := 0; index < len(version.Parts) && !version.IsLatest(); index++ {
		part, err := getRecord[metadata.Part](reader, metadata.ContentTable, keys.EncodeContentPart(objectKey, version.Parts[index].WriteId))
		if err != nil {
			return err
		}
		version.Parts[index] = cmp.Or(part, version.Parts[index])
	}
	return nil
}

// moveCopiedSegments follows moves in the content table, of which the current version may have a copy.
func moveCopiedSegments(batch journal.Batch, objectKey []byte, moves []*metadata.SegmentMove) error {
	current, err := getRecord[metadata.Object](batch, metadata.MainTable, objectKey)
	movedCount := 0
	for _, part := range current.GetParts() {
		movedCount += applyMoves(part, moves)
	}
	if err != nil || movedCount == 0 || failpoint.IsEnabled("move-skips-promoted-version") {
		return err
	}
	current.Revision++
	return writeVersionRow(batch, objectKey, current)
}

func readContentLayoutPage(reader journal.Reader, request *metadata.ReadRequest, contentID []byte, needsSegments bool) (*metadata.ReadResponse, error) {
	return readInSnapshot(reader, request, func(snapshot journal.Reader, _ *metadata.ReadRequest) (*metadata.ReadResponse, error) {
		parts, err := getContentLayout(request.Key, contentID).readPage(snapshot, request, needsSegments)
		if len(parts) == 0 {
			return &metadata.ReadResponse{Status: metadata.Status_STATUS_OBJECT_REPLACED}, err
		}
		return &metadata.ReadResponse{Parts: parts}, err
	})
}
