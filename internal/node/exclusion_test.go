package node

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/control/incarnation"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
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
	t.Parallel()
	for name, recoverCopy := range map[string]func(*testCluster){
		// The copy's map still lists the original c3.
		"OwnSeeds": func(c *testCluster) {
			c.adoptChildIncarnation(c.startIsolatedCopy([]string{"copy-a1", "copy-b1", "copy-c1"}))
		},
		"SeedsOfTheOriginal": func(c *testCluster) {
			configs := c.stopNodes([]string{"a2"})
			c.startNodes(configs)
			configs[0].ListenAddress, configs[0].MarkerDisk = "copy-a2", disk.NewMemory()
			c.network.Partition([]string{"copy-a2"}, nineNodes)
			c.startNodes(configs)
			time.Sleep(10 * time.Second)
			require.NoError(c.t, c.nodes["copy-a2"].stores.Adopt(c.buildChildIncarnation([]string{"copy-a2"})))
			c.startNodes(c.stopNodes([]string{"copy-a2"}))
			time.Sleep(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				recoverCopy(cluster)
				cluster.network.Heal()
				time.Sleep(10 * time.Second)
				for _, name := range nineNodes {
					require.Nil(t, cluster.nodes[name].keeper.GetState().GetHighest(), name)
					require.NoError(t, cluster.nodes[name].CheckReady(), name)
				}
			})
		})
	}
}

func listKeyIDs(clusterMap *topology.Map) (ids []string) {
	for _, key := range clusterMap.AccessKeys {
		ids = append(ids, key.Id)
	}
	return ids
}

// The gateway has the map of the first recovery, which is more versions ahead than the nonces cover, and whose voters never return.
func TestGatewayOfAnEarlierRecoveryDoesNotChangeTheMap(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("g1")
		cluster.createKey("kept")
		cluster.stopNodes([]string{"a3", "b2", "c1"})
		cluster.isolate(secondGroup)
		cluster.forceRecovery("a1")
		cluster.waitUntil(cluster.nodes["a1"].CheckReady)
		var creations sync.WaitGroup
		for index := range 64 {
			creations.Go(func() { cluster.createKey(fmt.Sprint("superseded", index)) })
		}
		creations.Wait()
		require.Greater(t, cluster.getView("g1").Snapshot().Version, cluster.getView("c3").Snapshot().Version+16)
		cluster.stopNodes(firstGroup)
		cluster.runFor(2 * time.Second)
		time.AfterFunc(journal.LostShardDelay+3*time.Second, cluster.network.Heal) // During the command, after its adoption.
		require.NoError(t, cluster.tryForcedRecovery(t.Context(), "c3"))
		cluster.runFor(10 * time.Second)
		for name := range cluster.nodes {
			cluster.waitUntil(func() error { return cluster.nodes[name].CheckReady() })
			require.Equal(t, []string{"kept"}, listKeyIDs(cluster.getView(name).Snapshot().Map), name)
		}
		status, err := admin.GetStatus(t.Context(), cluster.nodes["g1"])
		require.NoError(t, err)
		require.Equal(t, secondGroup, status.Shards[0].Voters)
	})
}

func TestExcludedStoreWithADiscardedRangeCountsAsDiverged(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		shard := cluster.getView("c3").Snapshot().FindShard(cluster.putAroundSplitKey()).Id
		target := cluster.addNode(cluster.newConfig("c4")).StoreId
		// c3 keeps the root shard and loses the objects' shard. The controller would need some seconds to undo that.
		cluster.waitUntil(func() error {
			for _, running := range cluster.nodes {
				if store := running.GetStore(); store != nil && store.Replica(shard) != nil && store.Replica(shard).LeaderTerm() != 0 {
					return store.Replica(shard).ReplaceVoter(t.Context(), cluster.nodes["c3"].GetStore().ID(), target)
				}
			}
			return fmt.Errorf("shard %d has no leader", shard)
		})
		absent := cluster.stopNodes(cluster.listOtherNodes("c3"))
		cluster.runFor(2 * journal.LostShardDelay)
		require.Nil(t, cluster.nodes["c3"].GetStore().Replica(shard))
		require.NoError(t, cluster.tryRecovery(t.Context(), "c3", admin.RecoverOptions{Confirm: true, AcceptDataLoss: true, DiscardLostRanges: true}))
		cluster.startNodes(absent[:1])
		cluster.waitUntil(func() error {
			status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
			if err == nil && !slices.Contains(status.Nodes[0].DivergedShards, shard) {
				err = fmt.Errorf("the diverged shards of a1 are %v, expected %d", status.Nodes[0].DivergedShards, shard)
			}
			return err
		})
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

// The kept stores and their last maps predate the revocation, so only the nodes' saved maps list it.
func TestKeyThatWasRevokedAfterTheRejoinStaysRevokedWithTheKeptStores(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createKey("kept")
		cluster.createKey("revoked")
		cluster.isolate([]string{"c3"})
		cluster.forceRecovery("c3")
		cluster.createKey("later")
		cluster.network.Heal()
		cluster.waitForVoterCount(len(nineNodes))
		cluster.revokeKey("revoked")
		cluster.runFor(time.Second)
		cluster.startWithKeptStores(cluster.stopNodes(nineNodes)[:3])
		cluster.forceRecovery("a1")
		for name, running := range cluster.nodes {
			cluster.waitUntil(running.CheckReady)
			cluster.runFor(time.Second)
			require.Equal(t, []string{"kept", "later"}, listKeyIDs(cluster.getView(name).Snapshot().Map), name)
		}
	})
}

func TestHoldLastsUntilEveryExcludedStoreIsResolved(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		absent := cluster.stopNodes(zoneA)
		cluster.adoptChildIncarnation(slices.Concat(zoneB, zoneC))
		cluster.waitForHoldOf(zoneA...)
		require.Error(t, cluster.deleteOldReplica())

		// The saved positions of a1 show no later entry, but its absent store may have one. That of a2 is damaged.
		journalDisk := absent[0].JournalDisk
		absent[0].JournalDisk = disk.NewMemory()
		_, err := absent[1].JournalDisk.Corrupt(absent[1].JournalDisk.Join(listStoreNames(t, absent[1].JournalDisk)[0]), corruptionStride, 1)
		require.NoError(t, err)
		cluster.startNodes(absent)
		cluster.waitForHoldOf("a1", "a2")
		cluster.runFor(10 * time.Second)
		require.Equal(t, []string{"a2"}, cluster.waitForDivergedNodes("c3"))
		cluster.setExcludedStoresAside([]string{"a2"})
		cluster.waitForHoldOf("a1")
		require.Error(t, cluster.deleteOldReplica())

		config := cluster.stopNode("a1")
		config.Disks = append(config.Disks, journalDisk)
		cluster.startNode(config)
		cluster.waitForHoldOf()
		cluster.waitUntil(cluster.deleteOldReplica)
	})
}
