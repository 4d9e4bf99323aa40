package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

// writeFiveCopies leaves an open extent of 16 KiB in two batches.
func (f *fixture) writeFiveCopies() (last *extenttest.Object, id extent.ID, disks []topology.DiskID, content []byte) {
	f.gateway.Write(5000)
	last = f.gateway.Write(5000)
	id, disks, content = f.describe(last)
	require.Equal(f.t, 5, f.countCopies(id, content))
	return last, id, disks, content
}

// writeTwoBatches is writeFiveCopies with an empty fifth copy, as a late disk leaves it when the gateway crashes.
func (f *fixture) writeTwoBatches() (last *extenttest.Object, id extent.ID, disks []topology.DiskID, content []byte) {
	last, id, disks, content = f.writeFiveCopies()
	f.TruncateReplica(disks[4], id, 0)
	return last, id, disks, content
}

func TestTornWriteAfterADamagedLiveFrameIsCutOff(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.writeTwoBatches()
		f.committedOffsets.Store(last.Segments[0].Offset, nil)
		f.gateway.Write(5000)
		f.kill(f.gateway)
		// Only disks[0] has the torn write, and only disks[1], which is absent, has the second batch intact.
		for index, length := range []int{len(content), 8192, 8192, 0} {
			f.TruncateReplica(disks[index+1], id, int64(length))
		}
		require.NoError(t, f.GetDisk(disks[0]).FlipBits(f.GetPath(disks[0], id), 8192+1000, int64(len(content)+1000)))
		f.kill(f.GetOwner(disks[1]))
		f.WaitUntil(10*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
		require.Len(t, content, int(f.GetRow(id).Length))

		f.restart(f.GetOwner(disks[1]), f.gateway)
		f.WaitUntil(time.Minute, func() bool {
			return f.countReplicasWithPrefix(id, content) == 5 && f.getSummary().UnrecoverableCount == 0
		})
	})
}

func TestRestartedWritersExtentsAreSealedAtTheLongestReplica(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object, id, disks, expected := f.writeTwoBatches()
		f.TruncateReplica(disks[0], id, 8192)
		require.NoError(t, f.GetDisk(disks[1]).FlipBits(f.GetPath(disks[1], id), 1000, 9000))
		f.kill(f.gateway)
		f.restart(f.gateway)
		live := f.gateway.Write(100)
		f.waitUntilRepaired(5*time.Second, id, expected)
		f.WaitUntil(5*time.Second, func() bool {
			return f.GetRow(id).State == extent.State_STATE_SEALED && f.getSummary().UnsealedCount == 0
		})
		f.gateway.RequireReadable(object)
		require.False(t, f.GetRow(live.GetExtent()).HasFinalLength())
	})
}

func TestTornWriteIsCutOff(t *testing.T) {
	t.Parallel()
	for _, tornCount := range []int{1, 4} {
		runFixture(t, func(t *testing.T, f *fixture) {
			_, id, disks, content := f.writeTwoBatches()
			for index, disk := range disks[:4] {
				if f.TruncateReplica(disk, id, 8192); index < tornCount {
					f.TruncateReplica(disk, id, 12288)
				}
			}
			f.kill(f.gateway)
			f.WaitUntil(5*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
			require.Equal(t, uint64(len(content)/2), f.GetRow(id).Length)
		})
	}
}

func TestOneFencedReplicaDoesNotMakeTheLengthFinal(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object, id, disks, expected := f.writeTwoBatches()
		// The only reachable write replica has been rolled back, and cannot know it (I10).
		f.TruncateReplica(disks[3], id, 8192)
		away := []*extenttest.Node{f.gateway, f.GetOwner(disks[0]), f.GetOwner(disks[1]), f.GetOwner(disks[2])}
		f.stops[f.leader]()
		f.kill(away...)
		f.startService(f.leader, true)
		f.WaitUntil(5*time.Second, func() bool { return f.countCopies(id, expected[:8192]) == 3 })
		f.advance(3 * time.Minute)
		require.False(t, f.GetRow(id).HasFinalLength())
		require.Subset(t, f.GetRow(id).Disks, disks)

		f.restart(away[1])
		f.waitUntilRepaired(10*time.Second, id, expected)
		f.leader.RequireReadable(object)
	})
}

func TestCorruptionOfTheReachableReplicasDoesNotShortenAnExtent(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, expected := f.writeTwoBatches()
		for _, disk := range disks[2:4] {
			require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 9000))
		}
		f.stops[f.leader]()
		f.kill(f.GetZone("b")...)
		f.kill(f.gateway)
		f.TruncateReplica(disks[4], id, 0)
		f.startService(f.leader, true)
		f.advance(10 * time.Second)
		require.False(t, f.GetRow(id).HasFinalLength())

		f.restart(f.GetZone("b")...)
		f.restart(f.gateway)
		f.waitUntilRepaired(10*time.Second, id, expected)
	})
}

func TestAcknowledgedBlockLostEverywhereIsNotTakenForATornWrite(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.writeFiveCopies()
		for _, disk := range disks {
			require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 1000))
		}
		f.kill(f.gateway)
		f.restart(f.gateway)
		f.WaitUntil(5*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
		row := f.GetRow(id)
		require.Equal(t, uint64(len(content)), row.Length)
		require.ElementsMatch(t, disks, row.IncompleteDisks)
		f.leader.RequireReadable(last)
	})
}

