package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

func TestFrameWithAnUnknownOwnerIsKeptOnAnyNumberOfCopies(t *testing.T) {
	t.Parallel()
	for _, copyCount := range []int{1, 3, 5} {
		for _, isPrefixEvacuated := range []bool{false, true} {
			t.Run(fmt.Sprintf("copies=%d,evacuated=%t", copyCount, isPrefixEvacuated), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					object := f.writeReferencedSecondBatch()
					id, disks, _ := f.describe(object)
					row := f.GetRow(id)
					f.replaceRow(id, nil)
					for index, disk := range disks {
						require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 8192+5))
						if index >= copyCount {
							require.NoError(t, f.GetDisk(disk).FS().Remove(f.GetPath(disk, id)))
						}
					}
					if row.Length = 8192; isPrefixEvacuated {
						require.True(t, extent.HasStatus(f.gateway.Client.DeleteReplicas(t.Context(), row), extent.Status_STATUS_REFERENCED))
					}
					f.advance(2*passInterval + time.Second)
					require.Subset(t, f.listDisksWithFile(id), disks[:copyCount])
					object.Segments[0].Disks = disks[:copyCount] // Without a row, a reader stops at the first absent file.
					f.leader.RequireReadable(object)
				})
			})
		}
	}
}

func TestUnlistedTailWithAnUnknownOwnerIsKept(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeReferencedSecondBatch())
		row, unlisted := f.GetRow(id), getSiblingDisk(disks[0])
		row.State, row.Length = extent.State_STATE_SEALED, 8192
		f.replaceRow(id, row)
		for _, disk := range disks {
			f.TruncateReplica(disk, id, 8192)
		}
		content[8192+5] ^= 1
		require.NoError(t, f.GetDisk(unlisted).WriteFileAtomic(f.GetPath(unlisted, id), content))
		f.advance(2*passInterval + time.Second)
		require.Contains(t, f.listDisksWithFile(id), unlisted)
		f.WaitUntil(2*passInterval, func() bool { return f.countCopies(id, content) >= extent.Replicated.CopyCount })
		require.Equal(t, uint64(len(content)), f.GetRow(id).Length)
	})
}
