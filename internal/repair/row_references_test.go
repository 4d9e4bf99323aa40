package repair

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

func (f *fixture) drainNodes(nodes ...*extenttest.Node) {
	f.UpdateMap(func(snapshot *topology.Snapshot) {
		for _, node := range nodes {
			snapshot.FindNode(node.View.SelfID()).Draining = true
		}
	})
}

func TestDownNodeWithTheOnlyCopyOfReferencedBytesIsNotDrained(t *testing.T) {
	t.Parallel()
	for _, length := range []int64{0, 8192} {
		for _, isDeleted := range []bool{false, true} {
			t.Run(fmt.Sprintf("length=%d,deleted=%t", length, isDeleted), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					last, id, disks, content := f.sealRolledBack(3, length)
					node := f.GetOwner(disks[3])
					f.drainNodes(node)
					for range 90 {
						f.advance(time.Second)
						require.NotZero(t, f.getSummary().DrainingReplicaCounts[node.View.SelfID()])
					}
					require.NotZero(t, f.getSummary().UnrecoverableCount)
					require.NotZero(t, f.getSummary().DrainingLastCopyCounts[node.View.SelfID()])

					if isDeleted {
						f.committedOffsets.Clear()
					} else {
						f.restart(node)
					}
					f.WaitUntil(time.Minute, func() bool {
						summary := f.getSummary()
						return len(summary.DrainingReplicaCounts) == 0 && summary.UnrecoverableCount == 0
					})
					if !isDeleted {
						require.Equal(t, extent.Replicated.CopyCount, f.countCopies(id, content))
						f.leader.RequireReadable(last)
					}
				})
			})
		}
	}
}

func TestReferencedBytesThatOnlyFailedDisksHaveAreReported(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, _ := f.writeTwoBatches()
		f.committedOffsets.Store(last.Segments[0].Offset, nil)
		f.kill(f.gateway)
		for _, disk := range disks[:2] {
			f.TruncateReplica(disk, id, 8192)
		}
		f.failDisks(disks[2:4]...)
		f.restart(f.gateway)
		f.WaitUntil(time.Minute, func() bool { return f.getSummary().BytesByCopyCount[0] > 0 && f.getSummary().UnrecoverableCount > 0 })
	})
}

func TestExtentIsSealedAfterThePermanentLossOfItsWriteReplicas(t *testing.T) {
	t.Parallel()
	for _, failedCount := range []int{1, 2} {
		t.Run(fmt.Sprint("failed=", failedCount), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				last, id, disks, content := f.writeFiveCopies()
				f.committedOffsets.Store(last.Segments[0].Offset, nil)
				lost := f.getOwners(disks[:2])
				f.kill(append(lost, f.gateway)...)
				f.failDisks(disks[2 : 2+failedCount]...)
				f.restart(f.gateway)
				f.advance(5 * time.Second)
				require.False(t, f.GetRow(id).HasFinalLength())
				require.NotZero(t, f.getSummary().UnsealedCount)

				for _, node := range lost {
					f.drainNodes(node)
					f.WaitUntil(time.Minute, func() bool { return len(f.getSummary().DrainingReplicaCounts) == 0 })
				}
				f.waitUntilRepaired(0, id, content)
				require.Equal(t, extent.State_STATE_SEALED, f.GetRow(id).State)
			})
		})
	}
}

func TestSealKeepsDamagedBytesThatARecordReferences(t *testing.T) {
	t.Parallel()
	for unit, offset := range map[string]int64{"header": 8192 + 20, "block": 8192 + 1000, "key": 8192 + 5060} {
		for _, damagedCount := range []int{4, 2, 1} {
			t.Run(fmt.Sprintf("%s,copies=%d", unit, damagedCount), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					last, id, disks, content := f.writeTwoBatches()
					f.committedOffsets.Store(last.Segments[0].Offset, nil)
					f.kill(f.gateway)
					content[offset] ^= 1
					for index, disk := range disks[:4] {
						if index < damagedCount {
							require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), offset))
						} else {
							f.TruncateReplica(disk, id, 8192)
						}
					}
					f.restart(f.gateway)
					f.WaitUntil(10*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
					require.Len(t, content, int(f.GetRow(id).Length))
					f.WaitUntil(10*time.Second, func() bool { return f.countCopies(id, content) == 5 && f.getSummary().UnrecoverableCount == 1 })
				})
			})
		}
	}
}

