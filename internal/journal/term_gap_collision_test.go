package journal_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	collidingTerm  = 5001
	ownHistoryID   = 11
	otherHistoryID = 22
)

// makeHistoryEntry returns the entry at index 2 that starts a history, in the stored format.
func makeHistoryEntry(term, historyID uint64) *journal.Entry {
	return &journal.Entry{Term: term, Index: 2, Data: binary.BigEndian.AppendUint64([]byte{5}, historyID)}
}

// logOwnHistory gives the subject first, at index 2, and entry 3 of collidingTerm.
func (s *script) logOwnHistory(first *journal.Entry, commitIndex uint64) {
	s.report(1, 1, 1, 1, 1, 1)
	entries := []*journal.Entry{first, makeEntry(collidingTerm, 3, "key=own")}
	s.send(0, makeMessage(raftpb.MsgApp, &message{Term: collidingTerm, LogTerm: 1, Index: 1, Commit: commitIndex, Entries: entries}))
	s.WaitUntil("the entries are logged", func() bool { return s.getStatus().LastIndex == 3 && s.getStatus().AppliedIndex == commitIndex })
}

// checkHistoriesStayApart returns an error if the subject follows the leader of another history, whose gap ends at collidingTerm.
func (s *script) checkHistoriesStayApart(otherIndex, historyID uint64) error {
	s.send(1, &message{Kind: journal.Kind_KIND_POLL, State: &journal.ShardState{
		Shard: s.Map.Shards[0], AppliedTerm: collidingTerm, AppliedIndex: otherIndex,
		TermGaps: []*journal.TermGap{{LastTerm: 1, LastIndex: 1, NextTerm: collidingTerm, HistoryId: historyID}},
	}})
	s.send(1, makeMessage(raftpb.MsgHeartbeat, &message{Term: collidingTerm}))
	if s.take(1, matchType(raftpb.MsgHeartbeatResp)) != nil {
		return errors.New("the replica follows the leader of another history")
	}
	return nil
}

// The subject's entries have no history ID, as in protocol version 2.
func TestHistoriesWithDifferentGapsBeforeOneTermStayApart(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.logHistoryWithoutID(collidingTerm - 1)
		require.NoError(t, s.checkHistoriesStayApart(10, 0))
	})
}

func (s *script) logHistoryWithoutID(firstTerm uint64) {
	s.logOwnHistory(makeEntry(firstTerm, 2, "key=first"), 3)
}

// Release 0.2 wrote no history IDs.
func TestLimitHistoriesWithoutIDsAndWithTheSameTermGapPassAsOne(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.logHistoryWithoutID(collidingTerm)
		require.Error(t, s.checkHistoriesStayApart(10, 0))
	})
}

func TestHistoriesWithTheSameTermGapStayApart(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]*journal.Entry{
		"two IDs": makeHistoryEntry(collidingTerm, ownHistoryID), "one ID": makeEntry(collidingTerm, 2, "key=first"),
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s *script) {
				s.logOwnHistory(first, 3)
				require.NoError(t, s.checkHistoriesStayApart(10, otherHistoryID))
			})
		})
	}
}

func TestUncommittedEntryDoesNotMatchTheStateOfAnotherHistory(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.logOwnHistory(makeHistoryEntry(collidingTerm-1, ownHistoryID), 1)
		require.NoError(t, s.checkHistoriesStayApart(3, otherHistoryID))
	})
}

func TestUncommittedHistoryEntryDoesNotMatchTheGapOfAnotherHistory(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.logOwnHistory(makeHistoryEntry(collidingTerm, ownHistoryID), 1)
		require.NoError(t, s.checkHistoriesStayApart(10, otherHistoryID))
	})
}

