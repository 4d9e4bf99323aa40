package writer_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// requireIntactExtents closes the writer, and requires five equal replicas of each extent, with every object among its frames.
func requireIntactExtents(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, objects []*extenttest.Object) {
	time.Sleep(time.Second)
	gateway.Writer.Close()
	type location struct {
		id     uint64
		offset uint64
	}
	owners := make(map[location]extent.Owner)
	for _, row := range cluster.Table.ListRows() {
		require.Equal(t, extent.State_STATE_CLOSED, row.State)
		expected := cluster.ReadReplica(row.Disks[4], extent.ID(row.Id))
		require.Len(t, expected, int(row.Length))
		for _, disk := range row.WriteDisks {
			require.True(t, bytes.HasPrefix(cluster.ReadReplica(disk, extent.ID(row.Id)), expected), "disk %d differs (I10)", disk)
		}
		require.NoError(t, gateway.Client.ScanFrames(t.Context(), row, func(frame *extent.Frame) error {
			owners[location{row.Id, frame.Offset}] = frame.Owner
			return nil
		}))
	}
	for _, object := range objects {
		require.Equal(t, object.Owner, owners[location{object.Segments[0].ExtentId, object.Segments[0].Offset}])
	}
}

func TestEarlyHedgeAvoidsAStallAndKeepsBothExtents(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		cluster.Network.SetDefaultConditions(rpc.Conditions{Delay: 500 * time.Microsecond})
		var objects []*extenttest.Object
		for range 100 {
			objects = append(objects, gateway.Write(100))
		}
		first, stalled := objects[0].GetExtent(), cluster.GetOwner(objects[0].Segments[0].Disks[0])
		cluster.Network.SetConditions(gateway.Name, stalled.Name, rpc.Conditions{Delay: 20 * time.Millisecond})
		startedAt := time.Now()
		for range 3 {
			objects = append(objects, gateway.Write(5000))
			require.Equal(t, []int{2, 2}, countDurableNodes(cluster, objects[len(objects)-1])[1:])
			require.NotEqual(t, first, objects[len(objects)-1].GetExtent())
		}
		require.Less(t, time.Since(startedAt), 15*time.Millisecond)

		cluster.Network.SetConditions(gateway.Name, stalled.Name, rpc.Conditions{Delay: 500 * time.Microsecond})
		time.Sleep(50 * time.Millisecond)
		objects = append(objects, gateway.Write(100))
		require.Equal(t, first, objects[len(objects)-1].GetExtent())
		requireIntactExtents(t, cluster, gateway, objects)
	})
}

func TestEarlyHedgesUnderJitterAreFewAndLeaveIntactExtents(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		registry := prometheus.NewRegistry()
		gateway.StartWriter(writer.Config{Registerer: registry})
		go networkModel{median: 2 * time.Millisecond, sigma: 1}.varyDelays(t.Context(), cluster, nil)
		result := runOpenLoop(t, gateway, 100, 8*time.Second)
		require.Positive(t, getCounter(t, registry, "hedged_appends"))
		require.Less(t, getCounter(t, registry, "duplicate_frames"), float64(len(result.objects))/5)
		requireIntactExtents(t, cluster, gateway, result.objects)
	})
}

func TestIndependentWritesWaitForOthers(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, _ *extenttest.Cluster, gateway *extenttest.Node) {
		registry := prometheus.NewRegistry()
		gateway.StartWriter(writer.Config{Registerer: registry})
		result := runOpenLoop(t, gateway, 300, 2*time.Second)
		require.Less(t, getCounter(t, registry, "written_batches"), float64(len(result.objects))/2)
		require.LessOrEqual(t, slices.Max(result.latencies), 10*time.Millisecond)
	})
}

func TestClientsThatWaitForEachResponseDoNotWaitForOthers(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, _ *extenttest.Cluster, gateway *extenttest.Node) {
		const clientCount, writeCount = 6, 100
		gateway.StartWriter(writer.Config{})
		startedAt := time.Now()
		var clients sync.WaitGroup
		for index := range clientCount {
			clients.Go(func() {
				time.Sleep(time.Duration(index) * commitDuration / clientCount)
				for range writeCount {
					writeAndCommit(t, gateway, extenttest.NewObject(100))
				}
			})
		}
		clients.Wait()
		// A few batches wait while the clients start. If all did, each write would take three times commitDuration.
		require.Less(t, time.Since(startedAt), writeCount*commitDuration*5/4)
	})
}

// A hedge would only add to the load that delays all replicas.
func TestLargeAppendsAreNotRepeatedWhileEveryReplicaIsEquallySlow(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		registry := prometheus.NewRegistry()
		gateway.StartWriter(writer.Config{Registerer: registry})
		for id := range topology.DiskID(18) {
			cluster.GetDisk(id + 1).SetDelay(1100 * time.Millisecond)
		}
		const writeCount = 8
		writeAndCountFailovers := func() float64 {
			for range writeCount {
				gateway.Write(300 << 10)
			}
			return getCounter(t, registry, "write_failovers")
		}
		initialCount := writeAndCountFailovers() // Each append stream learns the latency.
		require.Less(t, writeAndCountFailovers()-initialCount, float64(writeCount/2), "a fixed delay repeats each write twice")
	})
}

func TestSmallAppendsAreNotRepeatedWhileTheWriterGetsEveryResponseLate(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		registry := prometheus.NewRegistry()
		gateway.StartWriter(writer.Config{Registerer: registry})
		for _, delay := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond, 1200 * time.Millisecond, 1800 * time.Millisecond} {
			for id := range topology.DiskID(18) {
				cluster.GetDisk(id + 1).SetDelay(delay / 2) // For the write, and again for the sync.
			}
			gateway.Write(5000)
		}
		require.Zero(t, getCounter(t, registry, "write_failovers"))
	})
}
