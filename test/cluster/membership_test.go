package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

// requireNoFailure fails the test if a request through a node other than the excepted ones failed.
func requireNoFailure(t *testing.T, load *clustertest.Load, since time.Time, excepted ...string) {
	t.Helper()
	for _, result := range load.GetResults(since) {
		if !clustertest.IsSelected(*result.Node, excepted...) {
			require.Empty(t, result.Failure, "%v", result)
		}
	}
}

func TestClusterGrowsAndShrinksUnderLoad(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{Nodes: 9})
	original := cluster.GetNodes(devcluster.AllNodes)
	load := cluster.StartLoad(workload.Config{})
	start := time.Now()

	output, err := runCommand(t, cluster, "decommission", "a1")
	require.Error(t, err)
	require.Contains(t, output, "add a node first")

	var added []string
	for _, node := range original {
		newNode, err := cluster.AddNode(t.Context(), node.Zone, 2)
		require.NoError(t, err)
		added = append(added, newNode.Name)
	}
	cluster.WaitForStatus(func(status *admin.Status) error {
		for _, name := range added {
			if !slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return slices.Contains(shard.Voters, name) }) {
				return fmt.Errorf("node %s has no voter", name)
			}
		}
		return nil
	})
	load.WaitForProgress(original)

	var removals errgroup.Group
	for _, name := range added {
		removals.Go(func() error {
			if output, err := runCommand(t, cluster, "decommission", name); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
	}
	require.NoError(t, removals.Wait())
	clustertest.WaitUntil(t, func() error {
		if index := slices.IndexFunc(added, cluster.IsRunning); index >= 0 {
			return fmt.Errorf("the removed node %s is still running", added[index])
		}
		return nil
	})
	require.Len(t, cluster.WaitUntilHealthy().Nodes, len(original))
	load.WaitForProgress(original)
	requireNoFailure(t, load, start)
	load.Verify()
}

func TestRollingRestartFailsNoRequestOnOtherNodes(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	nodes := cluster.GetNodes(devcluster.AllNodes)
	load := cluster.StartLoad(workload.Config{})
	for _, node := range nodes {
		start := time.Now()
		cluster.Apply(cluster.Terminate, node.Name)
		cluster.Apply(cluster.Restart, node.Name)
		cluster.Apply(cluster.WaitUntilReady, node.Name)
		cluster.WaitUntilHealthy()
		load.WaitForProgress(nodes)
		requireNoFailure(t, load, start, node.Name)
	}
	load.Verify()
}

func TestLostZoneIsReplacedByNewNodes(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{Nodes: 9})
	lost, survivors := cluster.GetNodes("c"), cluster.GetOtherNodes("c")
	load := cluster.StartLoad(workload.Config{})
	cluster.Apply(cluster.Kill, "c")
	load.WaitForProgress(survivors)

	for range lost {
		_, err := cluster.AddNode(t.Context(), "c", 1)
		require.NoError(t, err)
	}
	for _, node := range lost {
		output, err := runCommand(t, cluster, "decommission", node.Name)
		require.NoError(t, err, output)
	}
	require.Len(t, cluster.WaitUntilHealthy().Nodes, 9)

	// The new nodes now count: without their voters and copies, losing zone a would stop the cluster.
	cluster.Apply(cluster.Kill, "a")
	load.WaitForProgress(cluster.GetNodes("b"))
	load.Verify()
}
