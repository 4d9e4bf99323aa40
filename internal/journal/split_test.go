package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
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

func TestNewShardWithTooFewReplicasToElectALeaderIsCompleted(t *testing.T) {
	runCluster(t, shortLog, func(t *testing.T, c *testCluster) {
		c.put(1, "z", "value")
		absent := c.listOthers(c.WaitForLeader(1))[:4]
		for _, node := range absent {
			c.Crash(node)
		}
		require.NoError(t, c.getLeaderReplica(1).Split(t.Context(), []byte("m"), 2))
		c.putMany(1, "a", 1000, 1000)
		time.Sleep(5 * time.Second)
		require.Nil(t, c.FindLeader(2))
		require.ErrorIs(t, c.getLeaderReplica(1).Split(t.Context(), []byte("b"), 3), journal.ErrBusy)
		for _, node := range absent {
			c.Restart(node)
		}
		c.requireValue(2, "z", "value")
		c.requireConvergence(2)
	})
}

func TestI3ReplicaCreatedByAReplayedSplitRecovers(t *testing.T) {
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
