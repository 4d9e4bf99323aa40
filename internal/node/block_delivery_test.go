package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/object"
)

func TestGatewayGetsTheSelectedBlockWithItsRecord(t *testing.T) {
	runWithClusterInMode(t, coherence.ModeLease, func(t *testing.T, cluster *testCluster) {
		registry, config := prometheus.NewRegistry(), cluster.newConfig("a9")
		config.Disks, config.JournalDisk, config.Registerer = nil, nil, registry
		cluster.addNode(config)
		for index := range 9 { // A smaller cluster has no rosters.
			cluster.addGateway(fmt.Sprint("g", index))
		}
		require.NoError(t, cluster.getObjects("b1").CreateBucket(t.Context(), "bucket"))
		for index := range 1000 { // Calls for a roster, and reaches each member in the zone.
			_, err := cluster.getObjects("a9").HeadObject(t.Context(), object.GetInput{Bucket: "bucket", Key: fmt.Sprint(index)})
			require.ErrorIs(t, err, object.ErrNoSuchKey)
			time.Sleep(time.Millisecond)
		}
		content := make([]byte, 150_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		for name, test := range map[string]struct {
			size, start, end int
			selection        object.Range
		}{
			"whole":  {10_000, 0, 10_000, object.Range{}},
			"range":  {150_000, 70_000, 80_000, object.Range{Kind: object.RangeBounded, First: 70_000, Last: 79_999}},
			"from":   {150_000, 140_000, 150_000, object.Range{Kind: object.RangeFrom, First: 140_000}},
			"footer": {150_000, 146_000, 150_000, object.Range{Kind: object.RangeSuffix, SuffixLength: 4000}},
		} {
			require.NoError(t, cluster.putObject("b1", "bucket", name, string(content[:test.size])))
			output, err := cluster.getObjects("a9").GetObject(t.Context(), object.GetInput{Bucket: "bucket", Key: name, Range: test.selection})
			require.NoError(t, err, name)
			require.Equal(t, content[test.start:test.end], output.Data, name)
		}
		counts := gatherCounters(t, registry)
		require.EqualValues(t, 4, counts["tyto_coherence_delivered_bodies_total"])
		require.Subset(t, counts, map[string]float64{"tyto_extent_fetches_total": 0})
	})
}

func gatherCounters(t *testing.T, registry *prometheus.Registry) map[string]float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	counts := map[string]float64{}
	for _, family := range families {
		counts[family.GetName()] = family.Metric[0].GetCounter().GetValue()
	}
	return counts
}

func TestLeaderReturnsAShortBlockFromItsThirdRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("b1").CreateBucket(t.Context(), "bucket"))
		// Only a range of the last block is read, so that the leader stores no body itself.
		content, lastBlock := make([]byte, 6*extent.BlockSize), object.Range{Kind: object.RangeFrom, First: 5 * extent.BlockSize}
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		sizes := map[string]int64{"short": lastBlock.First + 10_000, "long": lastBlock.First + 20_000}
		cluster.addGateway("writer")
		for key, size := range sizes {
			require.NoError(t, cluster.putObject("writer", "bucket", key, string(content[:size])))
		}
		// readAtNewGateway returns how many blocks arrived with their records.
		readAtNewGateway := func(name string, prefersLocalBlocks bool) int {
			registry, config := prometheus.NewRegistry(), cluster.newConfig(name)
			config.Disks, config.JournalDisk, config.Registerer, config.PrefersLocalBlocks = nil, nil, registry, prefersLocalBlocks
			cluster.addNode(config)
			for key, size := range sizes {
				output, err := cluster.getObjects(name).GetObject(t.Context(), object.GetInput{Bucket: "bucket", Key: key, Range: lastBlock})
				require.NoError(t, err)
				require.Equal(t, content[lastBlock.First:size], output.Data)
			}
			time.Sleep(time.Second)
			counts := gatherCounters(t, registry)
			deliveredCount := counts["tyto_coherence_delivered_bodies_total"]
			require.EqualValues(t, len(sizes), deliveredCount+counts["tyto_extent_fetches_total"])
			return int(deliveredCount)
		}
		var defaultCounts, localCounts []int
		for _, name := range []string{"a6", "b6", "a7", "b7", "c7"} {
			defaultCounts = append(defaultCounts, readAtNewGateway(name, false))
		}
		require.Equal(t, []int{0, 0, 1, 1, 1}, defaultCounts)
		for _, name := range []string{"a8", "b8", "c8"} {
			localCounts = append(localCounts, readAtNewGateway(name, true))
		}
		require.ElementsMatch(t, []int{0, 0, 1}, localCounts, "only the gateway in the leader's zone gets the block")
	})
}
