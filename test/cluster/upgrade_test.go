package cluster_test

import (
	"bytes"
	"crypto/rand"
	"flag"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

var releaseBinaryFlag = flag.String("release-binary", "", "absolute path of the executable from which the upgrade tests start")

const minPartSize = 5 << 20

func getReleaseBinary(t *testing.T) string {
	if *releaseBinaryFlag == "" {
		t.Skip("-release-binary is not set; run `make test-upgrade`")
	}
	require.True(t, filepath.IsAbs(*releaseBinaryFlag), "-release-binary=%s: expected an absolute path", *releaseBinaryFlag)
	return *releaseBinaryFlag
}

func TestRollingUpgrade(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{Binary: getReleaseBinary(t), ServerArguments: []string{"--shard-split-load", "200"}})
	nodes, initialShardCount := cluster.GetNodes(devcluster.AllNodes), waitForExtentSplits(cluster)
	firstNode, lastNode := nodes[0].Name, nodes[len(nodes)-1].Name
	buckets := []*upgradeBucket{writeUpgradeBucket(t, cluster, "before-upgrade", firstNode)}
	load := cluster.StartLoad(workload.Config{Objects: 3000})
	waitForShardCount(cluster, func(count int) bool { return count > initialShardCount })

	require.NoError(t, cluster.SetBinary(clustertest.Binary))
	for _, node := range nodes {
		t.Logf("upgrading node %s", node.Name)
		start := time.Now()
		cluster.Apply(cluster.Terminate, node.Name)
		cluster.Apply(cluster.Restart, node.Name)
		cluster.Apply(cluster.WaitUntilReady, node.Name)
		cluster.WaitUntilHealthy()
		// Each build reads what the other has written. lastNode runs the release until the last iteration.
		throughNew, throughOld := writeUpgradeBucket(t, cluster, "new-"+node.Name, node.Name), writeUpgradeBucket(t, cluster, "old-"+node.Name, lastNode)
		throughNew.verifyContent(lastNode)
		throughOld.verifyContent(node.Name)
		buckets[0].verifyContent(node.Name)
		buckets = append(buckets, throughNew, throughOld)
		load.WaitForProgress(nodes)
		require.NoError(t, load.CheckAnswers())
		requireNoFailure(t, load, start, node.Name)
	}
	load.Verify()

	t.Log("killing and restarting every node")
	cluster.Apply(cluster.Restart, devcluster.AllNodes)
	cluster.Apply(cluster.WaitUntilReady, devcluster.AllNodes)
	cluster.WaitUntilHealthy()
	load.Verify()
	for index, bucket := range buckets {
		bucket.verifyContent(nodes[index%len(nodes)].Name)
		bucket.verifyAccessKeys()
		bucket.completeUpload(bucket.pendingUpload)
		bucket.verifyObjects()
	}
	load.Resume()
	load.WaitForProgress(nodes)
	load.Verify()
	requireIntactDisks(t, cluster)
}

// requireIntactDisks fails if a disk was replaced or holds a damaged replica, which the other copies would hide from a client.
func requireIntactDisks(t *testing.T, cluster *clustertest.Cluster) {
	nodes := cluster.GetNodes(devcluster.AllNodes)
	for _, node := range cluster.WaitUntilHealthy().Nodes {
		require.True(t, node.HasJournal, node.Name)
		require.Len(t, node.Disks, len(nodes[0].Disks), node.Name)
		for _, disk := range node.Disks {
			require.EqualValues(t, "active", disk.State, disk.Path)
		}
	}
	scrubs, err := cluster.GetAdminClient(nodes[0]).Scrub(t.Context(), admin.ScrubRequest{})
	require.NoError(t, err)
	require.Len(t, scrubs, len(nodes))
	for _, scrub := range scrubs {
		require.Empty(t, scrub.Error+scrub.JournalError, scrub.Node)
		require.Zero(t, scrub.Repaired+scrub.Failed, scrub.Node)
		require.Positive(t, scrub.VerifiedBytes, scrub.Node)
	}
}

// upgradeBucket holds one of each kind of stored state, and what a client must find there.
type upgradeBucket struct {
	sdkSession
	cluster                 *clustertest.Cluster
	objects                 map[string]upgradeObject
	pendingUpload           upgradeUpload
	readOnlyKey, revokedKey admin.Key
}

