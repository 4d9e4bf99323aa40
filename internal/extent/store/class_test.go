package store_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
)

func TestSmallWritesPassLargeOnesOnSaturatedDisks(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		gateway.StartWriter(writer.Config{})
		for _, node := range cluster.Nodes {
			for _, device := range node.Disks {
				device.SetRate(20e6) // A segment takes 210 ms.
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		var group sync.WaitGroup
		defer group.Wait()
		for _, node := range cluster.Nodes[1:4] {
			node.StartWriter(writer.Config{})
			group.Go(func() {
				for ctx.Err() == nil {
					node.Write(4 << 20)
				}
			})
		}
		warmUpEnd := time.Now().Add(time.Second)
		var latencies []time.Duration
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			startedAt := time.Now()
			if gateway.Write(100); startedAt.After(warmUpEnd) {
				latencies = append(latencies, time.Since(startedAt))
			}
		}
		slices.Sort(latencies)
		require.Less(t, latencies[len(latencies)/2], 30*time.Millisecond)
	})
}
