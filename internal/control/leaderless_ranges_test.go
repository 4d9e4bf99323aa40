package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestRangeCountsAsLeaderlessOnlyAfterTheThreshold(t *testing.T) {
	t.Parallel()
	// The keys from "p" belong to a shard that has never had a leader.
	directory := []*topology.Shard{{Id: 1, EndKey: []byte("g")}, {Id: 2, StartKey: []byte("g"), EndKey: []byte("p")}}
	var ranges leaderlessRanges
	now := clock.Instant(time.Hour)
	for index, step := range []struct {
		ledShard topology.ShardID
		expected uint32
	}{{1, 0}, {2, 1}, {1, 1}, {1, 2}, {2, 1}} {
		ranges.update(directory, map[topology.ShardID]topology.NodeID{step.ledShard: 1}, now)
		require.Equal(t, step.expected, ranges.count, "step %d", index)
		now = now.Add(leaderlessThreshold)
	}
}
