package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
)

func TestUnreadableLabelMapAndLogAreReplacedOnTheSameDisk(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		store := cluster.nodes["b2"].stores.GetDirectory()
		config := cluster.stopNode("b2")
		device := config.JournalDisk
		paths := []string{device.Join(labelFileNames[0]), device.Join(mapFileName)}
		for _, path := range paths {
			require.NoError(t, device.MakeUnreadable(path, 0))
		}
		segments, err := device.FS().List(device.Join(store.GetName(), "log"))
		require.NoError(t, err)
		require.NoError(t, device.MakeUnreadable(device.Join(store.GetName(), "log", segments[0]), 0))
		restarted := cluster.startNode(config)
		cluster.waitUntilHealthy()
		for _, path := range paths {
			_, err := device.ReadChecksummedFile(path)
			require.NoError(t, err)
		}
		require.NotEqual(t, store.Nonce, restarted.stores.GetDirectory().Nonce)
		require.Same(t, device, restarted.stores.GetDirectory().Disk.Disk)
	})
}

func TestReadErrorFailsOnlyADiskThatCannotReadItsRewrittenLabels(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		damaged, dead := cluster.configs["b2"].Disks[0], cluster.configs["b2"].Disks[1]
		for _, name := range labelFileNames {
			require.NoError(t, damaged.MakeUnreadable(damaged.Join(name), 0))
		}
		dead.FailReads()
		for _, device := range []*disk.Disk{damaged, dead} {
			_, err := device.ReadFile(device.Join(labelFileNames[0]))
			require.ErrorIs(t, err, disk.ErrUnreadable)
		}
		time.Sleep(2 * diskCheckInterval)
		require.ErrorIs(t, dead.Err(), disk.ErrFailed)
		_, err := damaged.ReadChecksummedFile(damaged.Join(labelFileNames[0]))
		require.NoError(t, err)
	})
}

// Without a label, the disk could belong to any node of any cluster, so the node must not write to it.
func TestDiskThatStartsWithoutAReadableLabelFailsAndIsRebuilt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("b2").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("b2", "bucket", "key", "content"))
		config := cluster.stopNode("b2")
		damaged := config.Disks[0]
		for _, name := range labelFileNames {
			require.NoError(t, damaged.MakeUnreadable(damaged.Join(name), 0))
		}
		cluster.startNode(config)
		require.ErrorIs(t, damaged.Err(), disk.ErrFailed)
		cluster.waitForActiveDiskCount("b2", 1)
		require.Equal(t, "content", cluster.getContentOrError("b2", "bucket", "key"))

		config = cluster.stopNode("b2")
		config.Disks[0] = disk.NewMemory()
		cluster.startNode(config)
		cluster.waitForActiveDiskCount("b2", 2)
		cluster.waitUntilHealthy()
	})
}
