package reclaim

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// sampleWeights sums the weights of the frames of one sample.
type sampleWeights struct {
	total, dead  uint64
	pendingCount int
}

// EstimateDeadShares returns for each of samples, none of which is empty, the share of its weight that no record references.
// The results may be outdated, so they must not allow a deletion. With an error, the map has the samples whose shards all answered.
func (r *Reclaimer) EstimateDeadShares(ctx context.Context, samples map[extent.ID]*extent.Sample) (map[extent.ID]float64, error) {
	usesHints := r.view.Snapshot().Supports(topology.FeatureLivenessHints)
	weights, frameWeights := make(map[extent.ID]*sampleWeights), make(map[*metadata.FrameQuery]uint64)
	var queries []*metadata.FrameQuery
	for id, sample := range samples {
		weights[id] = &sampleWeights{pendingCount: len(sample.Frames)}
		for _, frame := range sample.Frames {
			key := keys.EncodeObject(frame.BucketId, string(frame.Key))
			query := &metadata.FrameQuery{Key: key, Offset: frame.Offset, WriteId: frame.WriteId, ExtentId: uint64(id)}
			queries, frameWeights[query] = append(queries, query), frame.Weight
		}
	}
	// A proven read covers only one extent.
	getGroup := func(query *metadata.FrameQuery) uint64 {
		if usesHints {
			return 0
		}
		return query.ExtentId
	}
	slices.SortFunc(queries, func(left, right *metadata.FrameQuery) int {
		return cmp.Or(cmp.Compare(getGroup(left), getGroup(right)), bytes.Compare(left.Key, right.Key))
	})

	var mutex sync.Mutex // Guards the values of weights.
	addResult := func(query *metadata.FrameQuery, isLive bool) {
		mutex.Lock()
		defer mutex.Unlock()
		sums := weights[extent.ID(query.ExtentId)]
		sums.total += frameWeights[query]
		sums.pendingCount--
		if !isLive {
			sums.dead += frameWeights[query]
		}
	}
	var calls errgroup.Group // An unavailable shard must not cancel the calls to the others.
	calls.SetLimit(maxParallelShards)
	for len(queries) > 0 {
		span, group := r.shards.FindShardSpan(queries[0].Key), getGroup(queries[0])
		count := sort.Search(len(queries), func(index int) bool {
			return getGroup(queries[index]) != group || !span.IsBeforeEnd(queries[index].Key)
		})
		shardQueries := queries[:count]
		queries = queries[count:]
		calls.Go(func() error { return r.readSampledFrames(ctx, shardQueries, usesHints, addResult) })
	}
	err := calls.Wait()

	deadShares := make(map[extent.ID]float64)
	for id, sums := range weights {
		if sums.pendingCount == 0 {
			deadShares[id] = float64(sums.dead) / float64(sums.total)
		}
	}
	return deadShares, err
}

// readSampledFrames needs queries of a single extent unless usesHints.
func (r *Reclaimer) readSampledFrames(
	ctx context.Context, queries []*metadata.FrameQuery, usesHints bool, report func(*metadata.FrameQuery, bool),
) error {
	if !usesHints {
		request := &metadata.ReadRequest{Query: metadata.Query_QUERY_LIVENESS, ExtentId: queries[0].ExtentId, Frames: queries}
		return r.readLiveness(ctx, request, func(query *metadata.FrameQuery, isLive bool, _ *extent.Segment, _ []byte) { report(query, isLive) })
	}
	for len(queries) > 0 {
		response, err := r.shards.ReadLivenessHint(ctx, queries[:min(len(queries), maxStepFrames)])
		if err != nil {
			return err
		}
		for _, isLive := range response.IsLive {
			report(queries[0], isLive)
			queries = queries[1:]
		}
	}
	return nil
}
