package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
)

// The bucket is one that the root shard has lost. The key's shard was not rebuilt, and would accept it.
func TestBucketOfAnEarlierIncarnationIsNotUsed(t *testing.T) {
	t.Parallel()
	runInCluster(t, nil, func(f *fixture) {
		lost := &metadata.Bucket{Name: "lost", Id: bucketID + 1}
		f.client.CacheBucket(lost)
		require.NoError(t, f.client.DeleteObject(f.ctx, lost.Name, "key", nil))

		f.client.InvalidateBuckets()
		f.client.CacheBucket(lost) // A read that began earlier ends.
		_, err := f.client.ResolveBucket(f.ctx, lost.Name)
		require.ErrorIs(t, err, metadata.ErrNoSuchBucket)
		require.ErrorIs(t, f.client.PutObject(f.ctx, lost, "key", makeObject("content"), nil), metadata.ErrNoSuchBucket, "an upload that began earlier")
		f.putObject("key", makeObject("content"))
	})
}
