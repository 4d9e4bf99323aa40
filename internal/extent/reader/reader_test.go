package reader_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/reader"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestReadReturnsEveryRange(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object, node := gateway.Write(5<<20+100), cluster.Nodes[4]
		cached := reader.New(reader.Config{Transport: node.Transport, View: node.View, Table: cluster.Table, Cache: blockcache.New(1 << 20)})
		boundaries := []int{0, 1, extent.BlockSize - 1, extent.BlockSize, 1 << 20, 1<<20 + 1, len(object.Data) - 1, len(object.Data)}
		for index, start := range boundaries {
			for _, end := range boundaries[index:] {
				for _, reader := range []*reader.Reader{node.Reader, cached} {
					actual, err := extenttest.ReadStream(reader.Open(t.Context(), object.Owner.WriteID, object.Segments, int64(start), int64(end-start)))
					require.NoError(t, err)
					require.True(t, bytes.Equal(object.Data[start:end], actual), "range %d to %d", start, end)
				}
			}
		}
		_, err := extenttest.ReadStream(node.Reader.Open(t.Context(), object.Owner.WriteID, object.Segments, 5<<20, 101))
		require.ErrorContains(t, err, "ends before")
	})
}

func TestReadTakesEachBlockFromAnyIntactReplica(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := extenttest.WriteFiveCopies(gateway, 4*extent.BlockSize)
		disks := object.Segments[0].Disks
		for index, disk := range disks {
			extenttest.FlipPayloadBit(t, cluster, object, disk, index%4)
		}
		gateway.RequireReadable(object)
		require.Contains(t, gateway.ListDamagedDisks(), disks[4])
	})
}

func TestReadFailsWithoutAnIntactReplica(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := extenttest.WriteFiveCopies(gateway, 5000)
		for _, disk := range object.Segments[0].Disks {
			extenttest.FlipPayloadBit(t, cluster, object, disk, 0)
		}
		// The range excludes the flipped bit, but shares its block (I11).
		actual, err := extenttest.ReadStream(gateway.Reader.Open(t.Context(), object.Owner.WriteID, object.Segments, 0, 10))
		require.ErrorIs(t, err, extent.ErrCorrupt)
		require.Empty(t, actual)
	})
}

func TestReadRejectsIntactBlocksOfAnotherWriteOrOffset(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, _ *extenttest.Cluster, gateway *extenttest.Node) {
		object := gateway.Write(extent.BlockSize)
		_, err := extenttest.ReadStream(gateway.Reader.Open(t.Context(), extent.NewWriteID(), object.Segments, 0, 10))
		require.ErrorIs(t, err, extent.ErrCorrupt)
		object.Segments[0].Start = extent.BlockSize
		_, err = extenttest.ReadStream(gateway.Reader.Open(t.Context(), object.Owner.WriteID, object.Segments, extent.BlockSize, 10))
		require.ErrorIs(t, err, extent.ErrCorrupt)
	})
}

func TestReadPrefersItsZoneAndHedges(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object, node := extenttest.WriteFiveCopies(gateway, 5000), cluster.Nodes[1]
		for _, remote := range cluster.Nodes[3:] {
			cluster.Network.SetConditions(remote.Name, node.Name, rpc.Conditions{Delay: 2 * time.Millisecond})
		}
		startedAt := time.Now()
		node.RequireReadable(object)
		require.Zero(t, time.Since(startedAt))

		cluster.Network.SetPaused(gateway.Name, true)
		node.RequireReadable(object)
		require.Less(t, time.Since(startedAt), 20*time.Millisecond)
	})
}

func TestReadReportsATruncatedWriteReplica(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := gateway.Write(5000)
		disk := object.Segments[0].Disks[0]
		cluster.TruncateReplica(disk, object.GetExtent(), 100)
		cluster.GetOwner(disk).RequireReadable(object)
		require.Equal(t, []topology.DiskID{disk}, cluster.GetOwner(disk).ListDamagedDisks())
	})
}

func TestReadFollowsTheTableWhenTheHintIsStale(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := extenttest.WriteFiveCopies(gateway, 5000)
		row := cluster.GetRow(object.GetExtent())
		object.Segments[0].Disks = []topology.DiskID{3, 99}
		gateway.RequireReadable(object)

		require.NoError(t, cluster.Table.UpdateExtent(t.Context(), object.GetExtent(), func(*extent.Row) (*extent.Row, error) { return nil, nil }))
		row.Length = 8192
		require.NoError(t, gateway.Client.DeleteReplicas(t.Context(), row))
		_, err := gateway.Read(object)
		require.ErrorIs(t, err, extent.ErrLocationGone)
	})
}

