package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/rpc"
)

// unrecoverableMethod needs topology.FeatureLossSearch.
var unrecoverableMethod = rpc.NewMethod[UnrecoverableRequest, UnrecoverableResponse](0x0505, rpc.ClassMetadata)

const unrecoverablePageSize = 1 << 16

// ListUnrecoverableExtents returns the extents that Summary.UnrecoverableCount counts, by the leaders' last scans.
func (s *Service) ListUnrecoverableExtents(ctx context.Context) (map[uint64]bool, error) {
	isUnrecoverable := make(map[uint64]bool)
	for _, shard := range s.config.View.Snapshot().Shards {
		hasMore := !keys.GetExtentSpan().Intersect(routing.GetSpan(shard)).IsEmpty()
		for request := (&UnrecoverableRequest{ShardId: shard.Id}); hasMore; {
			response, err := unrecoverableMethod.Call(ctx, s.config.Transport, s.config.View.GetAddress(s.config.View.GetLeaderHint(shard.Id)), request)
			if err != nil {
				return nil, fmt.Errorf("list the unrecoverable extents of shard %d: %w", shard.Id, err)
			}
			for _, id := range response.ExtentIds {
				isUnrecoverable[id], request.FirstExtentId = true, id+1
			}
			hasMore = len(response.ExtentIds) == unrecoverablePageSize
		}
	}
	return isUnrecoverable, nil
}

func (c *coordinator) serveUnrecoverable(_ context.Context, _ rpc.Peer, request *UnrecoverableRequest) (*UnrecoverableResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.summaries[request.ShardId] == nil {
		return nil, fmt.Errorf("the extents of shard %d have not been scanned", request.ShardId)
	}
	ids := c.unrecoverable[request.ShardId]
	first, _ := slices.BinarySearch(ids, request.FirstExtentId)
	return &UnrecoverableResponse{ExtentIds: ids[first:min(len(ids), first+unrecoverablePageSize)]}, nil
}
