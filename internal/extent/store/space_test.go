package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
)

const (
	testDiskSize       = 50 << 20
	testReserve        = 1 << 20
	testJournalReserve = testReserve / 4
)

func getAvailableBytes(t *testing.T, device *disk.Disk) uint64 {
	usage, err := device.Usage()
	require.NoError(t, err)
	return usage.AvailableBytes
}

func TestOnlyCompactionAppendsToAFullDiskAndLeavesTheJournalReserve(t *testing.T) {
	const appendSize = 64 << 10
	for _, test := range []struct {
		isBackground           bool
		initialBytes, expected uint64
	}{
		{false, 2 * testReserve, testReserve - appendSize},
		{true, 2 * testReserve, testJournalReserve + testReserve/8}, // Clients can still write to this disk.
		{true, testReserve - appendSize, testJournalReserve},
	} {
		extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
			cluster.GetDisk(1).SetUsage(testDiskSize, test.initialBytes)
			request := &extent.AppendRequest{Disk: 1, ExtentId: 7, Data: make([]byte, appendSize), Background: test.isBackground}
			var err error
			for ; err == nil && request.Offset < 2*testReserve; request.Offset += appendSize {
				_, err = extent.CallDisk(t.Context(), gateway.Client, extent.AppendMethod, 1, request, time.Second)
			}
			require.True(t, extent.HasStatus(err, extent.Status_STATUS_DISK_FULL), "error: %v", err)
			require.Equal(t, test.expected, getAvailableBytes(t, cluster.GetDisk(1)))
		})
	}
}

func TestBackgroundWritesLeaveTheHeadroomOfClients(t *testing.T) {
	const appendSize, headroom = 32 << 10, testReserve / 8
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		// appendBytes returns the bytes that the disk has accepted.
		appendBytes := func(id, maxLength uint64, isBackground bool) uint64 {
			request := &extent.AppendRequest{Disk: 1, ExtentId: id, Data: make([]byte, appendSize), Background: isBackground}
			for ; request.Offset < maxLength; request.Offset += appendSize {
				if _, err := extent.CallDisk(t.Context(), gateway.Client, extent.AppendMethod, 1, request, time.Second); err != nil {
					require.True(t, extent.HasStatus(err, extent.Status_STATUS_DISK_FULL), "error: %v", err)
					break
				}
			}
			return request.Offset
		}
		cluster.GetDisk(1).SetUsage(testDiskSize, 3*testReserve/2)
		require.EqualValues(t, testReserve, appendBytes(7, testReserve, true))
		require.EqualValues(t, headroom+appendSize, appendBytes(8, testReserve, false))

		// The deletion repays the reserve first, so clients get only the space above it.
		require.NoError(t, gateway.Client.DeleteReplica(t.Context(), 1, 7, testReserve))
		time.Sleep(time.Second)
		appendBytes(9, testReserve, false)
		require.EqualValues(t, testReserve-appendSize, getAvailableBytes(t, cluster.GetDisk(1)))
	})
}

func TestRestoreStopsAtTheReserveAndLeavesTheDiskWritable(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := extenttest.WriteFiveCopies(gateway, 100<<10)
		id, disks := object.GetExtent(), object.Segments[0].Disks
		length, device := uint64(len(cluster.ReadReplica(disks[0], id))), cluster.GetDisk(disks[0])
		restoreReplica := func() error {
			cluster.TruncateReplica(disks[0], id, 0)
			request := &extent.RestoreRequest{Disk: disks[0], ExtentId: uint64(id), Length: length, Sources: disks}
			_, err := gateway.Client.Restore(t.Context(), request, func(extent.RestoreStep) {})
			return err
		}
		time.Sleep(time.Second)
		device.SetUsage(testDiskSize, testReserve+extent.Alignment-length)
		require.NoError(t, restoreReplica())
		usage, err := device.Usage()
		require.NoError(t, err)
		require.Less(t, usage.AvailableBytes, uint64(testReserve))
		require.False(t, usage.IsFull())

		device.SetUsage(testDiskSize, testReserve-extent.Alignment-length)
		require.True(t, extent.HasStatus(restoreReplica(), extent.Status_STATUS_DISK_FULL))
	})
}

func TestFullDiskIsRestoredOnlyInPlaceOrForASeal(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := extenttest.WriteFiveCopies(gateway, 100<<10)
		id, disks := object.GetExtent(), object.Segments[0].Disks
		expected := cluster.ReadReplica(disks[0], id)
		restoreReplica := func() error {
			request := &extent.RestoreRequest{Disk: disks[0], ExtentId: uint64(id), Length: uint64(len(expected)), Sources: disks}
			_, err := gateway.Client.Restore(t.Context(), request, func(extent.RestoreStep) {})
			return err
		}
		cluster.GetDisk(disks[0]).SetUsage(testDiskSize, testReserve/2)
		extenttest.FlipPayloadBit(t, cluster, object, disks[0], 0)
		require.NoError(t, restoreReplica())
		require.Equal(t, expected, cluster.ReadReplica(disks[0], id))

		cluster.TruncateReplica(disks[0], id, extent.Alignment)
		err := restoreReplica()
		require.True(t, extent.HasStatus(err, extent.Status_STATUS_DISK_FULL), "error: %v", err)

		_, err = gateway.Client.Fence(t.Context(), disks[0], id)
		require.NoError(t, err)
		require.NoError(t, restoreReplica())
		require.Equal(t, expected, cluster.ReadReplica(disks[0], id))
	})
}
