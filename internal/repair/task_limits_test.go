package repair

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestCopiesAvoidNodesThatLackCPU(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeClosed(100))
		f.advance(2 * time.Second)
		f.stops[f.leader]()
		// disks[1] is in the zone of disks[0], which a copy otherwise prefers.
		starved, healthy := f.GetOwner(disks[1]), f.GetOwner(disks[0])
		f.leader.View.SetLiveness(&topology.Liveness{StolenCpuPercents: map[uint32]uint32{starved.View.SelfID(): 50}})
		c, snapshot := f.services[f.leader].coordinator, f.leader.View.Snapshot()
		sources := c.rankSources(c.planner.Load(), f.GetRow(id), disks[0])
		require.Equal(t, disks[1], sources[len(sources)-1])

		c.transfers[healthy.View.SelfID()] = longTasksPerNode
		getCost := func(id topology.DiskID) int {
			disk, node := snapshot.FindDisk(id)
			return c.getCostLocked(node, disk)
		}
		require.Greater(t, getCost(disks[1]), getCost(disks[0]))
	})
}

func TestLeaderRunsItsShareOfLongTasksAndRescansAfterATruncatedQueue(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.stops[f.leader]()
		f.UpdateMap(func(snapshot *topology.Snapshot) {
			for index := range byte(5) {
				start := append(keys.GetExtentSpan().Start, 40*(index+1))
				snapshot.Shards = append(snapshot.Shards, &topology.Shard{Id: testShardID + 1 + topology.ShardID(index), StartKey: start})
			}
		})
		c, snapshot := f.services[f.leader].coordinator, f.leader.View.Snapshot()
		result := &scan{plan: &planner{snapshot: snapshot}, shards: snapshot.Shards[:1]}
		for id := range extent.ID(maxQueueLength) {
			result.candidates = append(result.candidates, candidate{id: id, shard: testShardID, copyCount: 3, isLong: id >= 2})
		}
		c.installScan(result)
		var tasks sync.WaitGroup
		c.startTasks(t.Context(), &tasks)
		tasks.Wait() // The table has none of the extents.
		require.Len(t, c.queue, maxQueueLength-2-longTasksPerNode*len(f.Nodes)/len(snapshot.Shards))

		for len(c.queue) > 0 {
			require.Empty(t, c.emptyQueueSignal)
			c.startTasks(t.Context(), &tasks)
			tasks.Wait()
		}
		require.Len(t, c.emptyQueueSignal, 1)
	})
}
