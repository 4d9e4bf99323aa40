package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// In virtual time, the deadline allows 22 calls in sequence, and the page spans 32 shards.
func TestKnownIssueListingOfVersionsReadsShardsInSequence(t *testing.T) {
	t.Parallel()
	const shardCount, maxSequentialCallCount = 32, 22
	runInCluster(t, formatKeys("%02d", shardCount-1), func(f *fixture) {
		f.putObject("last", makeObject("content"))
		gateway, query := f.addDelayedGateway(requestTimeout/maxSequentialCallCount), metadata.ListQuery{Limit: 1000}
		page, err := gateway.ListObjects(f.newRequestContext(), bucketName, query)
		require.NoError(f.t, err)
		require.Len(f.t, page.Entries, 1)

		_, err = gateway.ListVersions(f.newRequestContext(), bucketName, query, nil)
		knownissue.ExpectFailure(f.t, err)
	})
}

func TestKnownIssueBucketPassesAFloorWithOneCommitForEachChangeOfAnotherBucket(t *testing.T) {
	t.Parallel()
	const changeCount = 30
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("content"))
		_, err := f.client.CreateBucketWithID(f.ctx, "changed", bucketID+1)
		require.NoError(f.t, err)
		for index := range uint64(changeCount) {
			require.NoError(f.t, f.client.ConfigureBucket(f.ctx, "changed", func(configuration *metadata.BucketConfiguration) error {
				configuration.QuotaObjects = index + 1
				return nil
			}))
		}
		require.NoError(f.t, f.client.FillBucketMarkers(f.ctx, bucketID+2))

		getRootIndex := func() uint64 {
			time.Sleep(time.Second)
			_, root := f.WaitForKeyLeader(keys.EncodeBucket(bucketName))
			return root.Status().AppliedIndex
		}
		startIndex := getRootIndex()
		f.readObject("key")
		commitCount := getRootIndex() - startIndex
		var violation error
		if commitCount > changeCount/2 {
			violation = fmt.Errorf("one read took %d commits in the root shard after %d changes of another bucket", commitCount, changeCount)
		}
		knownissue.ExpectFailure(f.t, violation)
	})
}
