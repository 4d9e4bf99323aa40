package node

import (
	"context"
	"testing"
	"time"

	"github.com/tyto-store/tyto/internal/disk"
)

func TestMovedStoresKeepTheirMarkers(t *testing.T) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		for _, name := range nineNodes {
			config := cluster.newConfig(name)
			config.JournalDisk = nil
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		for _, name := range nineNodes {
			cluster.nodes[name].Close()
		}
		// Without markers, two zones cannot recover.
		for _, name := range nineNodes[:6] {
			config := cluster.configs[name]
			config.JournalDisk = disk.NewMemory()
			cluster.startNode(cloneDisks(config))
		}
		cluster.waitUntil(func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			objects, err := cluster.nodes["a1"].GetObjects()
			if err == nil {
				_, err = objects.ListBuckets(ctx)
			}
			return err
		})
	})
}
