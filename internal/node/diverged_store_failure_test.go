package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/knownissue"
)

// checkDeletionIsRefused waits until b1 has no open journal store, and asks it to delete a replica that has no row.
func (c *testCluster) checkDeletionIsRefused() error {
	c.waitUntil(func() error {
		if running := c.nodes["b1"].services.Load(); running == nil || running.store.Load() != nil {
			return fmt.Errorf("b1 has not joined, or its journal store is open")
		}
		return nil
	})
	view := c.getView("b1")
	target := view.Snapshot().FindNode(view.SelfID()).Disks[0].Id
	err := extent.NewClient(c.nodes["b1"].transport, view).DeleteReplica(c.t.Context(), target, 1, 0)
	if err == nil {
		return fmt.Errorf("disk %d of a diverged node accepted a deletion", target)
	}
	require.ErrorContains(c.t, err, "STATUS_UNAVAILABLE")
	return nil
}

func TestDivergedNodeDeletesNoReplicaAfterItsStoreHasFailed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByTimeout()
		cluster.configs["b1"].JournalDisk.SetFull(true)
		require.NoError(t, cluster.checkDeletionIsRefused())
	})
}

func TestKnownIssueDivergedNodeThatStartsWithoutItsStoreDeletesReplicas(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByTimeout()
		config := cluster.stopNode("b1")
		config.JournalDisk.SetFull(true)
		cluster.startNode(config)
		time.Sleep(10 * time.Second)
		knownissue.ExpectFailure(t, cluster.checkDeletionIsRefused())
	})
}
