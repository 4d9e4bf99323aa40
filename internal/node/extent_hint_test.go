package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

func TestExtentHintNeedsOnlyTheLocalZone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("c4")
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("a1", "bucket", "key", "content"))
		require.NoError(t, cluster.scrubAllNodes()) // Closes the extent.
		rows, err := cluster.listUsedRows()
		require.NoError(t, err)
		cluster.runFor(2 * time.Second)

		cluster.stopNodes(nineNodes[:6])
		for _, name := range []string{"c1", "c4"} {
			client := cluster.nodes[name].services.Load().metadataClient
			require.Equal(t, rows[0].WriteDisks, client.FindExtentHint(t.Context(), extent.ID(rows[0].Id)).GetWriteDisks(), name)
			require.Nil(t, client.FindExtentHint(t.Context(), extent.ID(rows[0].Id+1)), name)
		}
	})
}
