package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/journal"
)

// The boot ID rises during the sync of the first entry, and the process is killed during the sync of the second.
func TestI3CrashDuringARepeatedRecoveryLeavesNoRestoredMark(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.report(1, 1, 1, 1, 1, 1)
		poll := s.waitFor(0, isPoll)
		s.subject.Disk.SetDelay(200 * time.Millisecond)
		for _, index := range []uint64{1, 2} {
			entries := []*journal.Entry{makeEntry(1, index+1, "key=value")}
			s.send(7, makeMessage(raftpb.MsgApp, &message{Term: 1, LogTerm: 1, Index: index, Entries: entries}))
		}
		s.send(6, &message{Kind: poll.Kind, BootIds: map[uint64]uint64{s.subject.StoreID: poll.BootId + 1}})
		require.EqualValues(t, 2, s.waitFor(7, matchType(raftpb.MsgAppResp)).Index)
		s.Kill(s.subject)
		s.Restart(s.subject)
		s.report(1, 1, 1, 1, 1)
		require.True(t, s.getStatus().IsRecovering, "four reports confirmed a discarded marker")
		s.report(1, 1, 1, 1, 1, 1)
		require.False(t, s.getStatus().IsRecovering)
	})
}
