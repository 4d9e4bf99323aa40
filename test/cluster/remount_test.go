package cluster_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

func TestDiskIsFailedOnlyWhileItIsUnmounted(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	path := cluster.GetNodes("b1")[0].Disks[0]
	waitForState := func(expected string) {
		cluster.WaitForStatus(func(status *admin.Status) error {
			for _, node := range status.Nodes {
				for _, disk := range node.Disks {
					if disk.Path == path && disk.State == expected {
						return nil
					}
				}
			}
			return fmt.Errorf("disk %s is not %s", path, expected)
		})
	}
	require.NoError(t, os.Rename(path, path+".unmounted"))
	require.NoError(t, os.Mkdir(path, 0o700))
	waitForState("failed")
	cluster.WaitUntilHealthy()
	require.NoError(t, os.Remove(path), "nothing is written to the mount point")
	require.NoError(t, os.Rename(path+".unmounted", path))
	waitForState("active")
	cluster.WaitUntilHealthy()
}
