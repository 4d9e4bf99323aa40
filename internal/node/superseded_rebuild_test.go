package node

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/topology"
)

// keepSecondRebuild reconnects the first group to c3, and rebuilds every shard on c3 alone.
func (c *testCluster) keepSecondRebuild() {
	c.stopNodes(secondGroup[:2])
	c.network.Heal()
	time.Sleep(20 * time.Second)
	c.rebuildWithDataLoss("c3")
	time.Sleep(10 * time.Second)
}

// The superseded map is more versions ahead than the nonces cover.
func TestFurtherRebuildKeepsTheAccessKeysOfTheWinningRebuild(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createOneObject()
		cluster.createKey("revoked")
		cluster.rebuildInPartition(firstGroup)
		spareNames := cluster.listOtherNodes(slices.Concat(firstGroup, secondGroup)...)
		spares := cluster.stopNodes(spareNames)
		time.Sleep(10 * time.Second)
		cluster.rebuildWithDataLoss("c3")
		cluster.startNodes(spares) // A revocation needs a majority of the storage nodes.
		time.Sleep(10 * time.Second)
		cluster.changeMap("c3", &control.ChangeRequest{Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: "revoked"}})
		cluster.changeMap("c3", &control.ChangeRequest{Change: &control.ChangeRequest_AddAccessKey{AddAccessKey: &topology.AccessKey{Id: "winning"}}})
		winningMap := cluster.getView("c3").Snapshot().Map
		cluster.stopNodes(spareNames)
		var creations sync.WaitGroup
		for index := range 64 {
			creations.Go(func() { cluster.createKey(fmt.Sprint("superseded", index)) })
		}
		creations.Wait()
		require.Greater(t, cluster.getView("a1").Snapshot().Version, cluster.getView("c3").Snapshot().Version+16)
		cluster.keepSecondRebuild()
		for name := range cluster.nodes {
			require.Equal(t, listKeyIDs(winningMap), listKeyIDs(cluster.getView(name).Snapshot().Map), name)
		}
	})
}

// healDuringRootRebuild rebuilds the root shard on c3. A map behind the partition arrives after that rebuild, which it
// would prevent, and before the controller's first change.
func (c *testCluster) healDuringRootRebuild() {
	store, earlierRoot := c.nodes["c3"].GetStore(), c.getView("c3").Snapshot().Shards[0]
	go func() {
		for clock.Sleep(c.t.Context(), 10*time.Millisecond) {
			if root := store.Replica(topology.RootShardID); root != nil && journal.IsRebuiltSince(earlierRoot, root.Shard()) {
				c.network.Heal()
				return
			}
		}
	}()
	c.rebuildRootShard("c3")
}

// Only the gateway keeps the map of the first rebuild. Each of the two histories has revoked one key.
func TestRebuildOfTheMajorityKeepsTheRevocationsOfBothHistories(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("g1")
		for _, id := range []string{"kept", "first", "second"} {
			cluster.createKey(id)
		}
		majority := cluster.listOtherNodes(firstGroup...)
		majority = slices.DeleteFunc(majority, func(name string) bool { return name == "g1" })
		cluster.network.Partition(append(slices.Clone(firstGroup), "g1"), majority)
		time.Sleep(20 * time.Second)
		cluster.rebuildRootShard("a1")
		time.Sleep(10 * time.Second)
		client, err := cluster.nodes["a1"].GetControlClient()
		require.NoError(t, err)
		require.ErrorContains(t, client.ChangeMap(t.Context(), &control.ChangeRequest{Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: "first"}}),
			"the revocation is stored")
		cluster.changeMap("c3", &control.ChangeRequest{Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: "second"}})
		require.Equal(t, []string{"kept", "second"}, listKeyIDs(cluster.getView("g1").Snapshot().Map))

		cluster.stopNodes(slices.DeleteFunc(slices.Clone(nineNodes), func(name string) bool { return slices.Contains(secondGroup, name) }))
		time.Sleep(20 * time.Second)
		cluster.healDuringRootRebuild()
		time.Sleep(10 * time.Second)
		for name := range cluster.nodes {
			clusterMap := cluster.getView(name).Snapshot().Map
			require.Equal(t, []string{"kept"}, listKeyIDs(clusterMap), name)
			require.Len(t, clusterMap.RootRebuildIds, 2, name)
		}
		require.NoError(t, cluster.getObjects("g1").CreateBucket(t.Context(), "bucket"))
	})
}

// Only the gateway keeps the map of the first rebuild, whose voters are down.
func TestKnownIssueMapOfAnEarlierRebuildKeepsItsVoters(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("g1")
		cluster.network.Partition(append(slices.Clone(firstGroup), "g1"), slices.DeleteFunc(cluster.listOtherNodes(firstGroup...), func(name string) bool { return name == "g1" }))
		time.Sleep(20 * time.Second)
		cluster.rebuildRootShard("a1")
		time.Sleep(10 * time.Second)
		stopped := cluster.stopNodes(firstGroup)
		cluster.stopNodes([]string{"a3", "b2", "c1"})
		time.Sleep(20 * time.Second)
		cluster.healDuringRootRebuild()
		time.Sleep(30 * time.Second)
		require.NoError(t, cluster.getObjects("g1").CreateBucket(t.Context(), "bucket"))
		listRootVoters := func() []string {
			status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
			require.NoError(t, err)
			return status.Shards[0].Voters
		}
		var violation error
		if voters := listRootVoters(); !slices.Contains(voters, "c3") {
			require.ElementsMatch(t, firstGroup, voters)
			violation = fmt.Errorf("the status lists voters %v of the root shard, expected %v", voters, secondGroup)
		}
		knownissue.ExpectFailure(t, violation)

		cluster.startNodes(stopped[:1])
		time.Sleep(20 * time.Second)
		require.Subset(t, listRootVoters(), secondGroup)
	})
}

func listKeyIDs(clusterMap *topology.Map) (ids []string) {
	for _, key := range clusterMap.AccessKeys {
		ids = append(ids, key.Id)
	}
	return ids
}

func TestShardSplitFromTheWinningRebuildGetsVotersOnNodesThatHaveNotDiverged(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		splitKey := cluster.putAroundSplitKey()
		time.Sleep(time.Second)
		spares := cluster.stopNodes(cluster.listOtherNodes(slices.Concat(firstGroup, secondGroup)...))
		cluster.rebuildInPartition(firstGroup)
		cluster.waitUntil(func() error { return cluster.putObject("a1", "bucket", "key", "superseded") })
		cluster.rebuildInPartition(secondGroup)
		cluster.waitUntil(func() error {
			for _, name := range secondGroup {
				for _, replica := range cluster.nodes[name].GetStore().Replicas() {
					if replica.LeaderTerm() != 0 && replica.Shard().Contains(splitKey) {
						return replica.Split(t.Context(), splitKey, 1000)
					}
				}
			}
			return fmt.Errorf("no node of %v leads the shard of key %q", secondGroup, splitKey)
		})
		time.Sleep(5 * time.Second)
		cluster.keepSecondRebuild()
		cluster.startNodes(spares)
		time.Sleep(40 * time.Second)
		shard := cluster.getView("c3").Snapshot().FindShard(splitKey)
		require.Equal(t, topology.ShardID(1000), shard.Id)
		require.Len(t, shard.Voters, 1+len(spares))
		require.NoError(t, cluster.putObject("c3", "bucket", "key", "new"))
	})
}
