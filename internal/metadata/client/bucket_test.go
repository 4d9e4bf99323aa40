package client_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/rpc"
)

func TestBucketLifecycle(t *testing.T) {
	runInCluster(t, []string{"m"}, func(f *fixture) {
		_, err := f.other.CreateBucket(f.ctx, bucketName)
		require.ErrorIs(t, err, metadata.ErrBucketExists)
		_, err = f.other.CreateBucket(f.ctx, "archive")
		require.NoError(t, err)
		buckets, err := f.client.ListBuckets(f.ctx)
		require.NoError(t, err)
		require.Len(t, buckets, 2)
		require.Equal(t, []string{"archive", bucketName}, []string{buckets[0].Name, buckets[1].Name})

		f.putObject("z", makeObject("content"))
		require.ErrorIs(t, f.other.DeleteBucket(f.ctx, bucketName), metadata.ErrBucketNotEmpty)
		require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, "z", nil))
		require.NoError(t, f.other.DeleteBucket(f.ctx, bucketName))
		require.ErrorIs(t, f.other.DeleteBucket(f.ctx, bucketName), metadata.ErrNoSuchBucket)
	})
}

func TestI13CachedBucketGivesNoStaleAnswer(t *testing.T) {
	operations := map[string]func(f *fixture) error{
		"put":  func(f *fixture) error { return f.client.PutObject(f.ctx, f.bucket, "z", makeObject("content"), nil) },
		"head": func(f *fixture) error { _, err := f.client.GetBucket(f.ctx, bucketName); return err },
		"read": func(f *fixture) error { _, err := f.client.ReadObject(f.ctx, bucketName, "z"); return err },
		"list": func(f *fixture) error {
			_, err := f.client.ListObjects(f.ctx, bucketName, metadata.ListQuery{Prefix: "a", StartAfter: "b"})
			return err
		},
		"delete": func(f *fixture) error {
			_, err := f.client.DeleteObjects(f.ctx, bucketName, []metadataclient.Deletion{{Key: "z"}})
			return err
		},
	}
	runInCluster(t, []string{"m"}, func(f *fixture) {
		for name, operation := range operations {
			require.NoError(t, f.other.DeleteBucket(f.ctx, bucketName))
			require.ErrorIs(t, operation(f), metadata.ErrNoSuchBucket, name)
			var err error
			f.bucket, err = f.client.CreateBucket(f.ctx, bucketName)
			require.NoError(t, err)
		}

		require.NoError(t, f.other.DeleteBucket(f.ctx, bucketName))
		replacement, err := f.other.CreateBucket(f.ctx, bucketName)
		require.NoError(t, err)
		require.NoError(t, f.other.PutObject(f.ctx, replacement, "z", makeObject("content"), nil))
		require.NoError(t, operations["read"](f))
		require.ErrorIs(t, operations["put"](f), metadata.ErrBucketReplaced)
	})
}

func TestI13DeletionThatRacesAPutLosesNoObject(t *testing.T) {
	runInCluster(t, []string{"m"}, func(f *fixture) {
		f.Network.SetDefaultConditions(rpc.Conditions{Delay: time.Millisecond})
		outcomes := make(map[bool]int)
		for round := range 60 {
			name := fmt.Sprint("bucket", round)
			bucket, err := f.client.CreateBucket(f.ctx, name)
			require.NoError(t, err)
			var deletionErr error
			var deleter sync.WaitGroup
			deleter.Go(func() { deletionErr = f.other.DeleteBucket(f.ctx, name) })
			time.Sleep(time.Duration(round) * 500 * time.Microsecond)
			putErr := f.client.PutObject(f.ctx, bucket, "key", makeObject("content"), nil)
			deleter.Wait()

			_, readErr := f.other.ReadObject(f.ctx, name, "key")
			if outcomes[putErr == nil]++; putErr == nil {
				require.ErrorIs(t, deletionErr, metadata.ErrBucketNotEmpty)
				require.NoError(t, readErr)
			} else {
				require.NoError(t, deletionErr)
				require.True(t, errors.Is(putErr, metadata.ErrNoSuchBucket) && errors.Is(readErr, metadata.ErrNoSuchBucket))
			}
		}
		require.Len(t, outcomes, 2, "each side must win some rounds")
	})
}

func TestI13AbandonedDeletionIsCancelledOrFinished(t *testing.T) {
	runInCluster(t, []string{"m"}, func(f *fixture) {
		require.NoError(t, f.other.StartBucketDeletion(f.ctx, bucketName))
		start := time.Now()
		f.putObject("z", makeObject("content"))
		require.Less(t, time.Since(start), time.Second)
		require.NoError(t, f.other.DeleteObject(f.ctx, bucketName, "z", nil))

		require.NoError(t, f.other.StartBucketDeletion(f.ctx, bucketName))
		require.NoError(t, f.client.DeleteBucket(f.ctx, bucketName))
	})
}

func TestI13OnlyExistingBucketsAreServedAfterMarkersArePruned(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("first"))
		f.readObject("key")
		deleted, err := f.client.CreateBucketWithID(f.ctx, "deleted", bucketID+1)
		require.NoError(t, err)
		require.NoError(t, f.other.DeleteBucket(f.ctx, "deleted"))
		_, err = f.client.CreateBucketWithID(f.ctx, "unused", bucketID+2)
		require.NoError(t, err)
		require.NoError(t, f.other.FillBucketMarkers(f.ctx, bucketID+3))

		require.ErrorIs(t, f.client.PutObject(f.ctx, deleted, "key", makeObject("content"), nil), metadata.ErrNoSuchBucket)
		require.NoError(t, f.other.DeleteBucket(f.ctx, "unused"))
		f.putObject("key", makeObject("second"))
		require.Equal(t, computeMD5("second"), f.readObject("key").Md5)
		reopened, err := f.other.GetBucket(f.ctx, bucketName)
		require.NoError(t, err)
		require.Greater(t, reopened.Generation, f.bucket.Generation, "the shard has not pruned its markers")
	})
}
