package cluster_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

const (
	smallObjectSize  = 4 << 10
	largeObjectSize  = 64 << 20
	setupParallelism = 64
)

// operationBenchmark times one request at a time. It writes through one node and reads through a node
// of another zone, in a bucket of its own.
type operationBenchmark struct {
	*testing.B
	writer, reader *s3.Client
	bucket         *string
}

// BenchmarkOperations measures the latency of each S3 operation through the AWS SDK, on a small and on a
// large input: a size in bytes, or a number of keys, parts or tags. Run it with a fixed count, such
// as -benchtime 5x: the untimed setup of some operations writes far more than the timed part.
func BenchmarkOperations(b *testing.B) {
	cluster := clustertest.Start(b, devcluster.Config{})
	sizes := []int{smallObjectSize, largeObjectSize}
	for _, operation := range []struct {
		name   string
		inputs []int
		run    func(*operationBenchmark, int)
	}{
		{"CreateAndDeleteBucket", []int{1}, timeCreateAndDeleteBucket},
		{"HeadBucket", []int{1}, timeHeadBucket},
		{"PutObject", sizes, timePutObject},
		{"GetObject", sizes, timeGetObject},
		{"GetMultipartObject", []int{1, 8}, timeGetMultipartObject},
		{"GetObjectFooter", sizes, timeGetObjectFooter},
		{"HeadObject", sizes, timeHeadObject},
		{"GetObjectAttributes", sizes, timeGetObjectAttributes},
		{"CopyObject", sizes, timeCopyObject},
		{"ReplaceMetadata", sizes, timeReplaceMetadata},
		{"PutObjectTagging", []int{1, 10}, timePutObjectTagging},
		{"DeleteObjects", []int{1, 1000}, timeDeleteObjects},
		{"ListObjectsV2", []int{1, 1000}, timeListObjects},
		{"OnePartUpload", sizes, timeOnePartUpload},
		{"UploadPartCopy", sizes, timeUploadPartCopy},
		{"ListParts", []int{1, 1000}, timeListParts},
		{"ListMultipartUploads", []int{1, 1000}, timeListUploads},
		{"AbortMultipartUpload", []int{1, 1000}, timeAbortUpload},
		{"CompleteMultipartUpload", []int{1, 10}, timeCompleteUpload},
	} {
		for _, input := range operation.inputs {
			b.Run(fmt.Sprintf("%s/%d", operation.name, input), func(b *testing.B) {
				o := &operationBenchmark{b, newDefaultSDKClient(b, cluster, "a1"), newDefaultSDKClient(b, cluster, "b2"), aws.String(fmt.Sprint("bucket-", rand.Uint64()))}
				o.check(o.writer.CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: o.bucket}))
				operation.run(o, input)
			})
		}
	}
}

