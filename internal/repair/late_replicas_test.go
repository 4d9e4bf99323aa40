package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

// sealRolledBack seals writeTwoBatches while the write replicas are either rolled back to length, which
// the first rolledBackCount are, or down. The writer stays down.
func (f *fixture) sealRolledBack(rolledBackCount int, length int64) (last *extenttest.Object, id extent.ID, disks []topology.DiskID, content []byte) {
	last, id, disks, content = f.writeTwoBatches()
	f.committedOffsets.Store(last.Segments[0].Offset, nil)
	for _, disk := range disks[:rolledBackCount] {
		f.TruncateReplica(disk, id, length)
	}
	f.kill(append(f.getOwners(disks[rolledBackCount:4]), f.gateway)...)
	f.WaitUntil(10*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
	require.EqualValues(f.t, length, f.GetRow(id).Length)
	return last, id, disks, content
}

func (f *fixture) getOwners(disks []topology.DiskID) (nodes []*extenttest.Node) {
	for _, disk := range disks {
		nodes = append(nodes, f.GetOwner(disk))
	}
	return nodes
}

func TestReplicaThatReturnsAfterTheSealRestoresWhatARolledBackZoneLost(t *testing.T) {
	t.Parallel()
	// After ten minutes, the replicas that are down have been replaced and dropped.
	for _, downtime := range []time.Duration{time.Second, 10 * time.Minute} {
		for _, rolledBackCount := range []int{2, 3} {
			for _, length := range []int64{0, 8192} {
				runFixture(t, func(t *testing.T, f *fixture) {
					last, id, disks, content := f.sealRolledBack(rolledBackCount, length)
					f.advance(downtime)
					f.restart(append(f.getOwners(disks[rolledBackCount:4]), f.gateway)...)
					f.waitUntilRepaired(time.Minute, id, content)
					require.Empty(t, f.GetRow(id).UnexaminedDisks)
					f.leader.RequireReadable(last)
				})
			}
		}
	}
}

func TestCorruptReplicaThatReturnsFirstDoesNotEndTheWait(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.sealRolledBack(2, 8192)
		require.NoError(t, f.GetDisk(disks[2]).FlipBits(f.GetPath(disks[2], id), 9000))
		f.restart(f.GetOwner(disks[2]), f.gateway)
		f.advance(3 * time.Minute)
		require.Equal(t, disks[3:4], f.GetRow(id).UnexaminedDisks)
		require.Zero(t, f.getSummary().UnsealedCount)

		f.restart(f.GetOwner(disks[3]))
		f.waitUntilRepaired(time.Minute, id, content)
		f.leader.RequireReadable(last)
	})
}

func TestUnexaminedReplicaIsNotRemovedAsAnOrphan(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.sealRolledBack(3, 8192)
		f.advance(3 * time.Minute)
		require.NotContains(t, f.GetRow(id).Disks, disks[3])
		f.stops[f.leader]()
		f.restart(f.GetOwner(disks[3]), f.gateway)
		f.advance(3 * passInterval)
		require.Equal(t, content, f.ReadReplica(disks[3], id))

		f.startService(f.leader, true)
		f.waitUntilRepaired(time.Minute, id, content)
		f.leader.RequireReadable(last)
	})
}

func TestEndOnDisksThatWereFailedDuringTheSealIsRestored(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.writeTwoBatches()
		f.kill(f.gateway)
		for _, disk := range disks[:2] {
			f.TruncateReplica(disk, id, 8192)
		}
		f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, disks[2:4]...)
		f.restart(f.gateway)
		f.waitUntilRepaired(time.Minute, id, content[:8192])
		f.advance(3 * passInterval)

		f.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, disks[2:4]...)
		f.waitUntilRepaired(time.Minute, id, content)
		f.leader.RequireReadable(last)
	})
}

func TestAsyncReplicaThatReturnsAfterTheSealRestoresTheEnd(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.writeFiveCopies()
		f.kill(f.gateway)
		for _, disk := range disks[:4] {
			f.TruncateReplica(disk, id, 8192)
		}
		f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, disks[4])
		f.restart(f.gateway)
		f.waitUntilRepaired(time.Minute, id, content[:8192])

		f.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, disks[4])
		f.waitUntilRepaired(time.Minute, id, content)
		f.leader.RequireReadable(last)
	})
}

func TestTornWriteOnAReturningReplicaLeavesTheLengthUnchanged(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, content := f.sealRolledBack(3, 8192)
		f.TruncateReplica(disks[3], id, 12288)
		f.restart(f.GetOwner(disks[3]), f.gateway)
		f.WaitUntil(time.Minute, func() bool {
			return len(f.GetRow(id).UnexaminedDisks) == 0 && f.countReplicasWithPrefix(id, content[:8192]) == extent.Replicated.CopyCount
		})
		require.EqualValues(t, 8192, f.GetRow(id).Length)
	})
}

func TestDrainingNodeKeepsItsUnexaminedReplicaUntilItIsFenced(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, content := f.sealRolledBack(3, 0)
		node := f.GetOwner(disks[3])
		f.Network.SetBlocked(f.leader.Name, node.Name, true) // The node is up, and cannot be fenced.
		f.restart(node, f.gateway)
		f.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.FindNode(node.View.SelfID()).Draining = true })
		f.advance(2 * time.Minute)
		summary := f.getSummary()
		require.NotZero(t, summary.DrainingReplicaCounts[node.View.SelfID()])
		require.NotZero(t, summary.UnsealedCount)

		f.Network.Heal()
		f.WaitUntil(2*time.Minute, func() bool { return f.getSummary().DrainingReplicaCounts[node.View.SelfID()] == 0 })
		require.False(t, slices.Contains(f.GetRow(id).Disks, disks[3]))
		f.waitUntilRepaired(time.Minute, id, content)
	})
}