// A previous release has sealed the extent before the damaged header.
func TestListedTailWithAnUnknownOwnerLengthensTheExtentOnlyIfItIsReferenced(t *testing.T) {
	t.Parallel()
	for _, isReferenced := range []bool{true, false} {
		runFixture(t, func(t *testing.T, f *fixture) {
			id, disks, content := f.describe(f.writeReferencedSecondBatch())
			expected := len(content)
			if !isReferenced {
				f.committedOffsets.Clear()
				expected = 8192
			}
			row := f.GetRow(id)
			row.State, row.Length = extent.State_STATE_SEALED, 8192
			f.replaceRow(id, row)
			for _, disk := range disks {
				require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 8192+20))
			}
			f.advance(2*passInterval + 10*time.Second)
			require.EqualValues(t, expected, f.GetRow(id).Length)
			require.Empty(t, f.GetRow(id).UnexaminedDisks)
		})
	}
}

func TestDownNodeIsDrainedOfAnExtentThatItsLiveWriterHasAbandoned(t *testing.T) {
	t.Parallel()
	for _, downCount := range []int{1, 3} {
		runFixture(t, func(t *testing.T, f *fixture) {
			row := f.GetRow(f.writeClosed(5000).GetExtent())
			f.replaceRow(extent.ID(row.Id), nil)
			row.Id, row.State, row.Stopped, row.Length = uint64(extent.NewID(1)), extent.State_STATE_OPEN, false, 0
			require.NoError(t, f.Table.CreateExtent(t.Context(), row))
			down := f.getOwners(row.WriteDisks[:downCount])
			f.kill(down...)
			f.drainNodes(down[0])
			f.WaitUntil(closeTimeout+10*time.Second, func() bool { return len(f.getSummary().DrainingReplicaCounts) == 0 })
		})
	}
}

// A disk without a free inode cannot store a fence.
func TestSealEndsWithoutAFenceOnAFullDisk(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.writeTwoBatches()
		f.committedOffsets.Store(last.Segments[0].Offset, nil)
		f.kill(f.gateway)
		f.GetDisk(disks[0]).SetDescriptorShortage(true) // Fails the creation of a file, which SetFull does not for a fence.
		f.SetDiskState(topology.DiskState_DISK_STATE_FULL, disks[0])
		f.restart(f.gateway)
		f.advance(10 * time.Second)
		require.Equal(t, disks[:1], f.GetRow(id).UnexaminedDisks)
		require.True(t, f.isHealthy())

		f.GetDisk(disks[0]).SetDescriptorShortage(false)
		require.GreaterOrEqual(t, f.countCopies(id, content), 5)
		f.WaitUntil(time.Minute, func() bool { return len(f.GetRow(id).UnexaminedDisks) == 0 })
	})
}

func TestNodeIsDrainedWithoutAFenceOnAFullDisk(t *testing.T) {
	t.Parallel()
	for name, drainedIndex := range map[string]int{"full": 0, "other": 3} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				last, id, disks, content := f.writeTwoBatches()
				f.committedOffsets.Store(last.Segments[0].Offset, nil)
				f.kill(f.gateway)
				// A directory at the fence's path fails only the fence.
				require.NoError(t, f.GetDisk(disks[0]).FS().MkdirAll(f.GetPath(disks[0], id)+".fence", 0o700))
				f.SetDiskState(topology.DiskState_DISK_STATE_FULL, disks[0])
				f.restart(f.gateway)
				f.advance(10 * time.Second)
				f.drainNodes(f.GetOwner(disks[drainedIndex]))
				f.advance(maxRetryDelay + 10*time.Second)

				require.Empty(t, f.getSummary().DrainingReplicaCounts)
				require.True(t, f.isHealthy())
				require.Equal(t, disks[:1], f.GetRow(id).UnexaminedDisks)
				require.NotContains(t, f.GetRow(id).Disks, disks[drainedIndex])
				require.GreaterOrEqual(t, f.countCopies(id, content), 5)
			})
		})
	}
}

