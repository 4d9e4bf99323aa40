package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Without a term gap, the voter that returns with the entries 11 to 30 would lose them without a warning.
func TestFloorThatFallsAfterTheRecoveryDrawsATermGap(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.answerPollsFor(2*recoveryWait, func(peer int) *message {
			if peer == silentPeer {
				return s.makeReport(30)
			}
			return s.makeReport(10)
		})
		require.False(t, s.getStatus().IsRecovering)
		require.Equal(t, uint64(1), s.getStatus().Term)
		s.answerPollsFor(absenceTimeout+time.Second, answerFromSevenPeers(s.makeReport(10)))
		term := s.getStatus().Term
		require.Greater(t, term, uint64(1024))
		s.answerPollsFor(time.Second, answerFromSevenPeers(s.makeReport(10)))
		require.True(t, s.isVoteGranted(term+1, 10))
	})
}
