package s3api_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

var checksumAlgorithms = []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"}

func TestProtocol(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	for name, check := range map[string]func(*fixture){
		"an empty PUT gets 100 Continue":            checkContinueForEmptyBody,
		"chunk framing is decoded and verified":     checkChunkedPayloads,
		"one conditional PUT wins":                  checkConditionalPuts,
		"DeleteObjects takes any checksum":          checkDeleteObjectsChecksums,
		"checksums cover exactly the returned body": checkResponseChecksums,
		"ranges are exact at every boundary":        checkRanges,
		"every operation reports the same ETag":     checkETags,
		"parts may differ in size and checksum":     checkUnevenParts,
		"a key and its children are independent":    checkNestedKeys,
		"listings are in byte order":                checkListingOrder,
		"pagination lists each live key once":       checkPagination,
		"keys are decoded once":                     checkKeyEncoding,
		"presigned URLs work":                       checkPresignedURLs,
		"responses name their versions":             checkVersionHeaders,
		"a restore returns a prefix to a time":      checkRestore,
		"storage classes are stored and returned":   checkStorageClasses,
		"bucket tags are stored":                    checkBucketTags,
		"a public access block is enforced":         checkPublicAccessBlock,
		"only private ACLs are accepted":            checkOwnershipAndACLs,
		"CORS follows the current rules":            checkCORS,
		"an upload names the rule that aborts it":   checkAbortHeaders,
		"errors have the fields of S3":              checkErrorFields,
		"signature errors have the fields of S3":    checkSignatureErrorFields,
	} {
		t.Run(name, func(t *testing.T) { check(createFixture(t, cluster)) })
	}
}

func checkContinueForEmptyBody(f *fixture) {
	var actual []int
	request := f.signRequest(http.MethodPut, "/marker/", time.Now(), "Expect: 100-continue")
	ctx := httptrace.WithClientTrace(f.t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		actual = append(actual, status)
		return nil
	}})
	require.Equal(f.t, http.StatusOK, f.send(request.WithContext(ctx), "").status)
	require.Equal(f.t, []int{http.StatusContinue}, actual)
	f.expectContent("marker/", nil)
}

func checkChunkedPayloads(f *fixture) {
	for _, size := range []int{0, 100_000, 5_000_000} {
		content, now := generateContent(size), time.Now()
		chunks := append(slices.Collect(slices.Chunk(content, 64<<10)), nil)
		lengthHeader := fmt.Sprint("x-amz-decoded-content-length: ", size)

		request := f.signRequest(http.MethodPut, "/signed", now, "x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD", lengthHeader)
		_, seed, _ := strings.Cut(request.Header.Get("Authorization"), "Signature=")
		seedBytes, err := hex.DecodeString(seed)
		require.NoError(f.t, err)
		signer := v4.NewStreamSigner(f.getCredentials(), "s3", f.cluster.GetDescription().Region, seedBytes)
		var signed, unsigned []byte
		for _, chunk := range chunks {
			signature, err := signer.GetSignature(f.t.Context(), nil, chunk, now)
			require.NoError(f.t, err)
			signed = fmt.Appendf(signed, "%x;chunk-signature=%x\r\n%s\r\n", len(chunk), signature, chunk)
			unsigned = fmt.Appendf(unsigned, "%x\r\n%s\r\n", len(chunk), chunk)
		}
		require.Equal(f.t, http.StatusOK, f.send(request, string(signed)).status)
		if size > 0 {
			signed[bytes.Index(signed, content[size-16:])] ^= 1
			require.Contains(f.t, f.send(request, string(signed)).body, "SignatureDoesNotMatch")
		}
		f.expectContent("signed", content)

		putWithTrailer := func(key string, checksum []byte) rawResponse {
			request := f.signRequest(http.MethodPut, "/"+key, now, "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER",
				lengthHeader, "content-encoding: aws-chunked", "x-amz-trailer: x-amz-checksum-crc32")
			return f.send(request, fmt.Sprintf("%sx-amz-checksum-crc32:%s\r\n\r\n", unsigned[:len(unsigned)-2], base64.StdEncoding.EncodeToString(checksum)))
		}
		checksum := crc32.NewIEEE()
		checksum.Write(content)
		require.Equal(f.t, http.StatusOK, putWithTrailer("trailer", checksum.Sum(nil)).status)
		f.expectContent("trailer", content)
		require.Contains(f.t, putWithTrailer("mismatch", []byte("oops")).body, "<Code>BadDigest</Code>")
		f.expectAbsent("mismatch")
	}
}

