package compaction

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestReplicasAreKeptUnlessTheCommittedMapExcludesARebuild(t *testing.T) {
	for expected, readError := range map[error]error{errShardRebuilt: nil, extent.ErrUnavailable: extent.ErrUnavailable} {
		runInCluster(t, func(t *testing.T, f *fixture) {
			id := f.putObject("key", 100)
			f.waitUntilClosed(id)
			service := f.newReclaimer()
			service.config.ReadCommittedMap = func(context.Context) (*topology.Map, error) {
				require.False(t, f.hasRow(id), "a rebuild can follow a read that precedes the deletion of the row")
				return &topology.Map{Shards: []*topology.Shard{{Id: 1, Generation: journal.RebuildGenerationStep + 1}}}, readError
			}
			require.ErrorIs(t, service.reclaimExtent(candidate{row: f.extents.GetRow(id)}, func() {}), expected)
			require.Equal(t, extent.Replicated.CopyCount, f.countReplicas(id))
		})
	}
}

func TestMovedFrameIsCopiedAgainOnlyIfItsDestinationLacksTwoCopies(t *testing.T) {
	for _, copyCount := range []int{0, 1, 2, 5} {
		t.Run(fmt.Sprint(copyCount), func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				getCurrentExtent := func() extent.ID {
					object, err := f.gateway.GetObject(t.Context(), bucketName, "key")
					require.NoError(t, err)
					return extent.ID(object.Parts[0].Segments[0].ExtentId)
				}
				source, service := f.putObject("key", 5000), f.newReclaimer()
				f.waitUntilClosed(source)
				require.NoError(t, service.evacuateExtent(t.Context(), f.extents.GetRow(source)))
				destination := getCurrentExtent()
				f.waitUntilClosed(destination)
				for _, disk := range f.extents.GetRow(destination).Disks[copyCount:] {
					require.NoError(t, f.extents.GetDisk(disk).FS().Remove(f.extents.GetPath(disk, destination)))
				}
				require.NoError(t, service.reclaimExtent(candidate{row: f.extents.GetRow(source)}, func() {}))
				require.Zero(t, f.countReplicas(source))
				require.Equal(t, copyCount >= 2, getCurrentExtent() == destination)
				f.requireContent()
			})
		})
	}
}

func TestKnownIssueSourceOfALostMoveIsNotEvacuatedWhileMostlyLive(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		source, service := f.putObject("moved", 5000), f.newReclaimer()
		require.Equal(t, source, f.putObject("kept", 50_000))
		f.waitUntilClosed(source)
		row := f.extents.GetRow(source)
		_, err := service.extents.ScanOwners(t.Context(), source, row.Disks, 0, row.Length, func(frame *extent.Frame) error {
			if frame.Owner.Key != "moved" {
				return nil
			}
			lostCopy := &extent.Segment{ExtentId: uint64(source) + 1, Length: frame.Length}
			return service.config.Metadata.MoveFrames(t.Context(), source, []*extent.Frame{frame}, []*extent.Segment{lostCopy})
		})
		require.NoError(t, err)
		object, err := f.gateway.GetObject(t.Context(), bucketName, "moved")
		require.NoError(t, err)
		require.Equal(t, uint64(source)+1, object.Parts[0].Segments[0].ExtentId)

		next, violation := service.examineExtent(0, row)
		require.NoError(t, violation)
		if next == nil {
			violation = fmt.Errorf("extent %v has the only copy of a moved frame, and is not evacuated", source)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
