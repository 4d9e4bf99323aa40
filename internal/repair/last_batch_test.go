package repair

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

// sealWithTheEndInOneZone seals writeTwoBatches while zone c, which lacks the second batch, is down. Every
// disk is full, so repair cannot copy that batch from zone b.
func (f *fixture) sealWithTheEndInOneZone() (last *extenttest.Object, id extent.ID, disks []topology.DiskID, content []byte) {
	last, id, disks, content = f.writeTwoBatches()
	for _, disk := range disks[2:4] {
		f.TruncateReplica(disk, id, 8192)
	}
	f.setAllDisksFull(true)
	f.kill(append(f.GetZone("c"), f.gateway)...)
	f.WaitUntil(10*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
	synctest.Wait() // A copy that started at this instant must fail before the caller frees the disks.
	require.Len(f.t, content, int(f.GetRow(id).Length))
	return last, id, disks, content
}

func (f *fixture) setAllDisksFull(isFull bool) {
	for _, node := range f.Nodes {
		for _, disk := range node.Disks {
			disk.SetFull(isFull)
		}
	}
}

func TestUnacknowledgedEndIsCutOffIfItIsLostBeforeItHasBeenCopied(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*fixture, topology.DiskID, extent.ID){
		"rolled back": func(f *fixture, disk topology.DiskID, id extent.ID) { f.TruncateReplica(disk, id, 0) },
		"failed":      func(f *fixture, disk topology.DiskID, _ extent.ID) { f.failDisks(disk) },
		"corrupt": func(f *fixture, disk topology.DiskID, id extent.ID) {
			for offset := 1000; offset < len(f.ReadReplica(disk, id)); offset += 4096 {
				require.NoError(f.t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), int64(offset)))
			}
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				_, id, disks, content := f.sealWithTheEndInOneZone()
				f.setAllDisksFull(false)
				for _, disk := range disks[:3] {
					lose(f, disk, id)
				}
				f.restart(append(f.GetZone("c"), f.gateway)...)
				f.WaitUntil(2*time.Minute, func() bool {
					summary := f.getSummary()
					return summary.UnderReplicatedBytes == 0 && summary.UnrecoverableCount == 0 &&
						f.countReplicasWithPrefix(id, content[:8192]) == extent.Replicated.CopyCount
				})
				require.EqualValues(t, 8192, f.GetRow(id).Length)
			})
		})
	}
}

func TestUnconfirmedEndIsKeptWhileACopyIsOutOfReach(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, content := f.sealWithTheEndInOneZone()
		f.TruncateReplica(disks[0], id, 0)
		f.kill(f.GetOwner(disks[1]))
		f.setAllDisksFull(false)
		f.restart(append(f.GetZone("c"), f.gateway)...)
		f.advance(3 * time.Minute)
		require.Len(t, content, int(f.GetRow(id).Length))

		f.restart(f.GetOwner(disks[1]))
		f.waitUntilRepaired(2*time.Minute, id, content)
	})
}

func TestLossOfAnEndThatIsReferencedOrWasCopiedIsReported(t *testing.T) {
	t.Parallel()
	for _, isReferenced := range []bool{true, false} {
		runFixture(t, func(t *testing.T, f *fixture) {
			last, id, disks, content := f.sealWithTheEndInOneZone()
			f.setAllDisksFull(false)
			damagedDisks := disks[:2]
			if isReferenced {
				f.committedOffsets.Store(last.Segments[0].Offset, nil)
			} else {
				f.restart(append(f.GetZone("c"), f.gateway)...)
				f.waitUntilRepaired(2*time.Minute, id, content)
				damagedDisks = f.GetRow(id).Disks
			}
			for _, disk := range damagedDisks {
				require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 8192+1000))
			}
			if isReferenced {
				f.restart(append(f.GetZone("c"), f.gateway)...)
			}
			f.WaitUntil(2*time.Minute, func() bool { return f.getSummary().UnrecoverableCount == 1 })
			require.Len(t, content, int(f.GetRow(id).Length))
		})
	}
}

