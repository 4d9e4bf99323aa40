package cluster_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

// newDefaultSDKClient sets only the endpoint, the region and the keys, so checksums and retries are on.
func newDefaultSDKClient(t testing.TB, cluster *clustertest.Cluster, nodeName string) *s3.Client {
	description := cluster.GetDescription()
	loaded, err := config.LoadDefaultConfig(t.Context(),
		config.WithSharedConfigFiles([]string{os.DevNull}),
		config.WithSharedCredentialsFiles([]string{os.DevNull}),
		config.WithBaseEndpoint(cluster.GetNodes(nodeName)[0].S3Endpoint),
		config.WithRegion(description.Region),
		config.WithCredentialsProvider(credentials.NewStaticCredentialsProvider(description.AccessKey, description.SecretKey, "")),
	)
	require.NoError(t, err)
	return s3.NewFromConfig(loaded, func(options *s3.Options) { options.DisableLogOutputChecksumValidationSkipped = true })
}

// sdkSession writes through one node and reads through a node of another zone, in a bucket of its own.
type sdkSession struct {
	*testing.T
	writer, reader *s3.Client
	bucket         *string
}

func (s *sdkSession) put(key string, body []byte) *s3.PutObjectOutput {
	s.Helper()
	output, err := s.writer.PutObject(s.Context(), &s3.PutObjectInput{Bucket: s.bucket, Key: &key, Body: bytes.NewReader(body)})
	require.NoError(s, err)
	return output
}

func (s *sdkSession) requireBody(input s3.GetObjectInput, expected []byte) *s3.GetObjectOutput {
	s.Helper()
	input.Bucket = s.bucket
	output, err := s.reader.GetObject(s.Context(), &input)
	require.NoError(s, err)
	defer output.Body.Close()
	actual, err := io.ReadAll(output.Body)
	require.NoError(s, err)
	require.True(s, bytes.Equal(expected, actual), "%d bytes differ from the %d expected", len(actual), len(expected))
	return output
}

func (s *sdkSession) requireCode(expected string, err error) {
	s.Helper()
	var apiError smithy.APIError
	require.ErrorAs(s, err, &apiError)
	require.Equal(s, expected, apiError.ErrorCode())
}

func TestAWSSDK(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	for name, test := range map[string]func(*sdkSession){
		"buckets":    checkSDKBuckets,
		"objects":    checkSDKObjects,
		"conditions": checkSDKConditions,
		"listing":    checkSDKListing,
		"multipart":  checkSDKMultipart,
	} {
		t.Run(name, func(t *testing.T) {
			s := &sdkSession{t, newDefaultSDKClient(t, cluster, "a1"), newDefaultSDKClient(t, cluster, "b2"), &name}
			_, err := s.writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: s.bucket})
			require.NoError(t, err)
			test(s)
		})
	}
}

func checkSDKBuckets(s *sdkSession) {
	ctx := s.Context()
	_, err := s.reader.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: s.bucket})
	require.NoError(s, err)
	location, err := s.reader.GetBucketLocation(ctx, &s3.GetBucketLocationInput{Bucket: s.bucket})
	require.NoError(s, err)
	require.Empty(s, location.LocationConstraint, "us-east-1 has no name in this response")
	listed, err := s.reader.ListBuckets(ctx, &s3.ListBucketsInput{Prefix: s.bucket})
	require.NoError(s, err)
	require.Equal(s, s.bucket, listed.Buckets[0].Name)

	s.put("key", nil)
	_, err = s.reader.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: s.bucket})
	s.requireCode("BucketNotEmpty", err)
	_, err = s.writer.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: aws.String("key")})
	require.NoError(s, err)
	_, err = s.writer.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: s.bucket})
	require.NoError(s, err)
	_, err = s.reader.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: s.bucket})
	s.requireCode("NoSuchBucket", err)
}

