package compaction

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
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

// moveToLostCopy makes the record of key reference an extent that has no row and no replica, in place of source.
func (f *fixture) moveToLostCopy(source extent.ID, key string) {
	node, row := f.extents.Nodes[0], f.extents.GetRow(source)
	require.NoError(f.t, extent.NewClient(node.Transport, node.View).ScanFrames(f.t.Context(), row, func(frame *extent.Frame) error {
		if frame.Owner.Key != key {
			return nil
		}
		lostCopy := &extent.Segment{ExtentId: uint64(source) + 1000, Length: frame.Length}
		return f.records.MoveFrames(f.t.Context(), source, []*extent.Frame{frame}, []*extent.Segment{lostCopy})
	}))
	object, err := f.gateway.GetObject(f.t.Context(), bucketName, key)
	require.NoError(f.t, err)
	require.Equal(f.t, uint64(source)+1000, object.Parts[0].Segments[0].ExtentId)
}

func TestSourceOfALostMoveIsEvacuatedWhileMostlyLive(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		source := f.putObject("moved", 5000)
		require.Equal(t, source, f.putObject("kept", 50_000))
		f.waitUntilClosed(source)
		other := f.putObject("other", 5000)
		f.waitUntilClosed(other)
		f.moveToLostCopy(source, "moved")
		f.startCompaction()
		f.waitUntilReclaimed(source)
		f.requireContent()
		require.True(t, f.hasRow(other))
	})
}

func TestUnmeasuredExtentsHavePriorityOnlyWhileBytesAreUnreadable(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		services := f.newServices()
		// The table is of a node that leads no extent shard, and runs no pass.
		index := slices.IndexFunc(services, func(service *Service) bool { return len(metadata.GetLedExtentShards(service.config.GetStore())) == 0 })
		table := &services[index].garbage
		services = slices.Delete(services, index, index+1)
		requireChoice := func(expected extent.ID) {
			t.Helper()
			for _, service := range services {
				service.runPass()
				service.requestSearch()
			}
			time.Sleep(testInterval)
			id, _ := table.chooseUnmeasuredExtent()
			require.Equal(t, expected, id)
		}
		table.recordEstimate(1, 0)
		table.recordEstimate(2, 0.1)
		table.dropEntriesBefore(time.Now())
		table.recordEstimate(3, 0.2)
		requireChoice(0)
		lostRow := &extent.Row{FormatVersion: extent.RowFormatVersion, Id: 4, State: extent.State_STATE_SEALED, ReferenceEnd: new(uint64(100))}
		require.NoError(t, f.extents.Table.CreateExtent(t.Context(), lostRow))
		requireChoice(2)
		table.recordMeasurement(2, 0.1, 0.1)
		requireChoice(1)
		table.recordFailure(1, 2*testInterval)
		requireChoice(3)
		table.recordMeasurement(3, 0.2, 0.2)
		requireChoice(1)
		require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), 4, func(*extent.Row) (*extent.Row, error) { return nil, nil }))
		time.Sleep(searchIntervals * testInterval)
		requireChoice(0)
	})
}