func TestDelayedAppendIsNotCommittedBeyondAShortenedLength(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.gateway.Write(5000))
		setBlocked := func(from *extenttest.Node, isBlocked bool, nodes ...*extenttest.Node) {
			for _, node := range nodes {
				f.Network.SetBlocked(from.Name, node.Name, isBlocked)
			}
		}
		// The writer reaches only zone b, and the coordinator cannot fence zone c.
		setBlocked(f.gateway, true, append(f.GetZone("c"), f.Nodes[1], f.Nodes[2])...)
		object, result := extenttest.NewObject(5000), make(chan error, 1)
		go func() {
			written, err := f.gateway.Writer.WriteBytes(t.Context(), object.Owner, object.Data)
			if err == nil {
				object.Segments = written.Segments
				if written.Segments[0].ExtentId == uint64(id) {
					state, _ := f.committedOffsets.LoadOrStore(written.Segments[0].Offset, nil)
					err, _ = state.(error)
				}
				written.Release()
			}
			result <- err
		}()
		time.Sleep(10 * time.Millisecond)
		f.setAllDisksFull(true)
		for _, node := range append(f.GetZone("c"), f.gateway) {
			f.downSince[node] = time.Now()
		}
		f.publishLiveness()
		for _, disk := range disks[:2] {
			f.GetDisk(disk).SetFull(false)
		}
		f.getSummary()
		f.WaitUntil(5*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
		time.Sleep(50 * time.Millisecond)
		f.failDisks(disks[0], disks[1], disks[4])
		f.setAllDisksFull(false)
		for _, node := range f.GetZone("c") {
			delete(f.downSince, node)
		}
		f.publishLiveness()
		for deadline := time.Now().Add(1300 * time.Millisecond); time.Now().Before(deadline) && f.GetRow(id).Length == 16384; {
			f.getSummary()
			time.Sleep(10 * time.Millisecond)
		}
		setBlocked(f.gateway, false, f.GetOwner(disks[2]), f.GetOwner(disks[3]))
		time.Sleep(10 * time.Millisecond)
		f.Network.Heal()
		delete(f.downSince, f.gateway)
		f.publishLiveness()
		if <-result != nil {
			return // The commit is fenced, or the full disks have refused the write.
		}
		f.advance(time.Minute)
		segment := object.Segments[0]
		row := f.GetRow(object.GetExtent())
		require.GreaterOrEqual(t, row.Length, segment.Offset+uint64(segment.Length))
	})
}

func TestAcknowledgedEndSurvivesDisksThatFailTemporarily(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.writeTwoBatches()
		f.committedOffsets.Store(last.Segments[0].Offset, nil)
		f.setAllDisksFull(true)
		f.kill(f.gateway)
		f.WaitUntil(10*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
		f.advance(time.Second)
		f.TruncateReplica(disks[3], id, 8192)
		f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, disks[:3]...)
		f.setAllDisksFull(false)
		f.restart(f.gateway)
		f.advance(40 * time.Second)
		f.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, disks[:3]...)
		f.advance(40 * time.Second)
		require.EqualValues(t, len(content), f.GetRow(id).Length)
		f.leader.RequireReadable(last)
	})
}

func TestUnconfirmedBatchesAfterALostBlockAreCopied(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		first := f.gateway.Write(900 << 10)
		id, disks := first.GetExtent(), first.Segments[0].Disks
		fifth := disks[4]
		f.committedOffsets.Store(first.Segments[0].Offset, nil)
		for count := 0; count < 4; {
			if next := f.gateway.Write(900 << 10); next.GetExtent() == id {
				f.committedOffsets.Store(next.Segments[0].Offset, nil)
				count++
			}
		}
		f.kill(f.gateway)
		f.TruncateReplica(fifth, id, 0)
		f.setAllDisksFull(true)
		f.WaitUntil(10*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
		f.advance(time.Second)
		content := f.ReadReplica(disks[0], id)
		for _, disk := range disks[:4] {
			require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 800<<10))
		}
		f.setAllDisksFull(false)
		f.restart(f.gateway)
		f.advance(5 * time.Minute)
		require.True(t, bytes.HasSuffix(f.ReadReplica(fifth, id), content[1<<20:]))
	})
}