func checkConditionalPuts(f *fixture) {
	nodes := f.cluster.GetNodes(devcluster.AllNodes)
	input := s3.PutObjectInput{Bucket: f.bucket, Key: new("manifest"), IfNoneMatch: new("*")}
	for round := range 5 {
		codes := make([]string, 2*len(nodes))
		var writers sync.WaitGroup
		for index := range codes {
			client, attempt := f.cluster.NewS3Client(nodes[index/2].Name), input
			attempt.Body = strings.NewReader(fmt.Sprint(round, "/", index))
			writers.Go(func() {
				_, err := client.PutObject(f.t.Context(), &attempt)
				codes[index] = getErrorCode(err)
			})
		}
		writers.Wait()
		winner := slices.Index(codes, getErrorCode(nil))
		require.GreaterOrEqual(f.t, winner, 0, codes)
		require.Equal(f.t, slices.Repeat([]string{"PreconditionFailed"}, len(codes)-1), slices.Delete(codes, winner, winner+1))
		content := fmt.Append(nil, round, "/", winner)
		f.expectContent("manifest", content)
		input.IfNoneMatch, input.IfMatch = nil, new(fmt.Sprintf(`"%x"`, md5.Sum(content)))
	}
	input.Key = new("absent")
	_, err := f.writer.PutObject(f.t.Context(), &input)
	require.Equal(f.t, "NoSuchKey", getErrorCode(err))
}

func checkDeleteObjectsChecksums(f *fixture) {
	for _, algorithm := range checksumAlgorithms {
		f.put("present", nil)
		output, err := f.writer.DeleteObjects(f.t.Context(), &s3.DeleteObjectsInput{
			Bucket: f.bucket, ChecksumAlgorithm: algorithm,
			Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("present")}, {Key: new("absent")}}},
		})
		require.NoError(f.t, err, algorithm)
		require.Len(f.t, output.Deleted, 2)
		f.expectAbsent("present")
	}
}

func checkResponseChecksums(f *fixture) {
	joinChecksums := func(byteRange *string) string {
		output, _, err := f.get("key", byteRange)
		require.NoError(f.t, err)
		return strings.Join(aws.ToStringSlice([]*string{
			output.ChecksumCRC32, output.ChecksumCRC32C, output.ChecksumCRC64NVME, output.ChecksumSHA1, output.ChecksumSHA256,
		}), "")
	}
	content := generateContent(minPartSize)
	for _, algorithm := range checksumAlgorithms {
		_, err := f.writer.PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("key"), Body: bytes.NewReader(content[:300_000]), ChecksumAlgorithm: algorithm})
		require.NoError(f.t, err)
		require.NotEmpty(f.t, joinChecksums(nil), algorithm)
		require.Empty(f.t, joinChecksums(new("bytes=1-10")), algorithm)
	}
	f.complete(f.uploadParts("key", "SHA256", "SHA256", content, content[:10]))
	require.Regexp(f.t, `=-2$`, joinChecksums(nil))
	f.complete(f.uploadParts("key", "CRC64NVME", "CRC64NVME", content, content[:10]))
	require.Regexp(f.t, `=$`, joinChecksums(nil))
}

