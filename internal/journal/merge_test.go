package journal_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

// split returns once both halves have settled.
func (c *testCluster) split(shard topology.ShardID, key string, newShard topology.ShardID) {
	c.test.Helper()
	time.Sleep(time.Second)
	require.NoError(c.test, c.getLeaderReplica(shard).Split(c.test.Context(), []byte(key), newShard))
	c.WaitForLeader(newShard)
	time.Sleep(time.Second)
}

// merge returns once left serves the start of right.
func (c *testCluster) merge(left, right topology.ShardID) {
	c.test.Helper()
	replica := c.getLeaderReplica(right)
	require.NoError(c.test, replica.Merge(c.test.Context(), journal.MaxMergeBytes))
	c.waitForOwner(left, string(replica.Shard().StartKey))
}

func (c *testCluster) waitForOwner(shard topology.ShardID, key string) {
	c.test.Helper()
	c.WaitUntil("the shard owns the key", func() bool { return c.getLeaderReplica(shard).Shard().Contains([]byte(key)) })
}

func TestMergeCarriesKeysAndLocalStateToOtherVoters(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.put(1, "a", "left")
		c.split(1, "m", 2)
		c.replaceVoter(2, c.Nodes[0].StoreID, c.Nodes[9].StoreID)
		c.put(2, "z", "right")
		require.ErrorIs(t, c.getLeaderReplica(1).Merge(t.Context(), 1000), journal.ErrNotMergeable)
		require.ErrorIs(t, c.getLeaderReplica(2).Merge(t.Context(), 10), journal.ErrNotMergeable)
		start := time.Now()
		c.merge(1, 2)
		require.Less(t, time.Since(start), 300*time.Millisecond)
		require.Equal(t, map[string]string{"": "3", "a": "left", "z": "right"}, c.dump(c.getLeaderReplica(1)))
		c.publishDirectory()
		c.WaitUntil("no node has the absorbed shard", func() bool {
			return !slices.ContainsFunc(c.Nodes, func(node *node) bool { return node.Store.Replica(2) != nil })
		})
		for _, node := range c.Nodes {
			c.Restart(node)
		}
		c.requireValue(1, "z", "right")
		c.requireConvergence(1)
	})
}

func TestFrozenShardIsAbsorbedAfterALossOfPower(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.split(1, "m", 2)
		c.put(2, "z", "value")
		c.Crash(c.WaitForLeader(1))
		require.NoError(t, c.getLeaderReplica(2).Merge(t.Context(), 1000))
		time.Sleep(10 * time.Millisecond)
		for _, node := range c.Nodes {
			c.Restart(node)
		}
		c.waitForOwner(1, "z")
		c.requireValue(1, "z", "value")
	})
}

func TestOldOfferDoesNotMergeAgainAfterASplitAtTheSameKey(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.split(1, "m", 2)
		frozen := &journal.ShardState{Shard: c.getLeaderReplica(2).Shard(), StartBoundary: 2, IsFrozen: true}
		c.merge(1, 2)
		c.split(1, "m", 3)
		c.put(3, "z", "new")
		request := &journal.MergeRequest{Command: &journal.MergeCommand{Right: frozen}}
		_, err := journal.MergeMethod.Call(t.Context(), c.Nodes[0].Transport, c.WaitForLeader(1).Name, request)
		require.NoError(t, err)
		require.Equal(t, []byte("m"), c.getLeaderReplica(1).Shard().EndKey)
		c.requireValue(3, "z", "new")
	})
}

func TestReplicaThatMissedAMergeAndASplitCatchesUp(t *testing.T) {
	t.Parallel()
	cases := map[string]struct {
		config            journaltest.Config
		getsNewShardFirst bool
	}{"from the log": {}, "from snapshots": {config: shortLog}, "new shard first": {getsNewShardFirst: true}}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testCase.config, func(t *testing.T, c *testCluster) {
				c.split(1, "m", 2)
				subject := c.listOthers(c.WaitForLeader(1), c.WaitForLeader(2))[0]
				c.Crash(subject)
				c.merge(1, 2)
				c.split(1, "m", 3)
				c.put(3, "z", "new")
				c.putMany(1, "a", 1000, 1000)
				time.Sleep(5 * time.Second)
				if testCase.getsNewShardFirst {
					c.publishDirectory()
					require.NotEqual(t, c.WaitForLeader(1).Name, c.WaitForLeader(3).Name)
					c.Network.SetBlocked(c.WaitForLeader(1).Name, subject.Name, true)
					c.Restart(subject)
					c.WaitUntil("the new shard arrives", func() bool { return subject.Store.Replica(3) != nil })
					c.Network.Heal()
				} else {
					c.Restart(subject)
				}
				c.requireConvergence(1)
				c.requireConvergence(3)
			})
		})
	}
}