func (f *fixture) countReplicasWithPrefix(id extent.ID, prefix []byte) (count int) {
	for _, disk := range f.GetRow(id).Disks {
		if !isDiskFailed(f.leader.View.Snapshot(), disk) && bytes.HasPrefix(f.ReadReplica(disk, id), prefix) {
			count++
		}
	}
	return count
}

// The only permanent fault is the rollback of zone b.
func TestRolledBackZoneDoesNotFinalizeAShorterLength(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.writeTwoBatches()
		f.committedOffsets.Store(last.Segments[0].Offset, nil)
		f.kill(f.gateway)
		f.setAllDisksFull(true)
		f.WaitUntil(10*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
		f.advance(time.Second)
		require.EqualValues(t, len(content), f.GetRow(id).Length)
		f.TruncateReplica(disks[0], id, 8192)
		f.TruncateReplica(disks[1], id, 8192)
		f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, disks[2:4]...)
		f.setAllDisksFull(false)
		f.restart(f.gateway)
		f.advance(80 * time.Second)
		f.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, disks[2:4]...)
		f.advance(80 * time.Second)
		require.EqualValues(t, len(content), f.GetRow(id).Length)
		f.leader.RequireReadable(last)
	})
}

// Zone b is rolled back and one disk of zone c has a corrupt block. No disk is FAILED or full.
func TestProvisionalLengthDoesNotCapTheAcknowledgedLength(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		first := f.gateway.Write(900 << 10)
		id, disks := first.GetExtent(), first.Segments[0].Disks
		firstLength := len(f.ReadReplica(disks[0], id))
		objects := []*extenttest.Object{first}
		for len(objects) < 8 {
			if next := f.gateway.Write(900 << 10); next.GetExtent() == id {
				objects = append(objects, next)
			}
		}
		for _, object := range objects {
			f.committedOffsets.Store(object.Segments[0].Offset, nil)
		}
		content := f.ReadReplica(disks[0], id)
		f.stops[f.leader]()
		f.kill(f.gateway, f.GetOwner(disks[1]), f.GetOwner(disks[2]), f.GetOwner(disks[3]))
		f.TruncateReplica(disks[4], id, 0) // The fifth copy is asynchronous.
		f.TruncateReplica(disks[0], id, int64(firstLength))
		f.TruncateReplica(disks[1], id, int64(firstLength))
		require.NoError(t, f.GetDisk(disks[2]).FlipBits(f.GetPath(disks[2], id), int64(firstLength+1000)))
		f.startService(f.leader, true)
		f.advance(5 * time.Second)
		require.False(t, f.GetRow(id).HasFinalLength())
		f.restart(f.GetOwner(disks[1]), f.GetOwner(disks[2]))
		f.advance(10 * time.Second)
		f.restart(f.GetOwner(disks[3]), f.gateway)
		f.advance(80 * time.Second)
		require.EqualValues(t, len(content), f.GetRow(id).Length)
		f.leader.RequireReadable(objects...)
	})
}

// A zone and two disks are lost after the fifth copy exists, and the fifth disk is FAILED for 40 s.
func TestReturningAsyncReplicaRestoresTheEnd(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.writeTwoBatches()
		f.committedOffsets.Store(last.Segments[0].Offset, nil)
		f.kill(f.gateway, f.GetOwner(disks[0]))
		f.WaitUntil(20*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
		f.restart(f.gateway)
		f.WaitUntil(20*time.Second, func() bool { return len(f.GetRow(id).IncompleteDisks) == 1 })
		require.Equal(t, content, f.ReadReplica(disks[4], id))
		f.TruncateReplica(disks[3], id, 8192)
		f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, disks[4])
		f.failDisks(disks[:3]...)
		f.restart(f.GetOwner(disks[0]))
		f.advance(40 * time.Second)
		f.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, disks[4])
		f.advance(10 * time.Minute)
		require.Equal(t, extent.Replicated.CopyCount, f.countReplicasWithPrefix(id, content))
	})
}

