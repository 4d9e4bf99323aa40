// The test takes about 60 s under the race detector.
//go:build !race

package node

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// Four disks of the committed copy stall during the orphan check of the duplicate, whose payload is damaged.
func TestHedgedDuplicateIsNotRestoredWhileTheCommittedCopyStalls(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		devices := make(map[topology.DiskID]*disk.Disk)
		for _, running := range cluster.nodes {
			maps.Copy(devices, running.services.Load().extentStore.ListDisks())
		}
		table := cluster.nodes["c3"].services.Load().metadataClient
		getOtherRow := func(excluded extent.ID) *extent.Row {
			counts := cluster.countReplicasByExtent()
			delete(counts, excluded)
			require.Len(t, counts, 1)
			row, err := table.GetExtent(t.Context(), slices.Collect(maps.Keys(counts))[0])
			require.NoError(t, err)
			return row
		}
		expected := strings.Repeat("x", 20_000)
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("a1", "bucket", "key", expected))
		duplicate := getOtherRow(0)
		id, slowDisk := extent.ID(duplicate.Id), devices[duplicate.WriteDisks[0]]
		slowDisk.Stall()
		require.NoError(t, cluster.putObject("a1", "bucket", "key", expected))
		slowDisk.Resume()
		committed := getOtherRow(id)
		lacksRow := func() error {
			if _, err := table.GetExtent(t.Context(), id); !errors.Is(err, extent.ErrNotFound) {
				return errors.Join(errors.New("the extent of the duplicate has a row"), err)
			}
			return nil
		}
		cluster.waitUntil(lacksRow)
		for _, diskID := range duplicate.WriteDisks {
			require.NoError(t, devices[diskID].FlipBits(devices[diskID].Join("extents", id.String()), 30_000))
		}

		for _, diskID := range committed.Disks[1:] {
			devices[diskID].Stall()
			defer devices[diskID].Resume()
		}
		for range 27 { // Includes the first orphan check, and ends before a stall fails a disk.
			time.Sleep(time.Second)
			require.NoError(t, lacksRow())
		}
		for _, diskID := range committed.Disks[1:] {
			devices[diskID].Resume()
		}
		require.Positive(t, cluster.countReplicasByExtent()[id], "a timeout does not justify a deletion either")
		cluster.waitUntilReclaimed(id)
		require.Equal(t, expected, cluster.getContentOrError("c3", "bucket", "key"))
	})
}
