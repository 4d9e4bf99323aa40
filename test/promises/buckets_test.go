package promises_test

import (
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
)

var recreatedBucket, recreatedKey = aws.String("recreated"), aws.String("manifest")

// ignoreCodes returns nil for an S3 error with one of the codes.
func ignoreCodes(err error, codes ...string) error {
	if apiError, isAPIError := errors.AsType[smithy.APIError](err); isAPIError && slices.Contains(codes, apiError.ErrorCode()) {
		return nil
	}
	return err
}

// recreateBucket replaces a bucket and its only object through gateway, while other nodes, which may be
// paused or cut off, have both in their caches.
func (s *scenario) recreateBucket(gateway devcluster.Node) {
	ctx, client := s.t.Context(), s.cluster.NewS3Client(gateway.Name)
	s.bucketContent = rand.Text()
	for _, step := range []func() error{
		func() error {
			_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: recreatedBucket, Key: recreatedKey})
			return ignoreCodes(err, "NoSuchBucket")
		},
		func() error {
			_, err := client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: recreatedBucket})
			return ignoreCodes(err, "NoSuchBucket")
		},
		func() error {
			_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: recreatedBucket})
			return ignoreCodes(err, "BucketAlreadyOwnedByYou")
		},
		func() error {
			_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: recreatedBucket, Key: recreatedKey, Body: strings.NewReader(s.bucketContent)})
			return err
		},
	} {
		s.waitFor(promiseAvailability, step)
	}
}

// checkRecreatedBucket expects the current object from every node.
func (s *scenario) checkRecreatedBucket() {
	for _, node := range s.nodes {
		client := s.cluster.NewS3Client(node.Name)
		s.waitFor(promiseRecovery, func() error {
			output, err := client.GetObject(s.t.Context(), &s3.GetObjectInput{Bucket: recreatedBucket, Key: recreatedKey})
			if err != nil {
				require.Error(s.t, ignoreCodes(err, "NoSuchBucket", "NoSuchKey"), "%s: node %s: %v", promiseBuckets, node.Name, err)
				return err
			}
			defer output.Body.Close()
			actual, err := io.ReadAll(output.Body)
			if err == nil {
				require.Equal(s.t, s.bucketContent, string(actual), "%s: node %s", promiseBuckets, node.Name)
			}
			return err
		})
	}
}
