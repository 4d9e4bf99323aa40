package compaction

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

// The row has the result of a reference scan in a history that an operator has since abandoned.
func TestLiveFrameIsMovedAlthoughAnEarlierScanFoundNoReference(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.putObject("kept", 100)
		for index := range 4 {
			require.Equal(t, id, f.putObject(fmt.Sprint("deleted", index), 5000))
			f.deleteObject(fmt.Sprint("deleted", index))
		}
		f.waitUntilClosed(id)
		require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
			row.ReferenceEnd = new(uint64)
			return row, nil
		}))
		f.startCompaction()
		f.waitUntilReclaimed(id)
		f.requireContent()
	})
}

func TestEvacuationBeforeARebuildDoesNotJustifyADeletion(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.putObject("key", 100)
		f.waitUntilClosed(id)
		service, result := f.newReclaimer(), make(chan error, 1)
		waitForPause, resume := f.pauseAt("after move")
		next := candidate{row: f.extents.GetRow(id)}
		go func() { result <- service.reclaimExtent(next, func() {}) }()
		waitForPause()
		f.extents.UpdateMap(func(snapshot *topology.Snapshot) {
			snapshot.Shards = []*topology.Shard{{Id: 1, Generation: journal.RebuildGenerationStep + 1}}
		})
		resume()
		require.ErrorIs(t, <-result, errShardRebuilt)
		require.True(t, f.hasRow(id))
		require.NoError(t, service.reclaimExtent(next, func() {}))
		require.False(t, f.hasRow(id))
	})
}

func TestReferenceScanBeforeARebuildDoesNotJustifyADeletion(t *testing.T) {
	t.Parallel()
	for _, incompleteCount := range []int{0, 5} {
		runInCluster(t, func(t *testing.T, f *fixture) {
			id := f.putObject("key", 5000)
			f.waitUntilClosed(id)
			for _, disk := range f.extents.GetRow(id).Disks {
				require.NoError(t, f.extents.GetDisk(disk).FlipBits(f.extents.GetPath(disk, id), 20))
			}
			require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
				row.ReferenceEnd, row.IncompleteDisks = new(uint64), row.Disks[:incompleteCount]
				return row, nil
			}))
			f.extents.UpdateMap(func(snapshot *topology.Snapshot) {
				snapshot.Shards = []*topology.Shard{{Id: 1, Generation: journal.RebuildGenerationStep + 1}}
			})
			require.ErrorIs(t, f.newReclaimer().reclaimExtent(candidate{row: f.extents.GetRow(id)}, func() {}), errOutdatedScan)
			require.True(t, f.hasRow(id))
			require.Equal(t, 5, f.countReplicas(id))
		})
	}
}
