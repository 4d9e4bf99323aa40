package journal_test

import (
	"encoding/binary"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
)

type message = journal.Message

// script plays the eight peers of one real replica, message by message.
type script struct {
	*testCluster
	subject    *node
	peers      []*node
	transports []*rpc.Transport

	mutex sync.Mutex
	// received holds the messages that each peer has received and the test has not taken.
	received [][]*message
}

// runScript runs body with a subject that has just started with an empty log.
func runScript(t *testing.T, body func(*testing.T, *script)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, journaltest.Config{})
		s := &script{testCluster: c, subject: c.Nodes[0], peers: c.Nodes[1:], received: make([][]*message, len(c.Nodes)-1)}
		for index, peer := range s.peers {
			c.Crash(peer)
			transport := c.NewTransport(peer.Name)
			s.transports = append(s.transports, transport)
			journal.DeliverMethod.HandleInline(transport, func(_ rpc.Peer, envelope *journal.Envelope, _ func(*rpc.Empty, error)) {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.received[index] = append(s.received[index], envelope.Messages...)
			})
		}
		body(t, s)
	})
}

func (s *script) getStatus() journal.Status { return s.subject.Store.Replica(1).Status() }

func (s *script) send(peer int, m *message) {
	m.ShardId = 1
	envelope := &journal.Envelope{FromStore: s.peers[peer].StoreID, ToStore: s.subject.StoreID, Messages: []*message{m}}
	require.NoError(s.test, journal.DeliverMethod.Send(s.transports[peer], s.subject.Name, envelope))
	time.Sleep(time.Millisecond)
}

// take empties the peer's inbox, and returns its last matching message or nil.
func (s *script) take(peer int, isMatch func(*message) bool) (last *message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, m := range s.received[peer] {
		if isMatch(m) {
			last = m
		}
	}
	s.received[peer] = nil
	return last
}

func (s *script) waitFor(peer int, isMatch func(*message) bool) (found *message) {
	s.WaitUntil("the expected message arrives", func() bool {
		found = s.take(peer, isMatch)
		return found != nil
	})
	return found
}

func isPoll(m *message) bool { return m.Kind == journal.Kind_KIND_POLL }

func matchType(messageType raftpb.MessageType) func(*message) bool {
	return func(m *message) bool { return m.Kind == journal.Kind_KIND_RAFT && m.RaftType == int32(messageType) }
}

func makeMessage(messageType raftpb.MessageType, m *message) *message {
	m.RaftType = int32(messageType)
	return m
}

// report answers the next poll from the first peers, with term and a last entry of term 1 at each index.
func (s *script) report(term uint64, lastIndexes ...uint64) {
	s.take(0, isPoll)
	nonce := s.waitFor(0, isPoll).Round
	for peer, index := range lastIndexes {
		s.send(peer, &message{
			Kind: journal.Kind_KIND_REPORT, Round: nonce, Term: term, LogTerm: 1, Index: index, IsRestored: true,
			State: &journal.ShardState{Shard: s.Map.Shards[0]},
		})
	}
}

func (s *script) isVoteGranted(term, lastIndex uint64) bool {
	s.send(7, makeMessage(raftpb.MsgVote, &message{Term: term, LogTerm: 1, Index: lastIndex}))
	response := s.take(7, matchType(raftpb.MsgVoteResp))
	return response != nil && !response.Reject
}

// sendFromMajority sends a copy of m from four peers, which make a majority with the subject.
func (s *script) sendFromMajority(messageType raftpb.MessageType, m *message) {
	for peer := range 4 {
		s.send(peer, makeMessage(messageType, m.CloneVT()))
	}
}

// makeCandidate recovers the subject and returns the term in which it asks for votes.
func (s *script) makeCandidate() uint64 {
	s.report(1, 1, 1, 1, 1, 1)
	term := s.waitFor(0, matchType(raftpb.MsgPreVote)).Term
	s.sendFromMajority(raftpb.MsgPreVoteResp, &message{Term: term})
	return term
}