type upgradeObject struct {
	body          []byte
	etag          *string
	hasAttributes bool
}

type upgradeUpload struct {
	completion *s3.CompleteMultipartUploadInput
	body       []byte
}

// The attributes of an upgradeObject with hasAttributes.
var (
	upgradeContentType = "text/csv"
	upgradeMetadata    = map[string]string{"owner": "ingest"}
	upgradeTags        = []types.Tag{{Key: aws.String("tier"), Value: aws.String("cold")}}
)

func writeUpgradeBucket(t *testing.T, cluster *clustertest.Cluster, name, nodeName string) *upgradeBucket {
	ctx := t.Context()
	b := &upgradeBucket{sdkSession: sdkSession{T: t, writer: cluster.NewS3Client(nodeName), bucket: &name}, cluster: cluster, objects: map[string]upgradeObject{}}
	for _, bucket := range []*string{b.bucket, b.getDeletedBucketName()} {
		b.requireSuccess(b.writer.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}))
	}
	b.requireSuccess(b.writer.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: b.getDeletedBucketName()}))
	b.writeObjects()

	b.completeUpload(b.uploadParts("multipart"))
	b.pendingUpload = b.uploadParts("pending")
	aborted := b.uploadParts("aborted").completion
	b.requireSuccess(b.writer.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: b.bucket, Key: aborted.Key, UploadId: aborted.UploadId}))

	client := cluster.GetAdminClient(cluster.GetNodes(nodeName)[0])
	var err error
	b.readOnlyKey, err = client.CreateKey(ctx, admin.KeyOptions{Name: name + "-reader", Grants: []string{"read:" + name}})
	require.NoError(t, err)
	b.revokedKey, err = client.CreateKey(ctx, admin.KeyOptions{Name: name + "-revoked"})
	require.NoError(t, err)
	require.NoError(t, client.RevokeKey(ctx, b.revokedKey.AccessKey, false))
	return b
}

func (b *upgradeBucket) getDeletedBucketName() *string { return aws.String(*b.bucket + "-deleted") }

func (b *upgradeBucket) requireSuccess(_ any, err error) {
	b.Helper()
	require.NoError(b, err, "bucket %s", *b.bucket)
}

func (b *upgradeBucket) putObject(key string, size int, input s3.PutObjectInput) {
	body := generateUniqueBytes(size)
	input.Bucket, input.Key, input.Body = b.bucket, &key, bytes.NewReader(body)
	output, err := b.writer.PutObject(b.Context(), &input)
	require.NoError(b, err, key)
	b.objects[key] = upgradeObject{body, output.ETag, input.Metadata != nil}
}

func (b *upgradeBucket) writeObjects() {
	ctx := b.Context()
	for key, size := range map[string]int{"empty": 0, "a b+c/é": 1, "small": 9000, "blocks": 300_001, "large": minPartSize + 1, "overwritten": 10, "deleted": 10} {
		b.putObject(key, size, s3.PutObjectInput{})
	}
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		b.putObject("checksum/"+string(algorithm), 5000, s3.PutObjectInput{ChecksumAlgorithm: algorithm})
	}
	b.putObject("overwritten", 20, s3.PutObjectInput{IfMatch: b.objects["overwritten"].etag})
	b.putObject("attributes", 100, s3.PutObjectInput{ContentType: &upgradeContentType, Metadata: upgradeMetadata, Tagging: aws.String("tier=hot")})
	b.requireSuccess(b.writer.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: b.bucket, Key: aws.String("attributes"), Tagging: &types.Tagging{TagSet: upgradeTags}}))
	b.requireSuccess(b.writer.CopyObject(ctx, &s3.CopyObjectInput{Bucket: b.bucket, Key: aws.String("copy"), CopySource: aws.String(*b.bucket + "/attributes")}))
	b.objects["copy"] = b.objects["attributes"]
	b.requireSuccess(b.writer.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.bucket, Key: aws.String("deleted")}))
	delete(b.objects, "deleted")
}

