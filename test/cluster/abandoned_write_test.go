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
	completions := map[string]*s3.CompleteMultipartUploadInput{}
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
		"completion": func(ctx context.Context, key string) error {
			_, err := paused.CompleteMultipartUpload(ctx, completions[key])
			return err
		},
		"tagging": func(ctx context.Context, key string) error {
			tagging := &types.Tagging{TagSet: []types.Tag{{Key: aws.String("version"), Value: aws.String("abandoned")}}}
			_, err := paused.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: bucket, Key: &key, Tagging: tagging})
			return err
		},
	}
	// The second timeout ends just before the resumption, so that the signatures are still recent.
	timeouts := []time.Duration{2 * time.Second, 100 * time.Millisecond}
	_, err := paused.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	require.NoError(t, putObject(t.Context(), paused, "source", "source"))
	for _, timeout := range timeouts {
		key := "completion-" + timeout.String()
		upload, err := other.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
		require.NoError(t, err)
		part, err := other.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: bucket, Key: &key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: strings.NewReader("abandoned")})
		require.NoError(t, err)
		parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}}
		completions[key] = &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: parts}
	}
	expectedCount := 2 + len(timeouts)*len(writes)

	cluster.Apply(cluster.Pause, "a1")
	var keys []string
	for _, timeout := range timeouts {
		for kind, write := range writes {
			key := kind + "-" + timeout.String()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			require.ErrorIs(t, write(ctx, key), context.DeadlineExceeded)
			cancel()
			clustertest.WaitUntil(t, func() error { return putObject(t.Context(), other, key, "newer") })
			keys = append(keys, key)
		}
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

	for _, key := range keys {
		output, err := other.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: &key})
		if assert.NoError(t, err, key) {
			assert.Equal(t, "newer", output.Metadata["version"], key)
			assert.Zero(t, aws.ToInt32(output.TagCount), key)
		}
	}
}
