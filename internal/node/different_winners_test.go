package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

// createBucketWithDifferentWinners interleaves two rebuilds, so that the second group wins the root shard and the first
// group wins all others. Each group creates "bucket" and writes its first node's name to "key" before the partitions heal.
func (c *testCluster) createBucketWithDifferentWinners() {
	c.stopNodes(c.listOtherNodes(slices.Concat(firstGroup, secondGroup)...))
	c.network.Partition(firstGroup, secondGroup)
	time.Sleep(20 * time.Second)
	isNotRoot := func(lost journal.LostShard) bool { return lost.Shard.Id != topology.RootShardID }
	journal.RebuildLostShards(c.t.Context(), c.nodes["c3"].transport, c.getView("c3"), isNotRoot)
	time.Sleep(2 * time.Second)
	c.rebuildWithDataLoss("a1")
	time.Sleep(2 * time.Second)
	c.rebuildRootShard("c3")
	time.Sleep(10 * time.Second)
	for _, name := range []string{"a1", "c3"} {
		c.waitUntil(func() error { return c.getObjects(name).CreateBucket(c.t.Context(), "bucket") })
		c.waitUntil(func() error { return c.putObject(name, "bucket", "key", name) })
	}
	c.network.Heal()
	time.Sleep(20 * time.Second)
}

func TestKnownIssueShardsKeepDifferentRebuilds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createBucketWithDifferentWinners()
		status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
		require.NoError(t, err)
		for _, name := range slices.Concat(firstGroup, secondGroup) {
			require.Contains(t, fmt.Sprint(status.Problems), "node "+name+" has diverged")
		}
		var violation error
		if content := cluster.getContentOrError("c3", "bucket", "key"); content != "a1" && content != "c3" {
			require.Contains(t, content, object.ErrNoSuchKey.Error())
			violation = fmt.Errorf("c3 returned %q for a key that both groups have acknowledged", content)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

// recoverWithDataLoss is 'tyto recover --confirm --accept-data-loss' on the named node.
func (c *testCluster) recoverWithDataLoss(name string) {
	for _, shard := range c.callRecoverOnNode(c.t.Context(), name, admin.RecoverOptions{Confirm: true, AcceptDataLoss: true}) {
		require.Empty(c.t, shard.Error)
	}
}

// The steps are those of "Two rebuilds" in docs/operations.md.
func TestOperatorKeepsOneGroupAfterShardsHadDifferentWinners(t *testing.T) {
	t.Parallel()
	for keptName, otherGroup := range map[string][]string{"a1": secondGroup, "c3": firstGroup} {
		t.Run(keptName, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				cluster.createBucketWithDifferentWinners()
				stopped := cluster.stopNodes(otherGroup)
				time.Sleep(10 * time.Second)
				cluster.recoverWithDataLoss(keptName)
				cluster.startNodes(setJournalStoresAside(t, stopped))
				time.Sleep(20 * time.Second)
				for name := range cluster.nodes {
					require.Equal(t, keptName, cluster.getContentOrError(name, "bucket", "key"), name)
				}
			})
		})
	}
}

// The second group wins every shard, and acknowledges a write of a1 before it stops.
func TestSupersededRebuildStaysStoppedWhileTheWinnerIsDown(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"start the winner", "accept data loss"} {
		t.Run(remedy, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				cluster.stopNodes(cluster.listOtherNodes(slices.Concat(firstGroup, secondGroup)...))
				cluster.createBucketInBothGroups()
				time.Sleep(20 * time.Second)
				require.NoError(t, cluster.putObject("a1", "bucket", "key", "new"))
				winners := cluster.stopNodes(secondGroup)
				requireStopped := func() {
					time.Sleep(20 * time.Second)
					require.NotEqual(t, "a1", cluster.getContentOrError("a1", "bucket", "key"))
					require.Error(t, cluster.putObject("a1", "bucket", "other", "lost"))
					_, err := admin.GetStatus(t.Context(), cluster.nodes["a1"])
					require.ErrorContains(t, err, "a rebuild on unreachable nodes has superseded the replicas on a1, a2, b1")
				}
				requireStopped()
				cluster.startNodes(cluster.stopNodes(firstGroup))
				requireStopped()

				expected := "new"
				if remedy == "accept data loss" {
					cluster.recoverWithDataLoss("a1")
					expected, winners = "a1", setJournalStoresAside(t, winners)
				}
				cluster.startNodes(winners)
				time.Sleep(20 * time.Second)
				for name := range cluster.nodes {
					require.Equal(t, expected, cluster.getContentOrError(name, "bucket", "key"), name)
				}
			})
		})
	}
}