func checkSDKObjects(s *sdkSession) {
	ctx, key, copyKey, body := s.Context(), aws.String("a b+c/é"), aws.String("copy"), []byte("0123456789")
	metadata := map[string]string{"owner": "ingest"}
	written, err := s.writer.PutObject(ctx, &s3.PutObjectInput{
		Bucket: s.bucket, Key: key, Body: bytes.NewReader(body), ContentType: aws.String("text/csv"), Metadata: metadata, Tagging: aws.String("tier=hot"),
	})
	require.NoError(s, err)
	require.NotNil(s, written.ChecksumCRC32)
	require.Equal(s, written.ChecksumCRC32, s.requireBody(s3.GetObjectInput{Key: key}, body).ChecksumCRC32)
	require.Equal(s, "bytes 7-9/10", *s.requireBody(s3.GetObjectInput{Key: key, Range: aws.String("bytes=-3")}, body[7:]).ContentRange)

	_, err = s.writer.CopyObject(ctx, &s3.CopyObjectInput{Bucket: s.bucket, Key: copyKey, CopySource: aws.String(*s.bucket + "/a%20b%2Bc/%C3%A9")})
	require.NoError(s, err)
	head, err := s.reader.HeadObject(ctx, &s3.HeadObjectInput{Bucket: s.bucket, Key: copyKey})
	require.NoError(s, err)
	require.Equal(s, []any{*written.ETag, "text/csv", metadata}, []any{*head.ETag, *head.ContentType, head.Metadata})

	requireTags := func(expected ...types.Tag) {
		actual, err := s.reader.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: s.bucket, Key: copyKey})
		require.NoError(s, err)
		require.ElementsMatch(s, expected, actual.TagSet)
	}
	requireTags(types.Tag{Key: aws.String("tier"), Value: aws.String("hot")})
	tag := types.Tag{Key: aws.String("tier"), Value: aws.String("cold")}
	_, err = s.writer.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: s.bucket, Key: copyKey, Tagging: &types.Tagging{TagSet: []types.Tag{tag}}})
	require.NoError(s, err)
	requireTags(tag)
	_, err = s.writer.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: s.bucket, Key: copyKey})
	require.NoError(s, err)
	requireTags()

	presigned, err := s3.NewPresignClient(s.reader).PresignGetObject(ctx, &s3.GetObjectInput{Bucket: s.bucket, Key: key})
	require.NoError(s, err)
	response, err := http.Get(presigned.URL)
	require.NoError(s, err)
	defer response.Body.Close()
	actual, err := io.ReadAll(response.Body)
	require.NoError(s, err)
	require.Equal(s, body, actual)

	deleted, err := s.writer.DeleteObjects(ctx, &s3.DeleteObjectsInput{
		Bucket: s.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: key}, {Key: copyKey}, {Key: aws.String("absent")}}},
	})
	require.NoError(s, err)
	require.Len(s, deleted.Deleted, 3)
	_, err = s.reader.GetObject(ctx, &s3.GetObjectInput{Bucket: s.bucket, Key: key})
	s.requireCode("NoSuchKey", err)
}

func checkSDKConditions(s *sdkSession) {
	ctx, key := s.Context(), aws.String("manifest")
	first := s.put(*key, []byte("first"))
	_, err := s.reader.PutObject(ctx, &s3.PutObjectInput{Bucket: s.bucket, Key: key, IfNoneMatch: aws.String("*")})
	s.requireCode("PreconditionFailed", err)
	_, err = s.reader.GetObject(ctx, &s3.GetObjectInput{Bucket: s.bucket, Key: key, IfNoneMatch: first.ETag})
	s.requireCode("NotModified", err)

	second, err := s.writer.PutObject(ctx, &s3.PutObjectInput{Bucket: s.bucket, Key: key, IfMatch: first.ETag, Body: strings.NewReader("second")})
	require.NoError(s, err)
	s.requireBody(s3.GetObjectInput{Key: key, IfNoneMatch: first.ETag}, []byte("second"))
	_, err = s.reader.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: key, IfMatch: first.ETag})
	s.requireCode("PreconditionFailed", err)
	_, err = s.writer.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: key, IfMatch: second.ETag})
	require.NoError(s, err)
	_, err = s.reader.HeadObject(ctx, &s3.HeadObjectInput{Bucket: s.bucket, Key: key})
	s.requireCode("NotFound", err)
}

