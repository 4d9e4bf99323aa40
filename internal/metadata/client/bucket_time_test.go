package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
)

func makeDatedObject(modifiedTime time.Time, parts ...*metadata.Part) *metadata.Object {
	object := makeObject("content", parts...)
	object.ModifiedTime = modifiedTime.UnixMilli()
	return object
}

// putAndDelete returns the time of the version.
func (f *fixture) putAndDelete(key string, modifiedTime time.Time) int64 {
	f.t.Helper()
	f.putObject(key, makeDatedObject(modifiedTime))
	require.NoError(f.t, f.client.DeleteObject(f.ctx, f.bucket.Name, key, nil))
	return modifiedTime.UnixMilli()
}

func (f *fixture) recreateBucket() {
	f.t.Helper()
	require.NoError(f.t, f.other.DeleteBucket(f.ctx, bucketName))
	var err error
	f.bucket, err = f.client.CreateBucket(f.ctx, bucketName)
	require.NoError(f.t, err)
}

func TestVersionInARecreatedBucketFollowsTheDeletedOne(t *testing.T) {
	runInCluster(t, []string{"m", "z"}, func(f *fixture) {
		deletedTime := f.putAndDelete("put", time.Now().Add(time.Hour))
		f.putAndDelete("a", time.Now())
		// The time must also pass through a bucket that never had a version.
		f.recreateBucket()
		f.recreateBucket()

		f.putObject("put", makeDatedObject(time.Now()))
		part := makePart(1, 1, 1)
		f.createUpload("completion", "id", part)
		require.NoError(t, f.completeUpload("completion", "id", nil, part))
		for _, key := range []string{"put", "completion"} {
			object := f.readObject(key)
			require.Equal(t, deletedTime, object.ModifiedTime, key)
			require.True(t, object.IsDateShared, key)
		}
	})
}

func TestRecreatedBucketStartsInALaterSecondThanItsOwnVersions(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		original := f.bucket
		var err error
		f.bucket, err = f.client.CreateBucketWithID(f.ctx, "neighbor", bucketID+1)
		require.NoError(t, err)
		f.putAndDelete("key", time.Now().Add(time.Hour))
		f.bucket = original

		time.Sleep(time.Until(time.Now().Add(time.Second).Truncate(time.Second)))
		deletedTime := f.putAndDelete("key", time.Now())
		f.recreateBucket()
		expected := makeDatedObject(time.Now())
		f.putObject("key", expected)
		actual := f.readObject("key")
		require.Equal(t, deletedTime/1000+1, actual.ModifiedTime/1000)
		require.Equal(t, expected.ModifiedTime, actual.ModifiedTime)
		require.False(t, actual.IsDateShared)
	})
}
