package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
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
		families, err := registry.Gather()
		require.NoError(t, err)
		counts := map[string]float64{}
		for _, family := range families {
			counts[family.GetName()] = family.Metric[0].GetCounter().GetValue()
		}
		require.EqualValues(t, 4, counts["tyto_coherence_delivered_bodies_total"])
		require.Subset(t, counts, map[string]float64{"tyto_extent_fetches_total": 0})
	})
}