func TestUncommittedEntriesOfAnotherHistoryAreReplacedDespiteEqualTerms(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.logOwnHistory(makeHistoryEntry(collidingTerm-1, ownHistoryID), 1)
		s.send(1, makeMessage(raftpb.MsgApp, &message{Term: collidingTerm, LogTerm: collidingTerm, Index: 3, Commit: 3, HistoryId: otherHistoryID}))
		response := s.waitFor(1, matchType(raftpb.MsgAppResp))
		require.True(t, response.Reject)
		require.Equal(t, uint64(1), response.RejectHint)
		entries := []*journal.Entry{makeHistoryEntry(collidingTerm, otherHistoryID), makeEntry(collidingTerm, 3, "key=other")}
		s.send(1, makeMessage(raftpb.MsgApp, &message{Term: collidingTerm, LogTerm: 1, Index: 1, Commit: 3, Entries: entries}))
		s.WaitUntil("the entries are applied", func() bool { return s.getStatus().AppliedIndex == 3 })
		require.Equal(t, "other", s.dump(s.subject.Store.Replica(1))["key"])
	})
}

func TestAppendOfAnotherHistoryWithTheSameTermIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	entries := []*journal.Entry{
		makeHistoryEntry(collidingTerm, otherHistoryID), makeEntry(collidingTerm, 3, "key=other"), makeEntry(collidingTerm, 4, "second=other"),
	}
	for _, commitIndex := range []uint64{1, 3} {
		for _, request := range []*message{
			{Term: collidingTerm, LogTerm: 1, Index: 1, Commit: 4, Entries: entries},
			{Term: collidingTerm, LogTerm: collidingTerm, Index: 3, Commit: 4, Entries: entries[2:], HistoryId: otherHistoryID},
		} {
			t.Run(fmt.Sprintf("commit=%d/previous=%d", commitIndex, request.Index), func(t *testing.T) {
				runScript(t, func(t *testing.T, s *script) {
					s.logOwnHistory(makeHistoryEntry(collidingTerm, ownHistoryID), commitIndex)
					s.send(1, makeMessage(raftpb.MsgApp, request))
					response := s.take(1, matchType(raftpb.MsgAppResp))
					require.True(t, response == nil || response.Reject)
					require.Equal(t, uint64(3), s.getStatus().LastIndex)
					require.Equal(t, commitIndex, s.getStatus().AppliedIndex)
				})
			})
		}
	}
}

// Both rebuilds have number 1, so their leaders use the same terms and indexes.
func TestIndependentRebuildsOfOneShardStayApart(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.requireConvergence(1)
		c.crashZones("bc")
		first, second := c.listZoneNodes('a'), c.listZoneNodes('c')
		c.rebuildAll(first[0])
		c.put(1, "key", "first")
		c.requireConvergence(1)
		c.moveLeaderToNode(1, first[1])
		c.requireConvergence(1)
		c.isolate(first[0])
		c.crashEach(first[1:])

		c.restartZones("c")
		c.rebuildAll(second[0])
		c.put(1, "key", "second")
		c.requireConvergence(1)
		c.moveLeaderToNode(1, second[1])
		c.Network.Heal()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.Error(t, c.getLeaderReplica(1).ReplaceVoter(ctx, 0, first[0].StoreID), "a replica with other contents became a voter")
		<-ctx.Done()
		require.Equal(t, []topology.ShardID{1}, first[0].Store.ListDivergedShards())
		require.Equal(t, "first", c.dump(first[0].Store.Replica(1))["key"])
		c.requireValue(1, "key", "second")
	})
}

// Without the ID, a restarted follower would take its own leader's append for one of another history.
func TestVerificationAppendHasTheHistoryID(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.logOwnHistory(makeHistoryEntry(collidingTerm, ownHistoryID), 3)
		term := s.waitFor(0, matchType(raftpb.MsgPreVote)).Term
		s.sendFromMajority(raftpb.MsgPreVoteResp, &message{Term: term})
		s.sendFromMajority(raftpb.MsgVoteResp, &message{Term: term})
		s.acknowledgeLog(term)
		heartbeat := s.waitFor(0, matchType(raftpb.MsgHeartbeat))
		s.send(0, makeMessage(raftpb.MsgHeartbeatResp, &message{Term: term, Round: heartbeat.Round, IsUnverified: true}))
		verification := s.waitFor(0, matchType(raftpb.MsgApp))
		require.Equal(t, s.getStatus().LastIndex, verification.Index)
		require.Equal(t, uint64(ownHistoryID), verification.HistoryId)
	})
}