// The unexamined replica may have the only intact copy of the block at which the restore failed.
func TestFullDiskIsExaminedAfterAFailedRestore(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		row := f.GetRow(f.writeClosed(5000).GetExtent())
		plan := newPlanner(f.leader.View.Snapshot(), func(topology.NodeID) time.Duration { return 0 }, time.Hour)
		unlisted := topology.SubtractDisks(slices.Sorted(maps.Keys(plan.disks)), row.Disks)
		plan.disks[unlisted[0]] = diskFull
		row.Disks = append(row.Disks, unlisted[1])
		row.IncompleteDisks, row.UnexaminedDisks, row.ReferenceEnd = row.Disks, unlisted[:1], &row.Length
		next := plan.planStepAfterFailures(row, writerDead, func(*topology.Node, *topology.Disk) int { return 0 }, row.Disks)
		require.Equal(t, stepExamine, next.kind)
	})
}

func TestUnverifiedReplicaOfADownNodeMayBeTheOnlyCopy(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeReferencedSecondBatch())
		node := f.GetOwner(disks[3])
		f.kill(node)
		row := f.GetRow(id)
		row.IncompleteDisks = row.Disks
		for _, disk := range topology.RemoveDisk(slices.Clone(disks), disks[3]) {
			f.TruncateReplica(disk, id, 0)
		}
		f.replaceRow(id, row)
		f.drainNodes(node)
		f.advance(30 * time.Second)
		require.NotZero(t, f.getSummary().DrainingLastCopyCounts[node.View.SelfID()])
	})
}

func TestExtentOnFiveFailedDisksIsReportedUntilNoRecordReferencesIt(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object := f.writeClosed(5000)
		id, disks, _ := f.describe(object)
		f.committedOffsets.Store(object.Segments[0].Offset, nil)
		f.kill(f.GetOwner(disks[0]))
		f.failDisks(disks[1:]...)
		f.advance(2 * time.Minute)
		require.Zero(t, f.getSummary().UnrecoverableCount, "a node that is down may return")

		f.failDisks(disks[0])
		f.advance(5 * time.Second)
		require.EqualValues(t, 1, f.getSummary().UnrecoverableCount)
		require.NotZero(t, f.GetRow(id).GetReferenceEnd())

		f.committedOffsets.Clear()
		f.advance(passInterval + 5*time.Second)
		require.Zero(t, f.getSummary().UnrecoverableCount)
		require.True(t, f.GetRow(id).IsUnreferenced())
		require.Zero(t, f.getSummary().BytesByCopyCount[0], "no read needs the extent")
	})
}

func TestDownNodeThatARestoredRowOmitsIsNotDrained(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object := f.writeClosed(5000)
		f.committedOffsets.Store(object.Segments[0].Offset, nil)
		id, disks, _ := f.describe(object)
		holder := f.GetOwner(disks[0])
		f.kill(holder)
		f.deleteRowAndFiles(id, disks[1:])
		require.NoError(t, f.services[f.leader].editor.RestoreRow(t.Context(), id, nil, 0))
		f.drainNodes(holder)
		f.advance(passInterval)
		require.NotZero(t, f.getSummary().DrainingLastCopyCounts[holder.View.SelfID()])

		f.committedOffsets.Clear()
		f.advance(passInterval + 5*time.Second)
		require.Zero(t, f.getSummary().DrainingReplicaCounts[holder.View.SelfID()])
	})
}
