package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/repair/scrub"
	"github.com/tyto-store/tyto/internal/topology"
)

// replaceRow deletes the row if row is nil.
func (f *fixture) replaceRow(id extent.ID, row *extent.Row) {
	require.NoError(f.t, f.Table.UpdateExtent(f.t.Context(), id, func(*extent.Row) (*extent.Row, error) { return row.CloneVT(), nil }))
}

// writeReferencedSecondBatch returns the only referenced object of a closed extent, at offset 8192.
func (f *fixture) writeReferencedSecondBatch() *extenttest.Object {
	f.gateway.Write(5000)
	object := f.writeClosed(5000)
	f.committedOffsets.Store(object.Segments[0].Offset, nil)
	return object
}

func (f *fixture) listDisksWithFile(id extent.ID) []topology.DiskID {
	return topology.FilterDisks(f.services[f.leader].editor.ListWorkingDisks(), func(disk topology.DiskID) bool { return f.ReadReplica(disk, id) != nil })
}

func (f *fixture) deleteRowAndFiles(id extent.ID, disks []topology.DiskID) {
	f.replaceRow(id, nil)
	for _, disk := range disks {
		require.NoError(f.t, f.GetDisk(disk).FS().Remove(f.GetPath(disk, id)))
	}
}

// getSiblingDisk returns the other disk of the same node.
func getSiblingDisk(disk topology.DiskID) topology.DiskID { return ((disk - 1) ^ 1) + 1 }

func (f *fixture) moveFilesToSiblingDisks(id extent.ID, disks []topology.DiskID) {
	for _, disk := range disks {
		require.NoError(f.t, f.GetDisk(getSiblingDisk(disk)).WriteFileAtomic(f.GetPath(getSiblingDisk(disk), id), f.ReadReplica(disk, id)))
		require.NoError(f.t, f.GetDisk(disk).FS().Remove(f.GetPath(disk, id)))
	}
}

func TestReferencedBytesSurviveALostOrRevertedRow(t *testing.T) {
	t.Parallel()
	reversions := map[string]func(*extent.Row) *extent.Row{
		"missing":     func(*extent.Row) *extent.Row { return nil },
		"older disks": func(row *extent.Row) *extent.Row { return row },
		"older length": func(row *extent.Row) *extent.Row {
			row.State, row.Length = extent.State_STATE_SEALED, 8192
			return row
		},
		"empty": func(row *extent.Row) *extent.Row {
			row.State, row.Length = extent.State_STATE_SEALED, 0
			return row
		},
		"open": func(row *extent.Row) *extent.Row {
			row.State, row.Stopped, row.Length, row.WriterIncarnation = extent.State_STATE_OPEN, false, 0, 0
			return row
		},
	}
	for name, revert := range reversions {
		t.Run(name, func(t *testing.T) {
			for _, movedCount := range []int{0, 3, 5} {
				runFixture(t, func(_ *testing.T, f *fixture) {
					object := f.writeReferencedSecondBatch()
					id, disks, content := f.describe(object)
					f.moveFilesToSiblingDisks(id, disks[:movedCount])
					f.replaceRow(id, revert(f.GetRow(id)))
					f.advance(2*passInterval + 5*time.Second)
					f.waitUntilRepaired(time.Minute, id, content)
					f.WaitUntil(time.Minute, func() bool { return len(f.listDisksWithFile(id)) == extent.Replicated.CopyCount })
					f.leader.RequireReadable(object)
				})
			}
		})
	}
}

func TestOnlyCopyOfAnExtentWithoutARowIsReplicated(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeReferencedSecondBatch())
		f.deleteRowAndFiles(id, disks[1:])
		f.advance(passInterval + time.Second)
		f.waitUntilRepaired(5*time.Second, id, content)
	})
}

// Compaction has evacuated only the length of a reverted row.
func TestDeletionKeepsReferencedBytesBeyondTheEvacuatedLength(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, _, content := f.describe(f.writeReferencedSecondBatch())
		row := f.GetRow(id)
		row.Length = 8192
		f.replaceRow(id, nil)
		require.True(t, extent.HasStatus(f.gateway.Client.DeleteReplicas(t.Context(), row), extent.Status_STATUS_REFERENCED))
		f.advance(passInterval + time.Second)
		f.waitUntilRepaired(5*time.Second, id, content)
	})
}

func TestDropKeepsTheFileUnlessTheOtherListedCopiesExist(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeReferencedSecondBatch())
		f.stops[f.leader]()
		f.moveFilesToSiblingDisks(id, disks[:1])
		row, dropped := f.GetRow(id), getSiblingDisk(disks[0])
		row.Disks = append(row.Disks, dropped)
		f.replaceRow(id, row)
		require.NoError(t, f.services[f.leader].coordinator.dropReplica(t.Context(), f.GetRow(id), dropped))
		require.Equal(t, content, f.ReadReplica(dropped, id))
	})
}

