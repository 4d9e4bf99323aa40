package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

// Compaction sends a batch in pieces, so the crash of its node can leave a part of the first batch on every write disk.
func TestTornFirstBatchOfARelocationGetsNoCopiesAndIsDeletedAfterItsRow(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		source := f.writeClosed(1 << 20)
		var frames []*extent.Frame
		require.NoError(t, f.gateway.Client.ScanFrames(t.Context(), f.GetRow(source.GetExtent()), func(frame *extent.Frame) error {
			frames = append(frames, frame)
			return nil
		}))
		for _, node := range f.Nodes {
			for _, device := range node.Disks {
				device.SetDelay(time.Second)
			}
		}
		relocator := f.gateway.Writer
		go func() { _, _ = relocator.Relocate(t.Context(), frames) }()
		time.Sleep(500 * time.Millisecond)
		f.Table.IsUnavailable.Store(true) // Otherwise the writer closes the extent while its transport stops.
		f.kill(f.gateway)
		f.Table.IsUnavailable.Store(false)
		time.Sleep(3 * time.Second)
		for _, node := range f.Nodes {
			for _, device := range node.Disks {
				device.ClearFaults()
			}
		}
		f.restart(f.gateway)
		f.advance(2 * passInterval)

		rows := slices.DeleteFunc(f.Table.ListRows(), func(row *extent.Row) bool {
			return row.Id == uint64(source.GetExtent()) || len(f.listDisksWithFile(extent.ID(row.Id))) == 0
		})
		require.Len(t, rows, 1)
		id := extent.ID(rows[0].Id)
		require.ElementsMatch(t, rows[0].WriteDisks, f.listDisksWithFile(id))
		require.Equal(t, extent.State_STATE_SEALED, rows[0].State)
		require.Zero(t, rows[0].Length)
		require.Zero(t, f.getSummary().UnderReplicatedBytes)

		f.replaceRow(id, nil) // Compaction does this when the epoch has ended.
		f.advance(passInterval + time.Second)
		require.Empty(t, f.listDisksWithFile(id))
	})
}
