package reclaim

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// FenceExtent makes every shard refuse new references into extent id (I12).
func (r *Reclaimer) FenceExtent(ctx context.Context, id extent.ID) error {
	return r.fenceShards(ctx, keys.GetObjectSpan(), id, 0)
}

// FenceEpochs makes the range of shard, or every shard if that is nil, refuse new references into the
// extents of all epochs below watermark (I12).
func (r *Reclaimer) FenceEpochs(ctx context.Context, shard *topology.Shard, watermark uint32) error {
	if watermark == 0 {
		return nil
	}
	span := keys.GetObjectSpan().Intersect(keys.Span{Start: shard.GetStartKey(), End: shard.GetEndKey()})
	return r.fenceShards(ctx, span, extent.GetEpochID(watermark-1), watermark)
}

// fenceShards uses the routes only to divide the work, so they may be outdated.
func (r *Reclaimer) fenceShards(ctx context.Context, span keys.Span, id extent.ID, watermark uint32) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelShards)
	for !span.IsEmpty() {
		routeSpan := span.Intersect(r.shards.FindShardSpan(span.Start))
		span.Start = routeSpan.End
		group.Go(func() error { return r.fenceSpan(ctx, routeSpan, id, watermark) })
	}
	return group.Wait()
}

// fenceSpan reads the end of each shard after fencing it. Splits and merges keep fences, so whichever
// shard owns the key by then is fenced up to that end.
func (r *Reclaimer) fenceSpan(ctx context.Context, span keys.Span, id extent.ID, watermark uint32) error {
	for len(span.Start) > 0 {
		span.Start = keys.PadToBucketPrefix(span.Start)
		check := &metadata.ReadRequest{Query: metadata.Query_QUERY_LIVENESS, Key: span.Start, ExtentId: uint64(id), RequiresFence: true}
		if _, err := r.readWithFence(ctx, check, watermark); err != nil {
			return err
		}
		// Objects have no attachments, so the page is empty and ends with the shard.
		page, err := r.shards.Read(ctx, table.NewPageRequest(metadata.AttachmentTable, span))
		if err != nil {
			return err
		}
		span.Start = page.ResumeKey
	}
	return nil
}

// readWithFence sends a fence only to a shard that lacks it. The shard checks the fence in the same
// request that judges the frames, so a split between the two steps does no harm.
func (r *Reclaimer) readWithFence(ctx context.Context, request *metadata.ReadRequest, watermark uint32) (*metadata.ReadResponse, error) {
	ids := request.ExtentIds
	if len(ids) == 0 {
		ids = []uint64{request.ExtentId}
	}
	for {
		response, err := r.shards.Read(ctx, request)
		if !errors.Is(err, metadata.ErrExtentNotFenced) {
			return response, err
		}
		if err := r.shards.Commit(ctx, &metadata.Command{
			Operation: metadata.Operation_OPERATION_FENCE_EXTENTS, Key: request.Key,
			ExtentIds: ids, OldestActiveEpoch: watermark,
		}); err != nil {
			return nil, err
		}
	}
}