func checkSDKListing(s *sdkSession) {
	ctx, keys := s.Context(), []string{"a+", "a.b/x", "a/x", "a/y", "a1"}
	for _, key := range keys {
		s.put(key, []byte(key))
	}
	var actual []string
	pages := s3.NewListObjectsV2Paginator(s.reader, &s3.ListObjectsV2Input{Bucket: s.bucket, Delimiter: aws.String("/"), MaxKeys: aws.Int32(1)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		require.NoError(s, err)
		for _, entry := range page.Contents {
			actual = append(actual, *entry.Key)
		}
		for _, entry := range page.CommonPrefixes {
			actual = append(actual, *entry.Prefix)
		}
	}
	require.Equal(s, []string{"a+", "a.b/", "a/", "a1"}, actual)

	legacy, err := s.reader.ListObjects(ctx, &s3.ListObjectsInput{Bucket: s.bucket, Prefix: aws.String("a/"), Marker: aws.String("a/x")})
	require.NoError(s, err)
	require.Len(s, legacy.Contents, 1)
	require.Equal(s, "a/y", *legacy.Contents[0].Key)
	versions, err := s.reader.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: s.bucket})
	require.NoError(s, err)
	require.Len(s, versions.Versions, len(keys))
	require.Equal(s, "null", *versions.Versions[0].VersionId)
}

func checkSDKMultipart(s *sdkSession) {
	ctx, key := s.Context(), aws.String("assembled")
	source := generateBytes(6 << 20)
	s.put("source", source)
	var uploadIDs []*string
	for range 2 {
		upload, err := s.writer.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: s.bucket, Key: key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme})
		require.NoError(s, err)
		uploadIDs = append(uploadIDs, upload.UploadId)
	}
	_, err := s.writer.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: s.bucket, Key: key, UploadId: uploadIDs[1]})
	require.NoError(s, err)
	uploads, err := s.reader.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: s.bucket})
	require.NoError(s, err)
	require.Len(s, uploads.Uploads, 1)
	uploadID := uploads.Uploads[0].UploadId
	require.Equal(s, uploadIDs[0], uploadID)

	_, err = s.writer.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: s.bucket, Key: key, UploadId: uploadID, PartNumber: aws.Int32(1),
		CopySource: aws.String(*s.bucket + "/source"), CopySourceRange: aws.String("bytes=1-5242880"),
	})
	require.NoError(s, err)
	_, err = s.reader.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: s.bucket, Key: key, UploadId: uploadID, PartNumber: aws.Int32(2), Body: strings.NewReader("tail"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme,
	})
	require.NoError(s, err)
	listed, err := s.reader.ListParts(ctx, &s3.ListPartsInput{Bucket: s.bucket, Key: key, UploadId: uploadID})
	require.NoError(s, err)
	var parts []types.CompletedPart
	for _, part := range listed.Parts {
		parts = append(parts, types.CompletedPart{PartNumber: part.PartNumber, ETag: part.ETag, ChecksumCRC64NVME: part.ChecksumCRC64NVME})
	}
	completed, err := s.writer.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: s.bucket, Key: key, UploadId: uploadID, IfNoneMatch: aws.String("*"), MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(s, err)

	// The SDK compares the full-object checksum with the bytes that it receives.
	require.NotNil(s, s.requireBody(s3.GetObjectInput{Key: key}, slices.Concat(source[1:][:5<<20], []byte("tail"))).ChecksumCRC64NVME)
	require.EqualValues(s, 2, *s.requireBody(s3.GetObjectInput{Key: key, PartNumber: aws.Int32(2)}, []byte("tail")).PartsCount)
	attributes, err := s.reader.GetObjectAttributes(ctx, &s3.GetObjectAttributesInput{Bucket: s.bucket, Key: key, ObjectAttributes: types.ObjectAttributes("").Values()})
	require.NoError(s, err)
	require.Equal(s, completed.ChecksumCRC64NVME, attributes.Checksum.ChecksumCRC64NVME)
	require.EqualValues(s, 2, *attributes.ObjectParts.TotalPartsCount)
}