// unfenceableTable has a working extent table, and an object shard that cannot be fenced.
type unfenceableTable struct{ scannedTable }

func (unfenceableTable) FenceAndFindLiveFrames(context.Context, extent.ID, []*extent.Frame) ([]bool, error) {
	return nil, errors.New("the object shard is unavailable")
}

func (f *fixture) restartLeaderWithUnfenceableTable() {
	f.stops[f.leader]()
	config := f.services[f.leader].config
	config.Table = unfenceableTable{scannedTable{f.Table, &f.committedOffsets, &f.describedExtents}}
	service := NewService(config)
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	group.Go(func() { service.Run(ctx) })
	f.services[f.leader], f.stops[f.leader] = service, func() { cancel(); group.Wait() }
}

func TestFailedLivenessCheckDoesNotBlockTheOtherCopies(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, content := f.sealWithTheEndInOneZone()
		f.committedOffsets.Store(uint64(0), nil)
		// Only zone c keeps the first batch, which is referenced. No copy can start before it has returned.
		f.stops[f.leader]()
		f.failDisks(disks[0], disks[1], disks[4])
		f.setAllDisksFull(false)
		f.restart(append(f.GetZone("c"), f.gateway)...)
		f.advance(20 * time.Second)
		f.restartLeaderWithUnfenceableTable()
		f.advance(5 * time.Minute)
		assert.Equal(t, extent.Replicated.CopyCount, f.countReplicasWithPrefix(id, content[:8192]), "copies of the referenced batch; row: %v", f.GetRow(id))
		assert.EqualValues(t, 1, f.getSummary().UnrecoverableCount, "unrecoverable extents")
	})
}

func TestLossBeforeTheLastBatchDoesNotFenceOrCutIt(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.sealWithTheEndInOneZone()
		for _, disk := range disks {
			if bytes.HasPrefix(f.ReadReplica(disk, id), content[:8192]) {
				require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 1000))
			}
		}
		f.setAllDisksFull(false)
		f.restart(append(f.GetZone("c"), f.gateway)...)
		f.advance(time.Minute)
		_, isFenced := f.committedOffsets.Load(last.Segments[0].Offset)
		assert.False(t, isFenced, "the intact last batch is fenced")
		assert.EqualValues(t, len(content), f.GetRow(id).Length)
	})
}

// The first object fills its batch exactly, so that batch has no padding frame.
func TestLostLastBatchIsCutOffAfterABatchWithoutPadding(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		probe := f.writeClosed(1)
		first := f.gateway.Write(8192 - 48 - 4 - len(probe.Owner.Key) - 4)
		last := f.gateway.Write(5000)
		id, disks, content := f.describe(last)
		require.Equal(t, id, first.GetExtent())
		require.EqualValues(t, 8192, last.Segments[0].Offset)
		f.committedOffsets.Store(uint64(0), nil)
		for _, disk := range disks[2:4] {
			f.TruncateReplica(disk, id, 8192)
		}
		f.setAllDisksFull(true)
		f.kill(append(f.GetZone("c"), f.gateway)...)
		f.WaitUntil(10*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
		require.Len(t, content, int(f.GetRow(id).Length))
		f.failDisks(disks[0], disks[1], disks[4])
		f.setAllDisksFull(false)
		f.restart(append(f.GetZone("c"), f.gateway)...)
		f.advance(2 * time.Minute)
		assert.EqualValues(t, 8192, f.GetRow(id).Length)
		assert.Zero(t, f.getSummary().UnrecoverableCount)
	})
}
