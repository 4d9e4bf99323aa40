package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/client/reclaim"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// countingShards counts the reads of a Reclaimer, and fails the hints for the shard of unavailableKey.
type countingShards struct {
	*metadataclient.Client
	provenCount, hintCount atomic.Int64
	unavailableKey         []byte
}

func (c *countingShards) Read(ctx context.Context, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	c.provenCount.Add(1)
	return c.Client.Read(ctx, request)
}

func (c *countingShards) ReadLivenessHint(ctx context.Context, frames []*metadata.FrameQuery) (*metadata.ReadResponse, error) {
	if c.unavailableKey != nil && c.FindShardSpan(frames[0].Key).Contains(c.unavailableKey) {
		return nil, metadata.ErrShardOutage
	}
	c.hintCount.Add(1)
	return c.Client.ReadLivenessHint(ctx, frames)
}

// writeSamples returns extentCount samples with a frame in each of the shards of "a", "h" and "q". All have written the same
// key in the last one, so only the frame of the last extent is live there.
func (f *fixture) writeSamples(extentCount int) (samples map[extent.ID]*extent.Sample, deadShares map[extent.ID]float64) {
	samples, deadShares = make(map[extent.ID]*extent.Sample), make(map[extent.ID]float64)
	for id := extent.ID(1); id <= extent.ID(extentCount); id++ {
		samples[id], deadShares[id] = &extent.Sample{}, 0.5
		for key, weight := range map[string]uint64{fmt.Sprint("a", id): 1, fmt.Sprint("h", id): 1, "q": 2} {
			part := makePart(1, id, 1)
			require.NoError(f.t, f.client.PutObject(f.ctx, f.bucket, key, makeObject(key, part), nil))
			frame := &extent.SampledFrame{BucketId: bucketID, Key: []byte(key), Offset: part.Segments[0].Offset, WriteId: part.WriteId, Weight: weight}
			samples[id].Frames = append(samples[id].Frames, frame)
		}
	}
	deadShares[extent.ID(extentCount)] = 0
	return samples, deadShares
}

func TestEstimatesShareOneUnprovenCallToEachShardOnceAllNodesSupportThat(t *testing.T) {
	t.Parallel()
	runInCluster(t, []string{"h", "q"}, func(f *fixture) {
		const extentCount, shardCount = 20, 3
		samples, expected := f.writeSamples(extentCount)
		for version, expectedCounts := range map[uint32][]int64{topology.ProtocolVersion: {0, shardCount}, 4: {extentCount * shardCount, 0}} {
			clusterMap, shards := f.Map.CloneVT(), &countingShards{Client: f.client}
			clusterMap.Nodes[0].ProtocolVersion = version
			actual, err := reclaim.New(shards, topology.NewView(1, clusterMap)).EstimateDeadShares(f.ctx, samples)
			require.NoError(f.t, err)
			require.Equal(f.t, expected, actual)
			require.Equal(f.t, expectedCounts, []int64{shards.provenCount.Load(), shards.hintCount.Load()})
		}
	})
}

func TestUnavailableShardFailsOnlyTheEstimatesThatNeedIt(t *testing.T) {
	t.Parallel()
	runInCluster(t, []string{"h", "q"}, func(f *fixture) {
		samples, _ := f.writeSamples(2)
		samples[3] = &extent.Sample{Frames: []*extent.SampledFrame{{BucketId: bucketID, Key: []byte("z"), Weight: 1}}}
		shards := &countingShards{Client: f.client, unavailableKey: keys.EncodeObject(bucketID, "a")}
		actual, err := reclaim.New(shards, topology.NewView(1, f.Map)).EstimateDeadShares(f.ctx, samples)
		require.ErrorIs(f.t, err, metadata.ErrShardOutage)
		require.Equal(f.t, map[extent.ID]float64{3: 1}, actual)
	})
}
