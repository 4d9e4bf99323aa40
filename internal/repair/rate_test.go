// Under the race detector, each of these tests takes 25 s and 2 GB.
//go:build !race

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
