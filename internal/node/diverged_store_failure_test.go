package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/node/journalstore"
	"github.com/tyto-store/tyto/internal/topology"
)

// deleteUnlistedReplica asks b1 to delete a replica that has no row, and that is too new for a deletion hold.
func (c *testCluster) deleteUnlistedReplica() error { return c.deleteReplicaOfEpoch(1 << 20) }

// deleteOldReplica is deleteUnlistedReplica for a replica that every deletion hold covers.
func (c *testCluster) deleteOldReplica() error { return c.deleteReplicaOfEpoch(0) }

func (c *testCluster) deleteReplicaOfEpoch(epoch uint32) error {
	view := c.getView("b1")
	target := view.Snapshot().FindNode(view.SelfID()).Disks[0].Id
	return extent.NewClient(c.nodes["b1"].transport, view).DeleteReplica(c.t.Context(), target, extent.GetEpochID(epoch)+1, 0)
}

// checkDeletionIsRefused waits until b1 has no open journal store, and asks it to delete a replica that has no row.
func (c *testCluster) checkDeletionIsRefused() error {
	c.waitUntil(func() error {
		if running := c.nodes["b1"]; running.services.Load() == nil || running.GetStore() != nil {
			return fmt.Errorf("b1 has not joined, or its journal store is open")
		}
		return nil
	})
	err := c.deleteUnlistedReplica()
	if err == nil {
		return errors.New("a diverged node accepted a deletion")
	}
	require.ErrorContains(c.t, err, "STATUS_UNAVAILABLE")
	return nil
}

// checkNoDeletionFor asks b1 for a deletion every 100 ms, from the moment at which it has joined.
func (c *testCluster) checkNoDeletionFor(duration time.Duration) error {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
		if c.nodes["b1"].services.Load() != nil && c.deleteUnlistedReplica() == nil {
			return fmt.Errorf("a diverged node accepted a deletion after %v", time.Since(start))
		}
	}
	return nil
}

func (c *testCluster) requireB1IsReportedAsDiverged() {
	status, err := admin.GetStatus(c.t.Context(), c.nodes["a1"])
	require.NoError(c.t, err)
	require.True(c.t, slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool {
		return node.Name == "b1" && len(node.DivergedShards) > 0
	}), "%q", status.Problems)
}

func TestDivergedNodeDeletesNoReplicaAfterItsStoreHasFailed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByTimeout()
		cluster.configs["b1"].JournalDisk.SetFull(true)
		require.NoError(t, cluster.checkDeletionIsRefused())
	})
}

func TestDivergedNodeThatStartsWithoutItsStoreDeletesNoReplica(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByTimeout()
		config := cluster.stopNode("b1")
		config.JournalDisk.SetFull(true)
		cluster.startNode(config)
		time.Sleep(10 * time.Second)
		require.NoError(t, cluster.checkDeletionIsRefused())
		cluster.requireB1IsReportedAsDiverged()
	})
}

func TestDivergedNodeWithANewStoreKeepsReplicasAndTheOldStoreUntilItIsSetAside(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByRebuild() // No shard lists the diverged store then.
		diverged := cluster.nodes["b1"].stores.GetDirectory().Nonce
		config := cluster.stopNode("b1")
		journalDisk := config.JournalDisk
		config.JournalDisk = disk.NewMemory() // An unmounted disk looks like this.
		cluster.startNode(config)
		require.NoError(t, cluster.checkNoDeletionFor(20*time.Second))
		require.NotNil(t, cluster.nodes["b1"].GetStore())
		cluster.requireB1IsReportedAsDiverged()

		config = cluster.stopNode("b1")
		config.Disks, config.JournalDisk = append(config.Disks, config.JournalDisk), journalDisk
		remounted := cluster.startNode(config)
		require.NoError(t, cluster.checkNoDeletionFor(20*time.Second))
		// Only the divergence may keep the store from being deleted.
		running := remounted.services.Load()
		cluster.waitUntil(func() error {
			storeID := topology.MakeStoreID(running.view.SelfID(), diverged)
			if slices.ContainsFunc(running.view.Snapshot().Shards, func(shard *topology.Shard) bool { return slices.Contains(shard.Voters, storeID) }) {
				return fmt.Errorf("the cluster map lists store %d as a voter", storeID)
			}
			if remounted.stores.GetDirectory().Nonce == diverged || !journal.SurveyCluster(t.Context(), remounted.transport, running.view).IsStoreReplaced(storeID) {
				return fmt.Errorf("store %d is open, or a shard has not replaced it", storeID)
			}
			return nil
		})
		require.NoError(t, cluster.checkNoDeletionFor(3*time.Second))
		require.True(t, slices.ContainsFunc(remounted.stores.ListDirectories(), func(directory *journalstore.Directory) bool { return directory.Nonce == diverged }))

		cluster.startNodes(setJournalStoresAside(t, cluster.stopNodes(zoneB)))
		time.Sleep(time.Second)
		cluster.waitUntil(cluster.deleteUnlistedReplica)
	})
}

// A stall of 30 s fails the disk in the same way.
func TestRunningDivergedNodeDeletesNoReplicaAfterItHasReplacedItsStore(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.rebuildWithoutZoneB()[0]
		running := cluster.startNode(config)
		time.Sleep(8 * time.Second)
		diverged := running.GetStore().ID()
		config.JournalDisk.Fail()
		require.NoError(t, cluster.checkNoDeletionFor(10*time.Second))
		require.NotEqual(t, diverged, running.GetStore().ID())
		cluster.requireB1IsReportedAsDiverged()
	})
}

