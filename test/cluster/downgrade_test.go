package cluster_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

func TestDowngradeIsRefusedOnlyAfterACompleteUpgrade(t *testing.T) {
	release := getReleaseBinary(t)
	cluster := clustertest.Start(t, devcluster.Config{Binary: release})
	restartWith := func(binary string, names ...string) {
		require.NoError(t, cluster.SetBinary(binary))
		cluster.Apply(cluster.Restart, names...)
		cluster.Apply(cluster.WaitUntilReady, names...)
	}
	requireExit := func(name, expectedMessage string) {
		clustertest.WaitUntil(t, func() error {
			if cluster.IsRunning(name) {
				return fmt.Errorf("node %s still runs the release", name)
			}
			return nil
		})
		log, err := os.ReadFile(cluster.GetLogPath(name))
		require.NoError(t, err)
		require.Contains(t, string(log), expectedMessage)
	}

	t.Log("upgrading all nodes but c3, and downgrading a1")
	restartWith(clustertest.Binary, "a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2")
	cluster.WaitUntilHealthy()
	duringUpgrade := writeUpgradeBucket(t, cluster, "during-upgrade", "a1")
	restartWith(release, "a1")
	cluster.WaitUntilHealthy()
	duringUpgrade.verifyContent("a1")

	t.Log("completing the upgrade while b2 is down")
	restartWith(clustertest.Binary, "a1")
	cluster.WaitUntilHealthy()
	cluster.Apply(cluster.Terminate, "b2")
	restartWith(clustertest.Binary, "c3")
	afterUpgrade := writeUpgradeBucket(t, cluster, "after-upgrade", "a1")
	cluster.Apply(cluster.Terminate, "a1")

	// Restart fails only if the process exits before its first liveness check.
	const refusal = "has protocol version 4, but the cluster has completed its upgrade"
	require.NoError(t, cluster.SetBinary(release))
	_ = cluster.Restart(t.Context(), "a1")
	requireExit("a1", "has format version 5: this build supports versions 1 to 4")
	_ = cluster.Restart(t.Context(), "b2")
	requireExit("b2", refusal)
	for _, diskCount := range []int{0, 2} {
		added, err := cluster.AddNode(t.Context(), "c", diskCount)
		require.Error(t, err)
		requireExit(added.Name, refusal)
	}

	restartWith(clustertest.Binary, "a1", "b2")
	require.Len(t, cluster.WaitUntilHealthy().Nodes, 9)
	for _, name := range []string{"a1", "b2"} {
		duringUpgrade.verifyContent(name)
		afterUpgrade.verifyContent(name)
	}
}
