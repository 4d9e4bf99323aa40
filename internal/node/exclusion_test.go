package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/control/incarnation"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/topology"
)

func (c *testCluster) adoptChildIncarnation(group []string) {
	require.NoError(c.t, incarnation.Adopt(c.t.Context(), c.nodes[group[0]].transport, c.getView(group[0]), c.buildChildIncarnation(group)))
}

func (c *testCluster) waitForHoldOf(expected ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := admin.GetStatus(c.t.Context(), c.nodes["c3"])
		if err != nil {
			return err
		}
		var actual []string
		if status.DeletionHold != nil {
			actual = status.DeletionHold.Nodes
		}
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("the deletion hold waits for %v, expected %v", actual, expected)
		}
		return nil
	})
}

func TestForcedRecoveryOfARestoredCopyDoesNotSupersedeTheOriginal(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		// The copy's map still lists the original c3.
		cluster.adoptChildIncarnation(cluster.startIsolatedCopy([]string{"copy-a1", "copy-b1", "copy-c1"}))
		cluster.network.Heal()
		time.Sleep(10 * time.Second)
		for _, name := range nineNodes {
			require.Nil(t, cluster.nodes[name].keeper.GetState().GetHighest(), name)
			require.NoError(t, cluster.nodes[name].CheckReady(), name)
		}
	})
}

func TestKeyThatTheExcludedSideHasRevokedStaysRevoked(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createKey("kept")
		cluster.createKey("revoked")
		cluster.isolate(fourSurvivors[2:])
		cluster.forceRecovery("c3")
		cluster.revokeKey("revoked")
		cluster.changeMap("c3", &control.ChangeRequest{Change: &control.ChangeRequest_AddAccessKey{AddAccessKey: &topology.AccessKey{Id: "new"}}})
		cluster.network.Heal()
		cluster.runFor(3 * time.Second)
		for _, name := range nineNodes {
			cluster.waitUntil(func() error { return cluster.nodes[name].CheckReady() })
			require.Equal(t, []string{"kept", "new"}, listKeyIDs(cluster.getView(name).Snapshot().Map), name)
		}
	})
}

func TestHoldLastsUntilEveryExcludedStoreIsResolved(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		absent := cluster.stopNodes(zoneA)
		cluster.adoptChildIncarnation(slices.Concat(zoneB, zoneC))
		cluster.waitForHoldOf(zoneA...)
		require.Error(t, cluster.deleteUnlistedReplica())

		// The saved positions of a1 show no later entry, but its absent store may have one. That of a2 is damaged.
		journalDisk := absent[0].JournalDisk
		absent[0].JournalDisk = disk.NewMemory()
		damageStoreLogs(t, absent[1].JournalDisk)
		cluster.startNodes(absent)
		cluster.waitForHoldOf("a1", "a2")
		cluster.runFor(10 * time.Second)
		require.Equal(t, []string{"a2"}, cluster.waitForDivergedNodes("c3"))
		cluster.startNodes(setExcludedStoresAside(t, cluster.stopNodes([]string{"a2"})))
		cluster.waitForHoldOf("a1")
		require.Error(t, cluster.deleteUnlistedReplica())

		config := cluster.stopNode("a1")
		config.Disks = append(config.Disks, journalDisk)
		cluster.startNode(config)
		cluster.waitForHoldOf()
		cluster.waitUntil(cluster.deleteUnlistedReplica)
	})
}

func damageStoreLogs(t *testing.T, device *disk.Disk) {
	names, err := device.FS().List(device.Path())
	require.NoError(t, err)
	for _, name := range names {
		if isDataDirectory(name) {
			_, err := device.Corrupt(device.Join(name), corruptionStride, 1)
			require.NoError(t, err)
		}
	}
}
