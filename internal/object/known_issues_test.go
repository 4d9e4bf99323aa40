package object

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/rpc"
)

// countReceivedBytes runs list on a new gateway without extents, and returns the bytes that it has received from the shards.
func (f *fixture) countReceivedBytes(host string, list func(*Service)) (byteCount int) {
	registry, gatewayClock := prometheus.NewRegistry(), clock.NewSimulated()
	transport, err := rpc.NewTransport(rpc.Config{
		Network: f.cluster.Network.Host(host), ListenAddress: host, Token: "test", Logger: slog.New(slog.DiscardHandler), Registerer: registry,
	})
	require.NoError(f, err)
	transport.Start()
	f.Cleanup(transport.Close)
	client := metadataclient.New(metadataclient.Config{Transport: transport, View: f.cluster.AddGateway().View, Clock: gatewayClock})
	f.Cleanup(client.Close)
	list(NewService(Config{Metadata: client, Clock: gatewayClock}))

	families, err := registry.Gather()
	require.NoError(f, err)
	for _, family := range families {
		if family.GetName() == "tyto_rpc_received_bytes_total" {
			for _, metric := range family.Metric {
				byteCount += int(metric.Counter.GetValue())
			}
		}
	}
	require.Positive(f, byteCount)
	return byteCount
}

func TestKnownIssueListingOfVersionsReceivesEveryTag(t *testing.T) {
	t.Parallel()
	const objectCount, chargedEntryBytes = 20, 1 << 10
	runInCluster(t, func(f *fixture) {
		var tags Pairs
		for index := range 10 {
			tags = AppendPair(tags, fmt.Sprint(index), strings.Repeat("v", 256))
		}
		for index := range objectCount {
			input := PutInput{Bucket: testBucket, Key: fmt.Sprint(index), Tags: tags, Payload: streamPayload([]byte("content"))}
			_, err := f.writer.PutObject(background, input)
			require.NoError(f, err)
		}
		input := ListInput{Bucket: testBucket, MaxKeys: objectCount}
		require.Less(f, f.countReceivedBytes("objects", func(service *Service) {
			page, err := service.ListObjects(background, input)
			require.NoError(f, err)
			require.Len(f, page.Objects, objectCount)
		}), objectCount*chargedEntryBytes)

		byteCount := f.countReceivedBytes("versions", func(service *Service) {
			page, err := service.ListVersions(background, ListVersionsInput{ListInput: input})
			require.NoError(f, err)
			require.Len(f, page.Versions, objectCount)
		})
		var violation error
		if byteCount > objectCount*chargedEntryBytes {
			violation = fmt.Errorf("a page of %d versions received %d bytes, and each is charged %d", objectCount, byteCount, chargedEntryBytes)
		}
		knownissue.ExpectFailure(f, violation)
	})
}

func TestKnownIssueListBucketsReceivesEveryPolicy(t *testing.T) {
	t.Parallel()
	const bucketCount, policyBytes = 8, 16 << 10
	runInCluster(t, func(f *fixture) {
		for index := range bucketCount {
			name := fmt.Sprint("bucket", index)
			require.NoError(f, f.writer.CreateBucket(background, name))
			require.NoError(f, f.writer.host.ConfigureBucket(background, name, func(configuration *metadata.BucketConfiguration) error {
				configuration.Policy = generateBytes(policyBytes)
				return nil
			}))
		}
		byteCount := f.countReceivedBytes("buckets", func(service *Service) {
			buckets, err := service.ListBuckets(background)
			require.NoError(f, err)
			require.Len(f, buckets, 1+bucketCount)
		})
		var violation error
		if byteCount > policyBytes {
			violation = fmt.Errorf("the names of %d buckets with policies of %d bytes took %d bytes", bucketCount, policyBytes, byteCount)
		}
		knownissue.ExpectFailure(f, violation)
	})
}