// skipClientHashing keeps the SDK's own SHA-256 and CRC passes over a payload out of the measurement.
func skipClientHashing(options *s3.Options) {
	options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	options.APIOptions = append(options.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func (o *operationBenchmark) check(_ any, err error) {
	o.Helper()
	require.NoError(o, err)
}

func (o *operationBenchmark) put(key string, body []byte) (*s3.PutObjectOutput, error) {
	return o.writer.PutObject(o.Context(), &s3.PutObjectInput{Bucket: o.bucket, Key: &key, Body: bytes.NewReader(body)}, skipClientHashing)
}

func (o *operationBenchmark) putSource(size int) *string {
	o.check(o.put("source", generateBytes(size)))
	return aws.String("source")
}

func (o *operationBenchmark) runInParallel(count int, step func(index int) error) {
	var group errgroup.Group
	group.SetLimit(setupParallelism)
	for index := range count {
		group.Go(func() error { return step(index) })
	}
	require.NoError(o, group.Wait())
}

func (o *operationBenchmark) putKeys(count int) []types.ObjectIdentifier {
	keys := make([]types.ObjectIdentifier, count)
	o.runInParallel(count, func(index int) error {
		keys[index].Key = aws.String(fmt.Sprintf("table/date=2030-01-01/part-%05d.parquet", index))
		_, err := o.put(*keys[index].Key, []byte("data"))
		return err
	})
	return keys
}

// uploadParts creates an upload, and returns the request that completes it.
func (o *operationBenchmark) uploadParts(count int, body []byte) *s3.CompleteMultipartUploadInput {
	upload, err := o.writer.CreateMultipartUpload(o.Context(), &s3.CreateMultipartUploadInput{Bucket: o.bucket, Key: aws.String("upload")})
	require.NoError(o, err)
	parts := make([]types.CompletedPart, count)
	o.runInParallel(count, func(index int) error {
		number := aws.Int32(int32(index + 1))
		part, err := o.writer.UploadPart(o.Context(), &s3.UploadPartInput{
			Bucket: o.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(body),
		}, skipClientHashing)
		if err == nil {
			parts[index] = types.CompletedPart{PartNumber: number, ETag: part.ETag}
		}
		return err
	})
	return &s3.CompleteMultipartUploadInput{
		Bucket: o.bucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}
}

func (o *operationBenchmark) timeGet(input *s3.GetObjectInput, size int) {
	o.SetBytes(int64(size))
	buffer := make([]byte, size)
	for o.Loop() {
		output, err := o.reader.GetObject(o.Context(), input)
		require.NoError(o, err)
		o.check(io.ReadFull(output.Body, buffer))
		require.NoError(o, output.Body.Close())
	}
}

func timeCreateAndDeleteBucket(o *operationBenchmark, _ int) {
	for o.Loop() {
		o.check(o.writer.DeleteBucket(o.Context(), &s3.DeleteBucketInput{Bucket: o.bucket}))
		o.check(o.writer.CreateBucket(o.Context(), &s3.CreateBucketInput{Bucket: o.bucket}))
	}
}

func timeHeadBucket(o *operationBenchmark, _ int) {
	for o.Loop() {
		o.check(o.reader.HeadBucket(o.Context(), &s3.HeadBucketInput{Bucket: o.bucket}))
	}
}

func timePutObject(o *operationBenchmark, size int) {
	o.SetBytes(int64(size))
	for body := generateBytes(size); o.Loop(); {
		o.check(o.put(fmt.Sprint(rand.Uint64()), body))
	}
}

func timeGetObject(o *operationBenchmark, size int) {
	o.timeGet(&s3.GetObjectInput{Bucket: o.bucket, Key: o.putSource(size)}, size)
}

func timeGetMultipartObject(o *operationBenchmark, partCount int) {
	const partSize = 8 << 20
	upload := o.uploadParts(partCount, generateBytes(partSize))
	o.check(o.writer.CompleteMultipartUpload(o.Context(), upload))
	o.timeGet(&s3.GetObjectInput{Bucket: o.bucket, Key: upload.Key}, partCount*partSize)
}

func timeGetObjectFooter(o *operationBenchmark, size int) {
	o.timeGet(&s3.GetObjectInput{Bucket: o.bucket, Key: o.putSource(size), Range: aws.String("bytes=-1024")}, 1024)
}

func timeHeadObject(o *operationBenchmark, size int) {
	for key := o.putSource(size); o.Loop(); {
		o.check(o.reader.HeadObject(o.Context(), &s3.HeadObjectInput{Bucket: o.bucket, Key: key}))
	}
}

func timeGetObjectAttributes(o *operationBenchmark, size int) {
	input := &s3.GetObjectAttributesInput{Bucket: o.bucket, Key: o.putSource(size), ObjectAttributes: types.ObjectAttributes("").Values()}
	for o.Loop() {
		o.check(o.reader.GetObjectAttributes(o.Context(), input))
	}
}

func timeCopyObject(o *operationBenchmark, size int) {
	o.SetBytes(int64(size))
	for source := *o.bucket + "/" + *o.putSource(size); o.Loop(); {
		o.check(o.writer.CopyObject(o.Context(), &s3.CopyObjectInput{Bucket: o.bucket, Key: aws.String("copy"), CopySource: &source}))
	}
}

// timeReplaceMetadata copies an object onto itself, as rclone does to set a modification time.
func timeReplaceMetadata(o *operationBenchmark, size int) {
	for key := o.putSource(size); o.Loop(); {
		o.check(o.writer.CopyObject(o.Context(), &s3.CopyObjectInput{
			Bucket: o.bucket, Key: key, CopySource: aws.String(*o.bucket + "/" + *key),
			MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"mtime": fmt.Sprint(rand.Uint32())},
		}))
	}
}

func timePutObjectTagging(o *operationBenchmark, tagCount int) {
	input := &s3.PutObjectTaggingInput{Bucket: o.bucket, Key: o.putSource(smallObjectSize), Tagging: &types.Tagging{}}
	for index := range tagCount {
		input.Tagging.TagSet = append(input.Tagging.TagSet, types.Tag{Key: aws.String(fmt.Sprint("name", index)), Value: aws.String("value")})
	}
	for o.Loop() {
		o.check(o.writer.PutObjectTagging(o.Context(), input))
	}
}

func timeDeleteObjects(o *operationBenchmark, keyCount int) {
	for o.Loop() {
		o.StopTimer()
		keys := o.putKeys(keyCount)
		o.StartTimer()
		o.check(o.writer.DeleteObjects(o.Context(), &s3.DeleteObjectsInput{Bucket: o.bucket, Delete: &types.Delete{Objects: keys, Quiet: aws.Bool(true)}}))
	}
}

func timeListObjects(o *operationBenchmark, keyCount int) {
	for o.putKeys(keyCount); o.Loop(); {
		o.check(o.reader.ListObjectsV2(o.Context(), &s3.ListObjectsV2Input{Bucket: o.bucket}))
	}
}

func timeOnePartUpload(o *operationBenchmark, size int) {
	o.SetBytes(int64(size))
	for body := generateBytes(size); o.Loop(); {
		o.check(o.writer.CompleteMultipartUpload(o.Context(), o.uploadParts(1, body)))
	}
}

func timeUploadPartCopy(o *operationBenchmark, size int) {
	o.SetBytes(int64(size))
	upload, source := o.uploadParts(0, nil), *o.bucket+"/"+*o.putSource(size)
	for o.Loop() {
		o.check(o.writer.UploadPartCopy(o.Context(), &s3.UploadPartCopyInput{
			Bucket: o.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), CopySource: &source,
		}))
	}
}