// sealLargeRolledBack seals an extent longer than MaxBatchSize at 8192, with disks[2:4] down, and waits for their drop.
func (f *fixture) sealLargeRolledBack() (objects []*extenttest.Object, id extent.ID, disks []topology.DiskID, content []byte) {
	objects = append(objects, f.gateway.Write(5000))
	id, disks, content = f.describe(objects[0])
	for len(content) < extent.MaxBatchSize+100_000 {
		object := f.gateway.Write(60_000)
		require.Equal(f.t, id, object.GetExtent())
		objects, content = append(objects, object), f.ReadReplica(disks[0], id)
	}
	for _, object := range objects {
		f.committedOffsets.Store(object.Segments[0].Offset, nil)
	}
	f.kill(append(f.getOwners(disks[2:4]), f.gateway)...)
	for _, disk := range disks[:2] {
		f.TruncateReplica(disk, id, 8192)
	}
	f.TruncateReplica(disks[4], id, 0)
	f.advance(10 * time.Minute)
	require.EqualValues(f.t, 8192, f.GetRow(id).Length)
	require.NotContains(f.t, f.GetRow(id).Disks, disks[3])
	return objects, id, disks, content
}

func TestIntactLateReplicaIsKeptAfterACorruptOneLengthenedTheExtent(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		objects, id, disks, content := f.sealLargeRolledBack()
		require.NoError(t, f.GetDisk(disks[2]).FlipBits(f.GetPath(disks[2], id), 9000))
		f.kill(f.getOwners(disks[:2])...)
		f.restart(f.GetOwner(disks[2]), f.gateway)
		f.advance(20 * time.Second)
		f.restart(f.getOwners(disks[:2])...)
		f.advance(20 * time.Second)
		require.Equal(t, content, f.ReadReplica(disks[3], id))
		f.restart(f.GetOwner(disks[3]))
		f.advance(3 * time.Minute)
		f.leader.RequireReadable(objects...)
	})
}

func TestIntactLateReplicaIsKeptAfterTheLengtheningReplicaWasLost(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.sealRolledBack(2, 8192)
		f.advance(10 * time.Minute)
		f.kill(f.getOwners(disks[:2])...)
		f.setAllDisksFull(true)
		f.restart(f.GetOwner(disks[2]), f.gateway)
		f.WaitUntil(time.Minute, func() bool { return int(f.GetRow(id).Length) == len(content) })
		f.failDisks(disks[2])
		f.setAllDisksFull(false)
		f.restart(f.getOwners(disks[:2])...)
		f.restart(f.GetOwner(disks[3]))
		f.advance(3 * time.Minute)
		f.leader.RequireReadable(last)
	})
}

func TestOneLostBlockDoesNotPreventCopiesOfTheRestOfALateReplica(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		objects, id, disks, _ := f.sealLargeRolledBack()
		f.failDisks(disks[3])
		require.NoError(t, f.GetDisk(disks[2]).FlipBits(f.GetPath(disks[2], id), 9000))
		f.restart(f.GetOwner(disks[2]), f.gateway)
		f.advance(10 * time.Minute)
		f.failDisks(disks[2])
		f.leader.RequireReadable(objects[2:]...)
	})
}

func TestUnacknowledgedEndOnALateReplicaDoesNotNeedSpaceOnFullDisks(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, _ := f.sealRolledBack(3, 8192)
		f.committedOffsets.Clear()
		f.advance(5 * time.Second)
		for _, disk := range disks[:2] {
			f.GetDisk(disk).SetFull(true)
		}
		f.SetDiskState(topology.DiskState_DISK_STATE_FULL, disks[:2]...)
		f.restart(f.GetOwner(disks[3]), f.gateway)
		f.advance(10 * time.Minute)
		require.Zero(t, f.getSummary().UnsealedCount, "row %v", f.GetRow(id))
	})
}

// disks[2] has a corrupt block and the only copy of an unacknowledged batch. It lengthens the extent, and fails before a copy.
func TestUnacknowledgedEndIsCutOffAfterALengtheningThatSkippedAUnit(t *testing.T) {
	t.Parallel()
	for _, isCorrupt := range []bool{false, true} {
		t.Run(fmt.Sprint("isCorrupt=", isCorrupt), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				objects, id, disks, content := f.sealLargeRolledBack()
				lastOffset := objects[len(objects)-1].Segments[0].Offset
				f.committedOffsets.Delete(lastOffset)
				f.TruncateReplica(disks[3], id, int64(lastOffset))
				if isCorrupt {
					require.NoError(t, f.GetDisk(disks[2]).FlipBits(f.GetPath(disks[2], id), 9000))
				}
				f.setAllDisksFull(true)
				f.restart(f.GetOwner(disks[2]), f.gateway)
				f.WaitUntil(time.Minute, func() bool { return int(f.GetRow(id).Length) == len(content) })
				f.failDisks(disks[2])
				f.setAllDisksFull(false)
				f.restart(f.GetOwner(disks[3]))
				f.advance(10 * time.Minute)
				f.leader.RequireReadable(objects[:len(objects)-1]...)
				require.Zero(t, f.getSummary().UnrecoverableCount, "row %v", f.GetRow(id))
				f.waitUntilRepaired(time.Minute, id, content[:lastOffset])
			})
		})
	}
}
