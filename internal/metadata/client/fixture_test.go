package client_test

import (
	"context"
	"crypto/md5"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/metadatatest"
)

const (
	bucketName = "lake"
	bucketID   = 0x1000
	// requestTimeout is the time that the S3 layer gives a request.
	requestTimeout = 4500 * time.Millisecond
)

// fixture is a cluster with one bucket, and two gateways that hold no replica.
type fixture struct {
	*metadatatest.Cluster
	t             *testing.T
	ctx           context.Context
	client, other *metadataclient.Client
	bucket        *metadata.Bucket
}

// runInCluster runs test in virtual time. The bucket has a shard boundary at each of splitKeys.
func runInCluster(t *testing.T, splitKeys []string, test func(f *fixture)) {
	metadatatest.RunInModes(t, func(t *testing.T, mode coherence.Mode) {
		splits := metadata.InitialSplitKeys()[:3]
		for _, key := range splitKeys {
			splits = append(splits, keys.EncodeObject(bucketID, key))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		f := &fixture{Cluster: metadatatest.Start(t, metadatatest.Config{SplitKeys: splits, Coherence: mode}), t: t, ctx: ctx}
		f.client, f.other = f.AddGateway().Client, f.AddGateway().Client
		var err error
		f.bucket, err = f.client.CreateBucketWithID(ctx, bucketName, bucketID)
		require.NoError(t, err)
		test(f)
	})
}

func computeMD5(content string) []byte {
	sum := md5.Sum([]byte(content))
	return sum[:]
}

// makePart returns a part of segmentCount segments of 100 bytes in the extent id.
func makePart(number uint32, id extent.ID, segmentCount int) *metadata.Part {
	writeID := extent.NewWriteID()
	part := &metadata.Part{WriteId: writeID[:], Number: number, Size: 100 * uint64(segmentCount)}
	for index := range uint64(segmentCount) {
		part.Segments = append(part.Segments, &extent.Segment{
			ExtentId: uint64(id), Offset: uint64(number)<<32 + index, Length: 100, Start: 100 * index, Disks: []uint32{1, 2, 3, 4, 5},
		})
	}
	return part
}

func makeObject(content string, parts ...*metadata.Part) *metadata.Object {
	writeID := extent.NewWriteID()
	object := &metadata.Object{Md5: computeMD5(content), WriteId: writeID[:], ModifiedTime: 1, Parts: parts}
	for _, part := range parts {
		object.Size += part.Size
	}
	return object
}

func (f *fixture) putObject(key string, object *metadata.Object) {
	f.t.Helper()
	require.NoError(f.t, f.client.PutObject(f.ctx, f.bucket, key, object, nil))
}

func (f *fixture) readObject(key string) *metadata.Object {
	f.t.Helper()
	object, err := f.other.ReadObject(f.ctx, bucketName, key)
	require.NoError(f.t, err)
	return object
}

func (f *fixture) requireAbsent(key string) {
	f.t.Helper()
	_, err := f.other.ReadObject(f.ctx, bucketName, key)
	require.ErrorIs(f.t, err, metadata.ErrNoSuchKey)
}

func (f *fixture) createUpload(key, id string, parts ...*metadata.Part) {
	f.t.Helper()
	require.NoError(f.t, f.client.CreateUpload(f.ctx, bucketName, key, &metadata.Upload{Id: []byte(id), CreatedTime: time.Now().UnixMilli()}))
	for _, part := range parts {
		require.NoError(f.t, f.client.PutPart(f.ctx, f.bucket, key, []byte(id), part))
	}
}

// completeUpload returns the error of completing the upload with parts.
func (f *fixture) completeUpload(key, id string, conditions *metadata.Conditions, parts ...*metadata.Part) error {
	object := makeObject(id, parts...)
	object.Parts, object.PartCount = nil, uint32(len(parts))
	_, err := f.client.CompleteUpload(f.ctx, bucketName, key, []byte(id), object, parts, conditions)
	return err
}
