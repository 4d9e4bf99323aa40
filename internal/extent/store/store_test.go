package store_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestFenceSurvivesPowerLoss(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		first := gateway.Write(100)
		disk := first.Segments[0].Disks[0]
		owner := cluster.GetOwner(disk)
		length, err := owner.Client.Fence(t.Context(), disk, first.GetExtent())
		require.NoError(t, err)
		require.Equal(t, uint64(4096), length)
		owner.CutPower()
		owner.Start()
		cluster.WaitUntil(10*time.Second, func() bool {
			_, err := gateway.Client.GetLengths(t.Context(), disk, nil)
			return err == nil
		})

		require.NotEqual(t, first.GetExtent(), gateway.Write(100).GetExtent())
		require.Len(t, cluster.ReadReplica(disk, first.GetExtent()), 4096)
	})
}

func TestShortenedReplicaRefusesToLeaveAHole(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		first := gateway.Write(100)
		disk := first.Segments[0].Disks[0]
		cluster.TruncateReplica(disk, first.GetExtent(), 0)
		require.NotEqual(t, first.GetExtent(), gateway.Write(100).GetExtent())
		require.Empty(t, cluster.ReadReplica(disk, first.GetExtent()))
	})
}

func TestRestoreAssemblesAReplicaFromDamagedOnes(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		for range 12 {
			gateway.Write(200 << 10)
		}
		object := extenttest.WriteFiveCopies(gateway, 100)
		id, disks := object.GetExtent(), object.Segments[0].Disks
		expected := cluster.ReadReplica(disks[0], id)
		for index, disk := range disks {
			// The offsets are in a header, in blocks and in padding.
			offsets := []int64{int64(index) * 70_000, 2<<20 + int64(index)*70_000}
			if index == 0 {
				offsets = append(offsets, int64(len(expected))-1)
			}
			require.NoError(t, cluster.GetDisk(disk).FlipBits(cluster.GetPath(disk, id), offsets...))
		}
		cluster.TruncateReplica(disks[1], id, 1<<20+5)
		const emptyDisk topology.DiskID = 5
		for _, disk := range []topology.DiskID{emptyDisk, disks[0], disks[1]} {
			restoredBytes := uint64(0)
			request := &extent.RestoreRequest{Disk: disk, ExtentId: uint64(id), Length: uint64(len(expected)), Sources: disks}
			_, err := gateway.Client.Restore(t.Context(), request, func(step extent.RestoreStep) { restoredBytes += step.RestoredBytes })
			require.NoError(t, err)
			actual, err := cluster.GetDisk(disk).CloneAfterPowerLoss(nil).ReadFile(cluster.GetPath(disk, id))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), "disk %d", disk)
			if disk == disks[0] {
				require.Less(t, restoredBytes, uint64(2*extent.BlockSize), "only damaged units are copied")
			}
		}
	})
}

func TestRestoreAndScanStopAtABlockThatNoReplicaHas(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		gateway.Write(100)
		object := extenttest.WriteFiveCopies(gateway, 5000)
		disks := object.Segments[0].Disks
		for _, disk := range disks {
			extenttest.FlipPayloadBit(t, cluster, object, disk, 0)
		}
		request := &extent.RestoreRequest{Disk: 5, ExtentId: uint64(object.GetExtent()), Length: 3 * 4096, Sources: disks}
		length, err := gateway.Client.Restore(t.Context(), request, func(extent.RestoreStep) {})
		require.True(t, extent.HasStatus(err, extent.Status_STATUS_CORRUPT), "error: %v", err)
		require.Equal(t, uint64(4096), length)
		gateway.Writer.Close()
		err = gateway.Client.ScanFrames(t.Context(), cluster.GetRow(object.GetExtent()), func(*extent.Frame) error { return nil })
		require.ErrorIs(t, err, extent.ErrCorrupt)

		// A replica that cannot be asked may still have the block.
		cluster.GetOwner(disks[0]).Kill()
		_, err = gateway.Client.Restore(t.Context(), request, func(extent.RestoreStep) {})
		require.True(t, extent.HasStatus(err, extent.Status_STATUS_UNAVAILABLE), "error: %v", err)
	})
}

func TestOnlyUnlistedReplicasAreDeleted(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := extenttest.WriteFiveCopies(gateway, 100)
		id, fifth := object.GetExtent(), object.Segments[0].Disks[4]
		err := gateway.Client.DeleteReplica(t.Context(), fifth, id, 4096)
		require.True(t, extent.HasStatus(err, extent.Status_STATUS_REFERENCED), "error: %v", err)

		require.NoError(t, cluster.Table.UpdateExtent(t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
			row.Disks = row.WriteDisks
			return row, nil
		}))
		cluster.Table.IsUnavailable.Store(true)
		require.Error(t, gateway.Client.DeleteReplica(t.Context(), fifth, id, 4096))
		replicas, _ := gateway.Store.ListReplicas(t.Context())
		require.Equal(t, []extent.Replica{{Extent: id, Disk: fifth}}, replicas)

		cluster.Table.IsUnavailable.Store(false)
		require.NoError(t, gateway.Client.DeleteReplica(t.Context(), fifth, id, 4096))
		replicas, _ = gateway.Store.ListReplicas(t.Context())
		require.Empty(t, replicas)
	})
}
