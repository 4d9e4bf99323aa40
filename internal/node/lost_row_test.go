package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

// countReplicasByExtent counts the files that hold bytes.
func (c *testCluster) countReplicasByExtent() map[extent.ID]int {
	counts := make(map[extent.ID]int)
	for _, name := range nineNodes {
		store := c.nodes[name].services.Load().extentStore
		replicas, _ := store.ListReplicas(c.t.Context())
		for _, replica := range replicas {
			length, _, err := store.InspectReplica(c.t.Context(), replica)
			if require.NoError(c.t, err); length > 0 {
				counts[replica.Extent]++
			}
		}
	}
	return counts
}

// The row disappears as it does when its shard is rebuilt or reverts. The record and all five copies are intact.
func TestReplicasOfAReferencedExtentOutliveTheirRow(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		client := cluster.nodes["a1"].services.Load().metadataClient
		require.NoError(t, client.ScanExtents(t.Context(), nil, func(row *extent.Row) error {
			return client.UpdateExtent(t.Context(), extent.ID(row.Id), func(*extent.Row) (*extent.Row, error) { return nil, nil })
		}))
		require.NoError(t, cluster.putObject("a1", "bucket", "key", "content"))
		// The row is restored, and compaction then moves the object to a new extent.
		for second := range 90 {
			time.Sleep(time.Second)
			maxCount := 0
			for _, count := range cluster.countReplicasByExtent() {
				maxCount = max(maxCount, count)
			}
			require.Equal(t, extent.Replicated.CopyCount, maxCount, "after %d s", second+1)
		}
		cluster.waitUntilHealthy()
		counts := cluster.countReplicasByExtent()
		require.Len(t, counts, 1)
		for id := range counts {
			_, err := client.GetExtent(t.Context(), id)
			require.NoError(t, err)
		}
		cluster.startNodes(cluster.stopNodes(nineNodes)) // Empties the caches.
		cluster.waitUntilHealthy()
		for _, name := range nineNodes {
			require.Equal(t, "content", cluster.getContentOrError(name, "bucket", "key"))
		}
	})
}
