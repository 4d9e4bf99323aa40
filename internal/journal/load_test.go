package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// A split by load needs sampled keys on both sides of its key, however low the split load is.
func TestLowLoadIsSampledCompletely(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		replica := c.getLeaderReplica(1)
		c.putMany(1, "", 10, 1)
		load := replica.TakeLoad()
		require.Len(t, load.Keys, 2*10)
		require.Equal(t, "000000", string(load.Keys[0]))
		require.Equal(t, "000009", string(load.Keys[len(load.Keys)-1]))
	})
}
