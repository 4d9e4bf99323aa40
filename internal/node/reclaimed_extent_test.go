package node

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/extent"
)

// scrubAllNodes returns the errors of the results, which make `tyto scrub` exit with 1.
func (c *testCluster) scrubAllNodes() (failures error) {
	results, err := c.nodes["c3"].services.Load().repair.Scrub(c.t.Context(), c.getView("c3").Snapshot().Nodes)
	require.NoError(c.t, err)
	for _, result := range results {
		require.Zero(c.t, result.Report.GetFailedCount())
		failures = errors.Join(failures, result.Err)
	}
	return failures
}

// reclaimReferencedExtent leaves a record whose extent has no row and no replica, as after the loss of an
// overwrite. restoreReplicas puts the files back.
func (c *testCluster) reclaimReferencedExtent() (restoreReplicas func()) {
	c.addGateway("a9")
	require.NoError(c.t, c.getObjects("a9").CreateBucket(c.t.Context(), "bucket"))
	require.NoError(c.t, c.putObject("a9", "bucket", "key", strings.Repeat("x", 20_000)))
	require.NoError(c.t, c.scrubAllNodes()) // Closes the extent.
	c.waitUntilHealthy()
	counts := c.countReplicasByExtent()
	require.Len(c.t, counts, 1)
	restartWithRename := func(oldName, newName string) {
		configs := c.stopNodes(nineNodes)
		renameDirectories(c.t, configs, oldName, newName)
		c.startNodes(configs)
	}
	restartWithRename("extents", "saved-extents")
	routineCheckTime := time.Now().Add(time.Minute)
	time.Sleep(3 * time.Second)
	// The row is deleted after the record check that follows the restart, which would restore it.
	c.waitUntil(func() error { return c.checkStatusContains(`"unrecoverable_extents":1`) })
	c.waitUntil(func() error {
		if c.checkStatusContains("since all nodes restarted") == nil {
			return errors.New("the record check has not ended")
		}
		return nil
	})
	c.deleteExtentRows(counts)
	c.waitUntilHealthy()
	require.Contains(c.t, c.getContentOrError("c3", "bucket", "key"), "error: ")
	require.Greater(c.t, time.Until(routineCheckTime), 30*time.Second, "the routine record check would precede the caller's")
	return func() { restartWithRename("saved-extents", "extents") }
}

func (c *testCluster) deleteExtentRows(replicaCounts map[extent.ID]int) {
	for id := range replicaCounts {
		client := c.nodes["c3"].services.Load().metadataClient
		require.NoError(c.t, client.UpdateExtent(c.t.Context(), id, func(*extent.Row) (*extent.Row, error) { return nil, nil }))
	}
}

func renameDirectories(t *testing.T, configs []Config, oldName, newName string) {
	for _, config := range configs {
		for _, device := range config.Disks {
			require.NoError(t, device.FS().RemoveAll(device.Join(newName)))
			require.NoError(t, device.FS().Rename(device.Join(oldName), device.Join(newName)))
		}
	}
}

func TestScrubReportsARecordWhoseExtentWasReclaimed(t *testing.T) {
	t.Parallel()
	for _, resolution := range []string{"deletion", "restored replicas"} {
		t.Run(resolution, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				restoreReplicas := cluster.reclaimReferencedExtent()
				for range 2 {
					require.ErrorContains(t, cluster.scrubAllNodes(), "1 extent has lost data")
					time.Sleep(time.Minute)
					require.NoError(t, cluster.checkStatusContains(`"unrecoverable_extents":1`))
					require.Contains(t, cluster.getContentOrError("c3", "bucket", "key"), "error: ")
				}
				if resolution == "deletion" {
					require.NoError(t, cluster.deleteOneObject())
					cluster.waitUntilHealthy()
				} else {
					restoreReplicas()
					cluster.waitUntilHealthy()
					require.Equal(t, strings.Repeat("x", 20_000), cluster.getContentOrError("c3", "bucket", "key"))
				}
				require.NoError(t, cluster.scrubAllNodes())
			})
		})
	}
}

func TestStatusReportsAReclaimedExtentWithoutAScrub(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.reclaimReferencedExtent()
		time.Sleep(2 * time.Minute)
		require.NoError(t, cluster.checkStatusContains(`"unrecoverable_extents":1`))
	})
}

func TestStatusIsNeverHealthyAfterARebuildWithAReclaimedExtent(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.reclaimReferencedExtent()
		lostNodes := cluster.stopNodes(slices.Concat(zoneA, zoneB))
		cluster.forceRecovery("c3")
		cluster.startNodes(setJournalStoresAside(t, lostNodes))
		for range 60 {
			cluster.runFor(time.Second)
			if status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"]); err == nil {
				require.False(t, status.Healthy)
			}
		}
		cluster.waitUntil(func() error { return cluster.checkStatusContains(`"unrecoverable_extents":1`) })
		cluster.waitUntil(cluster.deleteOneObject)
		cluster.waitUntilHealthy()
	})
}
