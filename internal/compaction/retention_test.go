package compaction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

var testRetention = extent.RetentionPolicy{Window: DefaultSnapshotWindow, EpochInterval: 10 * time.Minute}

func TestRetainedExtentIsDeletedWithoutAPassOnceItsDisksFill(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.writeExtent("key", 4, 1)
		f.tuneConfig = func(config *Config) { config.Retention = testRetention }
		f.startCompaction()
		time.Sleep(5 * testInterval)
		require.NotNil(t, f.extents.GetRow(id).Retention)

		f.setAvailableBytes(testDiskSize / 10)
		time.Sleep(testInterval / 2) // A second wait for downloads would take a whole interval.
		require.False(t, f.hasRow(id))
		f.requireContent()
	})
}

// A restore with newer journals has such a row, for which the status reports a loss.
func TestDeadExtentWithoutAnIntactCopyIsNotRetained(t *testing.T) {
	t.Parallel()
	for name, loseCopies := range map[string]func(*fixture, *extent.Row){
		"absent files": func(f *fixture, row *extent.Row) {
			for _, disk := range row.Disks {
				f.extents.TruncateReplica(disk, extent.ID(row.Id), 0)
			}
			row.IncompleteDisks = row.Disks
		},
		"failed disks": func(f *fixture, row *extent.Row) {
			f.extents.SetDiskState(topology.DiskState_DISK_STATE_FAILED, row.Disks...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runInCluster(t, func(t *testing.T, f *fixture) {
				row, node := f.extents.GetRow(f.writeExtent("key", 1, 0)), f.extents.Nodes[0]
				row.Retention = testRetention.NewRetention(node.View.Snapshot(), node.Clock.Wall())
				row.ReferenceEnd = new(uint64)
				loseCopies(f, row)
				require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), extent.ID(row.Id), func(*extent.Row) (*extent.Row, error) { return row, nil }))
				f.startCompaction()
				f.extents.WaitUntil(waitTimeout, func() bool { return !f.hasRow(extent.ID(row.Id)) })
			})
		})
	}
}
