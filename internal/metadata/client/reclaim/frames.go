package reclaim

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// FindLiveFrames reports for each frame of extent id whether a record references it now. A frame
// that is not live can still become so. If the frames have write IDs, it sets the Relocation of each.
func (r *Reclaimer) FindLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) ([]bool, error) {
	return r.checkFrames(ctx, id, frames, false)
}

// FenceAndFindLiveFrames is like FindLiveFrames, but first makes each frame's shard refuse new
// references into the extent. So a frame that is not live never will be (I12).
func (r *Reclaimer) FenceAndFindLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) ([]bool, error) {
	return r.checkFrames(ctx, id, frames, true)
}

func getOwnerKey(frame *extent.Frame) []byte {
	return keys.EncodeObject(frame.Owner.BucketID, frame.Owner.Key)
}

func (r *Reclaimer) checkFrames(ctx context.Context, id extent.ID, frames []*extent.Frame, requiresFence bool) ([]bool, error) {
	queries, indexes := make([]*metadata.FrameQuery, len(frames)), make(map[*metadata.FrameQuery]int, len(frames))
	for index, frame := range frames {
		queries[index] = &metadata.FrameQuery{Key: getOwnerKey(frame), Offset: frame.Offset}
		if requiresFence || frame.Owner.WriteID != (extent.WriteID{}) {
			queries[index].WriteId, queries[index].Start = frame.Owner.WriteID[:], frame.Start
		}
		indexes[queries[index]] = index
	}
	slices.SortFunc(queries, func(left, right *metadata.FrameQuery) int { return bytes.Compare(left.Key, right.Key) })

	isLive := make([]bool, len(frames))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelShards)
	for len(queries) > 0 {
		span := r.shards.FindShardSpan(queries[0].Key)
		count := sort.Search(len(queries), func(index int) bool { return !span.IsBeforeEnd(queries[index].Key) })
		request := &metadata.ReadRequest{Query: metadata.Query_QUERY_LIVENESS, ExtentId: uint64(id), RequiresFence: requiresFence, Frames: queries[:count]}
		queries = queries[count:]
		group.Go(func() error {
			return r.readLiveness(ctx, request, func(query *metadata.FrameQuery, isReferenced bool, relocation *extent.Segment, row []byte) {
				index := indexes[query]
				if isReferenced || relocation.GetLength() != frames[index].Length {
					relocation = nil
				}
				isLive[index], frames[index].Relocation, frames[index].RowLocator = isReferenced, relocation, row
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return isLive, nil
}

func (r *Reclaimer) readLiveness(ctx context.Context, request *metadata.ReadRequest, report func(*metadata.FrameQuery, bool, *extent.Segment, []byte)) error {
	for queries := request.Frames; len(queries) > 0; {
		request.Key, request.Frames = queries[0].Key, queries[:min(len(queries), maxStepFrames)]
		response, err := r.readWithFence(ctx, request, r.view.Snapshot().OldestActiveEpoch)
		if err != nil {
			return err
		}
		for index, isReferenced := range response.IsLive {
			report(queries[0], isReferenced, response.Relocations[uint32(index)], response.RowLocators[uint32(index)])
			queries = queries[1:]
		}
	}
	return nil
}
