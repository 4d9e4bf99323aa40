package object

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent/reader"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/metadatatest"
	"github.com/tyto-store/tyto/internal/topology"
)

const testBucket = "lake"

// background cannot be canceled, like the context that the S3 server passes.
var background = context.Background()

// fixture is a nine-node cluster in memory, with two shards, two gateways and one bucket.
type fixture struct {
	*testing.T
	cluster        *metadatatest.Cluster
	disks          []*disk.Disk
	writer, reader *gateway
	// trustsClocks applies to the gateways that are added later.
	trustsClocks bool
}

type gateway struct {
	*Service
	host *metadatatest.Gateway
}

func runInCluster(t *testing.T, test func(*fixture)) {
	metadatatest.RunInModes(t, func(t *testing.T, mode coherence.Mode) { test(newFixture(t, mode)) })
}

func newFixture(t *testing.T, mode coherence.Mode) *fixture {
	f := &fixture{T: t}
	f.cluster = metadatatest.Start(t, metadatatest.Config{
		Coherence:       mode,
		SplitKeys:       metadata.InitialSplitKeys()[:1],
		ConfigureClient: func(config *metadataclient.Config) { config.TrustsClocks = f.trustsClocks },
	})
	clusterMap := f.cluster.Map.CloneVT()
	clusterMap.Version++
	for _, node := range clusterMap.Nodes {
		node.Disks = []*topology.Disk{{Id: node.Id}}
	}
	f.cluster.Map = clusterMap
	table := f.cluster.AddGateway().Client
	for _, node := range f.cluster.Nodes {
		node.View.Update(clusterMap)
		store := store.New(store.Config{Transport: node.Transport, View: node.View, Table: table, RecentBytes: -1})
		t.Cleanup(store.Close)
		f.disks = append(f.disks, disk.NewMemory())
		require.NoError(t, store.AddDisk(node.ID, f.disks[len(f.disks)-1]))
	}
	for _, shard := range clusterMap.Shards {
		f.cluster.WaitForLeader(shard.Id)
	}
	f.writer, f.reader = f.addGateway(), f.addGateway()
	require.NoError(t, f.writer.CreateBucket(background, testBucket))
	return f
}

func (f *fixture) addGateway() *gateway {
	host := f.cluster.AddGateway()
	writer := writer.New(writer.Config{Transport: host.Transport, View: host.View, Table: host.Client, Clock: host.Clock})
	f.Cleanup(writer.Close)
	reader := reader.New(reader.Config{Transport: host.Transport, View: host.View, Table: host.Client, Cache: blockcache.New(4 << 20)})
	return &gateway{NewService(Config{Metadata: host.Client, Writer: writer, Reader: reader, Clock: host.Clock}), host}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(data)
	return data
}

func streamPayload(data []byte) Payload {
	return Payload{Reader: bytes.NewReader(data), Size: int64(len(data))}
}

func computeChecksum(algorithm ChecksumAlgorithm, data []byte) Checksum {
	digest := algorithm.NewHash()
	digest.Write(data)
	return Checksum{Algorithm: algorithm, Digest: digest.Sum(nil)}
}

func (f *fixture) tryPut(key string, payload Payload) error {
	_, err := f.writer.PutObject(background, PutInput{Bucket: testBucket, Key: key, Payload: payload})
	return err
}

func (f *fixture) put(key string, data []byte) WriteOutput {
	f.Helper()
	output, err := f.writer.PutObject(background, PutInput{Bucket: testBucket, Key: key, Payload: Payload{Data: data}})
	require.NoError(f, err)
	return output
}

// get reads from testBucket, and moves the whole body to Data.
func (f *fixture) get(input GetInput) (GetOutput, error) {
	input.Bucket = testBucket
	output, err := f.reader.GetObject(background, input)
	if err == nil && output.Body != nil {
		defer output.Body.Close()
		output.Data, err = io.ReadAll(output.Body)
	}
	return output, err
}

func (f *fixture) requireBytes(input GetInput, expected []byte) GetOutput {
	f.Helper()
	actual, err := f.get(input)
	require.NoError(f, err, "%+v", input)
	require.True(f, bytes.Equal(expected, actual.Data), "%+v returned %d bytes that differ from the %d expected", input, len(actual.Data), len(expected))
	require.EqualValues(f, len(expected), actual.Length)
	return actual
}

// uploadParts creates an upload in testBucket, and returns the request that completes it.
func (f *fixture) uploadParts(create CreateUploadInput, parts ...[]byte) CompleteUploadInput {
	f.Helper()
	create.Bucket = testBucket
	upload, err := f.writer.CreateUpload(background, create)
	require.NoError(f, err)
	complete := CompleteUploadInput{UploadName: UploadName{Bucket: testBucket, Key: create.Key, UploadID: upload.UploadID}}
	for index, data := range parts {
		// The numbers have gaps, which S3 allows.
		input := UploadPartInput{UploadName: complete.UploadName, PartNumber: 2*index + 1, Payload: streamPayload(data)}
		output, err := f.writer.UploadPart(background, input)
		require.NoError(f, err)
		complete.Parts = append(complete.Parts, CompletedPart{PartNumber: input.PartNumber, ETag: output.ETag.String(), Checksum: output.Checksum})
	}
	return complete
}

func (f *fixture) complete(input CompleteUploadInput) WriteOutput {
	f.Helper()
	output, err := f.writer.CompleteUpload(background, input)
	require.NoError(f, err)
	return output
}

func generateTags(count int) (tags Pairs) {
	for index := range count {
		tags = AppendPair(tags, fmt.Sprint("name", index), "value")
	}
	return tags
}
