package compaction

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestReplicasAreKeptUnlessTheCommittedMapExcludesARebuild(t *testing.T) {
	t.Parallel()
	for expected, readError := range map[error]error{errShardRebuilt: nil, extent.ErrUnavailable: extent.ErrUnavailable} {
		runInCluster(t, func(t *testing.T, f *fixture) {
			id := f.putObject("key", 100)
			f.waitUntilClosed(id)
			service := f.newReclaimer()
			service.config.ReadCommittedMap = func(context.Context) (*topology.Map, error) {
				require.False(t, f.hasRow(id), "a rebuild can follow a read that precedes the deletion of the row")
				return &topology.Map{Shards: []*topology.Shard{{Id: 1, Generation: journal.RebuildGenerationStep + 1}}}, readError
			}
			require.ErrorIs(t, service.reclaimExtent(candidate{row: f.extents.GetRow(id)}, func() {}), expected)
			require.Equal(t, extent.Replicated.CopyCount, f.countReplicas(id))
		})
	}
}

func TestMovedFrameIsCopiedAgainOnlyIfItsDestinationLacksTwoCopies(t *testing.T) {
	t.Parallel()
	for _, copyCount := range []int{0, 1, 2, 5} {
		t.Run(fmt.Sprint(copyCount), func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				getCurrentExtent := func() extent.ID {
					object, err := f.gateway.GetObject(t.Context(), bucketName, "key")
					require.NoError(t, err)
					return extent.ID(object.Parts[0].Segments[0].ExtentId)
				}
				source, service := f.putObject("key", 5000), f.newReclaimer()
				f.waitUntilClosed(source)
				require.NoError(t, service.evacuateExtent(t.Context(), f.extents.GetRow(source)))
				destination := getCurrentExtent()
				f.waitUntilClosed(destination)
				for _, disk := range f.extents.GetRow(destination).Disks[copyCount:] {
					require.NoError(t, f.extents.GetDisk(disk).FS().Remove(f.extents.GetPath(disk, destination)))
				}
				require.NoError(t, service.reclaimExtent(candidate{row: f.extents.GetRow(source)}, func() {}))
				require.Zero(t, f.countReplicas(source))
				require.Equal(t, copyCount >= 2, getCurrentExtent() == destination)
				f.requireContent()
			})
		})
	}
}

// moveToLostCopy makes the record of key reference an extent that has no row and no replica, in place of source.
func (f *fixture) moveToLostCopy(source extent.ID, key string) {
	node, row := f.extents.Nodes[0], f.extents.GetRow(source)
	require.NoError(f.t, extent.NewClient(node.Transport, node.View).ScanFrames(f.t.Context(), row, func(frame *extent.Frame) error {
		if frame.Owner.Key != key {
			return nil
		}
		lostCopy := &extent.Segment{ExtentId: uint64(source) + 1000, Length: frame.Length}
		return f.records.MoveFrames(f.t.Context(), source, []*extent.Frame{frame}, []*extent.Segment{lostCopy})
	}))
	object, err := f.gateway.GetObject(f.t.Context(), bucketName, key)
	require.NoError(f.t, err)
	require.Equal(f.t, uint64(source)+1000, object.Parts[0].Segments[0].ExtentId)
}

func TestSourceOfALostMoveIsEvacuatedWhileMostlyLive(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		source := f.putObject("moved", 5000)
		require.Equal(t, source, f.putObject("kept", 50_000))
		f.waitUntilClosed(source)
		other := f.putObject("other", 5000)
		f.waitUntilClosed(other)
		f.moveToLostCopy(source, "moved")
		f.startCompaction()
		f.waitUntilReclaimed(source)
		f.requireContent()
		require.True(t, f.hasRow(other))
	})
}

func TestExtentThatMayGrowIsEvacuatedOnlyForALostMoveAndIsKept(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		source, service := f.putObject("moved", 5000), f.newReclaimer()
		f.waitUntilClosed(source)
		f.moveToLostCopy(source, "moved")
		row := f.extents.GetRow(source)
		service.garbage.searchDeadline = time.Now().Add(time.Hour)
		examineRow := func(expectedUnmeasured extent.ID) *candidate {
			t.Helper()
			next := f.findCandidate(service, row)
			id, _ := service.garbage.chooseUnmeasuredExtent()
			require.Equal(t, expectedUnmeasured, id)
			return next
		}
		measureRow := func() *candidate {
			t.Helper()
			require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), source, func(*extent.Row) (*extent.Row, error) { return row.CloneVT(), nil }))
			require.Nil(t, examineRow(source))
			deadShare, _, err := service.measureDeadShare(source)
			require.NoError(t, err)
			service.garbage.recordMeasurement(source, 0, deadShare)
			return examineRow(0)
		}
		row.State, row.UnexaminedDisks = extent.State_STATE_SEALED, row.Disks[:1]
		require.Nil(t, examineRow(0), "no reference scan has fenced the extent")
		row.ReferenceEnd = new(row.Length)
		require.NotNil(t, measureRow(), "an unexamined disk can return")

		clear(service.garbage.entries)
		row.UnexaminedDisks, row.ReferenceEnd, row.IncompleteDisks = nil, new(2*row.Length), row.Disks
		next := measureRow()
		require.NotNil(t, next, "the tail is lost, and no replica is complete")
		require.NoError(t, service.reclaimExtent(*next, func() {}))
		f.requireContent()
		require.True(t, f.hasRow(source))
		require.Equal(t, extent.Replicated.CopyCount, f.countReplicas(source))

		require.Nil(t, measureRow(), "the move is no longer lost")
		row.Length += extent.Alignment
		require.Nil(t, examineRow(source), "a longer extent is measured again")
	})
}

