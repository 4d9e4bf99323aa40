package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
)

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
	rows, err := openReferenceReader(reader, request.Key)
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
