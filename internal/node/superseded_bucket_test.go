package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

// rebuildRootShard is rebuildWithDataLoss for the root shard alone.
func (c *testCluster) rebuildRootShard(name string) {
	isRoot := func(lost journal.LostShard) bool { return lost.Shard.Id == topology.RootShardID }
	outcomes := journal.RebuildLostShards(c.t.Context(), c.nodes[name].transport, c.getView(name), isRoot)
	require.True(c.t, slices.ContainsFunc(outcomes, func(outcome journal.LostShard) bool { return isRoot(outcome) && outcome.IsRebuilt }), outcomes)
}

// The GET starts after the first group's leaders have stopped, but before a1 has the cluster map of the second.
func TestNodeOfASupersededRebuildReadsTheBucketOfTheWinner(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createBucketInBothGroups()
		time.Sleep(time.Second)
		cluster.waitUntil(func() error {
			content := cluster.getContentOrError("a1", "bucket", "key")
			require.NotContains(t, content, object.ErrNoSuchKey.Error())
			if content != "b3" {
				return fmt.Errorf("a1 returned %q", content)
			}
			return nil
		})
	})
}

// The second group rebuilds only the root shard, and a1 reaches no node that knows of that until the PUT is acknowledged.
func TestKnownIssueWriteToABucketOfASupersededRootShardIsLost(t *testing.T) {
	t.Parallel()
	for name, isKeyShardRebuilt := range map[string]bool{"OriginalShard": false, "RebuiltShard": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				cluster.network.Partition(secondGroup, cluster.listOtherNodes(secondGroup...))
				if isKeyShardRebuilt {
					cluster.rebuildInPartition(firstGroup)
				} else {
					time.Sleep(20 * time.Second)
				}
				cluster.rebuildRootShard("c3")
				for _, name := range []string{"c3", "a1"} {
					cluster.waitUntil(func() error { return cluster.getObjects(name).CreateBucket(t.Context(), "bucket") })
				}
				cluster.waitUntil(func() error { return cluster.putObject("a1", "bucket", "key", "acknowledged") })
				cluster.network.Heal()
				time.Sleep(20 * time.Second)
				var violation error
				if content := cluster.getContentOrError("c3", "bucket", "key"); content != "acknowledged" {
					require.Contains(t, content, object.ErrNoSuchKey.Error())
					violation = fmt.Errorf("c3 returned %q for an acknowledged key", content)
				}
				knownissue.ExpectFailure(t, violation)
			})
		})
	}
}