func TestUnmeasuredExtentsHavePriorityOnlyWhileBytesAreUnreadable(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		services := f.newServices()
		// The table is of a node that leads no extent shard, and runs no pass.
		index := slices.IndexFunc(services, func(service *Service) bool { return len(metadata.GetLedExtentShards(service.config.GetStore())) == 0 })
		table := &services[index].garbage
		services = slices.Delete(services, index, index+1)
		requireChoice := func(expected extent.ID) {
			t.Helper()
			for _, service := range services {
				service.runPass()
				service.requestSearch()
			}
			time.Sleep(testInterval)
			id, _ := table.chooseUnmeasuredExtent()
			require.Equal(t, expected, id)
		}
		table.recordEstimate(1, 0)
		table.recordEstimate(2, 0.1)
		table.dropEntriesBefore(time.Now())
		table.recordEstimate(3, 0.2)
		requireChoice(0)
		lostRow := &extent.Row{FormatVersion: extent.RowFormatVersion, Id: 4, State: extent.State_STATE_SEALED, ReferenceEnd: new(uint64(100))}
		require.NoError(t, f.extents.Table.CreateExtent(t.Context(), lostRow))
		requireChoice(2)
		table.recordMeasurement(2, 0.1, 0.1)
		requireChoice(1)
		table.recordFailure(1, 2*testInterval)
		requireChoice(3)
		table.recordMeasurement(3, 0.2, 0.2)
		requireChoice(1)
		require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), 4, func(*extent.Row) (*extent.Row, error) { return nil, nil }))
		time.Sleep(searchIntervals * testInterval)
		requireChoice(0)
	})
}

// No extent is below the threshold, so no routine measurement can alternate with those of the search.
func TestSearchMeasuresEveryExtentWithoutRoutineMeasurements(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		service := f.newReclaimer()
		service.garbage.searchDeadline = time.Now().Add(time.Hour)
		source := f.putObject("moved", 5000)
		f.waitUntilClosed(source)
		other := f.putObject("other", 5000)
		f.waitUntilClosed(other)
		f.moveToLostCopy(source, "moved")
		service.garbage.recordEstimate(other, 1) // The higher estimate is measured first.
		service.garbage.recordEstimate(source, minDeadShare)
		service.workers.Go(service.measureContinuously)
		f.extents.WaitUntil(waitTimeout, func() bool { return service.garbage.hasLostMove(source) })
	})
}

// writeScannedSourceOfALostMove returns an extent with the only copy of a frame, in which a reference scan has found
// no segment. incompleteCount of its replicas are listed as incomplete.
func (f *fixture) writeScannedSourceOfALostMove(incompleteCount int) *extent.Row {
	source := f.putObject("moved", 5000)
	f.waitUntilClosed(source)
	f.moveToLostCopy(source, "moved")
	require.NoError(f.t, f.extents.Table.UpdateExtent(f.t.Context(), source, func(row *extent.Row) (*extent.Row, error) {
		row.NeedsReferenceScan, row.IncompleteDisks = true, row.Disks[:incompleteCount]
		return row, nil
	}))
	f.runRequestedReferenceScan(source)
	row := f.extents.GetRow(source)
	require.True(f.t, row.IsUnreferenced())
	return row
}

func TestSourceOfALostMoveIsEvacuatedWithoutACompleteReplica(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		row := f.writeScannedSourceOfALostMove(5)
		require.NoError(t, f.newReclaimer().reclaimExtent(candidate{row: row}, func() {}))
		require.Zero(t, f.countReplicas(extent.ID(row.Id)))
		f.requireContent()
	})
}

// The reachable replicas are empty, and the others return between the evacuation and the deletion.
func TestReplicasThatAnEvacuationCouldNotReadAreLeftToTheOrphanCheck(t *testing.T) {
	t.Parallel()
	for _, reachableCount := range []int{0, 2} {
		t.Run(fmt.Sprint(reachableCount), func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				row := f.writeScannedSourceOfALostMove(reachableCount)
				id, unreachable := extent.ID(row.Id), row.Disks[reachableCount:]
				for _, disk := range row.Disks[:reachableCount] {
					f.extents.TruncateReplica(disk, id, 0)
				}
				f.extents.SetDiskState(topology.DiskState_DISK_STATE_FAILED, unreachable...)
				require.NoError(t, f.newReclaimer().reclaimExtent(candidate{row: row}, func() {
					f.extents.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, unreachable...)
				}))
				require.False(t, f.hasRow(id))
				for _, disk := range unreachable {
					require.Len(t, f.extents.ReadReplica(disk, id), int(row.Length))
				}
			})
		})
	}
}