func TestReaderStopsAskingTheDiskThatAReplicaHasLeft(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := extenttest.WriteFiveCopies(gateway, 5000)
		source := object.Segments[0].Disks[0]
		require.NoError(t, cluster.Table.UpdateExtent(t.Context(), object.GetExtent(), func(row *extent.Row) (*extent.Row, error) {
			row.Disks = row.Disks[1:]
			return row, nil
		}))
		require.NoError(t, gateway.Client.DeleteReplica(t.Context(), source, object.GetExtent(), 8192))
		node := cluster.GetOwner(source)
		go node.Reader.RefreshLocations(t.Context())
		node.RequireReadable(object)
		time.Sleep(2 * time.Second)
		node.RequireReadable(object)
		require.Equal(t, []topology.DiskID{source}, node.ListDamagedDisks(), "only the first read misses the replica")
	})
}

func TestConcurrentMissesShareOneFetch(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object, node, registry := extenttest.WriteFiveCopies(gateway, 5000), cluster.Nodes[1], prometheus.NewRegistry()
		cluster.Network.SetDefaultConditions(rpc.Conditions{Delay: time.Millisecond})
		node.Reader = reader.New(reader.Config{
			Transport: node.Transport, View: node.View, Table: cluster.Table, Cache: blockcache.New(1 << 20), Registerer: registry,
		})
		var group sync.WaitGroup
		for range 20 {
			group.Go(func() { node.RequireReadable(object) })
		}
		group.Wait()
		families, err := registry.Gather()
		require.NoError(t, err)
		counters := make(map[string]float64)
		for _, family := range families {
			counters[family.GetName()] = family.Metric[0].GetCounter().GetValue()
		}
		require.Equal(t, 1.0, counters["tyto_extent_fetches_total"])
		actual, found := node.Reader.ReadCached(object.Owner.WriteID, 10, 20)
		require.True(t, found)
		require.Equal(t, object.Data[10:30], actual)
	})
}

func TestStoreAnswersFromMemory(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		cache := blockcache.New(1 << 20)
		for _, node := range cluster.Nodes {
			config := store.Config{Transport: node.Transport, View: node.View, Table: cluster.Table, RecentBytes: 16 << 10}
			if node == gateway {
				config.Cache = cache
			}
			node.Store = store.New(config)
			for id, device := range node.Disks {
				require.NoError(t, node.Store.AddDisk(id, device))
			}
		}
		gateway.StartWriter(writer.Config{Cache: cache})
		evicted, objects := gateway.Write(5000), []*extenttest.Object{gateway.Write(5000), gateway.Write(5000)}
		for _, disk := range evicted.Segments[0].Disks {
			cluster.GetDisk(disk).Fail()
		}
		cluster.Nodes[1].RequireReadable(evicted)
		gateway.Kill()
		cluster.Nodes[1].RequireReadable(objects...)
		_, err := cluster.Nodes[1].Read(evicted)
		require.ErrorIs(t, err, extent.ErrUnavailable)
	})
}

func TestReadOfARecentLocalAppendIsVerifiedAndNeedsNoRPC(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		for _, node := range cluster.Nodes {
			node.Store = store.New(store.Config{Transport: node.Transport, View: node.View, Table: cluster.Table})
			for id, device := range node.Disks {
				require.NoError(t, node.Store.AddDisk(id, device))
			}
		}
		object := gateway.Write(5000)
		node := cluster.GetOwner(object.Segments[0].Disks[0])
		node.Reader = reader.New(reader.Config{Transport: node.Transport, View: node.View, Table: cluster.Table, RecentAppends: node.Store.GetRecentAppends()})
		node.Transport.Close()
		node.RequireReadable(object)

		object.Owner.WriteID = extent.NewWriteID()
		_, err := node.Read(object)
		require.Error(t, err)
	})
}

func TestReaderAvoidsAReplicaThatIsTooMildlySlowForHedges(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object, node := extenttest.WriteFiveCopies(gateway, 5000), cluster.Nodes[1]
		// readFor returns the latencies of uncached reads.
		readFor := func(duration time.Duration) (latencies []time.Duration) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				startedAt := time.Now()
				node.RequireReadable(object)
				latencies = append(latencies, time.Since(startedAt))
			}
			return latencies
		}
		const remoteDelay = 200 * time.Microsecond
		for _, remote := range cluster.Nodes[3:] {
			cluster.Network.SetConditions(remote.Name, node.Name, rpc.Conditions{Delay: remoteDelay})
		}
		cluster.Network.SetConditions(gateway.Name, node.Name, rpc.Conditions{Delay: 3500 * time.Microsecond})
		readFor(time.Second)
		// The probes of the slow replica delay no read.
		require.Less(t, slices.Max(readFor(3*time.Second)), time.Millisecond)

		cluster.Network.SetConditions(gateway.Name, node.Name, rpc.Conditions{})
		readFor(time.Second)
		require.Less(t, slices.Max(readFor(time.Second)), remoteDelay)
	})
}
