package compaction

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/encoder"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	encodedObjectSize  = 60 << 10
	encodedObjectCount = 12
)

// writeEncodedExtents returns count extents without replicas. The keys of extent i are "i/0", "i/1" and so on.
func (f *fixture) writeEncodedExtents(count int) (ids []extent.ID) {
	f.extents.EnableFeatures()
	for extentIndex := range count {
		var id extent.ID
		for index := range encodedObjectCount {
			id = f.putObject(fmt.Sprint(extentIndex, "/", index), encodedObjectSize)
		}
		f.extents.Nodes[0].Writer.RotateExtents()
		f.waitUntilClosed(id)
		require.NoError(f.t, f.extents.Nodes[0].NewEncoder().Encode(f.t.Context(), id))
		ids = append(ids, id)
	}
	f.dropEncodedReplicas()
	return ids
}

func (f *fixture) deleteEncodedObjects(extentIndex, deletedCount int) {
	for index := range deletedCount {
		f.deleteObject(fmt.Sprint(extentIndex, "/", index))
	}
}

// completeReplicas does the part of repair for the fifth copies that a disk has refused.
func (f *fixture) completeReplicas() {
	for _, row := range f.listUsedRows() {
		if row.State != extent.State_STATE_CLOSED || len(row.IncompleteDisks) == 0 {
			continue
		}
		request := &extent.RestoreRequest{Disk: row.IncompleteDisks[0], ExtentId: row.Id, Length: row.Length, Sources: row.WriteDisks}
		if _, err := f.extents.Nodes[0].Client.Restore(f.t.Context(), request, func(extent.RestoreStep) {}); err == nil {
			require.NoError(f.t, f.extents.Table.UpdateExtent(f.t.Context(), extent.ID(row.Id), func(row *extent.Row) (*extent.Row, error) {
				row.IncompleteDisks = nil
				return row, nil
			}))
		}
	}
}

func (f *fixture) sumAvailableBytes() (byteCount uint64) {
	for _, node := range f.extents.Nodes {
		for _, device := range node.Disks {
			usage, err := device.Usage()
			require.NoError(f.t, err)
			byteCount += usage.AvailableBytes
		}
	}
	return byteCount
}

func TestWithoutEncodingOnlyEvacuationsThatFreeSpaceStart(t *testing.T) {
	t.Parallel()
	for name, preventEncoding := range map[string]func(*fixture){
		"node down": func(f *fixture) {
			f.tuneConfig = func(config *Config) { config.EncodeAfter = time.Second }
			f.extents.Nodes[8].Transport.Close()
		},
		"encoding disabled": func(*fixture) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runInCluster(t, func(t *testing.T, f *fixture) {
				ids := f.writeEncodedExtents(3)
				preventEncoding(f)
				time.Sleep(2 * time.Second)
				f.deleteEncodedObjects(0, 4)
				f.deleteEncodedObjects(1, 7)
				f.deleteEncodedObjects(2, 9)
				services := f.newServices()
				services[0].beginColdPass(false)
				for index, expected := range []bool{false, false, true} {
					next := f.findCandidate(services[0], f.extents.GetRow(ids[index]))
					require.Equal(t, expected, next != nil, "extent %d", index)
				}
			})
		})
	}
}

// The sample lists only deleted frames, as if by chance.
func TestOverestimatedEncodedExtentIsMeasuredBeforeItsEvacuation(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		row := f.extents.GetRow(f.writeEncodedExtents(1)[0])
		f.deleteEncodedObjects(0, 6)
		next := &candidate{row: row, liveBytes: int64(row.Length) / 4}
		require.False(t, f.newServices()[0].classifyEncodedExtent(next))
	})
}

// Five copies of the live bytes of all extents exceed the reserves.
func TestDeletionsFreeSpaceInAFullEncodedCluster(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		ids := f.writeEncodedExtents(18)
		for index := range ids {
			f.deleteEncodedObjects(index, 4)
		}
		f.fillDisks()
		initialBytes := f.sumAvailableBytes()
		f.tuneConfig = func(config *Config) {
			config.EncodeAfter = time.Second
			config.AfterEncodingStep = func(encoder.Step, *extent.Encoding) { time.Sleep(4 * testInterval) } // Clients slow the encodings.
		}
		f.startCompaction()
		f.extents.WaitUntil(5*time.Minute, func() bool {
			time.Sleep(testInterval / 5)
			f.completeReplicas()
			f.dropEncodedReplicas()
			f.publishSpace()
			require.Greater(t, f.sumAvailableBytes(), initialBytes/2, "the copies have left no room for their fragments")
			return !slices.ContainsFunc(f.listUsedRows(), func(row *extent.Row) bool {
				return len(row.Disks) > 0 || slices.Contains(ids, extent.ID(row.Id))
			})
		})
		require.Greater(t, f.sumAvailableBytes(), initialBytes+uint64(len(ids))*4*encodedObjectSize)
		f.requireContent()
	})
}

// Earlier encodings have used all that they may of every reserve.
func TestExpansionStartsAfterEncodingsHaveFilledTheDisks(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.writeEncodedExtents(1)[0]
		f.deleteEncodedObjects(0, 4)
		f.setAvailableBytes(disk.GetEncodingReserve(testDiskSize))
		f.tuneConfig = func(config *Config) { config.EncodeAfter = time.Second }
		f.startCompaction()
		f.extents.WaitUntil(waitTimeout, func() bool {
			return !slices.ContainsFunc(f.listUsedRows(), func(row *extent.Row) bool { return !row.IsEncoded() || row.Id == uint64(id) })
		})
		f.requireContent()
	})
}

func TestColdExtentThatCannotBeEvacuatedIsEncoded(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.extents.EnableFeatures()
		id := f.writeExtent("large/", 35, 27)
		f.fillDisks()
		f.tuneConfig = func(config *Config) { config.EncodeAfter = time.Second }
		f.startCompaction()
		f.extents.WaitUntil(waitTimeout, func() bool { return f.extents.GetRow(id).IsEncoded() })
	})
}

func TestRewriteForADecommissionStaysOutOfTheReserves(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		row := f.extents.GetRow(f.writeEncodedExtents(1)[0])
		f.extents.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Nodes[8].Draining = true })
		f.rewrittenID.Store(row.Id)
		f.fillDisks()
		f.startCompaction()
		time.Sleep(5 * testInterval)
		require.Len(t, f.listUsedRows(), 1)
		require.True(t, row.EqualVT(f.listUsedRows()[0]))

		f.setAvailableBytes(3 * testReserve)
		f.waitUntilReclaimed(extent.ID(row.Id))
		f.requireContent()
	})
}

func TestQueuedExclusiveEvacuationThatNoLongerFitsCopiesNothing(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		row := f.extents.GetRow(f.writeEncodedExtents(1)[0])
		f.setAvailableBytes(disk.GetExpansionReserve(testDiskSize))
		request := &EvacuateRequest{Row: row, IsExclusive: true, LiveBytes: int64(row.Length), SpaceEffect: uint32(effectExpands)}
		require.ErrorIs(t, f.newServices()[0].runExclusive(t.Context(), request), errSpaceTaken)
	})
}

func TestExtentThatIsBeingEncodedIsNotClaimedAgain(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.writeExtent("key", 2, 0)
		service := f.newReclaimer()
		service.reclaiming.Store(uint64(id), topology.ShardID(2))
		require.NoError(t, service.startReclamation(candidate{shard: 3, row: f.extents.GetRow(id)}))
		time.Sleep(10 * testInterval)
		claim, _ := service.reclaiming.Load(uint64(id))
		require.Equal(t, topology.ShardID(2), claim)
	})
}
