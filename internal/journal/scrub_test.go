package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

func TestUnreadableSectorFailsTheStoreAndNotTheDisk(t *testing.T) {
	t.Parallel()
	for directory, suffix := range map[string]string{"log": ".log", "state": ".sst"} {
		t.Run(directory, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				subject := c.getFollower()
				c.Crash(c.listOthers(subject, c.WaitForLeader(1))[0]) // Keeps the log from being reclaimed.
				c.putMany(1, "key", 10, 100)
				time.Sleep(time.Second)
				require.NoError(t, subject.Disk.MakeUnreadable(c.listFiles(subject, directory, suffix)[0], 0))
				require.ErrorIs(t, subject.Store.Scrub(t.Context()), journal.ErrCorrupt)
				require.NoError(t, subject.Store.Close())
				require.ErrorIs(t, c.reopenOnSameDisk(subject), journal.ErrCorrupt)
				require.NoError(t, subject.Disk.Err())
			})
		})
	}
}

func TestStoreThatRestartsWithinHalfTheScrubIntervalIsScrubbed(t *testing.T) {
	const interval, uptime = 80 * time.Second, 35 * time.Second
	config := journaltest.Config{Configure: func(_ *node, config *journal.Config) { config.Timing.ScrubInterval = interval }}
	runCluster(t, config, func(t *testing.T, c *testCluster) {
		subject := c.getFollower()
		var ages []time.Duration
		for range 3 {
			c.restartCleanly(subject)
			time.Sleep(uptime)
			ages = append(ages, subject.Disk.OpenScrubProgress(subject.Disk.Join("journal"), subject.Clock.Wall).GetAge())
		}
		require.GreaterOrEqual(t, ages[0], uptime)
		require.Less(t, min(ages[1], ages[2]), uptime/2)
	})
}
