package state

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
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

func openLivenessReader(reader journal.Reader, startKey []byte) (*livenessReader, error) {
	parts, err := reader.NewIterator(metadata.PartTable, startKey, nil)
	if err != nil {
		return nil, err
	}
	objects, err := reader.NewIterator(metadata.MainTable, startKey, nil)
	if err != nil {
		return nil, errors.Join(err, parts.Close())
	}
	return &livenessReader{reader, parts, objects}, nil
}

func (r *livenessReader) close() error { return errors.Join(r.objects.Close(), r.parts.Close()) }

// visitParts visits the parts of the key's uploads and of its object. Each is valid only during its visit.
func (r *livenessReader) visitParts(objectKey []byte, visit func(*metadata.Part)) (err error) {
	span := keys.GetRowSpan(objectKey)
	for isValid := r.parts.SeekGE(span.Start); isValid && span.IsBeforeEnd(r.parts.Key()); isValid = r.parts.Next() {
		part := &metadata.Part{}
		if err := decodeCurrentRow(r.parts, part); err != nil {
			return err
		}
		visit(part)
	}
	object := &metadata.Object{}
	if r.objects.SeekGE(objectKey) && bytes.Equal(r.objects.Key(), objectKey) {
		err = decodeCurrentRow(r.objects, object)
	}
	// A failed seek must not pass for an absent row, and the next seek would clear its error.
	if err = errors.Join(err, r.parts.Error(), r.objects.Error()); err != nil {
		return err
	}
	for _, part := range object.Parts {
		visit(part)
	}
	if object.ExternalPartCount == 0 {
		return nil
	}
	return scanParts(r.reader, metadata.LayoutTable, getLayoutSpan(objectKey, 0), func(_ []byte, part *metadata.Part) error {
		visit(part)
		return nil
	})
}

func decodeCurrentRow(iterator journal.Iterator, record metadata.Message) error {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return err
	}
	return metadata.DecodeRecord(bytes.Clone(value), record)
}

func findSegment(part *metadata.Part, extentID, offset uint64) int {
	return slices.IndexFunc(part.Segments, func(segment *extent.Segment) bool {
		return segment.ExtentId == extentID && segment.Offset == offset
	})
}

// payloadID identifies the bytes of a frame in any extent.
type payloadID struct {
	writeID string
	start   uint64
}

func readLiveness(reader journal.Reader, request *metadata.ReadRequest) (response *metadata.ReadResponse, err error) {
	if request.RequiresFence {
		if isFenced, err := isFenceStored(reader, request.ExtentId); err != nil || !isFenced {
			return &metadata.ReadResponse{Status: metadata.Status_STATUS_EXTENT_NOT_FENCED}, err
		}
	}
	rows, err := openLivenessReader(reader, request.Key)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.close()) }()

	response = &metadata.ReadResponse{Relocations: make(map[uint32]*extent.Segment)}
	span := routing.GetSpan(reader.Shard()).Intersect(request.GetSpan())
	liveOffsets, otherSegments := make(map[uint64]bool), make(map[payloadID]*extent.Segment)
	collectOffsets := func(part *metadata.Part) {
		for _, segment := range part.Segments {
			if segment.ExtentId == request.ExtentId {
				liveOffsets[segment.Offset] = true
			} else if len(request.Frames[0].WriteId) > 0 {
				otherSegments[payloadID{string(part.WriteId), segment.Start}] = segment
			}
		}
	}
	for index, frame := range request.Frames {
		if !span.Contains(frame.Key) {
			break
		}
		if index == 0 || !bytes.Equal(frame.Key, request.Frames[index-1].Key) {
			clear(liveOffsets)
			clear(otherSegments)
			if err := rows.visitParts(frame.Key, collectOffsets); err != nil {
				return nil, err
			}
		}
		response.IsLive = append(response.IsLive, liveOffsets[frame.Offset])
		if segment := otherSegments[payloadID{string(frame.WriteId), frame.Start}]; segment != nil {
			response.Relocations[uint32(index)] = segment
		}
	}
	return response, nil
}

