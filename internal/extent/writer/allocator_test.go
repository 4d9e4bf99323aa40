package writer

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestZoneThatReturnsDuringARefillDoesNotMakeTheClusterFull(t *testing.T) {
	clusterMap := &topology.Map{Version: 1, Epoch: 1}
	for id := uint32(1); id <= 4; id++ {
		clusterMap.Nodes = append(clusterMap.Nodes, &topology.Node{Id: id, Zone: fmt.Sprint(id % 2), Disks: []*topology.Disk{{Id: id}}})
	}
	view := topology.NewView(1, clusterMap)
	transport, err := rpc.NewTransport(rpc.Config{Network: rpc.NewMemoryNetwork().Host("node"), ListenAddress: "node", Token: "test"})
	require.NoError(t, err)
	defer transport.Close()
	writer := &Writer{config: Config{View: view, Clock: clock.NewSimulated()}, health: health.NewTracker(extent.NewClient(transport, view), view)}
	a := newAllocator(writer)
	a.creating = slices.Repeat([]*openExtent{{}}, maxStandbys) // A refill then only plans.

	var isDone atomic.Bool
	var changes sync.WaitGroup
	defer changes.Wait()
	defer isDone.Store(true)
	changes.Go(func() {
		for !isDone.Load() {
			writer.health.MarkDisk(1, health.Down, time.Hour)
			writer.health.MarkDisk(1, health.Down, 0)
		}
	})
	for attempt := range 20_000 {
		a.refill()
		require.False(t, a.isFull, "refill %d", attempt)
	}
}
