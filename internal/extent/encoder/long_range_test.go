package encoder_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func requireRange(t *testing.T, gateway *extenttest.Node, object *extenttest.Object, offset, length int) {
	t.Helper()
	actual, err := extenttest.ReadStream(gateway.Reader.Open(t.Context(), object.Owner.WriteID, object.Segments, int64(offset), int64(length)))
	require.NoError(t, err)
	require.True(t, bytes.Equal(object.Data[offset:][:length], actual), "wrong bytes in %d at offset %d", length, offset)
}

func TestLongDecodeReceivesOneSumFromEachZone(t *testing.T) {
	const length = 10 * extent.BlockSize
	t.Parallel()
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		cluster.EnableFeatures()
		// The range must fit in the first fragment. The writes go to two extents, so one gets six of them.
		objectsByExtent := make(map[extent.ID][]*extenttest.Object)
		var object *extenttest.Object
		for range 11 {
			written := gateway.Write(1 << 20)
			objects := append(objectsByExtent[written.GetExtent()], written)
			if objectsByExtent[written.GetExtent()] = objects; len(objects) == 6 {
				object = objects[0]
			}
		}
		require.NotNil(t, object)
		closeExtent(cluster, gateway, object.GetExtent())
		encoding := encodeAndDropReplicas(t, cluster, object.GetExtent())
		lostZone := cluster.GetOwner(encoding.Fragments[0].Disk).Name[:1]
		remaining := extent.FilterFragments(encoding.Fragments, func(disk topology.DiskID) bool { return cluster.GetOwner(disk).Name[:1] != lostZone })
		gateway = cluster.GetOwner(remaining[0].Disk)
		for _, node := range cluster.GetZone(lostZone) {
			node.Kill()
		}
		gateway.RequireReadable(object)
		time.Sleep(2 * time.Second)

		// The gateway is sometimes the node that adds up its own zone.
		var receivedBytes []float64
		for range 30 {
			previous := gateway.GetCounter("tyto_rpc_received_bytes_total")
			requireRange(t, gateway, object, 0, length)
			receivedBytes = append(receivedBytes, gateway.GetCounter("tyto_rpc_received_bytes_total")-previous)
		}
		require.InEpsilon(t, 2*length, slices.Min(receivedBytes), 0.05)

		// Each input fails in turn, at a node that adds up a zone or at another.
		for _, input := range remaining {
			device := cluster.GetDisk(input.Disk)
			device.Stall()
			startTime := time.Now()
			requireRange(t, gateway, object, 100, length)
			require.Less(t, time.Since(startTime), time.Second)
			device.Resume()
			time.Sleep(2 * time.Second)
		}
		cluster.RemoveFragments(encoding.Set, remaining[0])
		damaged := cluster.ReadFragment(encoding.Set, remaining[1])
		damaged[5*extent.Alignment]++
		require.NoError(t, cluster.GetDisk(remaining[1].Disk).WriteFileAtomic(cluster.GetFragmentPath(encoding.Set, remaining[1]), damaged))
		gateway.RequireReadable(object)
	})
}

func TestRangeReadsItsFragmentsConcurrently(t *testing.T) {
	const diskDelay = 20 * time.Millisecond
	runWithClosedExtent(t, 600<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		encoding := encodeAndDropReplicas(t, cluster, object.GetExtent())
		gateway.RequireReadable(object)
		setFragmentDiskDelay(cluster, encoding.Fragments, diskDelay)
		require.Less(t, measureConcurrentCalls(1, func() { gateway.RequireReadable(object) }), 3*diskDelay)
	})
}

func TestHedgeLeavesBusyDisksAndReturnsWhileItsOwnIsStalled(t *testing.T) {
	const length, bytesPerSecond, busyReadCount = 64 << 10, 1 << 20, 32
	runWithClosedExtent(t, 600<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		encoding := encodeAndDropReplicas(t, cluster, object.GetExtent())
		fragments := &extent.FragmentReader{
			Client: gateway.Client, Set: encoding.Set, Fragments: encoding.Fragments, Class: rpc.ClassBulk, HedgeDelay: 50 * time.Millisecond,
		}
		readFirstFragment := func() {
			actual, err := fragments.ReadRange(t.Context(), uint64(extent.GetBlockOffset(0)), length)
			require.NoError(t, err)
			require.Equal(t, object.Data[:length], actual)
		}
		for _, fragment := range encoding.Fragments[1:] {
			cluster.GetDisk(fragment.Disk).SetRate(bytesPerSecond)
		}
		var reads sync.WaitGroup
		queueReadsOfOtherFragments := func(count int) {
			for _, fragment := range slices.Repeat(encoding.Fragments[1:], count) {
				request := &extent.FragmentRequest{Disk: fragment.Disk, File: &extent.FragmentFile{Set: encoding.Set, Index: fragment.Index}, Length: length, IsLarge: true}
				reads.Go(func() {
					_, err := extent.CallDisk(t.Context(), gateway.Client, extent.ReadFragmentMethod, fragment.Disk, request, time.Minute)
					assert.NoError(t, err)
				})
			}
		}
		holder, startTime := cluster.GetDisk(encoding.Fragments[0].Disk), time.Now()
		holder.SetDelay(300 * time.Millisecond)
		queueReadsOfOtherFragments(busyReadCount)
		readFirstFragment()
		queueReadsOfOtherFragments(1)
		reads.Wait()
		const readTime = (length + extent.Alignment) * time.Second / bytesPerSecond
		require.Less(t, time.Since(startTime), (busyReadCount+1)*readTime+readTime/2, "the hedge has used the busy disks")

		holder.Stall()
		defer holder.Resume()
		queueReadsOfOtherFragments(busyReadCount)
		require.Less(t, measureConcurrentCalls(1, readFirstFragment), 5*time.Second)
		reads.Wait()
	})
}
