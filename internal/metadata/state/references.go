package state

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// segmentsPerPart is how many segments of a segment row count as one part of a page.
const segmentsPerPart = 8

// visitPageSegments examines about request.Limit parts. A page ends only between two object keys, or after a segment or content row,
// because a completion moves segments between the other rows of one key.
func visitPageSegments(reader journal.Reader, request *metadata.ReadRequest, visit func(*extent.Segment)) (resumeKey []byte, err error) {
	return visitPageParts(reader, request, func(_ []byte, part *metadata.Part) {
		for _, segment := range part.Segments {
			visit(segment)
		}
	})
}

// visitPageParts is visitPageSegments for whole parts, which are valid only during their visits.
func visitPageParts(reader journal.Reader, request *metadata.ReadRequest, visit func(objectKey []byte, part *metadata.Part)) (resumeKey []byte, err error) {
	rows, err := openReferenceReader(reader, request.Key)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.close()) }()

	position := request.Key
	for partCount := 0; partCount < int(request.Limit); {
		objectKey, err := rows.findNextKey(position)
		if err != nil {
			return nil, err
		}
		if objectKey == nil || !request.GetSpan().IsBeforeEnd(objectKey) {
			return getResumeKey(reader, request, nil), nil
		}
		previousCount, segmentRows := partCount, keys.GetSegmentRowSpan(objectKey)
		visitPart := func(part *metadata.Part) bool {
			visit(objectKey, part)
			partCount += 1 + len(part.Segments)/segmentsPerPart
			return partCount < int(request.Limit)
		}
		if segmentRows.Contains(position) {
			segmentRows.Start = position
		} else {
			err = rows.visitParts(objectKey, partVisitor{skipsSegmentRows: true, visit: func(_ journal.Table, _ []byte, part *metadata.Part) { visitPart(part) }})
		}
		if err == nil {
			position, err = rows.visitSegmentRows(segmentRows, visitPart)
		}
		if err != nil {
			return nil, err
		}
		partCount = max(partCount, previousCount+1)
	}
	return position, nil
}

func readReferencePage(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	referenceEnds := make(map[uint64]uint64, len(request.ExtentIds))
	for _, id := range request.ExtentIds {
		if isFenced, err := isFenceStored(reader, id); err != nil || !isFenced && !failpoint.IsEnabled("reference-scan-without-fence") {
			return &metadata.ReadResponse{Status: metadata.Status_STATUS_EXTENT_NOT_FENCED}, err
		}
		referenceEnds[id] = 0
	}
	resumeKey, err := visitPageSegments(reader, request, func(segment *extent.Segment) {
		if end, isRequested := referenceEnds[segment.ExtentId]; isRequested {
			referenceEnds[segment.ExtentId] = max(end, segment.Offset+uint64(segment.Length))
		}
	})
	if err != nil {
		return nil, err
	}
	response := &metadata.ReadResponse{ResumeKey: resumeKey}
	for _, id := range request.ExtentIds {
		response.ReferenceEnds = append(response.ReferenceEnds, referenceEnds[id])
	}
	return response, nil
}

func readReferencedExtents(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	ids := make(map[uint64]bool)
	resumeKey, err := visitPageSegments(reader, request, func(segment *extent.Segment) { ids[segment.ExtentId] = true })
	if err != nil {
		return nil, err
	}
	return &metadata.ReadResponse{ExtentIds: slices.Sorted(maps.Keys(ids)), ResumeKey: resumeKey}, nil
}

func readSegmentOwners(reader journal.Reader, request *metadata.ReadRequest) (response *metadata.ReadResponse, err error) {
	isRequested := make(map[uint64]bool, len(request.ExtentIds))
	for _, id := range request.ExtentIds {
		isRequested[id] = true
	}
	response = &metadata.ReadResponse{}
	var previousKey []byte
	response.ResumeKey, err = visitPageParts(reader, request, func(objectKey []byte, part *metadata.Part) {
		var segments []*extent.Segment
		for _, segment := range part.Segments {
			if isRequested[segment.ExtentId] {
				segments = append(segments, segment.CloneVT())
			}
		}
		if len(segments) == 0 {
			return
		}
		row := &metadata.KeyValue{}
		if !bytes.Equal(objectKey, previousKey) {
			row.Key, previousKey = objectKey, objectKey
		}
		response.Rows, response.Parts = append(response.Rows, row), append(response.Parts, &metadata.Part{WriteId: bytes.Clone(part.WriteId), Segments: segments})
	})
	return response, err
}
