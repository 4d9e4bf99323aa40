package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

func TestAbsorbedShardWithARaisedGenerationFindsItsSuccessor(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.split(1, "m", 2)
		probe := c.getLeaderReplica(2).PrepareMergeProbe(100)
		successor, err := probe(t.Context(), c.WaitForLeader(1).Store)
		require.NoError(t, err)
		require.Nil(t, successor, "before the merge")
		c.merge(1, 2)
		successor, err = probe(t.Context(), c.WaitForLeader(1).Store)
		require.NoError(t, err)
		require.EqualValues(t, 1, successor.GetId())
	})
}
