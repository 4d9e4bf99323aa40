package compaction

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

func (f *fixture) listUsedRows() []*extent.Row {
	return slices.DeleteFunc(f.extents.Table.ListRows(), func(row *extent.Row) bool { return row.Length == 0 })
}

// waitUntilEncoded waits for rowCount extents, all encoded and none of them in replaced. It drops their replicas, as repair would.
func (f *fixture) waitUntilEncoded(rowCount int, replaced ...extent.ID) []*extent.Row {
	f.t.Helper()
	f.extents.WaitUntil(waitTimeout, func() bool {
		return len(f.listUsedRows()) == rowCount && !slices.ContainsFunc(f.listUsedRows(), func(row *extent.Row) bool {
			return !row.IsEncoded() || slices.Contains(replaced, extent.ID(row.Id))
		})
	})
	f.dropEncodedReplicas()
	f.requireContent()
	return f.listUsedRows()
}

// dropEncodedReplicas does the part of repair.
func (f *fixture) dropEncodedReplicas() {
	for _, row := range f.listUsedRows() {
		if !row.IsEncoded() || len(row.Disks) == 0 {
			continue
		}
		require.NoError(f.t, f.extents.Table.UpdateExtent(f.t.Context(), extent.ID(row.Id), func(row *extent.Row) (*extent.Row, error) {
			row.Disks, row.IncompleteDisks = nil, nil
			return row, nil
		}))
		// A replica can end with a batch that another disk has refused.
		replicas := &extent.Row{Id: row.Id, Length: math.MaxInt64, Disks: row.Disks}
		require.NoError(f.t, f.extents.Nodes[0].Client.DeleteReplicas(f.t.Context(), replicas))
	}
}

func TestColdExtentsAreMergedEncodedAndCompacted(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.extents.EnableFeatures()
		f.tuneConfig = func(config *Config) { config.EncodeAfter, config.MinEncodedLength = 4*time.Second, 200<<10 }
		large := f.putObject("large", 300<<10)
		var small []extent.ID
		for index := range 20 {
			if small = append(small, f.putObject(fmt.Sprint("small", index), 5000)); index == 9 {
				f.extents.Nodes[0].Writer.RotateExtents()
				f.waitUntilClosed(small[9])
			}
		}
		f.extents.Nodes[0].Writer.RotateExtents()
		f.startCompaction()
		time.Sleep(2 * time.Second)
		require.Zero(t, f.extents.CountFragmentFiles())

		rows := f.waitUntilEncoded(2, small...)
		require.True(t, f.hasRow(large), "an extent without padding is not rewritten")
		merged := rows[slices.IndexFunc(rows, (*extent.Row).GetIsMerged)]
		require.Less(t, merged.Length, uint64(20*5000+4*extent.Alignment))
		require.False(t, merged.IsExpanded, "no frame came from an encoded extent")

		for index := range 6 {
			f.deleteObject(fmt.Sprint("small", index))
		}
		f.deleteObject("large")
		rows = f.waitUntilEncoded(1, large, extent.ID(merged.Id))
		f.extents.WaitUntil(waitTimeout, func() bool { return f.extents.CountFragmentFiles() == 15 })

		// Four disks remain in zone c, so its five fragments have no placement.
		f.extents.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Nodes[8].Draining = true })
		f.rewrittenID.Store(rows[0].Id)
		rows = f.waitUntilEncoded(1, extent.ID(rows[0].Id))
		require.Equal(t, 9, rows[0].Encoding.Set.GetFragmentCount())
	})
}

func TestPassesTakeTurnsToEstimateManyEncodedExtents(t *testing.T) {
	const extentCount, expectedPassCount = 10 * maxEncodedEstimates, 16
	var turns estimateTurns
	isEstimated := make(map[uint64]bool)
	for pass := range 1 + expectedPassCount {
		turns.beginPass()
		estimateCount := 0
		for id := range uint64(extentCount) {
			if turns.isDue(id) {
				estimateCount++
				isEstimated[id] = isEstimated[id] || pass > 0
			}
		}
		if pass == 0 {
			require.Less(t, estimateCount, extentCount/2)
		} else {
			require.LessOrEqual(t, estimateCount, maxEncodedEstimates, "pass %d", pass)
		}
	}
	for id := range uint64(extentCount) {
		require.True(t, isEstimated[id], "extent %d", id)
	}
}

func TestNothingIsEncodedOrMergedWithoutEncodeAfter(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.extents.EnableFeatures()
		id := f.putObject("key", 5000)
		f.waitUntilClosed(id)
		expected := f.extents.GetRow(id)
		f.startCompaction()
		time.Sleep(4 * testInterval)
		require.True(t, expected.EqualVT(f.extents.GetRow(id)))
		require.Len(t, f.listUsedRows(), 1)
	})
}
