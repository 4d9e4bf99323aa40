package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair/scrub"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestUnreadableSectorInEveryReplicaIsReadAroundAndRepaired(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object := f.writeClosed(5 * extent.BlockSize)
		id, disks, content := f.describe(object)
		for index, damaged := range disks {
			require.NoError(t, f.GetDisk(damaged).MakeUnreadable(f.GetPath(damaged, id), int64(index*extent.BlockSize+8192)))
		}
		f.leader.RequireReadable(object)
		require.NotEmpty(t, f.leader.ListDamagedDisks())
		f.waitUntilRepaired(passInterval+5*time.Second, id, content)
		require.Equal(t, disks, f.GetRow(id).Disks)
	})
}

func TestUnreadableSectorWithoutAnotherCopyIsNeitherServedNorOverwritten(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object := f.gateway.Write(20_000)
		last := f.writeClosed(5000)
		id, disks, _ := f.describe(last)
		for _, damaged := range disks {
			require.NoError(t, f.GetDisk(damaged).MakeUnreadable(f.GetPath(damaged, id), 8192))
		}
		// The repair of this block would rewrite the bytes before it too.
		device, path := f.GetDisk(disks[0]), f.GetPath(disks[0], id)
		require.NoError(t, device.FlipBits(path, int64(last.Segments[0].Offset)+100))
		_, err := f.leader.Read(object)
		require.ErrorIs(t, err, extent.ErrCorrupt)
		f.advance(passInterval + 5*time.Second)
		require.NotZero(t, f.getSummary().UnderReplicatedBytes)
		_, err = device.ReadFile(path)
		require.ErrorIs(t, err, disk.ErrUnreadable)
	})
}

func TestSectorThatStaysUnreadableAfterAWriteMovesTheReplica(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeClosed(5 * extent.BlockSize))
		f.waitUntilRepaired(5*time.Second, id, content)
		damaged := disks[0]
		f.GetDisk(damaged).DisableRemapping()
		require.NoError(t, f.GetDisk(damaged).MakeUnreadable(f.GetPath(damaged, id), 8192))
		report := &scrub.Report{}
		f.services[f.GetOwner(damaged)].scrubber.ScrubReplica(t.Context(), f.GetRow(id), extent.Replica{Extent: id, Disk: damaged}, report)
		require.Zero(t, report.RepairedCount)
		require.EqualValues(t, 1, report.FailedCount)
		f.WaitUntil(passInterval+time.Minute, func() bool { return !slices.Contains(f.GetRow(id).Disks, damaged) })
		f.waitUntilRepaired(5*time.Second, id, content)
		require.NoError(t, f.GetDisk(damaged).Err(), "the disk stays in use")
	})
}

// makePermanentlyUnreadable damages the first batch of writeTwoBatches.
func (f *fixture) makePermanentlyUnreadable(id extent.ID, disks ...topology.DiskID) {
	for _, damaged := range disks {
		f.GetDisk(damaged).DisableRemapping()
		require.NoError(f.t, f.GetDisk(damaged).MakeUnreadable(f.GetPath(damaged, id), 0))
	}
}

func TestSectorThatStaysUnreadableDoesNotBlockASeal(t *testing.T) {
	t.Parallel()
	// Replica 0 is the longest, and replicas 2 and 3 are the write replicas of the other zone.
	for name, indexRange := range map[string][2]int{"longest replica": {0, 1}, "other zone": {2, 4}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				last, id, disks, content := f.writeFiveCopies()
				var previousLength int
				for len(content) < 2<<20 { // A restore writes the sector and the last batch separately.
					last, previousLength = f.gateway.Write(60_000), len(content)
					require.Equal(t, id, last.GetExtent())
					content = f.ReadReplica(disks[0], id)
				}
				for _, shorter := range disks[1:] {
					f.TruncateReplica(shorter, id, int64(previousLength))
				}
				damaged := disks[indexRange[0]:indexRange[1]]
				f.makePermanentlyUnreadable(id, damaged...)
				f.kill(f.gateway)
				f.restart(f.gateway)
				f.WaitUntil(5*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
				require.Subset(t, f.GetRow(id).IncompleteDisks, damaged)
				f.WaitUntil(time.Minute, func() bool { return len(topology.SubtractDisks(damaged, f.GetRow(id).Disks)) == len(damaged) })
				f.waitUntilRepaired(5*time.Second, id, content)
				f.leader.RequireReadable(last)
			})
		})
	}
}

func TestSectorThatStaysUnreadableDoesNotBlockTheExaminationOfALateReplica(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		last, id, disks, content := f.sealRolledBack(3, 8192)
		f.restart(f.GetOwner(disks[3]), f.gateway)
		f.makePermanentlyUnreadable(id, disks[3])
		f.WaitUntil(time.Minute, func() bool { return !slices.Contains(f.GetRow(id).Disks, disks[3]) })
		f.waitUntilRepaired(5*time.Second, id, content)
		f.leader.RequireReadable(last)
	})
}
