package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
)

// countingTimeout, in virtual time, allows for a move of a shard's leader and of the controller.
const countingTimeout = 15 * time.Second

func (c *testCluster) getInspector(name string) admin.Inspector {
	inspector, err := c.nodes[name].GetInspector()
	require.NoError(c.t, err)
	return inspector
}

// describeUsage returns the sums of "bucket".
func (c *testCluster) describeUsage() string {
	buckets, err := c.getInspector("c3").ListBuckets(c.t.Context())
	require.NoError(c.t, err)
	bucket := buckets[0]
	return fmt.Sprintf("%d objects, %d bytes, %d versions, %d markers, %d uploaded, partial %t",
		bucket.Objects, bucket.Bytes, bucket.NoncurrentVersions, bucket.DeleteMarkers, bucket.UploadBytes, bucket.IsPartial)
}

func TestUsageFollowsWritesSplitsAndRestarts(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		ctx, objects := t.Context(), cluster.getObjects("c3")
		requireUsage := func(expected string) {
			t.Helper()
			for deadline := time.Now().Add(countingTimeout); cluster.describeUsage() != expected && time.Now().Before(deadline); {
				cluster.runFor(250 * time.Millisecond)
			}
			require.Equal(t, expected, cluster.describeUsage())
		}
		for _, bucket := range []string{"bucket", "other"} {
			require.NoError(t, objects.CreateBucket(ctx, bucket))
			for _, key := range []string{"a", "b", "y", "z"} {
				require.NoError(t, cluster.putObject("a1", bucket, key, "0123456789"))
			}
		}
		upload, err := objects.CreateUpload(ctx, object.CreateUploadInput{Bucket: "bucket", Key: "upload"})
		require.NoError(t, err)
		uploadName := object.UploadName{Bucket: "bucket", Key: "upload", UploadID: upload.UploadID}
		for number := 1; number <= 70; number++ {
			_, err := objects.UploadPart(ctx, object.UploadPartInput{UploadName: uploadName, PartNumber: number, Payload: object.Payload{Data: []byte("12")}})
			require.NoError(t, err)
		}
		requireUsage("4 objects, 180 bytes, 0 versions, 0 markers, 140 uploaded, partial false")

		require.NoError(t, objects.AbortUpload(ctx, uploadName))
		require.NoError(t, cluster.putObject("b1", "bucket", "a", "0"))
		require.NoError(t, objects.DeleteObject(ctx, "bucket", object.Deletion{Key: "b"}).Err)
		requireUsage("3 objects, 21 bytes, 0 versions, 0 markers, 0 uploaded, partial false")

		bucket, err := cluster.getInspector("a1").Metadata.GetBucket(ctx, "bucket")
		require.NoError(t, err)
		cluster.splitShard(keys.EncodeObject(bucket.Id, "m"), 1000)
		for range 20 {
			require.Equal(t, "3 objects, 21 bytes, 0 versions, 0 markers, 0 uploaded, partial false", cluster.describeUsage())
			cluster.runFor(200 * time.Millisecond)
		}
		require.NoError(t, objects.SetVersioning(ctx, "bucket", object.VersioningEnabled))
		require.NoError(t, cluster.putObject("b1", "bucket", "a", "01234"))
		require.NoError(t, objects.DeleteObject(ctx, "bucket", object.Deletion{Key: "z"}).Err)
		const expected = "4 objects, 26 bytes, 2 versions, 1 markers, 0 uploaded, partial false"
		requireUsage(expected)

		cluster.startNodes(cluster.stopNodes(nineNodes))
		cluster.waitUntilHealthy()
		requireUsage(expected)
	})
}

