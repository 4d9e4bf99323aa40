// Package s3api_test checks, on clusters of real processes, the behaviour that data-lake clients rely
// on and that other S3-compatible stores have got wrong. Writes and reads go through different nodes.
package s3api_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/test/clustertest"
)

const (
	writerNode  = "a1"
	readerNode  = "b2"
	minPartSize = 5 << 20
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

// fixture is a new bucket. Its methods fail the test on an error, unless they return one.
type fixture struct {
	t              *testing.T
	cluster        *clustertest.Cluster
	bucket         *string
	writer, reader *s3.Client
}

func createFixture(t *testing.T, cluster *clustertest.Cluster) *fixture {
	f := &fixture{t, cluster, new(strings.ToLower(rand.Text())), cluster.NewS3Client(writerNode), cluster.NewS3Client(readerNode)}
	_, err := f.writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: f.bucket})
	require.NoError(t, err)
	return f
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content) // It never fails.
	return content
}

func getErrorCode(err error) string {
	if failure, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		return failure.ErrorCode()
	}
	return fmt.Sprint(err)
}

func (f *fixture) put(key string, content []byte) (etag string) {
	output, err := f.writer.PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: bytes.NewReader(content)})
	require.NoError(f.t, err)
	return *output.ETag
}

func (f *fixture) delete(key string) {
	_, err := f.writer.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})
	require.NoError(f.t, err)
}

// get also has the SDK verify any checksum that the response carries.
func (f *fixture) get(key string, byteRange *string) (*s3.GetObjectOutput, []byte, error) {
	output, err := f.reader.GetObject(f.t.Context(), &s3.GetObjectInput{
		Bucket: f.bucket, Key: &key, Range: byteRange, ChecksumMode: types.ChecksumModeEnabled,
	})
	if err != nil {
		return nil, nil, err
	}
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	return output, content, err
}

func (f *fixture) expectContent(key string, expected []byte) {
	f.t.Helper()
	_, actual, err := f.get(key, nil)
	require.NoError(f.t, err, key)
	require.True(f.t, bytes.Equal(expected, actual), "%q has the wrong content", key)
}

func (f *fixture) expectAbsent(key string) {
	f.t.Helper()
	_, _, err := f.get(key, nil)
	require.Equal(f.t, "NoSuchKey", getErrorCode(err), key)
}

// uploadParts starts an upload, and returns the input that completes it.
func (f *fixture) uploadParts(key string, uploadAlgorithm, partAlgorithm types.ChecksumAlgorithm, parts ...[]byte) *s3.CompleteMultipartUploadInput {
	upload, err := f.writer.CreateMultipartUpload(f.t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: &key, ChecksumAlgorithm: uploadAlgorithm})
	require.NoError(f.t, err)
	list := &types.CompletedMultipartUpload{}
	for index, part := range parts {
		partNumber := new(int32(index + 1))
		output, err := f.writer.UploadPart(f.t.Context(), &s3.UploadPartInput{
			Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: partNumber, Body: bytes.NewReader(part), ChecksumAlgorithm: partAlgorithm,
		})
		require.NoError(f.t, err)
		list.Parts = append(list.Parts, types.CompletedPart{PartNumber: partNumber, ETag: output.ETag})
		if uploadAlgorithm == types.ChecksumAlgorithmSha256 {
			list.Parts[index].ChecksumSHA256 = output.ChecksumSHA256
		}
	}
	return &s3.CompleteMultipartUploadInput{Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: list}
}

func (f *fixture) complete(input *s3.CompleteMultipartUploadInput) (etag string) {
	output, err := f.writer.CompleteMultipartUpload(f.t.Context(), input)
	require.NoError(f.t, err)
	return *output.ETag
}

// list returns the keys and common prefixes of each page, in page order.
func (f *fixture) list(delimiter string, pageSize int32) (names []string) {
	pages := s3.NewListObjectsV2Paginator(f.reader, &s3.ListObjectsV2Input{Bucket: f.bucket, Delimiter: &delimiter, MaxKeys: &pageSize})
	for pages.HasMorePages() {
		page, err := pages.NextPage(f.t.Context())
		require.NoError(f.t, err)
		names = appendNames(names, page.Contents, page.CommonPrefixes)
	}
	return names
}

func appendNames(names []string, objects []types.Object, prefixes []types.CommonPrefix) []string {
	for _, entry := range objects {
		names = append(names, *entry.Key)
	}
	for _, entry := range prefixes {
		names = append(names, *entry.Prefix)
	}
	return names
}

func (f *fixture) getCredentials() aws.Credentials {
	description := f.cluster.GetDescription()
	return aws.Credentials{AccessKeyID: description.AccessKey, SecretAccessKey: description.SecretKey}
}

// signRequest returns a request for target, which is appended to the bucket's URL as it is. Its payload
// is unsigned unless headers, each "name: value", say otherwise.
func (f *fixture) signRequest(method, target string, signedAt time.Time, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.cluster.GetNodes(writerNode)[0].S3Endpoint+"/"+*f.bucket+target, nil)
	require.NoError(f.t, err)
	for _, header := range append([]string{"x-amz-content-sha256: UNSIGNED-PAYLOAD"}, headers...) {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	rawQuery := request.URL.RawQuery
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	require.NoError(f.t, signer.SignHTTP(f.t.Context(), f.getCredentials(), request,
		request.Header.Get("x-amz-content-sha256"), "s3", f.cluster.GetDescription().Region, signedAt))
	request.URL.RawQuery = rawQuery
	return request
}

type rawResponse struct {
	status int
	header http.Header
	body   string
}

func (f *fixture) send(request *http.Request, body string) rawResponse {
	if request.ContentLength = int64(len(body)); body != "" {
		request.Body = io.NopCloser(strings.NewReader(body))
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return rawResponse{response.StatusCode, response.Header, string(content)}
}
