package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// readLayout leaves out the segment rows if request selects parts by index.
func readLayout(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	return readLayoutPage(reader, request, request.Length > 0)
}

// readLayoutPage checks the object after it has read the layout table. The client saw that version before it asked, and
// a version never returns to that table, so the rows belong to it. If it has left, its rows may be in the content table.
func readLayoutPage(reader journal.Reader, request *metadata.ReadRequest, needsSegments bool) (*metadata.ReadResponse, error) {
	if len(request.ContentId) > 0 {
		return readContentLayoutPage(reader, request, request.ContentId, needsSegments)
	}
	parts, err := getObjectLayout(request.Key).readPage(reader, request, needsSegments)
	if err != nil && !errors.Is(err, errSegmentRowAbsent) {
		return nil, err
	}
	object, objectError := getRecord[metadata.Object](reader, metadata.MainTable, request.Key)
	if objectError != nil {
		return nil, objectError
	}
	if object == nil || !bytes.Equal(object.WriteId, request.WriteId) || len(object.ContentId) > 0 {
		return readContentLayoutPage(reader, request, request.WriteId, needsSegments)
	}
	return &metadata.ReadResponse{Parts: parts}, err
}

// layoutRows is the rows of one layout. The key of each is prefix and the index of its part.
type layoutRows struct {
	table  journal.Table
	prefix []byte
}

func (l layoutRows) getKey(index uint32) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(l.prefix), index)
}

func (l layoutRows) getSpan(firstIndex uint32) keys.Span {
	return keys.Span{Start: l.getKey(firstIndex), End: l.getKey(math.MaxUint32)}
}

func (l layoutRows) readPage(reader journal.Reader, request *metadata.ReadRequest, needsSegments bool) (parts []*metadata.Part, err error) {
	firstIndex, err := l.findFirstPart(reader, request)
	if err != nil {
		return nil, err
	}
	pageSize := 0
	err = scanRows(reader, l.table, l.getSpan(firstIndex), func(_, value []byte) error {
		part := &metadata.Part{}
		if err := metadata.DecodeRecord(bytes.Clone(value), part); err != nil {
			return err
		}
		if request.Length > 0 && part.Offset >= request.Offset+request.Length {
			return errStopScan
		}
		if part.HasSegmentRow && needsSegments {
			size, err := loadSegmentRow(reader, request.Key, part)
			if pageSize += size; err != nil {
				return err
			}
		}
		if part.SegmentUploadId = nil; request.Length > 0 {
			trimSegments(part, request.Offset, request.Length)
		}
		parts = append(parts, part)
		if pageSize += len(value); pageSize >= maxPageSize || len(parts) >= int(request.Limit) {
			return errStopScan
		}
		return nil
	})
	return parts, err
}

// findFirstPart bisects the first request.Limit rows for the one that holds request.Offset.
func (l layoutRows) findFirstPart(reader journal.Reader, request *metadata.ReadRequest) (uint32, error) {
	if request.Length == 0 {
		return request.FirstPart, nil
	}
	var firstErr error
	index := sort.Search(int(request.Limit), func(index int) bool {
		part, err := getRecord[metadata.Part](reader, l.table, l.getKey(uint32(index)))
		if firstErr == nil {
			firstErr = err
		}
		return part == nil || part.Offset+part.Size > request.Offset
	})
	return uint32(index), firstErr
}

// trimSegments removes the segments outside the given bytes of the object.
func trimSegments(part *metadata.Part, offset, length uint64) {
	part.Segments = slices.DeleteFunc(part.Segments, func(segment *extent.Segment) bool {
		start, end := part.GetSegmentBounds(segment)
		return start >= offset+length || end <= offset
	})
}
