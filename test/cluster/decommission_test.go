package cluster_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

func TestCancelEndsARunningDecommission(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{Nodes: 9})
	_, err := cluster.AddNode(t.Context(), "c", 2)
	require.NoError(t, err)
	cluster.WaitUntilHealthy()
	// Without the spare node, the voters of c2 cannot move, so the command keeps polling.
	cluster.Apply(cluster.Kill, "c4")
	results := make(chan error, 1)
	var output string
	go func() {
		var err error
		output, err = runCommand(t, cluster, "decommission", "c2")
		results <- err
	}()
	isDraining := func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Draining })
	}
	cluster.WaitForStatus(func(status *admin.Status) error {
		if !isDraining(status) {
			return errors.New("no node is draining")
		}
		return nil
	})
	cancelOutput, err := runCommand(t, cluster, "decommission", "c2", "--cancel")
	require.NoError(t, err, cancelOutput)
	clustertest.WaitUntil(t, func() error {
		if len(results) == 0 {
			return errors.New("the command is still running")
		}
		return nil
	})
	require.Error(t, <-results)
	require.Contains(t, output, "cancelled")
	status, err := cluster.GetStatus(t.Context())
	require.NoError(t, err)
	require.False(t, isDraining(status))
}

func TestNodeDecommissionsItselfAndTheDirectoryReopens(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{Nodes: 9})
	gateway, err := cluster.AddNode(t.Context(), "a", 0)
	require.NoError(t, err)
	cluster.Apply(cluster.WaitUntilReady, gateway.Name)
	output, err := exec.CommandContext(t.Context(), clustertest.Binary, "decommission", gateway.Name,
		"--admin", gateway.AdminEndpoint, "--token-file", filepath.Join(cluster.Directory, "token")).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "has been removed")

	// This node learns of its removal only at its next start.
	stopped, err := cluster.AddNode(t.Context(), "b", 1)
	require.NoError(t, err)
	cluster.Apply(cluster.WaitUntilReady, stopped.Name)
	cluster.Apply(cluster.Terminate, stopped.Name)
	removalOutput, err := runCommand(t, cluster, "decommission", stopped.Name)
	require.NoError(t, err, removalOutput)
	cluster.Apply(cluster.Restart, devcluster.AllNodes)
	cluster.Apply(cluster.WaitUntilReady, devcluster.AllNodes)
	require.Len(t, cluster.GetDescription().ListMembers(), 9)
	cluster.InjectFault(admin.Fault{Action: admin.FaultSlowZoneLinks}, devcluster.AllNodes)
}
