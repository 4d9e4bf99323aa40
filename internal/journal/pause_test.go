package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

func TestPauseDoesNotExtendARenewedElectionDeadline(t *testing.T) {
	t.Parallel()
	for name, renew := range journal.DeadlineRenewals {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				follower := c.listOthers(c.WaitForLeader(1))[0]
				time.Sleep(2 * recoveryWait)
				before := follower.Store.TickAfterPause(1, 0, nil)
				require.Equal(t, before, follower.Store.TickAfterPause(1, time.Minute, nil), "without a renewal")
				renewed := follower.Store.TickAfterPause(1, 0, renew)
				require.Equal(t, renewed, follower.Store.TickAfterPause(1, time.Minute, renew))
			})
		})
	}
}
