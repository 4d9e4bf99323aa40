package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
)

func TestUnreadableSectorInEveryReplicaIsReadAroundAndRepaired(t *testing.T) {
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
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeClosed(5 * extent.BlockSize))
		f.waitUntilRepaired(5*time.Second, id, content)
		damaged := disks[0]
		f.GetDisk(damaged).DisableRemapping()
		require.NoError(t, f.GetDisk(damaged).MakeUnreadable(f.GetPath(damaged, id), 8192))
		report := &ScrubReport{}
		f.services[f.GetOwner(damaged)].scrubReplica(t.Context(), f.GetRow(id), extent.Replica{Extent: id, Disk: damaged}, report)
		require.Zero(t, report.RepairedCount)
		require.EqualValues(t, 1, report.FailedCount)
		f.WaitUntil(passInterval+time.Minute, func() bool { return !slices.Contains(f.GetRow(id).Disks, damaged) })
		f.waitUntilRepaired(5*time.Second, id, content)
		require.NoError(t, f.GetDisk(damaged).Err(), "the disk stays in use")
	})
}
