package cluster_test

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

func TestResumedGatewayDropsTheWritesOfDisconnectedClients(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	paused, other, bucket := cluster.NewS3Client("a1"), cluster.NewS3Client("b1"), aws.String("lake")
	putObject := func(ctx context.Context, client *s3.Client, key, version string) error {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(version), Metadata: map[string]string{"version": version}})
		return err
	}
	writes := map[string]func(ctx context.Context, key string) error{
		"put": func(ctx context.Context, key string) error { return putObject(ctx, paused, key, "abandoned") },
		"copy": func(ctx context.Context, key string) error {
			_, err := paused.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: &key, CopySource: aws.String("lake/source")})
			return err
		},
		"delete": func(ctx context.Context, key string) error {
			_, err := paused.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: &key})
			return err
		},
		"delete-objects": func(ctx context.Context, key string) error {
			_, err := paused.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: &key}}}})
			return err
		},
	}
	_, err := paused.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	require.NoError(t, putObject(t.Context(), paused, "source", "source"))
	expectedCount := 2 + len(writes)

	cluster.Apply(cluster.Pause, "a1")
	for key, write := range writes {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		require.ErrorIs(t, write(ctx, key), context.DeadlineExceeded)
		cancel()
		clustertest.WaitUntil(t, func() error { return putObject(t.Context(), other, key, "newer") })
	}
	cluster.Apply(cluster.Resume, "a1")
	clustertest.WaitUntil(t, func() error {
		metrics, err := cluster.GetAdminClient(cluster.GetNodes("a1")[0]).Fetch(t.Context(), http.MethodGet, "/metrics", nil)
		require.NoError(t, err)
		count := 0
		for _, series := range regexp.MustCompile(`\ntyto_s3_requests_total\{.*\} (\d+)`).FindAllSubmatch(metrics, -1) {
			value, err := strconv.Atoi(string(series[1]))
			require.NoError(t, err)
			count += value
		}
		if count < expectedCount {
			return fmt.Errorf("a1 has finished %d requests; expected %d", count, expectedCount)
		}
		return nil
	})

	for key := range writes {
		output, err := other.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: &key})
		if assert.NoError(t, err, key) {
			assert.Equal(t, "newer", output.Metadata["version"], key)
		}
	}
}
