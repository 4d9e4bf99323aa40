package reclaim

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// partsPerReferencePage bounds the time for which one request occupies a shard's leader.
const partsPerReferencePage = 4096

// partsPerOwnerPage also bounds the size of a response, which has a key for each part.
const partsPerOwnerPage = 512

func newReferenceRequest(query metadata.Query, startKey []byte) *metadata.ReadRequest {
	span := keys.GetObjectSpan().Intersect(keys.Span{Start: startKey})
	return &metadata.ReadRequest{Query: query, Key: keys.PadToBucketPrefix(span.Start), EndKey: span.End, Limit: partsPerReferencePage}
}

// ListReferencedExtents returns the sorted IDs of the extents that one page of FenceAndFindReferences references.
// It fences nothing.
func (r *Reclaimer) ListReferencedExtents(ctx context.Context, startKey []byte) (ids []uint64, resumeKey []byte, err error) {
	response, err := r.shards.Read(ctx, newReferenceRequest(metadata.Query_QUERY_REFERENCED_EXTENTS, startKey))
	return response.GetExtentIds(), response.GetResumeKey(), err
}

// ListMasterKeyUses returns one page of QUERY_MASTER_KEY_USES.
func (r *Reclaimer) ListMasterKeyUses(ctx context.Context, ids []uint64, startKey []byte) (*metadata.ReadResponse, error) {
	request := newReferenceRequest(metadata.Query_QUERY_MASTER_KEY_USES, startKey)
	request.MasterKeyIds = ids
	return r.shards.Read(ctx, request)
}

// ListExtentsOfKey returns the sorted IDs of the extents that the object and the uploaded parts of one key reference.
func (r *Reclaimer) ListExtentsOfKey(ctx context.Context, bucketID uint64, key string) ([]uint64, error) {
	var ids []uint64
	objectKey := keys.EncodeObject(bucketID, key)
	for position := objectKey; ; {
		request := newReferenceRequest(metadata.Query_QUERY_REFERENCED_EXTENTS, position)
		request.EndKey = keys.GetRowSpan(objectKey).End
		response, err := r.shards.Read(ctx, request)
		if err != nil {
			return nil, err
		}
		ids = append(ids, response.ExtentIds...)
		if position = response.ResumeKey; !keys.GetSegmentRowSpan(objectKey).Contains(position) {
			slices.Sort(ids)
			return slices.Compact(ids), nil
		}
	}
}

// AppendOwners appends the keys in span that reference one of ids, in order. Further parts of the last of owners are added to it.
func (r *Reclaimer) AppendOwners(ctx context.Context, owners []metadata.SegmentOwner, ids []uint64, span keys.Span) ([]metadata.SegmentOwner, error) {
	for span = span.Intersect(keys.GetObjectSpan()); len(span.Start) > 0 && !span.IsEmpty(); {
		request := newReferenceRequest(metadata.Query_QUERY_SEGMENT_OWNERS, span.Start)
		request.EndKey, request.ExtentIds, request.Limit = span.End, ids, partsPerOwnerPage
		response, err := r.shards.Read(ctx, request)
		if err != nil {
			return nil, err
		}
		for index, row := range response.Rows {
			if len(row.Key) > 0 && (len(owners) == 0 || !bytes.Equal(row.Key, owners[len(owners)-1].Key)) {
				owners = append(owners, metadata.SegmentOwner{Key: row.Key})
			}
			owners[len(owners)-1].Parts = append(owners[len(owners)-1].Parts, response.Parts[index])
		}
		span.Start = response.ResumeKey
	}
	return owners, nil
}

// FenceAndFindReferences examines one page of all objects, layouts and uploaded parts, from startKey or, if that is
// empty, from the first. For each of ids it returns the highest offset plus length of a segment there, or 0. The
// page's keys can gain no reference into those extents afterwards (I12). resumeKey is empty after the last page.
func (r *Reclaimer) FenceAndFindReferences(ctx context.Context, ids []extent.ID, startKey []byte) (referenceEnds []uint64, resumeKey []byte, err error) {
	request := newReferenceRequest(metadata.Query_QUERY_REFERENCE_PAGE, startKey)
	for _, id := range ids {
		request.ExtentIds = append(request.ExtentIds, uint64(id))
	}
	response, err := r.readWithFence(ctx, request, r.view.Snapshot().OldestActiveEpoch)
	if err != nil {
		return nil, nil, err
	}
	if len(response.ReferenceEnds) != len(ids) {
		return nil, nil, fmt.Errorf("reference page at key %x has %d results, expected %d", request.Key, len(response.ReferenceEnds), len(ids))
	}
	return response.ReferenceEnds, response.ResumeKey, nil
}
