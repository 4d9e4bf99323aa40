package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair/references"
)

func TestOrphanIsKeptUntilTheRecordsAreChecked(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeClosed(5000))
		f.deleteRowAndFiles(id, disks[1:])
		owner := f.GetOwner(disks[0])
		service := f.newIdleLeader(owner) // It has just started, and asks no peer.
		require.Equal(t, references.LossUnchecked, service.GetLossState(t.Context()))
		report, err := service.scrubber.ScrubNode(t.Context())
		require.NoError(t, err)
		require.Zero(t, report.FailedCount)
		require.Len(t, f.listDisksWithFile(id), 1)

		f.startService(owner, false)
		f.advance(passInterval + time.Second)
		require.Empty(t, f.listDisksWithFile(id))
	})
}

// The damaged frame may be the source of a move into the lost extent.
func TestOrphanWithAnUnknownOwnerIsKeptWhileAnExtentIsLost(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		lost, lostDisks, _ := f.describe(f.writeReferencedSecondBatch())
		for _, disk := range lostDisks {
			f.TruncateReplica(disk, lost, 0)
		}
		orphan := extent.Replica{Extent: lost + 1, Disk: lostDisks[0]}
		require.NoError(t, f.GetDisk(orphan.Disk).WriteFileAtomic(f.GetPath(orphan.Disk, orphan.Extent), make([]byte, 4096)))
		f.advance(3*passInterval + 5*time.Second)
		require.Len(t, f.listDisksWithFile(orphan.Extent), 1)

		f.replaceRow(lost, nil)
		f.advance(passInterval + time.Second)
		require.Empty(t, f.listDisksWithFile(orphan.Extent))
	})
}
