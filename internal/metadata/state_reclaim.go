package metadata

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
)

// livenessReader answers for keys in ascending order, from one iterator on each table.
//
// A completion moves segments from part rows to the object and its layout. The part table is
// therefore opened first and the layout read last, so that a segment cannot be missed in all three.
type livenessReader struct {
	reader         journal.Reader
	parts, objects journal.Iterator
}

// getParts returns the parts of the key's uploads and of its object.
func (r *livenessReader) getParts(objectKey []byte) (parts []*Part, err error) {
	span := keys.GetRowSpan(objectKey)
	for isValid := r.parts.SeekGE(span.Start); isValid && span.IsBeforeEnd(r.parts.Key()); isValid = r.parts.Next() {
		parts = append(parts, &Part{})
		if err := decodeCurrentRow(r.parts, parts[len(parts)-1]); err != nil {
			return nil, err
		}
	}
	object := &Object{}
	if r.objects.SeekGE(objectKey) && bytes.Equal(r.objects.Key(), objectKey) {
		err = decodeCurrentRow(r.objects, object)
	}
	// A failed seek must not pass for an absent row, and the next seek would clear its error.
	if err = errors.Join(err, r.parts.Error(), r.objects.Error()); err != nil {
		return nil, err
	}
	layout, err := loadLayout(r.reader, objectKey, object)
	for _, row := range layout {
		parts = append(parts, row.part)
	}
	return append(parts, object.Parts...), err
}

func decodeCurrentRow(iterator journal.Iterator, record message) error {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return err
	}
	return decodeRecord(bytes.Clone(value), record)
}

// loadLayout returns no rows if object, which may be nil, does not use the layout table.
func loadLayout(reader journal.Reader, objectKey []byte, object *Object) ([]partRow, error) {
	if object.GetExternalPartCount() == 0 {
		return nil, nil
	}
	return loadPartRows(reader, layoutTable, getLayoutSpan(objectKey, 0))
}

func (p *Part) findSegment(extentID, offset uint64) int {
	return slices.IndexFunc(p.Segments, func(segment *extent.Segment) bool {
		return segment.ExtentId == extentID && segment.Offset == offset
	})
}

func readLiveness(reader journal.Reader, request *ReadRequest) (response *ReadResponse, err error) {
	if request.RequiresFence {
		if isFenced, err := isFenceStored(reader, request.ExtentId); err != nil || !isFenced {
			return &ReadResponse{Status: Status_STATUS_EXTENT_NOT_FENCED}, err
		}
	}
	rows := &livenessReader{reader: reader}
	if rows.parts, err = reader.NewIterator(partTable, request.Key, nil); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.parts.Close()) }()
	if rows.objects, err = reader.NewIterator(mainTable, request.Key, nil); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.objects.Close()) }()

	response = &ReadResponse{}
	span := routing.GetSpan(reader.Shard()).Intersect(request.getSpan())
	var parts []*Part
	for index, frame := range request.Frames {
		if !span.Contains(frame.Key) {
			break
		}
		if index == 0 || !bytes.Equal(frame.Key, request.Frames[index-1].Key) {
			if parts, err = rows.getParts(frame.Key); err != nil {
				return nil, err
			}
		}
		response.IsLive = append(response.IsLive, slices.ContainsFunc(parts, func(part *Part) bool {
			return part.findSegment(request.ExtentId, frame.Offset) >= 0
		}))
	}
	return response, nil
}

// applyMoves returns the number of segments that it replaced.
func (p *Part) applyMoves(moves []*SegmentMove) (movedCount int) {
	for _, move := range moves {
		if index := p.findSegment(move.OldExtentId, move.OldOffset); index >= 0 && move.Segment != nil {
			p.Segments[index] = move.Segment
			movedCount++
		}
	}
	return movedCount
}

func moveRowSegments(batch journal.Batch, table journal.Table, rows []partRow, moves []*SegmentMove) error {
	for _, row := range rows {
		if row.part.applyMoves(moves) > 0 {
			if err := batch.Set(table, row.key, encodeRecord(row.part)); err != nil {
				return err
			}
		}
	}
	return nil
}

// moveSegments is a compare-and-set on each location: a frame that is no longer referenced, or was
// already moved, is left alone.
func moveSegments(batch journal.Batch, command *Command) error {
	object, err := getRecord[Object](batch, mainTable, command.Key)
	if err != nil {
		return err
	}
	movedCount := 0
	for _, part := range object.GetParts() {
		movedCount += part.applyMoves(command.Moves)
	}
	if movedCount > 0 {
		object.Revision++
		// A frame has one reference, so the other tables need no reading once all are found.
		if err := batch.Set(mainTable, command.Key, encodeRecord(object)); err != nil || movedCount == len(command.Moves) {
			return err
		}
	}
	layout, layoutErr := loadLayout(batch, command.Key, object)
	uploadParts, err := loadPartRows(batch, partTable, keys.GetRowSpan(command.Key))
	if err = errors.Join(layoutErr, err); err != nil {
		return err
	}
	return errors.Join(moveRowSegments(batch, layoutTable, layout, command.Moves), moveRowSegments(batch, partTable, uploadParts, command.Moves))
}

// readUnusedLayouts examines up to request.Limit keys that have layout rows.
func readUnusedLayouts(reader journal.Reader, request *ReadRequest) (response *ReadResponse, err error) {
	iterator, err := reader.NewIterator(layoutTable, request.Key, request.EndKey)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	response = &ReadResponse{}
	position := request.Key
	for range request.Limit {
		if !iterator.SeekGE(position) {
			response.ResumeKey = getResumeKey(reader, request, nil)
			return response, nil
		}
		objectKey := bytes.Clone(keys.TrimSuffix(iterator.Key()))
		object, err := getRecord[Object](reader, mainTable, objectKey)
		if err != nil {
			return nil, err
		}
		if object.GetExternalPartCount() == 0 {
			response.Rows = append(response.Rows, &KeyValue{Key: objectKey})
		}
		position = keys.GetRowSpan(objectKey).End
	}
	response.ResumeKey = position
	return response, nil
}
