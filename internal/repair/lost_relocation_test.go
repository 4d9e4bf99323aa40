package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
)

// recordMove makes the record of object reference a copy in another extent, which has no row if isLost is set.
func (f *fixture) recordMove(object *extenttest.Object, isLost bool) {
	source := object.Segments[0]
	destination := &extent.Segment{ExtentId: uint64(extent.NewID(1)), Length: source.Length}
	if !isLost {
		f.gateway.Writer.RotateExtents()
		destination = f.writeClosed(int(source.Length) + extent.Alignment).Segments[0]
		destination.Length = source.Length
	}
	f.committedOffsets.Store(source.Offset, destination)
}

func TestTailBeyondTheReferenceEndLengthensTheExtentOnlyIfItsRelocationIsLost(t *testing.T) {
	t.Parallel()
	for _, isLost := range []bool{true, false} {
		t.Run(fmt.Sprint("isLost=", isLost), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				last := f.writeReferencedSecondBatch()
				id, _, content := f.describe(last)
				f.recordMove(last, isLost)
				row := f.GetRow(id)
				row.State, row.Length, row.IsLengthFromReplicas, row.ReferenceEnd = extent.State_STATE_SEALED, 8192, true, new(uint64)
				f.replaceRow(id, row)
				f.advance(2*passInterval + 10*time.Second)
				if !isLost {
					content = content[:8192]
				}
				require.EqualValues(t, len(content), f.GetRow(id).Length)
			})
		})
	}
}

func TestSealAfterAReferenceScanKeepsTheSourceOfALostRelocationBehindDamage(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.writeTwoBatches()
		f.recordMove(last, true)
		f.stops[f.leader]()
		f.kill(f.gateway)
		f.TruncateReplica(disks[4], id, 0)
		for _, disk := range disks[:4] {
			require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 1000))
		}
		row := f.GetRow(id)
		row.ReferenceEnd = new(uint64)
		f.replaceRow(id, row)
		plan := newPlanner(f.leader.View.Snapshot(), f.leader.View.GetDowntime, time.Minute)
		require.NoError(t, f.services[f.leader].coordinator.seal(t.Context(), plan, f.GetRow(id), writerDead))
		require.EqualValues(t, len(content), f.GetRow(id).Length)
	})
}

// The keys in a row have no write IDs, so the cut does not see the relocation. It leaves the files, whose tails are checked.
func TestCutOffSourceOfALostRelocationIsRestored(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		probe := f.writeClosed(1)
		f.gateway.Write(5000)
		f.gateway.Write(8192 - 48 - 4 - len(probe.Owner.Key) - 4) // It has no padding, so it counts as part of the last batch.
		last := f.gateway.Write(5000)
		id, disks, content := f.describe(last)
		f.recordMove(last, true)
		for _, disk := range disks[2:] {
			f.TruncateReplica(disk, id, 8192)
		}
		f.setAllDisksFull(true)
		f.kill(append(f.GetZone("c"), f.gateway)...)
		f.WaitUntil(10*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
		require.Len(t, f.GetRow(id).UnconfirmedBatch.GetFrames(), 2)
		for _, disk := range disks[:2] {
			require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 8192+1000))
		}
		f.stops[f.leader]()
		f.setAllDisksFull(false)
		f.restart(append(f.GetZone("c"), f.gateway)...)
		f.advance(5 * time.Second)
		plan := newPlanner(f.leader.View.Snapshot(), f.leader.View.GetDowntime, time.Minute)
		require.True(t, f.services[f.leader].coordinator.truncateLostBatch(t.Context(), plan, f.GetRow(id), disks[0]))
		require.EqualValues(t, 8192, f.GetRow(id).Length)
		f.startService(f.leader, true)
		f.advance(2*passInterval + 10*time.Second)
		require.EqualValues(t, len(content), f.GetRow(id).Length)
		f.leader.RequireReadable(last)
	})
}