func timeListParts(o *operationBenchmark, partCount int) {
	for upload := o.uploadParts(partCount, []byte("data")); o.Loop(); {
		o.check(o.reader.ListParts(o.Context(), &s3.ListPartsInput{Bucket: o.bucket, Key: upload.Key, UploadId: upload.UploadId}))
	}
}

func timeListUploads(o *operationBenchmark, uploadCount int) {
	o.runInParallel(uploadCount, func(index int) error {
		_, err := o.writer.CreateMultipartUpload(o.Context(), &s3.CreateMultipartUploadInput{Bucket: o.bucket, Key: aws.String(fmt.Sprint(index))})
		return err
	})
	for o.Loop() {
		o.check(o.reader.ListMultipartUploads(o.Context(), &s3.ListMultipartUploadsInput{Bucket: o.bucket}))
	}
}

func timeAbortUpload(o *operationBenchmark, partCount int) {
	for o.Loop() {
		o.StopTimer()
		upload := o.uploadParts(partCount, []byte("data"))
		o.StartTimer()
		o.check(o.writer.AbortMultipartUpload(o.Context(), &s3.AbortMultipartUploadInput{Bucket: o.bucket, Key: upload.Key, UploadId: upload.UploadId}))
	}
}

func timeCompleteUpload(o *operationBenchmark, partCount int) {
	body := generateBytes(5 << 20)
	for o.Loop() {
		o.StopTimer()
		upload := o.uploadParts(partCount, body)
		o.StartTimer()
		o.check(o.writer.CompleteMultipartUpload(o.Context(), upload))
	}
}
