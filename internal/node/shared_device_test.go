package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
)

func TestDirectoriesOfOneFileSystemCountAsOneDisk(t *testing.T) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		for _, name := range nineNodes {
			config := cluster.newConfig(name)
			for index := 0; name == "b1" && index < len(config.Disks); index++ {
				var err error
				config.Disks[index], err = disk.Open(t.TempDir())
				require.NoError(t, err)
			}
			cluster.startNode(config)
		}
		warnings := cluster.waitUntilHealthy().Warnings
		require.NotEmpty(t, warnings)
		require.Contains(t, warnings[0], "of node b1 share the device")
		for _, name := range slices.Concat(zoneA, zoneB[1:]) {
			for _, device := range cluster.configs[name].Disks {
				device.Fail()
			}
		}
		time.Sleep(5 * time.Second)
		require.NoError(t, cluster.getObjects("c3").CreateBucket(t.Context(), "bucket"))
		require.Error(t, cluster.putObject("c3", "bucket", "key", "content"), "zone b has one device for data")
	})
}
