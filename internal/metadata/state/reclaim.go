package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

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

	response = &metadata.ReadResponse{Relocations: make(map[uint32]*extent.Segment), RowLocators: make(map[uint32][]byte)}
	span := routing.GetSpan(reader.Shard()).Intersect(request.GetSpan())
	for frames := request.Frames; len(frames) > 0 && span.Contains(frames[0].Key); {
		count := 1
		for count < len(frames) && bytes.Equal(frames[count].Key, frames[0].Key) && frames[count].ExtentId == frames[0].ExtentId {
			count++
		}
		if err := appendLiveness(response, rows, cmp.Or(frames[0].ExtentId, request.ExtentId), frames[:count]); err != nil {
			return nil, err
		}
		frames = frames[count:]
	}
	return response, nil
}

// frameReference is a segment, and the row that has it.
type frameReference struct {
	segment *extent.Segment
	row     metadata.RowLocator
}

// appendLiveness answers for frames of one key.
func appendLiveness(response *metadata.ReadResponse, rows *referenceReader, extentID uint64, frames []*metadata.FrameQuery) error {
	objectKey, writeIDs, hasEveryWriteID := frames[0].Key, make(map[string]bool), true
	for _, frame := range frames {
		if len(frame.WriteId) > 0 {
			writeIDs[string(frame.WriteId)] = true
		}
		// A client sends zeros for an unknown ID.
		hasEveryWriteID = hasEveryWriteID && len(bytes.Trim(frame.WriteId, "\x00")) > 0
	}
	liveOffsets, relocations := make(map[uint64]metadata.RowLocator), make(map[payloadID]frameReference)
	// A segment's extent ID is a fixed64, so every row that references the extent contains these bytes.
	encodedID := binary.LittleEndian.AppendUint64(nil, extentID)
	visitor := partVisitor{
		mayMatter: func(value []byte) bool { return mayHaveWriteID(value, writeIDs) || bytes.Contains(value, encodedID) },
		visit: func(table journal.Table, rowKey []byte, part *metadata.Part) {
			row, isRequested := metadata.NewRowLocator(table, objectKey, rowKey), writeIDs[string(part.WriteId)]
			for _, segment := range part.Segments {
				if segment.ExtentId == extentID {
					liveOffsets[segment.Offset] = row
				} else if isRequested {
					relocations[payloadID{string(part.WriteId), segment.Start}] = frameReference{segment, row}
				}
			}
		},
	}
	if hasEveryWriteID {
		visitor.writeIDs = writeIDs
	}
	// A content row comes last, so it is the one that a move names.
	err := errors.Join(rows.visitParts(objectKey, visitor), rows.visitContent(objectKey, visitor))
	for _, frame := range frames {
		index := uint32(len(response.IsLive))
		row, isLive := liveOffsets[frame.Offset]
		response.IsLive = append(response.IsLive, isLive)
		if relocation, found := relocations[payloadID{string(frame.WriteId), frame.Start}]; found {
			if response.Relocations[index] = relocation.segment; !isLive {
				row = relocation.row
			}
		}
		if row != nil {
			response.RowLocators[index] = row
		}
	}
	return err
}

// mayHaveWriteID returns false only if the stored Part begins with its write ID, as an encoded one does, and that is not in writeIDs.
func mayHaveWriteID(value []byte, writeIDs map[string]bool) bool {
	const writeIDFieldNumber = 1
	payload, err := metadata.StripFormatVersion(value)
	number, kind, tagSize := protowire.ConsumeTag(payload)
	if err != nil || tagSize < 0 || number != writeIDFieldNumber || kind != protowire.BytesType {
		return true
	}
	writeID, size := protowire.ConsumeBytes(payload[tagSize:])
	return size < 0 || writeIDs[string(writeID)]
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
		if countLayoutRows(object) == 0 {
			response.Rows = append(response.Rows, &metadata.KeyValue{Key: objectKey})
		}
		position = keys.GetRowSpan(objectKey).End
	}
	response.ResumeKey = position
	return response, nil
}