func TestQuotaRefusesUploadsUntilSpaceIsFreed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("gateway")
		ctx, objects, inspector := t.Context(), cluster.getObjects("gateway"), cluster.getInspector("gateway")
		require.NoError(t, objects.CreateBucket(ctx, "bucket"))
		require.NoError(t, objects.CreateBucket(ctx, "other"))
		require.ErrorContains(t, inspector.SetQuota(ctx, "absent", admin.QuotaChange{Bytes: new(uint64(1))}), "does not exist")
		require.NoError(t, inspector.SetQuota(ctx, "bucket", admin.QuotaChange{Bytes: new(uint64(10))}))
		waitForQuota := func(isReached bool) {
			bucket, err := inspector.Metadata.GetBucket(ctx, "bucket")
			require.NoError(t, err)
			require.Eventually(t, func() bool { return (inspector.Usage.CheckQuota(bucket) != nil) == isReached }, countingTimeout, 100*time.Millisecond)
		}
		commit := object.PutInput{
			Bucket: "bucket", Key: "commit", Payload: object.Payload{Data: []byte("0123456789")},
			Conditions: object.Conditions{IfNoneMatch: "*"}, Attempt: object.Attempt{InvocationID: "first"},
		}
		expected, err := objects.PutObject(ctx, commit)
		require.NoError(t, err)
		waitForQuota(true)

		err = cluster.putObject("gateway", "bucket", "key", "")
		require.ErrorIs(t, err, object.ErrQuotaExceeded)
		require.ErrorContains(t, err, "it holds 10 bytes, and its quota is 10")
		_, err = objects.PutObject(ctx, object.PutInput{Bucket: "bucket", Key: "key", Payload: object.Payload{Reader: strings.NewReader("x"), Size: 1}})
		require.ErrorIs(t, err, object.ErrQuotaExceeded)
		_, err = objects.CopyObject(ctx, object.CopyInput{Source: object.CopySource{Bucket: "bucket", Key: "commit"}, Bucket: "bucket", Key: "key"})
		require.ErrorIs(t, err, object.ErrQuotaExceeded)
		require.NoError(t, cluster.putObject("gateway", "other", "key", "content"))

		commit.Attempt.IsRetry = true
		actual, err := objects.PutObject(ctx, commit)
		require.NoError(t, err, "the retry of a write that has succeeded")
		require.Equal(t, expected.ETag, actual.ETag)
		commit.Key = "key"
		_, err = objects.PutObject(ctx, commit)
		require.ErrorIs(t, err, object.ErrQuotaExceeded)

		cluster.stopNode(cluster.getControllerName())
		for range 30 {
			require.Error(t, cluster.putObject("gateway", "bucket", "key", ""), "during a failover of the controller")
			cluster.runFor(500 * time.Millisecond)
		}

		require.NoError(t, inspector.SetQuota(ctx, "bucket", admin.QuotaChange{Bytes: new(uint64(0)), Objects: new(uint64(2))}))
		require.NoError(t, cluster.putObject("gateway", "bucket", "key", "content"))
		waitForQuota(true)
		require.ErrorContains(t, cluster.putObject("gateway", "bucket", "third", ""), "it holds 2 objects")
		require.NoError(t, objects.DeleteObject(ctx, "bucket", object.Deletion{Key: "key"}).Err)
		waitForQuota(false)
		require.NoError(t, cluster.putObject("gateway", "bucket", "third", ""))
	})
}

func TestQuotaHoldsOnAGatewayThatHasCachedTheBucketWithoutIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("gateway")
		ctx, objects, gatewayUsage := t.Context(), cluster.getObjects("a1"), cluster.getInspector("gateway").Usage
		for _, name := range []string{"kept", "recreated"} {
			require.NoError(t, cluster.getObjects("gateway").CreateBucket(ctx, name))
			if name == "recreated" {
				require.NoError(t, objects.DeleteBucket(ctx, name))
				require.NoError(t, objects.CreateBucket(ctx, name))
			}
			require.NoError(t, cluster.putObject("a1", name, "first", ""))
			require.NoError(t, cluster.getInspector("a1").SetQuota(ctx, name, admin.QuotaChange{Objects: new(uint64(1))}))
			bucket, err := cluster.getInspector("a1").Metadata.GetBucket(ctx, name)
			require.NoError(t, err)
			require.Eventually(t, func() bool { return gatewayUsage.CheckQuota(bucket) != nil }, countingTimeout, 100*time.Millisecond)
			require.ErrorIs(t, cluster.putObject("gateway", name, "second", ""), object.ErrQuotaExceeded, name)
		}
	})
}

// waitUntilUsageEqualsListings needs buckets without versioning, of at most one page each.
func (c *testCluster) waitUntilUsageEqualsListings() {
	c.waitUntil(func() error {
		buckets, err := c.getInspector("c3").ListBuckets(c.t.Context())
		require.NoError(c.t, err)
		require.NotEmpty(c.t, buckets)
		for _, bucket := range buckets {
			page, err := c.getObjects("c3").ListObjects(c.t.Context(), object.ListInput{Bucket: bucket.Name, MaxKeys: object.MaxPageSize})
			require.NoError(c.t, err)
			expectedBytes := bucket.UploadBytes
			for _, entry := range page.Objects {
				expectedBytes += entry.Size
			}
			if bucket.Objects != int64(len(page.Objects)) || bucket.Bytes != expectedBytes {
				return fmt.Errorf("the usage is %+v; expected %d objects and %d bytes", bucket, len(page.Objects), expectedBytes)
			}
		}
		return nil
	})
}
