package state

import (
	"errors"
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// visitPageSegments examines about request.Limit parts. A page ends only between two object keys, because a
// completion moves segments between the rows of one key.
func visitPageSegments(reader journal.Reader, request *metadata.ReadRequest, visit func(*extent.Segment)) (resumeKey []byte, err error) {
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
		keyPartCount := 0
		err = rows.visitParts(objectKey, partVisitor{visit: func(_ journal.Table, _ []byte, part *metadata.Part) {
			keyPartCount++
			for _, segment := range part.Segments {
				visit(segment)
			}
		}})
		if err != nil {
			return nil, err
		}
		partCount += max(1, keyPartCount)
		position = keys.GetRowSpan(objectKey).End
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
