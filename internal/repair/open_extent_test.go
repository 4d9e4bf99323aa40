package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

func (f *fixture) isHealthy() bool {
	summary := f.getSummary()
	return summary.UnderReplicatedBytes+summary.UnsealedCount == 0 && summary.UncheckedDiskCount == 0
}

func TestRolledBackReplicaOfAnOpenExtentIsRepairedBeforeTheClusterIsHealthy(t *testing.T) {
	t.Parallel()
	for _, index := range []int{0, 3} {
		t.Run(fmt.Sprint("replica=", index), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				_, id, disks, content := f.writeFiveCopies()
				node := f.GetOwner(disks[index])
				node.Kill()
				f.stops[node]()
				f.TruncateReplica(disks[index], id, 8192)
				f.restart(node)
				f.WaitUntil(10*time.Second, f.isHealthy)
				require.Equal(t, 5, f.countCopies(id, content))
			})
		})
	}
}

func TestRestartWithIntactReplicasLeavesAnOpenExtentOpen(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, _ := f.writeFiveCopies()
		node := f.GetOwner(disks[0])
		f.kill(node)
		f.restart(node)
		f.WaitUntil(5*time.Second, f.isHealthy)
		require.False(t, f.GetRow(id).HasFinalLength())
	})
}

func TestExtentIsClosedAndRepairedAfterALongOutageOfTheTable(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, content := f.writeFiveCopies()
		f.Table.IsUnavailable.Store(true)
		f.advance(3 * time.Minute)
		f.TruncateReplica(disks[4], id, 0)
		f.Table.IsUnavailable.Store(false)
		f.waitUntilRepaired(time.Minute, id, content)
	})
}

// Under load, some open extent always has a lagging replica.
func TestExtentsOpenedAfterARestartDoNotKeepItsDisksUnchecked(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeClosed(5000))
		row := f.GetRow(id)
		row.State, row.Stopped, row.Length = extent.State_STATE_OPEN, false, 0
		openLaggingExtent := func() extent.ID {
			row.Id++
			require.NoError(t, f.GetDisk(disks[0]).WriteFileAtomic(f.GetPath(disks[0], extent.ID(row.Id)), content))
			require.NoError(t, f.Table.CreateExtent(t.Context(), row.CloneVT()))
			return extent.ID(row.Id)
		}
		node := f.GetOwner(disks[1])
		f.kill(node)
		first := openLaggingExtent()
		f.restart(node)
		f.advance(5 * time.Second)
		require.NotZero(t, f.getSummary().UncheckedDiskCount)
		openLaggingExtent()
		f.replaceRow(first, nil)
		f.WaitUntil(5*time.Second, func() bool { return f.getSummary().UncheckedDiskCount == 0 })
	})
}

func TestReplicaLostUnderARunningNodeIsRepairedOrReportedWhileItsExtentIsOpen(t *testing.T) {
	t.Parallel()
	for _, lostIndexes := range [][]int{{0}, {4}, {0, 1, 2, 3}, {0, 1, 2, 3, 4}} {
		t.Run(fmt.Sprint(lostIndexes), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				_, id, disks, content := f.writeFiveCopies()
				f.advance(3 * time.Second)
				for _, index := range lostIndexes {
					f.TruncateReplica(disks[index], id, 8192)
				}
				if len(lostIndexes) < len(disks) {
					f.waitUntilRepaired(10*time.Second, id, content)
				} else {
					f.WaitUntil(10*time.Second, func() bool { return f.getSummary().UnrecoverableCount == 1 })
				}
			})
		})
	}
}

func TestSlowReplicasOfAnOpenExtentAreNotReportedAsDamaged(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		for index, node := range f.Nodes {
			for _, device := range node.Disks {
				device.SetDelay(time.Duration(len(f.Nodes)-index) * time.Millisecond)
			}
		}
		for end := time.Now().Add(12 * time.Second); time.Now().Before(end); {
			row := f.GetRow(f.gateway.Write(100).GetExtent())
			require.Empty(t, row.IncompleteDisks)
		}
	})
}

// The replicas agree, so only the records show that the extent was longer.
func TestRollbackOfEveryReplicaOfASealedExtentIsReported(t *testing.T) {
	t.Parallel()
	for _, length := range []int64{0, 8192} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("length=%d,restarted=%t", length, isRestarted), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					last, id, disks, _ := f.writeFiveCopies()
					f.committedOffsets.Store(last.Segments[0].Offset, nil)
					f.kill(f.gateway)
					for _, disk := range disks {
						f.TruncateReplica(disk, id, length)
					}
					if isRestarted {
						f.restart(f.gateway)
					}
					require.Error(t, f.services[f.leader].checkExtentTable(t.Context()))
					f.advance(10 * time.Second)
					require.NotZero(t, f.getSummary().BytesByCopyCount[0])
					// The gateway has the fifth copy, which may be intact while it is down.
					require.Equal(t, isRestarted, f.getSummary().UnrecoverableCount == 1)

					f.committedOffsets.Clear()
					f.advance(passInterval + 5*time.Second)
					require.NoError(t, f.services[f.leader].checkExtentTable(t.Context()))
				})
			})
		}
	}
}

func TestWriterConfirmsOnlyALengthThatCoversItsAcknowledgedBytes(t *testing.T) {
	t.Parallel()
	for _, isRolledBack := range []bool{false, true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			last, id, disks, _ := f.writeFiveCopies()
			f.committedOffsets.Store(last.Segments[0].Offset, nil)
			for _, disk := range disks {
				if isRolledBack {
					f.TruncateReplica(disk, id, 8192)
				}
			}
			f.downSince[f.gateway] = time.Now()
			f.publishLiveness()
			f.WaitUntil(3*time.Second, func() bool { return f.GetRow(id).IsLengthUnconfirmed() })
			delete(f.downSince, f.gateway)
			f.gateway.Writer.RotateExtents()
			f.advance(10 * time.Second)
			require.Equal(t, isRolledBack, f.GetRow(id).ReferenceEnd != nil)
			require.Equal(t, isRolledBack, f.getSummary().UnrecoverableCount == 1)
		})
	}
}

func TestScrubWaitsForACrashedWriterThatIsNotYetDown(t *testing.T) {
	t.Parallel()
	for _, isLost := range []bool{false, true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			last, id, disks, _ := f.writeFiveCopies()
			f.committedOffsets.Store(last.Segments[0].Offset, nil)
			f.stops[f.gateway]()
			f.gateway.Kill()
			for _, disk := range disks {
				if isLost {
					f.TruncateReplica(disk, id, 0)
				}
			}
			service, result := f.services[f.leader], make(chan error, 1)
			go func() { result <- service.checkExtentTable(t.Context()) }()
			f.advance(5 * time.Second)
			f.restart(f.gateway)
			err := <-result
			require.Equal(t, isLost, err != nil, "error: %v", err)
		})
	}
}