// uploadParts starts an upload with one copied part and one uploaded part.
func (b *upgradeBucket) uploadParts(key string) upgradeUpload {
	ctx, tail := b.Context(), generateUniqueBytes(70_000)
	upload, err := b.writer.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b.bucket, Key: &key})
	require.NoError(b, err)
	copied, err := b.writer.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: b.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), CopySource: aws.String(*b.bucket + "/large"),
	})
	require.NoError(b, err)
	uploaded, err := b.writer.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: b.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: aws.Int32(2), Body: bytes.NewReader(tail),
	})
	require.NoError(b, err)
	parts := []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: copied.CopyPartResult.ETag}, {PartNumber: aws.Int32(2), ETag: uploaded.ETag}}
	return upgradeUpload{
		completion: &s3.CompleteMultipartUploadInput{Bucket: b.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}},
		body:       slices.Concat(b.objects["large"].body, tail),
	}
}

func (b *upgradeBucket) completeUpload(upload upgradeUpload) {
	output, err := b.writer.CompleteMultipartUpload(b.Context(), upload.completion)
	require.NoError(b, err, "bucket %s", *b.bucket)
	b.objects[*upload.completion.Key] = upgradeObject{body: upload.body, etag: output.ETag}
}

// verifyContent reads everything through the named node.
func (b *upgradeBucket) verifyContent(nodeName string) {
	ctx := b.Context()
	b.reader = s3.New(b.cluster.NewS3Client(nodeName).Options(), func(options *s3.Options) { options.DisableLogOutputChecksumValidationSkipped = true })
	b.verifyObjects()
	_, err := b.reader.GetObject(ctx, &s3.GetObjectInput{Bucket: b.bucket, Key: aws.String("deleted")})
	b.requireCode("NoSuchKey", err)
	_, err = b.reader.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: b.getDeletedBucketName()})
	b.requireCode("NoSuchBucket", err)
	uploads, err := b.reader.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: b.bucket})
	require.NoError(b, err)
	require.Len(b, uploads.Uploads, 1)
	require.Equal(b, b.pendingUpload.completion.UploadId, uploads.Uploads[0].UploadId)
}

// verifyAccessKeys needs a node whose cluster map has caught up with the creation of the bucket's keys.
func (b *upgradeBucket) verifyAccessKeys() {
	ctx, key := b.Context(), aws.String("small")
	useKey := func(accessKey admin.Key) func(*s3.Options) {
		return func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(accessKey.AccessKey, accessKey.SecretKey, "")
		}
	}
	b.requireSuccess(b.reader.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.bucket, Key: key}, useKey(b.readOnlyKey)))
	_, err := b.reader.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.bucket, Key: key}, useKey(b.readOnlyKey))
	b.requireCode("AccessDenied", err)
	_, err = b.reader.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.bucket, Key: key}, useKey(b.revokedKey))
	b.requireCode("InvalidAccessKeyId", err)
}

func (b *upgradeBucket) verifyObjects() {
	listing, err := b.reader.ListObjectsV2(b.Context(), &s3.ListObjectsV2Input{Bucket: b.bucket})
	require.NoError(b, err)
	require.Len(b, listing.Contents, len(b.objects), *b.bucket)
	for index, key := range slices.Sorted(maps.Keys(b.objects)) {
		expected, listed, path := b.objects[key], listing.Contents[index], *b.bucket+"/"+key
		require.Equal(b, []any{key, expected.etag, int64(len(expected.body))}, []any{*listed.Key, listed.ETag, *listed.Size}, path)
		// The SDK compares the stored checksum with the bytes that it receives.
		actual := b.requireBody(s3.GetObjectInput{Key: &key, ChecksumMode: types.ChecksumModeEnabled}, expected.body)
		require.Equal(b, expected.etag, actual.ETag, path)
		if checksum, hasChecksum := map[string]*string{
			"checksum/CRC32": actual.ChecksumCRC32, "checksum/CRC32C": actual.ChecksumCRC32C, "checksum/CRC64NVME": actual.ChecksumCRC64NVME,
			"checksum/SHA1": actual.ChecksumSHA1, "checksum/SHA256": actual.ChecksumSHA256,
		}[key]; hasChecksum {
			require.NotNil(b, checksum, path)
		}
		if expected.hasAttributes {
			tags, err := b.reader.GetObjectTagging(b.Context(), &s3.GetObjectTaggingInput{Bucket: b.bucket, Key: &key})
			require.NoError(b, err, path)
			require.Equal(b, []any{upgradeContentType, upgradeMetadata, upgradeTags}, []any{*actual.ContentType, actual.Metadata, tags.TagSet}, path)
		}
	}
}

// generateUniqueBytes differs with each call, so that the bytes of another object cannot pass for the expected ones.
func generateUniqueBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}
