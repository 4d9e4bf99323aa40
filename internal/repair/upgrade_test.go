package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestScanAfterAnOldRebuildWaitsUntilNoNodeHasProtocolVersion1(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, _, _ := f.describe(f.writeClosed(5000))
		service := f.newIdleLeader(f.leader)
		row := f.GetRow(id)
		row.State = extent.State_STATE_SEALED
		f.replaceRow(id, row)
		f.raiseGeneration(journal.RebuildGenerationStep)
		for _, version := range []uint32{1, 2} {
			f.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Nodes[0].ProtocolVersion = version })
			summary := service.coordinator.scanShards(t.Context()).summaries[testShardID]
			require.Equal(t, version == 2, summary.HasUncheckedRebuild, "version %d", version)
			require.EqualValues(t, version-1, summary.UnsealedCount)
			row, err := service.getRow(t.Context(), id)
			require.NoError(t, err)
			require.Equal(t, version == 2, row.NeedsReferenceScan, "version %d", version)
		}
	})
}

func TestScanForALostUnexaminedDiskIsNoProblemWhileANodeHasProtocolVersion1(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		const removedDisk = 1000
		id, _, _ := f.describe(f.writeClosed(5000))
		service, row := f.newIdleLeader(f.leader), f.GetRow(id)
		f.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.LastDiskId = removedDisk })
		row.State, row.UnexaminedDisks = extent.State_STATE_SEALED, []topology.DiskID{removedDisk}
		row.WriterNode = 100 // Not in the map, so the writer is dead.
		f.raiseGeneration(1)
		for _, test := range []struct {
			version            uint32
			needsReferenceScan bool
			expectedCount      int
		}{{1, false, 0}, {1, true, 1}, {2, false, 1}} {
			row.NeedsReferenceScan = test.needsReferenceScan
			f.replaceRow(id, row)
			f.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Nodes[0].ProtocolVersion = test.version })
			require.EqualValues(t, test.expectedCount, service.coordinator.scanShards(t.Context()).summaries[testShardID].UnsealedCount, "%+v", test)
		}
	})
}
