package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

func TestOnlyQueriesOfClientsCountAsTheLoadOfAShard(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.nodes["a1"].services.Load().metadataClient
		bucket, err := client.CreateBucket(t.Context(), "bucket")
		require.NoError(t, err)
		require.NoError(t, cluster.putObject("a1", "bucket", "key", "content"))
		span := keys.GetBucketContentSpan(bucket.Id)
		// The resizer resets the counts once a second, which can hide one read.
		countAccesses := func() (count uint64) {
			for _, running := range cluster.nodes {
				for _, replica := range running.GetStore().ListLedReplicas() {
					if replica.Shard().Contains(span.Start) {
						count += replica.CountAccesses()
					}
				}
			}
			return count
		}
		for query, isLoad := range map[metadata.Query]bool{
			metadata.Query_QUERY_OBJECT_PAGE: true, metadata.Query_QUERY_ROW_PAGE: false, metadata.Query_QUERY_LIVENESS: false,
		} {
			hasCounted := false
			for range 10 {
				before := countAccesses()
				_, err := client.Read(t.Context(), &metadata.ReadRequest{
					Query: query, Key: span.Start, EndKey: span.End, Limit: 10, BucketGeneration: bucket.Generation,
					Frames: []*metadata.FrameQuery{{Key: keys.EncodeObject(bucket.Id, "key")}},
				})
				require.NoError(t, err)
				hasCounted = hasCounted || countAccesses() > before
			}
			require.Equal(t, isLoad, hasCounted, query.String())
		}
	})
}
