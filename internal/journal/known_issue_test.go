package journal_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// Zone c reboots and recovers shard 1. Zone b fails before zone c has applied the split that it missed.
func TestKnownIssueRebootedZoneCannotServeAMissedSplitWithoutASecondZone(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.crashZones("c")
		c.put(1, "key", "value")
		c.split(1, "m", 2)
		c.put(2, "z", "value")
		time.Sleep(time.Second)
		resume := make(chan struct{})
		c.application.beforeApply.Store(new(func(*journal.Replica) { <-resume }))
		c.restartZones("c")
		time.Sleep(2 * recoveryWait)
		c.crashZones("b")
		close(resume)
		c.requireValue(1, "key", "value")
		time.Sleep(2 * absenceTimeout)
		var violation error
		if c.FindLeader(2) == nil {
			violation = errors.New("shard 2 has no leader with one zone down")
		}
		knownissue.ExpectFailure(t, violation)
		c.restartZones("b")
		c.requireValue(2, "z", "value")
	})
}

// The subject restarts with its marker. Five running voters of protocol version 1 answer its polls, and three voters are down.
func TestKnownIssueVotersOfTheFirstReleaseCannotConfirmAMarker(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		isAcknowledged := func() bool {
			s.send(0, makeMessage(raftpb.MsgHeartbeat, &message{Term: 1}))
			return s.take(0, matchType(raftpb.MsgHeartbeatResp)) != nil
		}
		s.report(1, 1, 1, 1, 1, 1)
		require.True(t, isAcknowledged())
		time.Sleep(time.Second) // The marker is written.
		s.Kill(s.subject)
		s.Restart(s.subject)
		answerPolls := func(peerCount int, isRestored bool) {
			for deadline := time.Now().Add(2 * absenceTimeout); time.Now().Before(deadline) && !isAcknowledged(); {
				nonce := s.waitFor(0, isPoll).Round
				for peer := range peerCount {
					s.send(peer, &message{
						Kind: journal.Kind_KIND_REPORT, Round: nonce, Term: 1, LogTerm: 1, Index: 1, IsRestored: isRestored,
						State: &journal.ShardState{Shard: s.Map.Shards[0]},
					})
				}
			}
		}
		answerPolls(5, false) // Protocol version 1 has no IsRestored.
		var violation error
		if !isAcknowledged() {
			violation = errors.New("the restarted voter stays passive although five other voters have kept running")
		}
		knownissue.ExpectFailure(t, violation)
		// Four reports suffice only with an intact marker.
		answerPolls(4, true)
		require.True(t, isAcknowledged())
	})
}

// The blocked goroutine never ends, so this test cannot run in virtual time.
func TestKnownIssueStoreCannotCloseAfterAFatalErrorOfPebble(t *testing.T) {
	t.Parallel()
	transport, err := rpc.NewTransport(rpc.Config{Network: rpc.NewMemoryNetwork().Host("a1"), ListenAddress: "a1", Token: "test"})
	require.NoError(t, err)
	defer transport.Close()
	store, err := journal.Open(journal.Config{
		StoreID: topology.MakeStoreID(1, 1), Disk: disk.NewMemory(), Transport: transport, View: topology.NewView(1, &topology.Map{}),
		Clock: clock.NewSimulated(), CacheBytes: 1 << 20, MemtableBytes: 1 << 20,
	})
	require.NoError(t, err)
	store.InjectFatalDatabaseError()
	<-store.Failed()
	require.ErrorIs(t, store.Err(), journal.ErrCorrupt)
	knownissue.ExpectFailure(t, store.Close())
}

// Eight stores run with other markers and outwait the ninth. Four then return to the disks and markers from before that run.
func TestKnownIssueFourStoresRestoredWithTheirMarkersHideAWrite(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "version 1")
		time.Sleep(time.Second)
		c.killEach(c.Nodes)
		moved, restored := c.Nodes[:8], c.Nodes[:4]
		copies, markers := cloneNodeDisks(restored), make(map[*node]*disk.Disk)
		for _, node := range moved {
			markers[node], node.MarkerDisk = node.MarkerDisk, disk.NewMemory()
		}
		c.restartEach(moved)
		time.Sleep(absenceTimeout)
		c.put(1, "key", "version 2")
		c.killEach(moved)
		for _, node := range restored {
			node.MarkerDisk = markers[node]
		}
		c.Restart(c.Nodes[8])
		c.restartFromCopies(restored, copies)
		time.Sleep(absenceTimeout)
		var violation error
		if c.FindLeader(1) != nil {
			c.requireValue(1, "key", "version 1")
			violation = errors.New("shard 1 serves without an acknowledged write")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
