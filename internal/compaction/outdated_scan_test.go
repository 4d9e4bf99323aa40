package compaction

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

// The row has the result of a reference scan in a history that an operator has since abandoned.
func TestLiveFrameIsMovedAlthoughAnEarlierScanFoundNoReference(t *testing.T) {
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
