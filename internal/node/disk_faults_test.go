package node

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/topology"
)

// waitForActiveDiskCount waits until the map lists that many active disks of the node.
func (c *testCluster) waitForActiveDiskCount(name string, expected int) {
	c.waitUntil(func() error {
		actual := 0
		for _, entry := range c.nodes["c3"].services.Load().view.Snapshot().FindNodeByName(name).GetDisks() {
			if entry.State == topology.DiskState_DISK_STATE_ACTIVE {
				actual++
			}
		}
		if actual != expected {
			return fmt.Errorf("node %s has %d active disks, expected %d", name, actual, expected)
		}
		return nil
	})
}

func TestNodeStartsWithoutAFaultyDisk(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(*testing.T, *disk.Disk) *disk.Disk{
		"stalled": func(_ *testing.T, target *disk.Disk) *disk.Disk {
			target.Stall()
			return target
		},
		"lock file cannot be opened": func(t *testing.T, _ *disk.Disk) *disk.Disk {
			target, err := disk.Open(t.TempDir())
			require.NoError(t, err)
			require.NoError(t, os.Mkdir(target.Join(lockFileName), 0o700))
			return target
		},
		"directory cannot be reached": func(t *testing.T, _ *disk.Disk) *disk.Disk {
			path := filepath.Join(t.TempDir(), "loop")
			require.NoError(t, os.Symlink(path, path))
			target, err := disk.New(path)
			require.NoError(t, err)
			return target
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				config := cluster.stopNode("b2")
				config.Disks[0] = applyFault(t, config.Disks[0])
				cluster.startNode(config)
				require.ErrorIs(t, config.Disks[0].Err(), disk.ErrFailed)
				cluster.waitForActiveDiskCount("b2", 1)
				cluster.waitUntil(cluster.nodes["b2"].CheckReady)
				require.NoError(t, cluster.getObjects("b2").CreateBucket(t.Context(), "bucket"))

				config = cluster.newConfig("b4")
				config.Disks, config.JournalDisk = []*disk.Disk{applyFault(t, config.Disks[0])}, nil
				_, err := cluster.tryStartNode(config)
				require.ErrorContains(t, err, "no disk is usable")
			})
		})
	}
}

func TestDiskThatLosesItsExtentDirectoryFails(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		erased := cluster.configs["b2"].Disks[0]
		require.NoError(t, erased.FS().RemoveAll(erased.Join(store.DirectoryName)))
		cluster.waitForActiveDiskCount("b2", 1)
	})
}

func TestDiskStateDependsOnFreeInodes(t *testing.T) {
	for _, test := range []struct {
		totalInodes, availableInodes, availableBytes uint64
		expected                                     topology.DiskState
	}{
		{0, 0, 500, topology.DiskState_DISK_STATE_ACTIVE},
		{1000, 20, 500, topology.DiskState_DISK_STATE_ACTIVE},
		{1000, 19, 500, topology.DiskState_DISK_STATE_FULL},
		{1000, 0, 500, topology.DiskState_DISK_STATE_FULL},
		{1000, 0, 0, topology.DiskState_DISK_STATE_FULL},
	} {
		usage := disk.Usage{TotalBytes: 1000, AvailableBytes: test.availableBytes, TotalInodes: test.totalInodes, AvailableInodes: test.availableInodes}
		require.Equal(t, test.expected, getDiskState(usage), "%+v", usage)
	}
}
