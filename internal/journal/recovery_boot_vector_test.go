package journal_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/journal"
)

// runWithRestartedPeer lets body send a response from four peers, in each of two orders, while the subject's
// clock is stopped. Peer 0 has restarted since its response, and peer 3 has answered its poll.
func runWithRestartedPeer(t *testing.T, body func(t *testing.T, s *script, sendResponses func(*message))) {
	for name, order := range map[string][]int{"old response first": {0, 1, 2, 3}, "old response last": {3, 2, 1, 0}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s *script) {
				body(t, s, func(template *message) {
					s.subject.Clock.SetDrift(-1)
					time.Sleep(2 * recoveryWait)
					for _, peer := range order {
						response := template.CloneVT()
						if response.BootId = 10; peer == 3 {
							response.BootIds = map[uint64]uint64{s.peers[0].StoreID: 11}
						}
						s.send(peer, response)
					}
				})
			})
		})
	}
}

func TestI3CandidateWithAStoppedClockCountsNoVoteOfAnEarlierBoot(t *testing.T) {
	t.Parallel()
	runWithRestartedPeer(t, func(t *testing.T, s *script, sendResponses func(*message)) {
		sendResponses(makeMessage(raftpb.MsgVoteResp, &message{Term: s.makeCandidate()}))
		require.False(t, s.getStatus().IsLeader)
	})
}

func TestI3LeaderWithAStoppedClockCountsNoAcknowledgmentOfAnEarlierBoot(t *testing.T) {
	t.Parallel()
	runWithRestartedPeer(t, func(t *testing.T, s *script, sendResponses func(*message)) {
		sendResponses(makeMessage(raftpb.MsgAppResp, &message{Term: s.elect(time.Hour), Index: 2}))
		require.Equal(t, uint64(1), s.getStatus().AppliedIndex)
	})
}

func TestI3ResponsesCarryBootIDsUntilTheLeaderConfirmsThem(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		getBootIDs := func(term, confirmedDigest uint64) map[uint64]uint64 {
			s.send(0, makeMessage(raftpb.MsgHeartbeat, &message{Term: 2, BootIdsDigest: confirmedDigest}))
			s.send(0, makeMessage(raftpb.MsgApp, &message{Term: term, LogTerm: 1, Index: 1}))
			return s.waitFor(0, matchType(raftpb.MsgAppResp)).BootIds
		}
		s.report(1, 1, 1, 1, 1, 1)
		poll := s.waitFor(0, isPoll)
		s.send(7, &message{Kind: poll.Kind, BootId: 11})
		expected := map[uint64]uint64{s.peers[7].StoreID: 11}
		require.Equal(t, expected, getBootIDs(2, 10))
		require.Empty(t, getBootIDs(2, 11))
		require.Equal(t, expected, getBootIDs(3, 11))
	})
}

func TestI3BootIDRisesAlthoughTheWallClockWentBack(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		poll := s.waitFor(0, isPoll)
		earlierBootID := poll.BootId + uint64(time.Hour.Microseconds())
		for peer := range s.peers {
			report := s.makeReport(1)
			report.Round, report.BootId, report.BootIds = poll.Round, 10, map[uint64]uint64{s.subject.StoreID: earlierBootID}
			s.send(peer, report)
		}
		require.True(t, s.getStatus().IsRecovering, "it recovered before a quorum had its boot ID")
		require.Greater(t, s.waitFor(0, isPoll).BootId, earlierBootID)
	})
}

// Otherwise the next boot might not learn of the raised ID, and would not void this one's acknowledgments.
func TestI3RaisedBootIDIsUsedOnlyOnceAMajorityKnowsIt(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		isAcknowledged := func() bool {
			s.send(7, makeMessage(raftpb.MsgApp, &message{Term: 1, LogTerm: 1, Index: 1}))
			return s.take(7, matchType(raftpb.MsgAppResp)) != nil
		}
		s.report(1, 1, 1, 1, 1, 1)
		require.True(t, isAcknowledged())
		poll := s.waitFor(0, isPoll)
		s.send(6, &message{Kind: poll.Kind, BootIds: map[uint64]uint64{s.subject.StoreID: poll.BootId + 1}})
		s.report(1, 1, 1, 1, 1)
		require.False(t, isAcknowledged())
		s.report(1, 1, 1, 1, 1, 1)
		require.True(t, isAcknowledged())
	})
}

func TestI3LeaderThatLearnsOfALaterBootOfItsStoreRecoversAgain(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		term := s.elect(time.Hour)
		laterBootIDs := map[uint64]uint64{s.subject.StoreID: uint64(s.subject.Clock.Wall().UnixMicro())}
		s.send(0, makeMessage(raftpb.MsgHeartbeatResp, &message{Term: term, BootId: 10, BootIds: laterBootIDs}))
		require.False(t, s.getStatus().IsLeader)
		require.True(t, s.getStatus().IsRecovering)
	})
}

func TestI3RoundIsNotConfirmedByAnEarlierBoot(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.acknowledgeLog(s.elect(time.Hour))
		outcomes := make(chan error, 1)
		go func() {
			_, err := read(s.subject.Store.Replica(1), journal.ReadQuorum, "key")
			outcomes <- err
		}()
		synctest.Wait()
		heartbeat := s.waitFor(0, matchType(raftpb.MsgHeartbeat))
		sendResponse := func(peer int, bootIDs map[uint64]uint64) {
			s.send(peer, makeMessage(raftpb.MsgHeartbeatResp, &message{Term: heartbeat.Term, Round: heartbeat.Round, BootId: 10, BootIds: bootIDs}))
		}
		for peer := range 3 {
			sendResponse(peer, nil)
		}
		sendResponse(3, map[uint64]uint64{s.peers[0].StoreID: 11})
		require.Empty(t, outcomes)
		sendResponse(4, nil)
		require.NoError(t, <-outcomes)
	})
}
