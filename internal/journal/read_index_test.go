package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
)

const indexTestDelay = 250 * time.Microsecond

// runWithoutLeases is runWithRoster for a shard whose followers can read only by index.
func runWithoutLeases(t *testing.T, body func(*testing.T, *rosterFixture)) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: indexTestDelay})
		c.put(1, "key", "old")
		f := &rosterFixture{testCluster: c, leader: c.WaitForLeader(1)}
		f.follower = c.listOthers(f.leader)[0]
		time.Sleep(time.Second)
		require.Equal(t, "old", f.readByIndex(keyHash))
		body(t, f)
	})
}

func requestReadIndex(replica *journal.Replica, hash uint64) journal.ReadIndex {
	indexes := make(chan journal.ReadIndex, 1)
	replica.RequestReadIndex([]uint64{hash}, func(index journal.ReadIndex) { indexes <- index })
	return <-indexes
}

// readAtIndex returns "" if the follower refuses.
func (f *rosterFixture) readAtIndex(index journal.ReadIndex, hash uint64) string {
	var value []byte
	err := f.follower.Store.Replica(1).ReadAtIndex(index, []uint64{hash}, 20*time.Millisecond, func(view journal.ReadView) (err error) {
		value, _, err = view.Get(0, []byte("key"))
		return err
	})
	if err != nil {
		return ""
	}
	return string(value)
}

func (f *rosterFixture) readByIndex(hash uint64) string {
	return f.readAtIndex(requestReadIndex(f.follower.Store.Replica(1), hash), hash)
}

func TestQ2FollowerReadsEachAcknowledgedWriteInTwoRoundTrips(t *testing.T) {
	runWithoutLeases(t, func(t *testing.T, f *rosterFixture) {
		for version := range 10 {
			f.put(1, "key", fmt.Sprint(version))
			start := time.Now()
			require.Equal(t, fmt.Sprint(version), f.readByIndex([]uint64{keyHash, journal.AllKeys}[version%2]))
			require.Equal(t, 4*indexTestDelay, time.Since(start))
		}
		f.put(1, "other", "value")
		index := requestReadIndex(f.follower.Store.Replica(1), keyHash)
		readNothing := func(journal.ReadView) error { return nil }
		require.NoError(t, f.follower.Store.Replica(1).ReadAtIndex(index, []uint64{keyHash}, 0, readNothing), "a write to another key needs no wait")
		require.ErrorIs(t, f.follower.Store.Replica(1).ReadAtIndex(index, []uint64{journal.AllKeys}, 0, readNothing), journal.ErrWouldBlock)
	})
}

func TestQ2FollowerThatLacksAnEntryRefusesAndDelaysNoWrite(t *testing.T) {
	runWithoutLeases(t, func(t *testing.T, f *rosterFixture) {
		f.isolate(f.follower)
		start := time.Now()
		f.put(1, "key", "new")
		require.Less(t, time.Since(start), 10*time.Millisecond)
		index := f.follower.Store.Replica(1).MakeReadIndex(f.getLeaderReplica(1).Status().AppliedIndex)
		require.Empty(t, f.readAtIndex(index, keyHash))
		f.Network.Heal()
		f.WaitUntil("the follower answers", func() bool { return f.readAtIndex(index, keyHash) == "new" })
	})
}

func TestQ2IndexCoversAWriteThatTheLeaderShowsBeforeItsBatchEnds(t *testing.T) {
	runWithoutLeases(t, func(t *testing.T, f *rosterFixture) {
		resume := make(chan struct{})
		defer close(resume)
		f.application.beforeCommitted.Store(new(func() { <-resume }))
		f.getLeaderReplica(1).Propose(0, []byte("key=new"), func(any, error) {})
		time.Sleep(20 * time.Millisecond)
		f.requireValue(1, "key", "new")
		require.Empty(t, f.readByIndex(keyHash))
	})
}

func TestQ2LeaderInAMinorityGivesNoIndex(t *testing.T) {
	runWithoutLeases(t, func(t *testing.T, f *rosterFixture) {
		f.isolate(f.leader, f.follower)
		f.leader.Clock.SetDrift(-1)
		f.follower.Clock.SetDrift(-1)
		f.WaitUntil("the majority acknowledges a write", func() bool {
			for _, other := range f.listOthers(f.leader, f.follower) {
				if replica := other.Store.Replica(1); replica.Status().IsServing {
					_, err := propose(replica, "key=new")
					return err == nil
				}
			}
			return false
		})
		require.NotZero(t, f.leader.Store.Replica(1).LeaderTerm())
		require.Empty(t, f.readByIndex(keyHash))
	})
}

func TestQ3IndexEndsWithItsTerm(t *testing.T) {
	runWithoutLeases(t, func(t *testing.T, f *rosterFixture) {
		index := requestReadIndex(f.follower.Store.Replica(1), keyHash)
		require.NoError(t, f.getLeaderReplica(1).TransferLeadership(t.Context(), f.listOthers(f.leader, f.follower)[0].StoreID))
		f.WaitUntil("the follower answers in the next term", func() bool { return f.readByIndex(keyHash) == "old" })
		require.Empty(t, f.readAtIndex(index, keyHash))
	})
}

func TestQ3FollowerAnswersForNoKeyThatASplitHasTaken(t *testing.T) {
	runWithoutLeases(t, func(t *testing.T, f *rosterFixture) {
		replica, resume := f.follower.Store.Replica(1), make(chan struct{})
		defer close(resume)
		f.application.beforeApply.Store(new(func(applying *journal.Replica) {
			if applying == replica {
				<-resume
			}
		}))
		f.put(1, "a", "value")
		require.NoError(t, f.getLeaderReplica(1).Split(t.Context(), []byte("b"), 2))
		f.put(2, "key", "new")
		require.Same(t, replica, f.follower.Store.Replica(1))
		require.Empty(t, f.readByIndex(keyHash))
	})
}

func TestLeaderWithARosterDefersNoAppend(t *testing.T) {
	config := journaltest.Config{Configure: func(_ *node, config *journal.Config) { config.RosterReadRate = 0.01 }}
	runCluster(t, config, func(t *testing.T, c *testCluster) {
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: indexTestDelay})
		c.WaitForLeader(1)
		time.Sleep(3 * time.Second) // A store that has not pinged every zone yet is excluded as partitioned.
		c.getLeaderReplica(1).CountSharedRead(journal.ReadQuorum)
		c.proposeAtRate(300, 300*time.Millisecond)
		require.NotEmpty(t, c.getLeaderReplica(1).GetRoster())
		for range 5 {
			c.put(1, "key", "value")
			time.Sleep(2 * time.Millisecond)
			expected := c.getLeaderReplica(1).Status().LastIndex
			for _, voter := range c.Nodes {
				require.Equal(t, expected, voter.Store.Replica(1).Status().LastIndex, voter.Name)
			}
		}
	})
}
