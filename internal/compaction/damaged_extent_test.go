package compaction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

// writeDamagedExtent returns a closed extent of five objects. The last, "damaged", is passed to damage, and
// every replica is then marked as incomplete, as by scrub.
func (f *fixture) writeDamagedExtent(damage func(row *extent.Row, frameOffset int64)) extent.ID {
	for _, key := range []string{"a", "b", "c", "d"} {
		f.putObject(key, 5000)
	}
	write := f.writeBytes("damaged", 5000)
	require.NoError(f.t, f.commitWrite(write))
	delete(f.expected, write.key)
	f.waitUntilClosed(write.getExtent())
	damage(f.extents.GetRow(write.getExtent()), int64(write.part.Segments[0].Offset))
	require.NoError(f.t, f.extents.Table.UpdateExtent(f.t.Context(), write.getExtent(), func(row *extent.Row) (*extent.Row, error) {
		row.IncompleteDisks = row.Disks
		return row, nil
	}))
	return write.getExtent()
}

// runRequestedReferenceScan does what repair does for a row that needs a reference scan.
func (f *fixture) runRequestedReferenceScan(id extent.ID) {
	if row, _ := f.extents.Table.GetExtent(f.t.Context(), id); !row.GetNeedsReferenceScan() {
		return
	}
	var referenceEnd uint64
	for isFirst, key := true, []byte(nil); isFirst || len(key) > 0; isFirst = false {
		ends, resumeKey, err := f.records.FenceAndFindReferences(f.t.Context(), []extent.ID{id}, key)
		require.NoError(f.t, err)
		referenceEnd, key = max(referenceEnd, ends[0]), resumeKey
	}
	require.NoError(f.t, f.extents.Table.UpdateExtent(f.t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
		row.NeedsReferenceScan, row.ReferenceEnd = false, &referenceEnd
		return row, nil
	}))
}

func TestExtentWithALostUnitIsReclaimedOnlyAfterItsObjectIsDeleted(t *testing.T) {
	t.Parallel()
	const truncation = -1
	for name, unitOffset := range map[string]int64{"header": 20, "block": 1000, "key": 5054, "batch": truncation} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				id := f.writeDamagedExtent(func(row *extent.Row, frameOffset int64) {
					for _, disk := range row.Disks {
						if unitOffset == truncation {
							f.extents.TruncateReplica(disk, extent.ID(row.Id), frameOffset)
						} else {
							require.NoError(t, f.extents.GetDisk(disk).FlipBits(f.extents.GetPath(disk, extent.ID(row.Id)), frameOffset+unitOffset))
						}
					}
				})
				f.startCompaction()
				for range 15 {
					time.Sleep(testInterval)
					f.runRequestedReferenceScan(id)
				}
				require.Equal(t, 5, f.countReplicas(id))

				f.deleteObject("damaged")
				f.extents.WaitUntil(waitTimeout, func() bool {
					f.runRequestedReferenceScan(id)
					return !f.hasRow(id) && f.countReplicas(id) == 0
				})
				f.requireContent()
			})
		})
	}
}

func TestDeadExtentWithALostHeaderIsReclaimedBeforeAScrubHasFoundTheDamage(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.putObject("key", 5000)
		f.waitUntilClosed(id)
		for _, disk := range f.extents.GetRow(id).Disks {
			require.NoError(t, f.extents.GetDisk(disk).FlipBits(f.extents.GetPath(disk, id), 20))
		}
		f.deleteObject("key")
		service := f.newReclaimer()
		require.ErrorContains(t, service.reclaimExtent(candidate{row: f.extents.GetRow(id)}, func() {}), "needs a scan of all records")
		f.runRequestedReferenceScan(id)
		require.NoError(t, service.reclaimExtent(candidate{row: f.extents.GetRow(id)}, func() {}))
		require.False(t, f.hasRow(id))
	})
}
