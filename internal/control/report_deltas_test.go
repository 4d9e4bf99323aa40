package control

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestDeltasReproduceReportsAndLeadersAcrossLostMessages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var acknowledged shardReports
		var stored *HeartbeatRequest
		var cache ledShardCache
		var log livenessLog
		var liveness *topology.Liveness
		var livenessVersion uint64
		snapshot := topology.NewSnapshot(&topology.Map{})
		for range 20 {
			terms := rapid.MapOfN(rapid.Uint64Range(1, 4), rapid.Uint64Range(1, 2), 0, 4).Draw(t, "terms")
			request := &HeartbeatRequest{LivenessVersion: livenessVersion}
			expectedLeaders := map[topology.ShardID]topology.NodeID{}
			for shard, term := range terms {
				request.Shards, expectedLeaders[shard] = append(request.Shards, &ShardReport{Shard: &topology.Shard{Id: shard}, Term: term}), 1
			}
			sent := acknowledged.encodeDelta(request)
			if rapid.IntRange(0, 9).Draw(t, "controller failover") == 0 {
				stored, cache, log = nil, ledShardCache{}, livenessLog{}
			}
			if !decodeDelta(request, stored) {
				acknowledged = shardReports{}
				continue
			}
			stored = request
			hasChanged := cache.refresh(map[topology.NodeID]*HeartbeatRequest{1: stored}, snapshot)
			log.update(&topology.Liveness{Leaders: cache.leaders}, hasChanged)
			require.Len(t, stored.Shards, len(terms))
			for shard, term := range terms {
				require.Equal(t, term, cache.shards[shard].Report.GetTerm())
			}
			response := &HeartbeatResponse{}
			if log.describeTo(request, response); rapid.IntRange(0, 4).Draw(t, "lost response") == 0 {
				continue
			}
			if acknowledged, livenessVersion = sent, response.LivenessVersion; response.Liveness != nil {
				liveness = applyLiveness(liveness, response)
			}
			require.True(t, maps.Equal(expectedLeaders, liveness.GetLeaders()), "actual leaders: %v", liveness.GetLeaders())
		}
	})
}

func TestHeartbeatOmitsUnchangedReports(t *testing.T) {
	makeRequest := func() *HeartbeatRequest {
		return &HeartbeatRequest{Shards: []*ShardReport{{Shard: &topology.Shard{Id: 2}, Term: 3}}}
	}
	first, second := makeRequest(), makeRequest()
	shardReports{}.encodeDelta(first).encodeDelta(second)
	require.Len(t, first.Shards, 1)
	require.Empty(t, second.Shards)
	require.Equal(t, first.ReportsId, second.ReportsId)
}
