package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/knownissue"
)

func TestKnownIssuePauseExtendsARenewedElectionDeadline(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		follower := c.listOthers(c.WaitForLeader(1))[0]
		time.Sleep(2 * recoveryWait)
		before := follower.Store.TickAfterPause(1, 0, false)
		require.Equal(t, before, follower.Store.TickAfterPause(1, time.Minute, false), "without a queued message")
		renewed := follower.Store.TickAfterPause(1, 0, true)
		var err error
		if remaining := follower.Store.TickAfterPause(1, time.Minute, true); remaining != renewed {
			err = fmt.Errorf("the replica campaigns %v after a queued message, expected %v", remaining, renewed)
		}
		knownissue.ExpectFailure(t, err)
	})
}
