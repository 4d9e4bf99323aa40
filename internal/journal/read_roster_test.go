package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
)

// rosterFixture is a shard whose leader has granted every follower a read lease. "key" has the value "old".
type rosterFixture struct {
	*testCluster
	leader, follower *node
}

func runWithRoster(t *testing.T, body func(*testing.T, *rosterFixture)) {
	config := journaltest.Config{SpareNodeCount: 3, Configure: func(_ *node, config *journal.Config) { config.RosterReadRate = 0.01 }}
	runCluster(t, config, func(t *testing.T, c *testCluster) {
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 250 * time.Microsecond})
		c.put(1, "key", "old")
		f := &rosterFixture{testCluster: c, leader: c.WaitForLeader(1)}
		f.follower = c.listOthers(f.leader)[0]
		time.Sleep(3 * time.Second) // A store that has not pinged every zone yet is excluded as partitioned.
		f.waitForFullRoster()
		body(t, f)
	})
}

func (f *rosterFixture) waitForFullRoster() {
	f.WaitUntil("all voters are in the roster", func() bool {
		f.getLeaderReplica(1).CountSharedRead()
		return len(f.getLeaderReplica(1).GetRoster()) == 9 && f.readAtFollower(keyHash) != ""
	})
}

// readAtFollower returns "" if the follower refuses.
func (f *rosterFixture) readAtFollower(hash uint64) string {
	var value []byte
	err := f.follower.Store.Replica(1).ReadAsFollower([]uint64{hash}, 20*time.Millisecond, func(view journal.ReadView) (err error) {
		value, _, err = view.Get(0, []byte("key"))
		return err
	})
	if err != nil {
		return ""
	}
	return string(value)
}

var keyHash = xxhash.Sum64String("key")

func (f *rosterFixture) timePut(value string) time.Duration {
	start := time.Now()
	f.put(1, "key", value)
	return time.Since(start)
}

func TestFollowerReadsEachAcknowledgedWriteWithinOneRoundTrip(t *testing.T) {
	runWithRoster(t, func(t *testing.T, f *rosterFixture) {
		for version := range 20 {
			f.put(1, "key", fmt.Sprint(version))
			start := time.Now()
			require.Equal(t, fmt.Sprint(version), f.readAtFollower([]uint64{keyHash, journal.AllKeys}[version%2]))
			require.LessOrEqual(t, time.Since(start), 500*time.Microsecond)
		}
		f.put(1, "other", "value")
		start := time.Now()
		require.Equal(t, "19", f.readAtFollower(keyHash))
		require.Zero(t, time.Since(start))
	})
}

func TestCutOffFollowerDelaysOneWriteByLessThanALeaseAndReadsNothingStale(t *testing.T) {
	runWithRoster(t, func(t *testing.T, f *rosterFixture) {
		f.leader.Clock.SetDrift(0.02)
		f.follower.Clock.SetDrift(-0.02)
		f.isolate(f.follower)
		require.Less(t, f.timePut("new"), 800*time.Millisecond)
		require.Empty(t, f.readAtFollower(keyHash))
		require.Less(t, f.timePut("newer"), 10*time.Millisecond)
		f.Network.Heal()
		f.waitForFullRoster()
		require.Equal(t, "newer", f.readAtFollower(keyHash))
	})
}

func TestFollowerShowsNoWriteBeforeTheLeaderDoes(t *testing.T) {
	runWithRoster(t, func(t *testing.T, f *rosterFixture) {
		f.isolate(f.listOthers(f.leader, f.follower)[0])
		f.getLeaderReplica(1).Propose(0, []byte("key=new"), func(any, error) {})
		time.Sleep(300 * time.Millisecond)
		require.NotEqual(t, "new", f.readAtFollower(keyHash))
		require.Equal(t, "old", f.readAtFollower(keyHash+1), "the follower still has its lease")
		f.requireValue(1, "key", "old")
	})
}

func TestLeaderInAMinorityRenewsNoReadLease(t *testing.T) {
	runWithRoster(t, func(t *testing.T, f *rosterFixture) {
		f.isolate(f.leader, f.follower)
		f.leader.Clock.SetDrift(-1)
		var successor *node
		f.WaitUntil("the majority has a leader", func() bool {
			successor = f.FindLeader(1)
			return successor != f.leader && successor != nil
		})
		f.put(1, "key", "new")
		require.Empty(t, f.readAtFollower(keyHash))
	})
}

func TestFollowerThatJoinsTheRosterFirstAppliesTheEntriesThatItMissed(t *testing.T) {
	runWithRoster(t, func(t *testing.T, f *rosterFixture) {
		replica := f.follower.Store.Replica(1)
		f.isolate(f.follower)
		f.put(1, "key", "new")
		replica.DeliverReadGrant(1, f.getLeaderReplica(1).Status().LastIndex)
		require.Empty(t, f.readAtFollower(keyHash))
	})
}

func TestIdleRosterEndsAndADelayedGrantDoesNotRestoreIt(t *testing.T) {
	runWithRoster(t, func(t *testing.T, f *rosterFixture) {
		f.WaitUntil("the roster ends", func() bool { return f.readAtFollower(keyHash) == "" })
		time.Sleep(time.Millisecond)
		f.isolate(f.follower)
		require.Less(t, f.timePut("new"), 10*time.Millisecond)
		f.follower.Store.Replica(1).DeliverReadGrant(-1, 0)
		require.Empty(t, f.readAtFollower(keyHash))
	})
}

func TestTransferOutwaitsTheReadLeaseOfACutOffFollower(t *testing.T) {
	runWithRoster(t, func(t *testing.T, f *rosterFixture) {
		f.isolate(f.follower)
		require.NoError(t, f.getLeaderReplica(1).TransferLeadership(t.Context(), f.listOthers(f.leader, f.follower)[0].StoreID))
		f.put(1, "key", "new")
		require.Empty(t, f.readAtFollower(keyHash))
	})
}

func TestPlannedChangesDelayNoWriteByAReadLease(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*rosterFixture){
		"transfer": func(f *rosterFixture) {
			require.NoError(f.test, f.getLeaderReplica(1).TransferLeadership(f.test.Context(), 0))
		},
		"split": func(f *rosterFixture) {
			require.NoError(f.test, f.getLeaderReplica(1).Split(f.test.Context(), []byte("m"), 2))
		},
		"voter move": func(f *rosterFixture) {
			f.replaceVoter(1, f.follower.StoreID, f.Nodes[9+(f.follower.ID-1)%3].StoreID)
		},
		"restart": func(f *rosterFixture) {
			f.follower.Store.DeclineReadLeases(f.test.Context())
			f.Crash(f.follower)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRoster(t, func(t *testing.T, f *rosterFixture) {
				start := time.Now()
				change(f)
				require.Less(t, time.Since(start), 500*time.Millisecond)
				for range 20 {
					require.Less(t, f.timePut("new"), 100*time.Millisecond)
				}
			})
		})
	}
}
