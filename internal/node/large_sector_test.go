package node

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/disk"
)

func TestDisksWithLargeSectorsAreReportedAsFailed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.newConfig("b4")
		refused := []*disk.Disk{config.Disks[0], config.JournalDisk}
		for _, target := range refused {
			target.SetSectorSize(16384)
		}
		cluster.startNode(config)
		cluster.waitForActiveDiskCount("b4", 1)
		require.Len(t, cluster.nodes["c3"].services.Load().view.Snapshot().FindNodeByName("b4").Disks, 2, "the map lists the failed disk")
		cluster.waitUntil(func() error {
			status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
			if err == nil && status.Nodes[9].FailedJournalDisk == "" {
				err = errors.New("the journal disk is not reported as failed")
			}
			return err
		})
		for _, target := range refused {
			require.ErrorContains(t, target.Err(), "needs an alignment of 16384 bytes")
		}
		cluster.createOneObject()
	})
}
