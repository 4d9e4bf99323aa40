package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

// measureDisks returns the bytes of the extent files on each data disk, in ascending order.
func measureDisks(cluster *clustertest.Cluster) (sizes []int64) {
	for _, node := range cluster.GetNodes(devcluster.AllNodes) {
		for _, disk := range node.Disks {
			size := int64(0)
			entries, _ := os.ReadDir(filepath.Join(disk, store.DirectoryName))
			for _, entry := range entries {
				if info, err := entry.Info(); err == nil {
					size += info.Size()
				}
			}
			sizes = append(sizes, size)
		}
	}
	slices.Sort(sizes)
	return sizes
}

func TestDisksLevelAfterGrowth(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{Nodes: 9, Disks: 1, ServerArguments: []string{"--rebalance-min-age", "1s", "--cache-size", "8MiB"}})
	// Each scrub closes the open extents, so the data is in many small ones.
	var loads []*clustertest.Load
	for range 3 {
		loads = append(loads, cluster.PrepareLoad(workload.Config{Mix: "1:0:0", Sizes: "64KiB", Objects: 100}))
		scrub(t, cluster)
	}
	cluster.WaitUntilHealthy()
	reads, start := loads[0], time.Now()
	reads.Start(clustertest.GetDefaultRate())
	for _, zone := range []string{"a", "b", "c"} {
		_, err := cluster.AddNode(t.Context(), zone, 1)
		require.NoError(t, err)
	}

	cluster.WaitForStatus(func(status *admin.Status) error {
		require.Zero(t, status.UnderReplicatedBytes, "a move must not lower the number of copies")
		if sizes := measureDisks(cluster); status.Redundancy.RebalancePendingBytes > 0 || sizes[len(sizes)-1] > 2*sizes[0] {
			return fmt.Errorf("%d bytes are to move, and the disks hold %v", status.Redundancy.RebalancePendingBytes, sizes)
		}
		return nil
	})
	t.Logf("after %v, the disks hold %v", time.Since(start), measureDisks(cluster))
	waitForFiveCopies(t, cluster)
	for _, result := range reads.GetResults(start) {
		require.Empty(t, result.Failure, "%v", result)
	}

	// This is the largest loss that the 2+2+1 layout survives.
	cluster.Apply(cluster.Kill, "a")
	cluster.InjectFault(admin.Fault{Action: admin.FaultFailDisk, Disk: "0"}, "b1", "c1")
	for _, load := range loads {
		load.Verify()
	}
}