// applyMoves returns the number of segments that it replaced.
func applyMoves(part *metadata.Part, moves []*metadata.SegmentMove) (movedCount int) {
	for _, move := range moves {
		if index := findSegment(part, move.OldExtentId, move.OldOffset); index >= 0 && move.Segment != nil {
			part.Segments[index] = move.Segment
			movedCount++
		}
	}
	return movedCount
}

// maxMoveScanRows is the most parts that an upload can have. Changing it needs a new protocol version.
const maxMoveScanRows = 10000

// moveRowSegments returns STATUS_CONFLICT if span has more than maxRows rows.
func moveRowSegments(batch journal.Batch, table journal.Table, span keys.Span, moves []*metadata.SegmentMove, maxRows int) (metadata.Status, error) {
	status := metadata.Status_STATUS_OK
	err := scanParts(batch, table, span, func(key []byte, part *metadata.Part) error {
		if maxRows--; maxRows < 0 {
			status = metadata.Status_STATUS_CONFLICT
			return errStopScan
		}
		if applyMoves(part, moves) == 0 {
			return nil
		}
		return batch.Set(table, key, metadata.EncodeRecord(part))
	})
	return status, err
}

// moveSegments is a compare-and-set on each location: a frame that is no longer referenced, or was
// already moved, is left alone.
func (s *Machine) moveSegments(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	s.uploads.remove(command)
	object, err := getRecord[metadata.Object](batch, metadata.MainTable, command.Key)
	if err != nil {
		return 0, err
	}
	movedCount := 0
	for _, part := range object.GetParts() {
		movedCount += applyMoves(part, command.Moves)
	}
	if movedCount > 0 {
		object.Revision++
		// A frame has one reference, so the other tables need no reading once all are found.
		if err := batch.Set(metadata.MainTable, command.Key, metadata.EncodeRecord(object)); err != nil || movedCount == len(command.Moves) {
			return metadata.Status_STATUS_OK, err
		}
	}
	if object.GetExternalPartCount() > 0 {
		if _, err := moveRowSegments(batch, metadata.LayoutTable, getLayoutSpan(command.Key, 0), command.Moves, math.MaxInt); err != nil {
			return 0, err
		}
	}
	switch {
	case command.ProtocolVersion < metadata.BoundedMoveVersion:
		return moveRowSegments(batch, metadata.PartTable, keys.GetRowSpan(command.Key), command.Moves, math.MaxInt)
	case len(command.UploadId) > 0:
		return moveRowSegments(batch, metadata.PartTable, getPartSpan(command), command.Moves, math.MaxInt)
	}
	return moveRowSegments(batch, metadata.PartTable, keys.GetRowSpan(command.Key), command.Moves, maxMoveScanRows)
}

// readUnusedLayouts examines up to request.Limit keys that have layout rows.
func readUnusedLayouts(reader journal.Reader, request *metadata.ReadRequest) (response *metadata.ReadResponse, err error) {
	iterator, err := reader.NewIterator(metadata.LayoutTable, request.Key, request.EndKey)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	response = &metadata.ReadResponse{}
	position := request.Key
	for range request.Limit {
		if !iterator.SeekGE(position) {
			response.ResumeKey = getResumeKey(reader, request, nil)
			return response, nil
		}
		objectKey := bytes.Clone(keys.TrimSuffix(iterator.Key()))
		object, err := getRecord[metadata.Object](reader, metadata.MainTable, objectKey)
		if err != nil {
			return nil, err
		}
		if object.GetExternalPartCount() == 0 {
			response.Rows = append(response.Rows, &metadata.KeyValue{Key: objectKey})
		}
		position = keys.GetRowSpan(objectKey).End
	}
	response.ResumeKey = position
	return response, nil
}
