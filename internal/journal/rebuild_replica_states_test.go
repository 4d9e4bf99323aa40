package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
)

func TestSurveyFindsTheVotersThatAnOutdatedMapLacks(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		replaced, added := c.Nodes[0], c.Nodes[9]
		c.replaceVoter(1, replaced.StoreID, added.StoreID)
		survey := journal.SurveyCluster(t.Context(), added.Transport, added.View)
		require.True(t, survey.IsStoreReplaced(replaced.StoreID))
		require.False(t, survey.IsStoreReplaced(added.StoreID))
		require.True(t, survey.CanReplaceVoters(added.ID))

		c.Crash(c.WaitForLeader(1))
		survey = journal.SurveyCluster(t.Context(), added.Transport, added.View)
		require.False(t, survey.IsStoreReplaced(replaced.StoreID), "only a leader knows the current membership")
		require.False(t, survey.CanReplaceVoters(added.ID))
	})
}