// acknowledgeHeartbeat confirms the subject's next round.
func (s *script) acknowledgeHeartbeat() {
	heartbeat := s.waitFor(0, matchType(raftpb.MsgHeartbeat))
	s.sendFromMajority(raftpb.MsgHeartbeatResp, &message{Term: heartbeat.Term, Round: heartbeat.Round})
}

// elect makes the subject the leader, by voters that report silence.
func (s *script) elect(silence time.Duration) uint64 {
	term := s.makeCandidate()
	s.sendFromMajority(raftpb.MsgVoteResp, &message{Term: term, SilenceNanoseconds: int64(silence)})
	require.True(s.test, s.getStatus().IsLeader)
	s.acknowledgeHeartbeat()
	return term
}

func (s *script) acknowledgeLog(term uint64) {
	s.sendFromMajority(raftpb.MsgAppResp, &message{Term: term, Index: s.getStatus().LastIndex})
}

func makeEntry(term, index uint64, command string) *journal.Entry {
	return &journal.Entry{Term: term, Index: index, Data: append(binary.AppendUvarint([]byte{1}, uint64(len(command))), command...)}
}

func TestI3ReplicaWaitsBeforePolling(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		time.Sleep(recoveryWait)
		require.Nil(t, s.take(0, func(*message) bool { return true }))
		s.waitFor(0, isPoll)
	})
}

func TestI3ReplicaIsPassiveUntilFiveVotersReport(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		isAcknowledged := func() bool {
			s.send(6, makeMessage(raftpb.MsgHeartbeat, &message{Term: 1}))
			return s.take(6, matchType(raftpb.MsgHeartbeatResp)) != nil
		}
		s.report(1, 1, 1, 1, 1)
		require.False(t, s.isVoteGranted(9, 9))
		require.False(t, isAcknowledged())
		s.send(6, &message{Kind: journal.Kind_KIND_POLL})
		require.NotNil(t, s.take(6, func(m *message) bool { return m.Kind == journal.Kind_KIND_REPORT }))
		s.report(1, 1, 1, 1, 1, 1)
		require.True(t, isAcknowledged())
	})
}

func TestI3ReplicaDoesNotVoteInTheAdoptedTerm(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.report(7, 1, 1, 1, 1, 1)
		require.False(t, s.isVoteGranted(6, 1))
		require.False(t, s.isVoteGranted(7, 1))
		require.True(t, s.isVoteGranted(8, 1))
	})
}

func TestI3ReplicaVotesOnlyFromTheFifthLowestReportUpwards(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.report(1, 90, 10, 20, 30, 40)
		require.False(t, s.isVoteGranted(2, 50))
		s.report(1, 90, 10, 20, 30, 40, 50)
		require.False(t, s.isVoteGranted(3, 49))
		require.True(t, s.isVoteGranted(4, 50))
		time.Sleep(5 * time.Second)
		require.Nil(t, s.take(0, matchType(raftpb.MsgPreVote)), "it campaigned with a log below the floor")
	})
}

func TestI3HeartbeatDoesNotCommitAnUnverifiedSuffix(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		appendEntry := func(entry *journal.Entry, commit uint64) {
			s.send(0, makeMessage(raftpb.MsgApp, &message{Term: entry.Term, LogTerm: 1, Index: 1, Commit: commit, Entries: []*journal.Entry{entry}}))
		}
		s.report(1, 1, 1, 1, 1, 1)
		appendEntry(makeEntry(2, 2, "key=overwritten"), 1)
		s.Restart(s.subject)
		s.report(3, 1, 1, 1, 1, 1)
		for _, commit := range []uint64{2, 100} {
			s.send(0, makeMessage(raftpb.MsgHeartbeat, &message{Term: 3, Commit: commit}))
			require.True(t, s.take(0, matchType(raftpb.MsgHeartbeatResp)).GetIsUnverified())
		}
		appendEntry(makeEntry(3, 2, "key=committed"), 2)
		s.WaitUntil("the entry is applied", func() bool { return s.getStatus().AppliedIndex == 2 })
		require.Equal(t, "committed", s.dump(s.subject.Store.Replica(1))["key"])
	})
}

