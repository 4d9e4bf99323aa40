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
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/node/journalstore"
	"github.com/tyto-store/tyto/internal/topology"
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

// commitOnlyOnZoneB stops all nodes. It returns zone b, which alone has "version 2" of the manifest, and the other nodes.
func (c *testCluster) commitOnlyOnZoneB() (holders, others []Config) {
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
	return c.stopNodes(zoneB), slices.Concat(snapshotsOfA, disksOfC)
}

// divergeZoneBByRebuild checks that the shards wait for zone b, and then gives up its writes as an operator can.
func (c *testCluster) divergeZoneBByRebuild() {
	holders, others := c.commitOnlyOnZoneB()
	c.startNodes(others)
	time.Sleep(30 * time.Second)
	require.Contains(c.t, c.getContentOrError("a1", "bucket", "manifest"), "error: ")
	_, err := admin.GetStatus(c.t.Context(), c.nodes["a1"])
	require.ErrorContains(c.t, err, "wait for their voters on b1, b2, b3,")
	c.rebuildWithoutExclusion("a1")
	time.Sleep(10 * time.Second)
	c.requireDivergedZoneB(holders)
}

func (c *testCluster) divergeZoneBByTimeout() { c.requireDivergedZoneB(c.timeOutZoneB()) }

// timeOutZoneB reboots zones a and c with a recovery that times out a whole zone. It returns the stopped nodes of
// zone b, which have a write that the serving history lacks.
func (c *testCluster) timeOutZoneB() []Config {
	holders, others := c.commitOnlyOnZoneB()
	for index := range others {
		others[index].MarkerDisk, others[index].Tune = nil, func(componentConfig any) {
			if config, isJournal := componentConfig.(*journal.Config); isJournal {
				config.MaxUnresponsiveVoters = len(zoneB)
			}
		}
	}
	c.startNodes(others)
	time.Sleep(30 * time.Second)
	return holders
}

func (c *testCluster) requireDivergedZoneB(disksOfB []Config) {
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

// rebuildWithoutExclusion is the forced recovery of release 0.3, after which the absent stores can return. So they
// can after --assume-intact-disks.
func (c *testCluster) rebuildWithoutExclusion(name string) {
	view := topology.NewView(c.getView(name).SelfID(), c.getView(name).Snapshot().Map)
	plan := journaltest.PlanRecovery(c.t.Context(), c.nodes[name].transport, view)
	for _, outcome := range plan.Execute(c.t.Context(), func(journal.LostShard) bool { return true }) {
		require.NoError(c.t, outcome.Err)
	}
}

// setJournalStoresAside renames the store directories of stopped nodes, as docs/operations.md describes.
func setJournalStoresAside(t *testing.T, configs []Config) []Config {
	for _, config := range configs {
		device := config.JournalDisk
		names, err := device.FS().List(device.Path())
		require.NoError(t, err)
		for _, name := range names {
			if strings.HasPrefix(name, journalstore.DirectoryPrefix) {
				require.NoError(t, device.FS().Rename(device.Join(name), device.Join("diverged-"+name)))
			}
		}
	}
	return configs
}

func TestOperatorResolvesADivergenceForTheServingHistory(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByRebuild()
		require.NoError(t, cluster.putObject("a1", "bucket", "manifest", "version 3"))
		cluster.startNodes(setJournalStoresAside(t, cluster.stopNodes(zoneB)))
		cluster.waitUntilHealthy()
		require.Equal(t, "version 3", cluster.getContentOrError("b1", "bucket", "manifest"))
	})
}

func TestOperatorResolvesADivergenceForTheReturningZone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByTimeout()
		others := setJournalStoresAside(t, cluster.stopNodes(slices.Concat(zoneA, zoneC)))
		cluster.startNodes(slices.Concat(cluster.stopNodes(zoneB), others))
		cluster.forceRecovery("b1")
		cluster.waitUntilHealthy()
		require.Equal(t, "version 2", cluster.getContentOrError("a1", "bucket", "manifest"))
	})
}
