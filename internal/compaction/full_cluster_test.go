package compaction

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	testDiskSize       = 150 << 20
	testReserve        = testDiskSize / 50
	testJournalReserve = testReserve / 4
	testObjectSize     = 256 << 10
)

// writeExtent returns a closed extent of objectCount objects, of which all but liveCount are deleted.
func (f *fixture) writeExtent(prefix string, objectCount, liveCount int) (id extent.ID) {
	for index := range objectCount {
		id = f.putObject(fmt.Sprint(prefix, index), testObjectSize)
	}
	f.waitUntilClosed(id)
	for index := liveCount; index < objectCount; index++ {
		f.deleteObject(fmt.Sprint(prefix, index))
	}
	return id
}

// fillDisks leaves every disk with slightly less than its reserve.
func (f *fixture) fillDisks() { f.setAvailableBytes(testReserve - 1) }

func (f *fixture) setAvailableBytes(byteCount uint64) {
	for _, node := range f.extents.Nodes {
		for _, device := range node.Disks {
			device.SetUsage(testDiskSize, byteCount)
		}
	}
	f.publishSpace()
}

// publishSpace updates the map as the controller does, and checks the journal's reserve.
func (f *fixture) publishSpace() {
	f.extents.UpdateMap(func(snapshot *topology.Snapshot) {
		for _, node := range snapshot.Nodes {
			for _, entry := range node.Disks {
				if entry.State == topology.DiskState_DISK_STATE_FAILED {
					continue
				}
				usage, err := f.extents.GetDisk(entry.Id).Usage()
				require.NoError(f.t, err)
				require.GreaterOrEqual(f.t, usage.AvailableBytes, uint64(testJournalReserve), "disk %d", entry.Id)
				entry.TotalBytes, entry.AvailableBytes, entry.State = usage.TotalBytes, usage.AvailableBytes, topology.DiskState_DISK_STATE_ACTIVE
				if usage.IsFull() {
					entry.State = topology.DiskState_DISK_STATE_FULL
				}
			}
		}
	})
}

func (f *fixture) waitUntilAllReclaimed(ids []extent.ID) {
	f.extents.WaitUntil(2*time.Minute, func() bool {
		f.publishSpace()
		return !slices.ContainsFunc(ids, func(id extent.ID) bool { return f.hasRow(id) || f.countReplicas(id) > 0 })
	})
}

// The reserves do not take the live bytes of two extents at once.
func TestFullClusterReclaimsEveryExtentWithinItsReserve(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		var ids []extent.ID
		for index := range 5 {
			ids = append(ids, f.writeExtent(fmt.Sprint(index, "/"), 20, 14))
		}
		f.fillDisks()
		f.startCompaction()
		f.waitUntilAllReclaimed(ids)
		f.requireContent()
	})
}

// One extent with all these objects would have more live bytes than the reserves.
func TestExtentsOnSmallDisksFitInTheReserves(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setAvailableBytes(testDiskSize / 2)
		var ids []extent.ID
		for index := range 48 {
			ids = append(ids, f.putObject(fmt.Sprint("key", index), testObjectSize))
		}
		f.waitUntilClosed(ids[len(ids)-1])
		for index := 0; index < len(ids); index += 3 {
			f.deleteObject(fmt.Sprint("key", index))
		}
		f.fillDisks()
		initialBytes := f.sumAvailableBytes()
		f.startCompaction()
		f.extents.WaitUntil(time.Minute, func() bool {
			f.publishSpace()
			return f.sumAvailableBytes() > initialBytes+8*5*testObjectSize
		})
		f.requireContent()
	})
}

func TestNearlyFullClusterKeepsTheLowerThreshold(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.writeExtent("key", 3, 2)
		f.setAvailableBytes(4 * testReserve)
		f.startCompaction()
		time.Sleep(5 * testInterval)
		require.True(t, f.hasRow(id))
		f.setAvailableBytes(2 * testReserve)
		f.waitUntilReclaimed(id)
	})
}

func TestEvacuationThatCannotFinishDoesNotStart(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		large := f.writeExtent("large/", 64, 44)
		f.fillDisks()
		f.startCompaction()
		time.Sleep(10 * testInterval)
		f.publishSpace()
		for _, node := range f.extents.Nodes[0].View.Snapshot().Nodes {
			for _, entry := range node.Disks {
				require.EqualValues(t, testReserve-1, entry.AvailableBytes, "disk %d", entry.Id)
			}
		}

		for index := 8; index < 44; index++ {
			f.deleteObject(fmt.Sprint("large/", index))
		}
		f.waitUntilReclaimed(large)
		f.requireContent()
	})
}

// With three disks in a zone, no second placement exists once one extent has exhausted two of them.
func TestEvacuationSpreadsOverTheReserves(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.extents.SetDiskState(topology.DiskState_DISK_STATE_FAILED, 2, 4, 6, 8, 10, 12, 14, 16, 18)
		time.Sleep(testInterval)
		id := f.writeExtent("key", 20, 10)
		f.fillDisks()
		f.startCompaction()
		f.waitUntilReclaimed(id)
		f.requireContent()
	})
}

// The reserves do not take the live bytes of all four extents at once.
func TestLeadersUseTheReservesInTurn(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		const liveCount = 9
		var ids []extent.ID
		for index := range 4 {
			ids = append(ids, f.writeExtent(fmt.Sprint(index, "/"), 24, liveCount))
		}
		f.fillDisks()
		leaders := f.newServices()[:len(ids)]
		for index, leader := range leaders {
			leader.workers.Go(func() { leader.repeat(testInterval/pinPollsPerInterval, func() { leader.pins.pollNodes(leader.ctx) }) })
			defer leader.workers.Wait()
			defer leader.cancel()
			require.NoError(t, leader.startDeferred([]candidate{{row: f.extents.GetRow(ids[index]), liveBytes: liveCount * testObjectSize}}))
		}
		f.waitUntilAllReclaimed(ids)
		f.requireContent()
	})
}

// The damaged extents have fewer live bytes, and their evacuations fail in every pass.
func TestFailingEvacuationsDoNotStarveOthersInAFullCluster(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		for index := range 6 {
			id := f.writeExtent(fmt.Sprint("damaged", index, "/"), 4, 4)
			for _, disk := range f.extents.GetRow(id).Disks {
				f.extents.TruncateReplica(disk, id, 0)
			}
			require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
				row.IncompleteDisks = row.Disks
				return row, nil
			}))
		}
		id := f.writeExtent("intact/", 10, 5)
		f.fillDisks()
		f.startCompaction()
		f.waitUntilReclaimed(id)
	})
}

// A sealed extent has no estimate. Its partial copies would be live, and keep the reserves from all other extents.
func TestSealedExtentThatDoesNotFitLeavesTheReservesToOthers(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		sealed, closed := f.writeExtent("sealed/", 64, 64), f.writeExtent("closed/", 20, 20)
		for index := range 12 {
			f.deleteObject(fmt.Sprint("sealed/", index))
		}
		require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), sealed, func(row *extent.Row) (*extent.Row, error) {
			row.State, row.Sample = extent.State_STATE_SEALED, nil
			return row, nil
		}))
		f.fillDisks()
		f.startCompaction()
		time.Sleep(10 * testInterval)
		for index := range 6 {
			f.deleteObject(fmt.Sprint("closed/", index))
		}
		f.waitUntilAllReclaimed([]extent.ID{closed})

		for index := 12; index < 60; index++ {
			f.deleteObject(fmt.Sprint("sealed/", index))
		}
		f.waitUntilAllReclaimed([]extent.ID{sealed})
		f.requireContent()
	})
}