func checkRanges(f *fixture) {
	const blockSize, frameSize, firstPartSize = 64 << 10, 4 << 20, minPartSize + 12345
	const size = firstPartSize + 3*blockSize
	content := generateContent(size)
	f.put("single", content)
	f.complete(f.uploadParts("multipart", "", "", content[:firstPartSize], content[firstPartSize:]))
	for _, key := range []string{"single", "multipart"} {
		expectRange := func(specifier string, first, last int) {
			output, actual, err := f.get(key, new("bytes="+specifier))
			require.NoError(f.t, err, specifier)
			require.Equal(f.t, fmt.Sprintf("bytes %d-%d/%d", first, last, size), aws.ToString(output.ContentRange))
			require.True(f.t, bytes.Equal(content[first:last+1], actual), "%s: bytes=%s", key, specifier)
		}
		for _, boundary := range []int{1, blockSize, frameSize, firstPartSize, firstPartSize + blockSize} {
			for first := boundary - 1; first <= boundary+1; first++ {
				for _, length := range []int{1, 2, blockSize, blockSize + 1} {
					expectRange(fmt.Sprintf("%d-%d", first, first+length-1), first, first+length-1)
				}
			}
		}
		expectRange("-8", size-8, size-1)
		expectRange(fmt.Sprint(-2*size), 0, size-1)
		expectRange(fmt.Sprintf("%d-", frameSize-1), frameSize-1, size-1)
		expectRange(fmt.Sprintf("%d-99999999999999999999", size-1), size-1, size-1)
		_, _, err := f.get(key, new(fmt.Sprintf("bytes=%d-", size)))
		require.Equal(f.t, "InvalidRange", getErrorCode(err))
	}
}

func checkETags(f *fixture) {
	content := bytes.Repeat([]byte("compressible"), 1000)
	expected := map[string]string{"single": f.put("single", content), "multipart": f.complete(f.uploadParts("multipart", "", "", content))}
	digest := md5.Sum(content)
	require.Equal(f.t, map[string]string{"single": fmt.Sprintf(`"%x"`, digest), "multipart": fmt.Sprintf(`"%x-1"`, md5.Sum(digest[:]))}, expected)
	page, err := f.reader.ListObjectsV2(f.t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket})
	require.NoError(f.t, err)
	require.Len(f.t, page.Contents, len(expected))
	for _, entry := range page.Contents {
		require.Equal(f.t, expected[*entry.Key], *entry.ETag)
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			actual := f.send(f.signRequest(method, "/"+*entry.Key, time.Now(), "accept-encoding: gzip"), "").header
			require.Equal(f.t, expected[*entry.Key], actual.Get("ETag"))
			require.Equal(f.t, fmt.Sprint(len(content)), actual.Get("Content-Length"))
			require.Equal(f.t, entry.LastModified.Format(http.TimeFormat), actual.Get("Last-Modified"))
			require.Zero(f.t, entry.LastModified.Nanosecond())
			require.NotContains(f.t, actual, "Content-Encoding")
		}
	}
}

func checkUnevenParts(f *fixture) {
	parts := [][]byte{generateContent(minPartSize + 7), generateContent(minPartSize), generateContent(1)}
	input := f.uploadParts("key", "", "CRC64NVME", parts...)
	unquoted := &input.MultipartUpload.Parts[1]
	unquoted.ETag = new(strings.Trim(*unquoted.ETag, `"`))
	f.complete(input)
	f.expectContent("key", slices.Concat(parts...))
}

