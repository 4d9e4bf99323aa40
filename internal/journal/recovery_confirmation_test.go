package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

func isHistoryConfirmed(checked *node) bool {
	_, isConfirmed := checked.Store.CheckHistory()
	return isConfirmed
}

func TestHistoryIsConfirmedOnlyByARecentLeader(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		leader := c.WaitForLeader(1)
		follower := c.listOthers(leader)[0]
		time.Sleep(2 * recoveryWait)
		require.True(t, isHistoryConfirmed(leader))
		require.True(t, isHistoryConfirmed(follower))

		follower.Clock.Advance(time.Minute)
		for range 10 {
			require.False(t, isHistoryConfirmed(follower), "after a pause")
			time.Sleep(recoveryWait / 20)
		}
		time.Sleep(2 * recoveryWait)
		require.True(t, isHistoryConfirmed(follower))

		c.Restart(follower)
		require.False(t, isHistoryConfirmed(follower), "after a restart")
		time.Sleep(2 * recoveryWait)
		require.True(t, isHistoryConfirmed(follower))

		leader = c.WaitForLeader(1)
		c.killEach(c.listOthers(leader))
		time.Sleep(2 * recoveryWait)
		require.False(t, isHistoryConfirmed(leader), "without a majority")
	})
}