func TestSourceOfALostMoveIsKeptIfItsOwnerIsDamagedEverywhere(t *testing.T) {
	t.Parallel()
	for name, unitOffset := range map[string]int64{"header": 20, "key": 5054} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(_ *testing.T, f *fixture) {
				row := f.writeScannedSourceOfALostMove(5)
				for _, disk := range row.Disks {
					require.NoError(f.t, f.extents.GetDisk(disk).FlipBits(f.extents.GetPath(disk, extent.ID(row.Id)), unitOffset))
				}
				service := f.newReclaimer()
				for _, state := range []references.LossState{references.LossUnchecked, references.LossPossible} {
					f.lossState.Store(state)
					require.ErrorContains(f.t, service.reclaimExtent(candidate{row: row}, func() {}), references.ErrRetained.Error())
					require.Equal(f.t, 5, f.countReplicas(extent.ID(row.Id)))
				}
			})
		})
	}
}

func TestMovedFrameIsUndecidedWhileItsDestinationStallsAndLiveOnceThatHasFailed(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		source, service := f.putObject("key", 5000), f.newReclaimer()
		f.waitUntilClosed(source)
		row := f.extents.GetRow(source)
		var frames []*extent.Frame
		require.NoError(t, service.extents.ScanFrames(t.Context(), row, func(frame *extent.Frame) error {
			frames = append(frames, frame)
			return nil
		}))
		require.NoError(t, service.evacuateFrames(t.Context(), &extent.Row{Id: uint64(source)}, frames))
		_, err := f.records.FindLiveFrames(t.Context(), source, frames)
		require.NoError(t, err)
		destination := extent.ID(frames[0].Relocation.ExtentId)
		f.waitUntilClosed(destination)
		stalled := f.extents.GetRow(destination).Disks[1:]
		for _, disk := range stalled {
			f.extents.GetDisk(disk).Stall()
			defer f.extents.GetDisk(disk).Resume()
		}
		_, err = service.fenceAndListLiveFrames(t.Context(), source, frames)
		require.ErrorIs(t, err, extent.ErrUnavailable)

		f.extents.SetDiskState(topology.DiskState_DISK_STATE_FAILED, stalled...)
		liveFrames, err := service.fenceAndListLiveFrames(t.Context(), source, frames)
		require.NoError(t, err)
		require.Len(t, liveFrames, 1)
	})
}

// The complete replicas are unreachable during the first measurement, and the others are empty.
func TestLostMoveIsFoundAfterAMeasurementOfTruncatedReplicas(t *testing.T) {
	t.Parallel()
	for _, reachableCount := range []int{0, 2} {
		t.Run(fmt.Sprint(reachableCount), func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				row := f.writeScannedSourceOfALostMove(reachableCount)
				id, unreachable := extent.ID(row.Id), row.Disks[reachableCount:]
				require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
					row.ReferenceEnd = new(2 * row.Length) // A lost tail makes mayGrow true.
					return row, nil
				}))
				for _, disk := range row.Disks[:reachableCount] {
					f.extents.TruncateReplica(disk, id, 0)
				}
				f.extents.SetDiskState(topology.DiskState_DISK_STATE_FAILED, unreachable...)
				f.startCompaction()
				time.Sleep(5 * testInterval)
				f.extents.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, unreachable...)
				time.Sleep(15 * testInterval)
				f.requireContent()
			})
		})
	}
}

// A seal lists all replicas but one as incomplete until repair has verified them.
func TestMovedFrameIsUndecidedWhileItsDestinationAwaitsVerification(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		completeCount, fullLengthCount, expectedLiveCount int
		expectedError                                     error
	}{
		"after a seal":             {1, 4, 0, extent.ErrUnavailable},
		"after one verification":   {2, 4, 0, nil},
		"other replicas truncated": {1, 1, 1, nil},
		"damaged in every replica": {0, 5, 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				source, service := f.putObject("key", 5000), f.newReclaimer()
				f.waitUntilClosed(source)
				var frames []*extent.Frame
				require.NoError(t, service.extents.ScanFrames(t.Context(), f.extents.GetRow(source), func(frame *extent.Frame) error {
					frames = append(frames, frame)
					return nil
				}))
				require.NoError(t, service.evacuateFrames(t.Context(), &extent.Row{Id: uint64(source)}, frames))
				_, err := f.records.FindLiveFrames(t.Context(), source, frames)
				require.NoError(t, err)
				destination := extent.ID(frames[0].Relocation.ExtentId)
				f.waitUntilClosed(destination)
				for _, disk := range f.extents.GetRow(destination).Disks[test.fullLengthCount:] {
					f.extents.TruncateReplica(disk, destination, 0)
				}
				require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), destination, func(row *extent.Row) (*extent.Row, error) {
					row.IncompleteDisks = row.Disks[test.completeCount:]
					return row, nil
				}))
				liveFrames, err := service.fenceAndListLiveFrames(t.Context(), source, frames)
				require.ErrorIs(t, err, test.expectedError)
				require.Len(t, liveFrames, test.expectedLiveCount)
			})
		})
	}
}