// rebuildWithoutZoneB returns the stopped nodes of zone b, which have a write that the serving history lacks.
func (c *testCluster) rebuildWithoutZoneB() []Config {
	holders, others := c.commitOnlyOnZoneB()
	c.startNodes(others)
	time.Sleep(20 * time.Second)
	c.rebuildWithoutExclusion("a1")
	time.Sleep(10 * time.Second)
	return holders
}

func TestReturningNodeDeletesNoReplicaBeforeItFindsItsDivergence(t *testing.T) {
	t.Parallel()
	for name, isJournalDiskFull := range map[string]bool{"open store": false, "full journal disk": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				config := cluster.rebuildWithoutZoneB()[0]
				config.JournalDisk.SetFull(isJournalDiskFull)
				cluster.startNode(config)
				require.NoError(t, cluster.checkNoDeletionFor(15*time.Second))
				config.JournalDisk.SetFull(false)
				require.NoError(t, cluster.checkNoDeletionFor(10*time.Second))
				cluster.requireB1IsReportedAsDiverged()
			})
		})
	}
}

func TestNodeThatReturnsWithoutItsDivergedStoreDeletesNoReplica(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.rebuildWithoutZoneB()[0]
		config.JournalDisk = disk.NewMemory()
		cluster.startNode(config)
		require.NoError(t, cluster.checkNoDeletionFor(15*time.Second))
		cluster.requireB1IsReportedAsDiverged()

		config = cluster.stopNode("b1")
		removeDivergedStoresFiles(t, config)
		cluster.startNode(config)
		time.Sleep(time.Second)
		cluster.waitUntil(cluster.deleteUnlistedReplica)
	})
}

func TestNodeThatReturnsWithoutAStoreOfTheServingHistoryDeletesReplicas(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		time.Sleep(3 * time.Second)
		config := cluster.stopNode("b1")
		config.JournalDisk = disk.NewMemory()
		restarted := cluster.startNode(config)
		cluster.waitUntilHealthy()
		cluster.waitUntil(func() error {
			if !restarted.stores.AreStoresResolved() {
				return errors.New("the missing store is undecided")
			}
			return cluster.deleteUnlistedReplica()
		})
	})
}

// stopB1AndEditLineages stops b1 after it has saved the lineages of its only store, and lets edit change those on its disks.
func (c *testCluster) stopB1AndEditLineages(edit func(journal.Lineages)) Config {
	time.Sleep(3 * time.Second)
	config := c.stopNode("b1")
	device := config.Disks[1]
	content, err := device.ReadChecksummedFile(device.Join("store-lineages"))
	require.NoError(c.t, err)
	var lineagesByNonce map[uint64]journal.Lineages
	require.NoError(c.t, json.Unmarshal(content, &lineagesByNonce))
	require.Len(c.t, lineagesByNonce, 1)
	for _, lineages := range lineagesByNonce {
		require.Len(c.t, lineages, len(c.getView("c3").Snapshot().Shards))
		edit(lineages)
	}
	content, err = json.Marshal(lineagesByNonce)
	require.NoError(c.t, err)
	require.NoError(c.t, device.WriteChecksummedFile(device.Join("store-lineages"), content))
	return config
}

func TestSavedLineagesAloneShowTheDivergenceOfAMissingStore(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.stopB1AndEditLineages(func(lineages journal.Lineages) {
			// Every entry of the serving history is in this gap.
			root := lineages[topology.RootShardID]
			root.TermGaps = append(root.TermGaps, &journal.TermGap{NextTerm: root.AppliedTerm + 5000})
			root.AppliedTerm += 5000
		})
		config.JournalDisk = disk.NewMemory()
		cluster.startNode(config)
		require.NoError(t, cluster.checkNoDeletionFor(6*time.Second))
		cluster.requireB1IsReportedAsDiverged()
	})
}

func TestOpenStoreReplacesTheLineagesOfADiscardedHistory(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const discardedIndex = uint64(1_000_000)
		// After a restore of the journal disk, the saved state is ahead of the store.
		cluster.startNode(cluster.stopB1AndEditLineages(func(lineages journal.Lineages) { lineages[topology.RootShardID].AppliedIndex = discardedIndex }))
		cluster.stopB1AndEditLineages(func(lineages journal.Lineages) {
			require.Less(t, lineages[topology.RootShardID].AppliedIndex, discardedIndex)
		})
	})
}

func removeDivergedStoresFiles(t *testing.T, config Config) {
	for _, device := range append(slices.Clone(config.Disks), config.JournalDisk) {
		require.NoError(t, device.FS().RemoveAll(device.Join("diverged-stores")))
	}
}

func TestHoldKeepsTheReplicasOfATimedOutVoterThatReturnsWithoutItsStoreAndPositions(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		configs := cluster.timeOutZoneB()
		configs[0].JournalDisk, configs[0].Disks[1] = disk.NewMemory(), disk.NewMemory()
		cluster.startNodes(append(setJournalStoresAside(t, configs[1:]), configs[0]))
		for range 150 {
			if time.Sleep(100 * time.Millisecond); cluster.nodes["b1"].services.Load() != nil {
				require.Error(t, cluster.deleteOldReplica())
			}
		}
		status, err := admin.GetStatus(t.Context(), cluster.nodes["a1"])
		require.NoError(t, err)
		require.Equal(t, []string{"b1"}, status.DeletionHold.Nodes)

		release := &control.ChangeRequest_ReleaseDeletionHold{ReleaseDeletionHold: status.DeletionHold.Epoch}
		cluster.changeMap("a1", &control.ChangeRequest{Change: release})
		cluster.runFor(5 * time.Second)
		require.NoError(t, cluster.deleteOldReplica())
	})
}