func TestI3ReplicaCreatedByAReplayedSplitPollsToo(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.report(2, 1, 1, 1, 1, 2)
		command, err := (&journal.SplitCommand{Key: []byte("m"), ShardId: 2}).MarshalVT()
		require.NoError(t, err)
		split := &journal.Entry{Term: 1, Index: 2, Data: append([]byte{2}, command...)}
		s.send(0, makeMessage(raftpb.MsgApp, &message{Term: 2, LogTerm: 1, Index: 1, Commit: 2, Entries: []*journal.Entry{split}}))
		s.waitFor(0, func(m *message) bool { return isPoll(m) && m.ShardId == 2 })
		time.Sleep(2 * recoveryWait)
		require.True(t, s.subject.Store.Replica(2).Status().IsRecovering)
	})
}

func TestI3CandidateCountsNoOldVote(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		term := s.makeCandidate()
		s.subject.Clock.Advance(recoveryWait)
		s.sendFromMajority(raftpb.MsgVoteResp, &message{Term: term})
		require.False(t, s.getStatus().IsLeader)
	})
}

func TestI3LeaderCountsNoOldAcknowledgment(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		term := s.elect(time.Hour)
		s.subject.Clock.Advance(recoveryWait)
		s.acknowledgeLog(term)
		require.False(t, s.getStatus().IsLeader)
		require.Equal(t, uint64(1), s.getStatus().AppliedIndex)
	})
}

func TestAcknowledgmentWaitsForTheFsync(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.report(2, 1, 1, 1, 1, 1)
		s.subject.Disk.Stall()
		s.send(0, makeMessage(raftpb.MsgApp, &message{Term: 2, LogTerm: 1, Index: 1, Entries: []*journal.Entry{makeEntry(2, 2, "key=value")}}))
		time.Sleep(time.Second)
		require.Nil(t, s.take(0, matchType(raftpb.MsgAppResp)))
		s.subject.Disk.Resume()
		s.waitFor(0, matchType(raftpb.MsgAppResp))
		s.Restart(s.subject)
		require.Equal(t, uint64(2), s.getStatus().LastIndex)
	})
}

func TestI4LeaderWaitsForEarlierLeases(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		const silence = 300 * time.Millisecond
		term := s.elect(silence)
		elected := time.Now()
		s.acknowledgeLog(term)
		s.subject.Store.Replica(1).Propose(0, []byte("key=value"), func(any, error) {})
		for time.Since(elected) < leaseDuration-silence-10*time.Millisecond {
			require.False(t, s.getStatus().IsServing)
			require.Equal(t, uint64(2), s.getStatus().LastIndex)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(40 * time.Millisecond)
		require.True(t, s.getStatus().IsServing)
		require.Equal(t, uint64(3), s.getStatus().LastIndex)
	})
}

func TestI4LeaderFirstAppliesAnEntryOfItsTerm(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		term := s.elect(time.Hour)
		require.False(t, s.getStatus().IsServing)
		s.acknowledgeLog(term)
		require.True(t, s.getStatus().IsServing)
	})
}

func TestI4VoterReportsItsLastContact(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.report(2, 1, 1, 1, 1, 1)
		s.send(0, makeMessage(raftpb.MsgHeartbeat, &message{Term: 2}))
		require.False(t, s.isVoteGranted(3, 1), "it voted against a live leader")
		time.Sleep(600 * time.Millisecond)
		s.send(7, makeMessage(raftpb.MsgVote, &message{Term: 3, LogTerm: 1, Index: 1}))
		require.Equal(t, int64(602*time.Millisecond), s.take(7, matchType(raftpb.MsgVoteResp)).GetSilenceNanoseconds())
	})
}

