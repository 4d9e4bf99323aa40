package reader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestReadUsesTheCopyThatReplacedFailedDisks(t *testing.T) {
	for _, failedCount := range []int{3, 4} {
		extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
			object := extenttest.WriteFiveCopies(gateway, 5000)
			id, hints := object.GetExtent(), object.Segments[0].Disks
			replacement := topology.DiskID(1)
			for slices.Contains(hints, replacement) {
				replacement++
			}
			require.NoError(t, cluster.GetDisk(replacement).WriteFileAtomic(cluster.GetPath(replacement, id), cluster.ReadReplica(hints[0], id)))
			require.NoError(t, cluster.Table.UpdateExtent(t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
				row.Disks = append(slices.Clone(hints[failedCount:]), replacement)
				return row, nil
			}))
			for _, disk := range hints[:failedCount] {
				cluster.GetDisk(disk).Fail()
			}
			cluster.SetDiskState(topology.DiskState_DISK_STATE_FAILED, hints[:failedCount]...)
			node := cluster.Nodes[1]
			if failedCount < 4 {
				go node.Reader.RefreshLocations(t.Context())
				node.RequireReadable(object)
				time.Sleep(2 * time.Second)
			}
			for _, disk := range hints[failedCount:] {
				cluster.GetDisk(disk).SetDelay(time.Second)
			}
			startedAt := time.Now()
			node.RequireReadable(object)
			require.Less(t, time.Since(startedAt), 500*time.Millisecond)
		})
	}
}
