package journal_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

// withSpares adds the nodes a4, b4, c4 and a5, at indexes 9 to 12.
var withSpares = journaltest.Config{SpareNodeCount: 4}

func TestI1VoterIsReplacedOnlyInsideItsZoneOnADistinctNode(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		replica, oldStore := c.getLeaderReplica(1), c.Nodes[0].StoreID
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.ErrorContains(t, replica.ReplaceVoter(ctx, oldStore, c.Nodes[10].StoreID), `zone "b"`)
		require.ErrorContains(t, replica.ReplaceVoter(ctx, 0, c.Nodes[9].StoreID), `zone "a"`)
		require.ErrorContains(t, replica.ReplaceVoter(ctx, oldStore, c.Nodes[3].StoreID+1), "already has a voter")
		require.ErrorContains(t, replica.ReplaceVoter(ctx, c.Nodes[12].StoreID, c.Nodes[9].StoreID), "not a voter")
		require.Equal(t, uint64(1), replica.Shard().Generation)
	})
}

func TestI1LearnerIsPromotedOnlyAfterCatchingUp(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.putMany(1, "key", 100, 100)
		c.Crash(c.Nodes[9])
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		replica := c.getLeaderReplica(1)
		require.ErrorIs(t, replica.ReplaceVoter(ctx, c.Nodes[0].StoreID, c.Nodes[9].StoreID), context.DeadlineExceeded)
		require.Equal(t, c.Map.Shards[0].Voters, replica.Shard().Voters)
		require.Equal(t, []topology.StoreID{c.Nodes[9].StoreID}, replica.Shard().Learners)

		c.replaceVoter(1, c.Nodes[0].StoreID, c.Nodes[12].StoreID)
		require.Empty(t, replica.Shard().Learners)
		require.ElementsMatch(t, append(c.Map.Shards[0].Voters[1:], c.Nodes[12].StoreID), replica.Shard().Voters)
		c.requireConvergence(1)
	})
}

func TestAbandonedLearnerIsRemoved(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.Crash(c.Nodes[9])
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		replica := c.getLeaderReplica(1)
		require.Error(t, replica.ReplaceVoter(ctx, c.Nodes[0].StoreID, c.Nodes[9].StoreID))
		time.Sleep(50 * time.Second)
		require.Len(t, replica.Shard().Learners, 1)
		c.WaitUntil("the learner is removed", func() bool { return len(replica.Shard().Learners) == 0 })
	})
}

func TestRemovedReplicaIsDeletedAndCanReturn(t *testing.T) {
	t.Parallel()
	for name, isDown := range map[string]bool{"leader": false, "down during its removal": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
				c.put(1, "key", "old")
				removed := c.WaitForLeader(1)
				spare := c.Nodes[9+(removed.ID-1)%topology.ZoneCount]
				if isDown {
					c.Crash(removed)
				}
				c.replaceVoter(1, removed.StoreID, spare.StoreID)
				if isDown {
					c.Restart(removed)
				}
				c.WaitUntil("the replica is deleted", func() bool { return removed.Store.Replica(1) == nil })
				c.put(1, "key", "new")
				time.Sleep(time.Second)
				c.Restart(removed)
				require.Empty(t, removed.Store.Replicas())
				outdated := &journal.SnapshotRequest{ToStore: removed.StoreID, State: &journal.ShardState{Shard: c.Map.Shards[0], AppliedIndex: 5}}
				_, err := journal.SnapshotMethod.Call(t.Context(), spare.Transport, removed.Name, outdated)
				require.ErrorContains(t, err, "was removed")
				c.replaceVoter(1, spare.StoreID, removed.StoreID)
				c.requireConvergence(1)
			})
		})
	}
}

func TestNewStoreReplacesTheFailedStoreOfItsNode(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.putMany(1, "key", 100, 100)
		subject := c.WaitForLeader(1)
		oldStore := subject.StoreID
		c.Crash(subject)
		subject.Disk, subject.StoreID = disk.NewMemory(), oldStore+1
		c.Restart(subject)
		c.replaceVoter(1, oldStore, subject.StoreID)
		c.requireConvergence(1)
	})
}

func TestReplacementWithAZoneDownSurvivesALossOfUnsyncedWrites(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "value")
		for _, index := range []int{0, 1, 4, 7} {
			c.Crash(c.Nodes[index])
		}
		c.replaceVoter(1, c.Nodes[0].StoreID, c.Nodes[9].StoreID)
		survivors := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *node) bool { return node.Store == nil })
		// Only the markers survive, because with a zone down a reboot of all machines needs an operator.
		for _, node := range survivors {
			c.Kill(node)
			node.Disk = node.Disk.CloneAfterPowerLoss(nil)
		}
		for _, node := range survivors {
			c.Restart(node)
		}
		c.requireValue(1, "key", "value")
	})
}

func TestTransferWaitsForNoLease(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "value")
		time.Sleep(time.Second)
		target, start := c.getFollower(), time.Now()
		require.NoError(t, c.getLeaderReplica(1).TransferLeadership(t.Context(), target.StoreID))
		require.Equal(t, target.Name, c.WaitForLeader(1).Name)
		c.requireValue(1, "key", "value")
		require.Less(t, time.Since(start), 20*time.Millisecond)
	})
}

func TestI4LeasesAreRevokedBeforeKeysChangeOwner(t *testing.T) {
	t.Parallel()
	operations := map[string]func(context.Context, *journal.Replica) error{
		"transfer": func(ctx context.Context, replica *journal.Replica) error { return replica.TransferLeadership(ctx, 0) },
		"split":    func(ctx context.Context, replica *journal.Replica) error { return replica.Split(ctx, []byte("x"), 3) },
		"merge":    func(ctx context.Context, replica *journal.Replica) error { return replica.Merge(ctx, 1000) },
	}
	for name, operate := range operations {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				c.split(1, "m", 2)
				replica, errRefused := c.getLeaderReplica(2), errors.New("a holder does not answer")
				before := replica.Status()
				revoke := func(context.Context) error {
					require.ErrorIs(t, replica.TryRead(func(journal.ReadView) error { return nil }), journal.ErrWouldBlock)
					return errRefused
				}
				c.application.revokeLeases.Store(&revoke)
				// A read that overlaps the revocation may have granted a lease that the revocation missed.
				err := replica.TryRead(func(journal.ReadView) error {
					require.ErrorIs(t, operate(t.Context(), replica), errRefused)
					return nil
				})
				require.ErrorAs(t, err, new(*journal.NotLeaderError))
				time.Sleep(time.Second)
				after := replica.Status()
				require.True(t, after.IsServing)
				require.Equal(t, before.LastIndex, after.LastIndex)
			})
		})
	}
}
