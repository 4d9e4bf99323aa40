package journal_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestLeaderWhoseDiskStallsDuringARangeChangeResigns(t *testing.T) {
	t.Parallel()
	split := func(ctx context.Context, replica *journal.Replica) error { return replica.Split(ctx, []byte("t"), 3) }
	merge := func(ctx context.Context, replica *journal.Replica) error {
		return replica.Merge(ctx, journal.MaxMergeBytes)
	}
	for name, scenario := range map[string]struct {
		change                      func(context.Context, *journal.Replica) error
		stalledShard, expectedOwner topology.ShardID
	}{"split": {split, 2, 3}, "absorption": {merge, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				c.split(1, "m", 2)
				c.put(2, "z", "value")
				replica, stalled := c.getLeaderReplica(2), c.WaitForLeader(scenario.stalledShard)
				stalled.Disk.Stall()
				go func() { _ = scenario.change(t.Context(), replica) }() // Its outcome is unknown if the leader resigns.
				time.Sleep(5 * time.Second)
				start := time.Now()
				c.requireValue(scenario.expectedOwner, "z", "value")
				c.put(1, "a", "value")
				require.Less(t, time.Since(start), time.Second)
				require.Error(t, stalled.Store.Close())
			})
		})
	}
}