func TestLeaseCountsFromTheSendingOfTheHeartbeat(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.acknowledgeLog(s.elect(time.Hour))
		replica, readNothing := s.subject.Store.Replica(1), func(journal.ReadView) error { return nil }
		heartbeat := s.waitFor(0, matchType(raftpb.MsgHeartbeat))
		time.Sleep(leaseDuration / 2)
		s.sendFromMajority(raftpb.MsgHeartbeatResp, &message{Term: heartbeat.Term, Round: heartbeat.Round})
		require.NoError(t, replica.TryRead(readNothing))
		s.subject.Clock.Advance(leaseDuration / 2)
		require.ErrorIs(t, replica.TryRead(readNothing), journal.ErrWouldBlock)
	})
}

func TestQuorumReadNeedsARoundSentAfterIt(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.acknowledgeLog(s.elect(time.Hour))
		earlier := s.waitFor(0, matchType(raftpb.MsgHeartbeat))
		outcomes := make(chan error, 1)
		go func() {
			_, err := read(s.subject.Store.Replica(1), journal.ReadQuorum, "key")
			outcomes <- err
		}()
		synctest.Wait()
		s.sendFromMajority(raftpb.MsgHeartbeatResp, &message{Term: earlier.Term, Round: earlier.Round})
		require.Empty(t, outcomes)
		s.acknowledgeHeartbeat()
		require.NoError(t, <-outcomes)
	})
}

func TestReadFailsIfTheLeaderIsDeposedMeanwhile(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		term := s.elect(time.Hour)
		s.acknowledgeLog(term)
		actual := s.subject.Store.Replica(1).TryRead(func(journal.ReadView) error {
			s.send(0, makeMessage(raftpb.MsgHeartbeat, &message{Term: term + 1}))
			return nil
		})
		require.Equal(t, &journal.NotLeaderError{Leader: s.peers[0].ID}, actual)
	})
}

// The other voters need the vote of the promoted learner, which it refuses because its log is longer.
func TestLearnerWithoutALeaderLearnsOfItsPromotionFromAReport(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		makeChange := func(index uint64, changeType raftpb.ConfChangeType) *journal.Entry {
			data, err := proto.Marshal(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: &changeType, NodeId: &s.subject.StoreID}}})
			require.NoError(t, err)
			return &journal.Entry{Term: 2, Index: index, Type: int32(raftpb.EntryConfChangeV2), Data: data}
		}
		s.report(1, 1, 1, 1, 1, 1)
		s.send(0, makeMessage(raftpb.MsgApp, &message{Term: 2, LogTerm: 1, Index: 1, Commit: 2, Entries: []*journal.Entry{
			makeChange(2, raftpb.ConfChangeAddLearnerNode), makeChange(3, raftpb.ConfChangeAddNode), makeEntry(2, 4, "key=uncommitted"),
		}}))
		report := func(appliedTerm uint64) {
			promoted := &journal.ShardState{Shard: s.Map.Shards[0].CloneVT(), AppliedTerm: appliedTerm, AppliedIndex: 3}
			promoted.Shard.Generation += 2
			s.take(1, isPoll)
			s.send(1, &message{Kind: journal.Kind_KIND_REPORT, Round: s.waitFor(1, isPoll).Round, Term: 3, LogTerm: appliedTerm, Index: 3, State: promoted})
			time.Sleep(time.Second)
		}
		report(3)
		require.Equal(t, uint64(2), s.getStatus().AppliedIndex, "it applied an entry that differs from the committed one")
		report(2)
		require.Equal(t, uint64(3), s.getStatus().AppliedIndex)
		s.waitFor(1, matchType(raftpb.MsgPreVote))
	})
}