func checkNestedKeys(f *fixture) {
	keys := []string{"t", "t/", "t//", "t/part"}
	for _, key := range keys {
		f.put(key, []byte(key))
	}
	for index, key := range keys {
		require.Equal(f.t, keys[index:], f.list("", 1000))
		_, err := f.writer.CopyObject(f.t.Context(), &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/" + key)})
		require.NoError(f.t, err)
		f.expectContent("copy", []byte(key))
		f.delete("copy")
		f.delete(key)
		f.expectAbsent(key)
	}
}

func checkListingOrder(f *fixture) {
	// The last two keys have the opposite order in UTF-16.
	expected := []string{"a+", "a.b/x", "a/x", "a/y", "a1", "é", "\uFF5E", "😀"}
	for _, key := range slices.Backward(expected) {
		f.put(key, nil)
	}
	require.Equal(f.t, expected, f.list("", 3))
	require.Equal(f.t, []string{"a+", "a.b/", "a/", "a1", "é", "\uFF5E", "😀"}, f.list("/", 1))
}

func checkPagination(f *fixture) {
	var expected []string
	var writers errgroup.Group
	writers.SetLimit(32)
	for index := range 1500 {
		key := fmt.Sprintf("key-%04d", index)
		isLive := index < 10 || (index >= 1300 && index < 1314)
		if isLive {
			expected = append(expected, key)
		}
		writers.Go(func() error {
			_, err := f.writer.PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key})
			if err == nil && !isLive {
				_, err = f.writer.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})
			}
			return err
		})
	}
	require.NoError(f.t, writers.Wait())
	for _, pageSize := range []int32{1, 7, 10, 24, 1000} {
		require.Equal(f.t, expected, f.list("", pageSize))
		var actual []string
		for input := (s3.ListObjectsInput{Bucket: f.bucket, MaxKeys: &pageSize}); len(actual) <= len(expected); {
			page, err := f.reader.ListObjects(f.t.Context(), &input)
			require.NoError(f.t, err)
			if actual, input.Marker = appendNames(actual, page.Contents, nil), page.NextMarker; !*page.IsTruncated {
				break
			}
		}
		require.Equal(f.t, expected, actual)
	}
}

func checkKeyEncoding(f *fixture) {
	require.Equal(f.t, http.StatusOK, f.send(f.signRequest(http.MethodPut, "/region%3Dap%2520south", time.Now()), "partition").status)
	f.expectContent("region=ap%20south", []byte("partition"))
	for source, key := range map[string]string{"a+b": "a b", "a%2Bb?versionId=null": "a+b", "a%3FversionId%3Dnull": "a?versionId=null"} {
		f.put(key, []byte(key))
		response := f.send(f.signRequest(http.MethodPut, "/copy", time.Now(), "x-amz-copy-source: "+*f.bucket+"/"+source), "")
		require.Equal(f.t, http.StatusOK, response.status, response.body)
		f.expectContent("copy", []byte(key))
	}
	for prefix, expected := range map[string]string{"a+": "a%20b", "a%2B": "a%2Bb", "region%3D": "region%3Dap%2520south"} {
		actual := f.send(f.signRequest(http.MethodGet, "?list-type=2&encoding-type=url&prefix="+prefix, time.Now()), "").body
		require.Contains(f.t, actual, "<KeyCount>1</KeyCount>")
		require.Contains(f.t, actual, "<Key>"+expected+"</Key>")
		require.Contains(f.t, actual, "<EncodingType>url</EncodingType>")
	}
}

func checkPresignedURLs(f *fixture) {
	sendPresigned := func(presigned *v4.PresignedHTTPRequest, body string) rawResponse {
		request, err := http.NewRequestWithContext(f.t.Context(), presigned.Method, presigned.URL, nil)
		require.NoError(f.t, err)
		request.Header = presigned.SignedHeader
		return f.send(request, body)
	}
	key := new("a b+c/é")
	put, err := s3.NewPresignClient(f.writer).PresignPutObject(f.t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: key, Metadata: map[string]string{"color": "red"}})
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, sendPresigned(put, "content").status)
	get, err := s3.NewPresignClient(f.reader).PresignGetObject(f.t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: key})
	require.NoError(f.t, err)
	actual := sendPresigned(get, "")
	require.Equal(f.t, "content", actual.body)
	require.Equal(f.t, "red", actual.header.Get("x-amz-meta-color"))
}
