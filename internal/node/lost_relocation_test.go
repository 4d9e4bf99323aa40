// The test takes about 50 s under the race detector.
//go:build !race

package node

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/store"
)

// The journals have the move of "kept". The data disks are from before it, and every copy of the frame before its source is damaged.
func TestRestoreKeepsAMovedObjectWhoseSourceFollowsADamagedFrame(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		expected := strings.Repeat("x", 20_000)
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("a1", "bucket", "replaced", strings.Repeat("y", 60_000)))
		require.NoError(t, cluster.putObject("a1", "bucket", "kept", expected))
		require.NoError(t, cluster.scrubAllNodes()) // Closes the extent.
		cluster.waitUntilHealthy()
		sources := slices.Collect(maps.Keys(cluster.countReplicasByExtent()))
		require.Len(t, sources, 1)
		var backups []Config
		for _, name := range nineNodes {
			backups = append(backups, cloneDisks(cluster.configs[name]))
		}
		require.NoError(t, cluster.putObject("a1", "bucket", "replaced", ""))
		cluster.waitUntilReclaimed(sources[0])

		damagedCount := 0
		for index, config := range cluster.stopNodes(nineNodes) {
			backups[index].JournalDisk = config.JournalDisk
			for _, device := range backups[index].Disks {
				if device.FlipBits(device.Join(store.DirectoryName, sources[0].String()), 1000) == nil {
					damagedCount++
				}
			}
		}
		require.Equal(t, 5, damagedCount)
		cluster.startNodes(backups)
		cluster.waitUntil(cluster.nodes["c3"].CheckReady)
		cluster.waitUntil(func() error {
			if cluster.getContentOrError("c3", "bucket", "kept") != expected {
				return errors.New("the moved object is unreadable")
			}
			return nil
		})
	})
}
