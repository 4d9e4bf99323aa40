package cluster_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

func TestDeleteObjectsFailsWithoutAMajority(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	client, bucket := cluster.NewS3Client("a1"), aws.String("lake")
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: aws.String("present")})
	require.NoError(t, err)
	cluster.Apply(cluster.Kill, "b", "c")

	deletions := &types.Delete{Objects: []types.ObjectIdentifier{{Key: aws.String("present")}, {Key: aws.String("absent")}}}
	_, err = client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: deletions})
	(&sdkSession{T: t}).requireCode("ServiceUnavailable", err)

	// A bucket that the gateway has not cached needs the root shard, so the whole request fails.
	_, err = client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: aws.String("uncached"), Delete: deletions})
	(&sdkSession{T: t}).requireCode("ServiceUnavailable", err)
}