func TestReplicaThatADeletionMissedIsFencedAndFreed(t *testing.T) {
	t.Parallel()
	damages := map[string]func(*fixture, topology.DiskID, extent.ID){
		"intact":    func(*fixture, topology.DiskID, extent.ID) {},
		"truncated": func(f *fixture, disk topology.DiskID, id extent.ID) { f.TruncateReplica(disk, id, 9000) },
		"corrupt payload": func(f *fixture, disk topology.DiskID, id extent.ID) {
			require.NoError(f.t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 8192+100))
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.gateway.Write(5000)
				id, disks, _ := f.describe(f.writeClosed(5000))
				row, owner := f.GetRow(id), f.GetOwner(disks[0])
				f.kill(owner)
				damage(f, disks[0], id)
				f.replaceRow(id, nil)
				require.Error(t, f.gateway.Client.DeleteReplicas(t.Context(), row))
				f.restart(owner)
				f.advance(passInterval + time.Second)
				require.Empty(t, f.listDisksWithFile(id))
				state, _ := f.committedOffsets.Load(uint64(0))
				require.Equal(t, errFencedFrame, state)
				require.False(t, slices.ContainsFunc(f.Table.ListRows(), func(other *extent.Row) bool { return other.Id == row.Id }))
			})
		})
	}
}

func TestUnreferencedTailDoesNotKeepAnEvacuatedReplica(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.gateway.Write(5000)
		row := f.GetRow(f.writeClosed(5000).GetExtent())
		row.Length = 8192
		f.replaceRow(extent.ID(row.Id), nil)
		require.Error(t, f.gateway.Client.DeleteReplicas(t.Context(), row))
		f.advance(passInterval + time.Second)
		require.Empty(t, f.listDisksWithFile(extent.ID(row.Id)))
		_, isChecked := f.committedOffsets.Load(uint64(0))
		require.False(t, isChecked, "the evacuated prefix is not read again")
	})
}

func TestReferencedFrameWithoutAnIntactHeaderOrARowIsKept(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object := f.writeReferencedSecondBatch()
		id, disks, _ := f.describe(object)
		f.replaceRow(id, nil)
		for _, disk := range disks {
			require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 8192+5))
		}
		f.advance(2*passInterval + time.Second)
		require.ElementsMatch(t, disks, f.listDisksWithFile(id))
		f.leader.RequireReadable(object)
	})
}

func TestRowOfAnExtentWithLargeFramesIsRestored(t *testing.T) {
	t.Parallel()
	runFixture(t, func(_ *testing.T, f *fixture) {
		object := f.writeClosed(3 * extent.MaxSegmentSize)
		last := object.Segments[len(object.Segments)-1]
		id := extent.ID(last.ExtentId)
		f.advance(time.Second)
		content := f.ReadReplica(last.Disks[0], id)
		f.committedOffsets.Store(last.Offset, nil)
		f.replaceRow(id, nil)
		f.advance(passInterval + time.Second)
		f.waitUntilRepaired(5*time.Second, id, content)
	})
}

func TestReplicaThatIsListedDuringItsCheckIsNoFailure(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeReferencedSecondBatch())
		f.stops[f.leader]()
		checkedRow, row, destination := f.GetRow(id).CloneVT(), f.GetRow(id).CloneVT(), getSiblingDisk(disks[0])
		require.NoError(t, f.GetDisk(destination).WriteFileAtomic(f.GetPath(destination, id), content))
		row.Disks = append(row.Disks, destination)
		f.replaceRow(id, row)
		report, checker := &scrub.Report{}, f.services[f.GetOwner(destination)].scrubber.NewOrphanChecker()
		require.NoError(t, checker.CheckReplica(t.Context(), checkedRow, extent.Replica{Disk: destination, Extent: id}, report))
		require.EqualValues(t, 1, report.SkippedCount)
		require.Equal(t, content, f.ReadReplica(destination, id))
	})
}

func TestOrphanWhoseDeletionIsSuspendedDoesNotFailAScrub(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeReferencedSecondBatch())
		orphanDisk := getSiblingDisk(disks[0])
		require.NoError(t, f.GetDisk(orphanDisk).WriteFileAtomic(f.GetPath(orphanDisk, id), content))
		for expectedOrphanCount, isSuspended := range []bool{true, false} {
			f.IsDeletionSuspended.Store(isSuspended)
			failureCount, orphanCount := f.scrubCluster()
			require.Zero(t, failureCount)
			require.EqualValues(t, expectedOrphanCount, orphanCount)
		}
	})
}

func TestFailedDeletionOfAnOrphanIsNotSkipped(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeReferencedSecondBatch())
		row, orphanDisk := f.GetRow(id), getSiblingDisk(disks[0])
		require.NoError(t, f.GetDisk(orphanDisk).WriteFileAtomic(f.GetPath(orphanDisk, id), content))
		// The store's lookup fails before the call's timeout, with the same status as a deferral.
		f.Table.FailsLookups.Store(true)
		report, checker := &scrub.Report{}, f.services[f.GetOwner(orphanDisk)].scrubber.NewOrphanChecker()
		err := checker.CheckReplica(t.Context(), row, extent.Replica{Disk: orphanDisk, Extent: id}, report)
		require.True(t, extent.HasStatus(err, extent.Status_STATUS_UNAVAILABLE), "error: %v", err)
		require.Zero(t, report.SkippedCount)
	})
}
