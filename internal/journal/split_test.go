package journal_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
)

func TestSplitDividesKeysAndCopiesLocalState(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		c.put(1, "a", "left")
		c.put(1, "m", "right")
		parent, start := c.getLeaderReplica(1), time.Now()
		require.Error(t, parent.Split(t.Context(), nil, 2))
		require.NoError(t, parent.Split(t.Context(), []byte("m"), 2))
		require.Equal(t, map[string]string{"": "2", "a": "left"}, c.dump(c.getLeaderReplica(1)))
		require.Equal(t, map[string]string{"": "2", "m": "right"}, c.dump(c.getLeaderReplica(2)))
		require.Less(t, time.Since(start), 100*time.Millisecond)

		_, err := read(parent, journal.ReadLease, "m")
		require.ErrorAs(t, err, new(*journal.NotLeaderError))
		_, err = propose(c.getLeaderReplica(1), "m=misrouted")
		require.ErrorIs(t, err, errOutsideShard)
		c.put(2, "m", "new")
		for _, node := range c.Nodes {
			c.Restart(node)
		}
		c.requireValue(2, "m", "new")
		c.requireConvergence(1)
		c.requireConvergence(2)
	})
}

func TestReplicaThatMissedASplitGetsBothHalves(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]journaltest.Config{"from the log": {}, "from snapshots": shortLog} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, config, func(t *testing.T, c *testCluster) {
				follower := c.getFollower()
				c.put(1, "z", "old")
				c.Crash(follower)
				require.NoError(t, c.getLeaderReplica(1).Split(t.Context(), []byte("m"), 2))
				c.put(2, "z", "new")
				c.putMany(1, "a", 1000, 1000)
				time.Sleep(5 * time.Second)
				c.Restart(follower)
				c.requireConvergence(1)
				c.requireConvergence(2)
			})
		})
	}
}

func TestShardSplitByABareMajorityServesAndIsCompleted(t *testing.T) {
	runCluster(t, shortLog, func(t *testing.T, c *testCluster) {
		absent := c.listOthers(c.WaitForLeader(1))[:4]
		for _, node := range absent {
			c.Crash(node)
		}
		require.NoError(t, c.getLeaderReplica(1).Split(t.Context(), []byte("m"), 2))
		c.putMany(1, "a", 1000, 1000)
		time.Sleep(5 * time.Second)
		c.put(2, "z", "value")
		require.ErrorIs(t, c.getLeaderReplica(1).Split(t.Context(), []byte("b"), 3), journal.ErrBusy)

		// The restarted replica needs five others, and the absent stores skip the split by snapshot.
		c.Restart(c.WaitForLeader(2))
		time.Sleep(2 * recoveryWait)
		require.Nil(t, c.FindLeader(2))
		for _, node := range absent {
			c.Restart(node)
		}
		c.requireValue(2, "z", "value")
		c.requireConvergence(2)
	})
}

func TestReplicaRolledBackToBeforeASplitCatchesUp(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		follower := c.getFollower()
		earlier := follower.Disk.Clone()
		require.NoError(t, c.getLeaderReplica(1).Split(t.Context(), []byte("m"), 2))
		c.put(2, "z", "value")
		c.Crash(follower)
		follower.Disk = earlier
		c.Restart(follower)
		c.WaitUntil("the split is replayed", func() bool { return follower.Store.Replica(2) != nil })
		c.requireConvergence(2)
	})
}

func TestLeaderMeasuresSizeLoadAndMedianKey(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		replica := c.getLeaderReplica(1)
		median, err := replica.FindMedianKey(t.Context())
		require.NoError(t, err)
		require.Nil(t, median)
		c.putMany(1, "", 3000, 1000)
		median, err = replica.FindMedianKey(t.Context())
		require.NoError(t, err)
		require.Equal(t, "001504", string(median))
		c.WaitUntil("the size is estimated", func() bool { return replica.Status().SizeBytes > 1<<20 })

		load := replica.TakeLoad()
		require.Equal(t, uint64(2*3000), load.KeyCount)
		require.True(t, slices.IsSortedFunc(load.Keys, bytes.Compare))
		require.Less(t, string(load.Keys[0]), "001000")
		require.Greater(t, string(load.Keys[len(load.Keys)-1]), "002000")
		require.Equal(t, journal.Load{}, replica.TakeLoad())
	})
}

// The follower never has shard 2, which is split off, split itself and merged away while it receives nothing.
func TestReplicaThatNeverHadTheParentCompletesABareMajority(t *testing.T) {
	runCluster(t, shortLog, func(t *testing.T, c *testCluster) {
		follower := c.getFollower()
		for _, sender := range c.Nodes {
			c.Network.SetConditions(sender.Name, follower.Name, rpc.Conditions{Loss: 1})
		}
		c.split(1, "g", 2)
		c.split(2, "m", 3)
		c.merge(1, 2)
		c.putMany(1, "a", 1000, 1000)
		time.Sleep(5 * time.Second)
		for _, node := range c.listOthers(follower, c.WaitForLeader(1), c.WaitForLeader(3))[:4] {
			c.Crash(node)
		}
		c.Network.Heal()
		time.Sleep(5 * time.Second)
		c.put(3, "z", "new")
	})
}

func TestReplicaThatMissedASplitCompletesABareMajority(t *testing.T) {
	t.Parallel()
	for name, isParentMerged := range map[string]bool{"the parent exists": false, "the parent was merged": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, shortLog, func(t *testing.T, c *testCluster) {
				c.split(1, "g", 2)
				followers := c.listOthers(c.WaitForLeader(1), c.WaitForLeader(2))
				for _, sender := range c.Nodes {
					c.Network.SetConditions(sender.Name, followers[0].Name, rpc.Conditions{Loss: 1})
				}
				c.split(2, "m", 3)
				if isParentMerged {
					c.merge(1, 2)
				}
				c.putMany(1, "a", 1000, 1000)
				time.Sleep(5 * time.Second)
				for _, node := range followers[1:5] {
					c.Crash(node)
				}
				c.Network.Heal()
				time.Sleep(5 * time.Second)
				c.put(3, "z", "new")
			})
		})
	}
}
