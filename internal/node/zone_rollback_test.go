package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/journal"
)

// Only zone a loses data. Zone b runs, is reachable and has every entry throughout.
func TestRolledBackZoneAndLaggingZoneKeepAcknowledgedWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const bucketCount = 12
		for index := range bucketCount {
			require.NoError(t, cluster.getObjects("b1").CreateBucket(t.Context(), fmt.Sprint("bucket", index)))
			require.NoError(t, cluster.putObject("b1", fmt.Sprint("bucket", index), "manifest", "version 1"))
		}
		snapshotsOfA := cluster.stopNodes(zoneA)
		cluster.startNodes(snapshotsOfA)
		cluster.waitUntilHealthy()

		disksOfC := cluster.stopNodes(zoneC)
		time.Sleep(5 * time.Second)
		for index := range bucketCount {
			require.NoError(t, cluster.putObject("b1", fmt.Sprint("bucket", index), "manifest", "version 2"))
		}
		cluster.stopNodes(zoneA)
		time.Sleep(3 * time.Second)
		cluster.startNodes(snapshotsOfA)
		cluster.startNodes(disksOfC)
		time.Sleep(20 * time.Second)

		for index := range bucketCount {
			assert.Equal(t, "version 2", cluster.getContentOrError("b1", fmt.Sprint("bucket", index), "manifest"), "bucket%d", index)
		}
		cluster.waitUntilHealthy()
	})
}

// divergeZoneB returns once the status reports that only zone b holds "version 2" of the manifest.
func (c *testCluster) divergeZoneB() {
	require.NoError(c.t, c.getObjects("b1").CreateBucket(c.t.Context(), "bucket"))
	require.NoError(c.t, c.putObject("b1", "bucket", "manifest", "version 1"))
	snapshotsOfA := c.stopNodes(zoneA)
	c.startNodes(snapshotsOfA)
	c.waitUntilHealthy()
	disksOfC := c.stopNodes(zoneC)
	time.Sleep(5 * time.Second)
	require.NoError(c.t, c.putObject("b1", "bucket", "manifest", "version 2"))
	time.Sleep(time.Second)
	c.stopNodes(zoneA)
	disksOfB := c.stopNodes(zoneB)
	c.startNodes(slices.Concat(snapshotsOfA, disksOfC))
	time.Sleep(30 * time.Second)
	require.Equal(c.t, "version 1", c.getContentOrError("a1", "bucket", "manifest"))

	c.startNodes(disksOfB)
	time.Sleep(20 * time.Second)
	status, err := admin.GetStatus(c.t.Context(), c.nodes["a1"])
	require.NoError(c.t, err)
	require.False(c.t, status.Healthy)
	require.Contains(c.t, strings.Join(status.Problems, "\n"), "node b1 has diverged")
	for _, node := range status.Nodes {
		require.Equal(c.t, node.Zone == "b", len(node.DivergedShards) > 0, node.Name)
	}
}

// setJournalStoresAside renames the store directories of stopped nodes, as docs/operations.md describes.
func setJournalStoresAside(t *testing.T, configs []Config) []Config {
	for _, config := range configs {
		device := config.JournalDisk
		names, err := device.FS().List(device.Path())
		require.NoError(t, err)
		for _, name := range names {
			if strings.HasPrefix(name, storeDirectoryPrefix) {
				require.NoError(t, device.FS().Rename(device.Join(name), device.Join("diverged-"+name)))
			}
		}
	}
	return configs
}

func TestOperatorResolvesADivergenceForTheServingHistory(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneB()
		require.NoError(t, cluster.putObject("a1", "bucket", "manifest", "version 3"))
		cluster.startNodes(setJournalStoresAside(t, cluster.stopNodes(zoneB)))
		cluster.waitUntilHealthy()
		require.Equal(t, "version 3", cluster.getContentOrError("b1", "bucket", "manifest"))
	})
}

func TestOperatorResolvesADivergenceForTheReturningZone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneB()
		others := setJournalStoresAside(t, cluster.stopNodes(slices.Concat(zoneA, zoneC)))
		cluster.startNodes(slices.Concat(cluster.stopNodes(zoneB), others))
		time.Sleep(2 * journal.LostShardDelay)
		acceptDataLoss := func(journal.LostShard) bool { return true }
		for _, outcome := range journal.RebuildLostShards(t.Context(), cluster.nodes["b1"].transport, cluster.getView("b1"), acceptDataLoss) {
			require.NoError(t, outcome.Err)
		}
		cluster.waitUntilHealthy()
		require.Equal(t, "version 2", cluster.getContentOrError("a1", "bucket", "manifest"))
	})
}
