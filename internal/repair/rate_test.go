package repair

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// runThrottledFixture gives every node a throttle, which foreground stalls keep at its floor of 2 MiB/s after startNoise.
// From then on, a round trip takes 20 to 40 ms.
func runThrottledFixture(t *testing.T, test func(t *testing.T, f *fixture, startNoise func())) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.kill(f.Nodes...)
		for _, node := range f.Nodes {
			node.Throttle = flow.NewThrottle(clock.NewSimulated(), nil)
		}
		f.restart(f.Nodes...)
		ctx, cancel := context.WithCancel(t.Context())
		var observers sync.WaitGroup
		defer observers.Wait()
		defer cancel()
		test(t, f, func() {
			for _, node := range f.Nodes {
				observers.Go(func() { observeStalls(ctx, node.Throttle) })
			}
			f.advance(10 * time.Second)
			f.Network.SetDefaultConditions(rpc.Conditions{Delay: 10 * time.Millisecond, Jitter: 10 * time.Millisecond})
		})
	})
}

// observeStalls reports latencies of 10 ms, and every fifth one of 100 ms except around the probes.
func observeStalls(ctx context.Context, throttle *flow.Throttle) {
	expired, cancel := context.WithCancel(ctx)
	cancel()
	for index := 0; clock.Sleep(ctx, 20*time.Millisecond); index++ {
		latency := 10 * time.Millisecond
		if index%5 == 0 && time.Now().UnixMilli()%5000 > 500 {
			latency = 100 * time.Millisecond
		}
		throttle.Observe(flow.SignalFetch, latency)
		_ = throttle.Wait(expired, flow.DirectionIn, 0) // The throttle adjusts its rate only when it is used.
	}
}

// filledBytes takes 8 s at the throttle's floor.
const filledBytes = 16 << 20

// fillOpenExtent adds filledBytes to the extent of the next small object.
func (f *fixture) fillOpenExtent() {
	for range filledBytes / extent.MaxSmallSize {
		f.gateway.Write(extent.MaxSmallSize)
	}
}

func (f *fixture) drainOwner(disk topology.DiskID) {
	f.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.FindNode(f.GetOwner(disk).View.SelfID()).Draining = true })
}

func TestOnlyAnExtentThatLacksACopyExceedsTheThrottle(t *testing.T) {
	t.Parallel()
	runThrottledFixture(t, func(t *testing.T, f *fixture, startNoise func()) {
		f.fillOpenExtent()
		id, disks, expected := f.describe(f.writeClosed(100))
		require.Greater(t, len(expected), filledBytes)
		startNoise()
		f.failDisks(disks[0])
		f.WaitUntil(4*time.Second, func() bool { return f.SumCounter("tyto_extent_restored_bytes_total") == float64(len(expected)) })
		f.waitUntilRepaired(time.Second, id, expected)

		f.drainOwner(disks[2])
		f.advance(5 * time.Second)
		movedBytes := f.SumCounter("tyto_extent_restored_bytes_total") - float64(len(expected))
		require.Positive(t, movedBytes)
		require.Less(t, movedBytes, float64(len(expected)))
	})
}

func TestRebuildOfAFragmentExceedsTheThrottle(t *testing.T) {
	t.Parallel()
	runThrottledFixture(t, func(t *testing.T, f *fixture, startNoise func()) {
		f.fillOpenExtent()
		encoding := f.writeEncoded(100).encoded.Encoding
		require.Greater(t, encoding.Set.Length, uint64(filledBytes))
		startNoise()
		f.failDisks(encoding.Fragments[0].Disk)
		f.WaitUntil(4*time.Second, func() bool { return f.SumCounter("tyto_extent_rebuilt_fragment_bytes_total") > 0 })
	})
}

func TestStepsOfACopyReadNoByteTwice(t *testing.T) {
	t.Parallel()
	runThrottledFixture(t, func(t *testing.T, f *fixture, startNoise func()) {
		f.fillOpenExtent()
		id, disks, expected := f.describe(f.writeClosed(100))
		startNoise()
		receivedBytes := f.SumCounter("tyto_rpc_received_bytes_total")
		f.drainOwner(disks[0])
		f.WaitUntil(20*time.Second, func() bool { return !slices.Contains(f.GetRow(id).Disks, disks[0]) })
		require.Less(t, f.SumCounter("tyto_rpc_received_bytes_total")-receivedBytes, 1.015*float64(len(expected)))
	})
}

func TestCopiesAvoidNodesThatLackCPU(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeClosed(100))
		f.advance(2 * time.Second)
		f.stops[f.leader]()
		// Both of these are in the zone of disks[0], which a copy otherwise prefers.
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
