package journal_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

func TestReceiverOfASnapshotFlushesItsOtherShardsFirst(t *testing.T) {
	const spareIndex = 9
	registry := prometheus.NewRegistry()
	config := journaltest.Config{SpareNodeCount: 1, SplitKeys: [][]byte{[]byte("m")}, Configure: func(node *node, config *journal.Config) {
		if node.ID == spareIndex+1 {
			config.Registerer = registry
		}
	}}
	runCluster(t, config, func(t *testing.T, c *testCluster) {
		oldStore, newStore := c.Nodes[0].StoreID, c.Nodes[spareIndex].StoreID
		c.replaceVoter(1, oldStore, newStore)
		require.Zero(t, sumCounters(t, registry)["tyto_journal_early_flushes_total"], "the store had no writes")
		c.putMany(1, "key", 20, 64<<10)
		c.requireConvergence(1)
		c.replaceVoter(2, oldStore, newStore)
		require.EqualValues(t, 1, sumCounters(t, registry)["tyto_journal_early_flushes_total"])
	})
}