func TestDamageWithoutAnAsyncReplicaIsCutOffOnlyIfNoRecordReferencesWhatFollows(t *testing.T) {
	t.Parallel()
	const headerOffset, blockOffset = 10, 1000
	for _, damagedOffset := range []int64{headerOffset, blockOffset} {
		for _, isCommitted := range []bool{true, false} {
			runFixture(t, func(t *testing.T, f *fixture) {
				last, id, disks, content := f.writeTwoBatches()
				f.kill(f.gateway)
				expected := 0
				if isCommitted {
					f.committedOffsets.Store(last.Segments[0].Offset, nil)
					expected = len(content)
				}
				for _, disk := range disks[:4] {
					require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), damagedOffset))
				}
				f.WaitUntil(5*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
				require.EqualValues(t, expected, f.GetRow(id).Length)
			})
		}
	}
}

func TestSilentWriterIsStoppedAndMovesOnWhenItReturns(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		first, id, _, expected := f.writeFiveCopies()
		f.downSince[f.gateway] = time.Now()
		f.advance(3 * time.Second)
		row := f.GetRow(id)
		require.True(t, row.HasFinalLength())
		require.Equal(t, extent.State_STATE_OPEN, row.State, "the writer may still commit")

		delete(f.downSince, f.gateway)
		f.publishLiveness()
		second := f.gateway.Write(5000)
		require.NotEqual(t, id, second.GetExtent())
		f.waitUntilRepaired(5*time.Second, id, expected)
		require.Equal(t, extent.State_STATE_CLOSED, f.GetRow(id).State)
		f.leader.RequireReadable(first, second)
	})
}

func TestExtentThatALiveWriterHasForgottenIsStoppedAfterItLosesACopy(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, _ := f.writeFiveCopies()
		forgotten := f.GetRow(id).CloneVT()
		forgotten.Id++
		require.NoError(t, f.Table.CreateExtent(t.Context(), forgotten))
		f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, disks[0])
		f.advance(closeTimeout - 5*time.Second)
		require.Equal(t, uint64(1), f.getSummary().UnsealedCount)
		f.advance(10 * time.Second)
		require.True(t, f.GetRow(extent.ID(forgotten.Id)).HasFinalLength())
		require.Zero(t, f.getSummary().UnsealedCount)
	})
}

func TestUnacknowledgedEndThatOnlyOneZoneHasIsNotRecorded(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, content := f.writeTwoBatches()
		for _, disk := range disks[2:4] {
			f.TruncateReplica(disk, id, 8192)
			f.GetDisk(disk).SetFull(true)
		}
		f.kill(f.gateway)
		f.advance(10 * time.Second)
		for index, disk := range disks[:2] {
			f.GetDisk(disk).Fail()
			f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, disk)
			f.GetDisk(disks[2+index]).ClearFaults()
		}
		f.restart(f.gateway)
		f.waitUntilRepaired(time.Minute, id, content[:8192])
	})
}

func TestLostBlockDoesNotPreventASealThatMustExtendTheOtherZone(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, _ := f.writeFiveCopies()
		f.committedOffsets.Store(last.Segments[0].Offset, nil)
		f.kill(f.gateway)
		for index, disk := range disks {
			require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 1000))
			if index >= 2 {
				f.TruncateReplica(disk, id, 8192)
			}
		}
		f.restart(f.gateway)
		f.WaitUntil(time.Minute, func() bool { return f.GetRow(id).HasFinalLength() })
		f.failDisks(disks[0], disks[1], disks[4])
		f.leader.RequireReadable(last)
	})
}

// Three write replicas end with a torn batch, so only a pass that fences all four is final.
func TestSealFinishesAfterWriteReplicasWereExaminedInSeparatePasses(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, _ := f.writeTwoBatches()
		f.kill(f.GetOwner(disks[3]), f.gateway)
		for _, disk := range disks[:3] {
			f.TruncateReplica(disk, id, 12288)
		}
		f.TruncateReplica(disks[3], id, 8192)
		f.advance(10 * time.Second)
		f.kill(f.GetOwner(disks[0]))
		f.restart(f.GetOwner(disks[3]))
		f.advance(10 * time.Second)
		f.restart(f.GetOwner(disks[0]), f.gateway)
		f.advance(10 * time.Minute)
		require.True(t, f.GetRow(id).HasFinalLength(), "UnsealedCount %d; row %v", f.getSummary().UnsealedCount, f.GetRow(id))
	})
}

// The writer's standby extents, which have no replica file, are sealed too.
func TestExtentsAreSealedWhileNoDiskHasAFreeInode(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, content := f.writeTwoBatches()
		f.kill(f.gateway)
		for _, node := range f.Nodes {
			for _, device := range node.Disks {
				device.SetInodeShortage(true)
			}
		}
		f.advance(10 * time.Second)
		for _, row := range f.Table.ListRows() {
			require.True(t, row.HasFinalLength(), "row: %v", row)
		}
		require.Len(t, content, int(f.GetRow(id).Length))
		request := &extent.AppendRequest{Disk: disks[0], ExtentId: uint64(id), Offset: uint64(len(content)), Data: make([]byte, extent.Alignment)}
		_, err := extent.CallDisk(t.Context(), f.leader.Client, extent.AppendMethod, disks[0], request, time.Second)
		require.True(t, extent.HasStatus(err, extent.Status_STATUS_FENCED), "error: %v", err)
	})
}
