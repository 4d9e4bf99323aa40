package journal_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/knownissue"
)

const collidingTerm = 5001

// checkHistoriesStayApart commits entries of firstTerm and collidingTerm on the subject. It returns an error if the
// subject then follows the leader of another history, whose gap ends at collidingTerm.
func (s *script) checkHistoriesStayApart(firstTerm uint64) error {
	s.report(1, 1, 1, 1, 1, 1)
	entries := []*journal.Entry{makeEntry(firstTerm, 2, "key=first"), makeEntry(collidingTerm, 3, "key=second")}
	s.send(0, makeMessage(raftpb.MsgApp, &message{Term: collidingTerm, LogTerm: 1, Index: 1, Commit: 3, Entries: entries}))
	s.WaitUntil("the entries are applied", func() bool { return s.getStatus().AppliedIndex == 3 })
	s.send(1, &message{Kind: journal.Kind_KIND_POLL, State: &journal.ShardState{
		Shard: s.Map.Shards[0], AppliedTerm: collidingTerm, AppliedIndex: 10,
		TermGaps: []*journal.TermGap{{LastTerm: 1, LastIndex: 1, NextTerm: collidingTerm}},
	}})
	s.send(1, makeMessage(raftpb.MsgHeartbeat, &message{Term: collidingTerm}))
	if s.take(1, matchType(raftpb.MsgHeartbeatResp)) != nil {
		return errors.New("the replica follows the leader of another history")
	}
	return nil
}

func TestHistoriesWithDifferentGapsBeforeOneTermStayApart(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) { require.NoError(t, s.checkHistoriesStayApart(collidingTerm-1)) })
}

func TestKnownIssueHistoriesWithTheSameTermGapPassAsOne(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) { knownissue.ExpectFailure(t, s.checkHistoriesStayApart(collidingTerm)) })
}
