package repair

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

var seedCount = flag.Uint64("seeds", 20, "number of random fault sequences")

// One write replica is never damaged. The extent exceeds MaxBatchSize, and may end with an unacknowledged or
// torn batch. Repair's new copies are damaged too, and the coordinator stops and restarts.
func TestOneIntactReplicaOfALargeExtentSurvivesRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(t *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(seed, 9))
				var objects []*extenttest.Object
				for _, size := range slices.Concat([]int{5000, 5000}, slices.Repeat([]int{60_000}, 73), []int{5000, 5000}) {
					objects = append(objects, f.gateway.Write(size))
					require.Equal(t, objects[0].GetExtent(), objects[len(objects)-1].GetExtent())
					for _, segment := range objects[len(objects)-1].Segments {
						f.committedOffsets.Store(segment.Offset, nil)
					}
				}
				hasLateFifthCopy := random.IntN(2) != 0
				id, disks, content := f.describe(objects[0])
				require.Greater(t, len(content), extent.MaxBatchSize+100_000)
				intact := disks[random.IntN(4)]
				var history []string
				record := func(values ...any) { history = append(history, fmt.Sprint(values...)) }
				f.gateway.Write(20_000)
				f.stops[f.leader]()
				isCoordinatorRunning := false
				f.kill(f.gateway)
				if hasLateFifthCopy {
					f.TruncateReplica(disks[4], id, int64(objects[len(objects)-6].Segments[0].Offset))
				}
				for index, disk := range disks {
					size := len(f.ReadReplica(disk, id))
					if size <= len(content) {
						continue
					}
					switch choice := random.IntN(5); {
					case index == 4 || choice < 2:
						f.TruncateReplica(disk, id, int64(len(content)))
					case choice == 2:
						f.TruncateReplica(disk, id, int64(len(content)+4096))
						record("short batch ", disk)
					case choice == 3:
						require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), int64(len(content)+random.IntN(20_000))))
						record("torn batch ", disk)
					default:
						record("unacknowledged batch ", disk)
					}
				}
				toggleCoordinator := func() {
					if isCoordinatorRunning = !isCoordinatorRunning; isCoordinatorRunning {
						f.startService(f.leader, true)
					} else {
						f.stops[f.leader]()
					}
					record("coordinator ", isCoordinatorRunning)
				}
				isDown := func(disk topology.DiskID) bool { _, found := f.downSince[f.GetOwner(disk)]; return found }
				damageReplica := func(disk topology.DiskID) {
					size := len(f.ReadReplica(disk, id))
					if disk == intact || size == 0 {
						return
					}
					f.GetDisk(disk).SetFull(false)
					offset := []int{random.IntN(size), random.IntN(min(size, 30_000)), 8192 % size, size - 1 - random.IntN(min(size, 40_000))}[random.IntN(4)]
					if random.IntN(2) == 0 {
						if f.GetDisk(disk).FlipBits(f.GetPath(disk, id), int64(offset)) == nil {
							record("corrupt ", disk, " at ", offset)
						}
					} else {
						f.TruncateReplica(disk, id, int64(offset&^8191))
						record("truncate ", disk, " to ", offset&^8191)
					}
				}
				var failedDisks []topology.DiskID
				toggleDisk := func(disk topology.DiskID) {
					switch node := f.GetOwner(disk); {
					case isDiskFailed(f.leader.View.Snapshot(), disk):
						f.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, disk)
						record("activate ", disk)
					case isDown(disk):
						f.restart(node)
						record("restart ", disk)
					case node == f.leader || random.IntN(3) == 0:
						f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, disk)
						failedDisks = append(failedDisks, disk)
						record("fail ", disk)
					default:
						f.kill(node)
						record("kill ", disk)
					}
				}
				toggleDisk(intact)
				for _, disk := range disks {
					if damageReplica(disk); disk != intact && random.IntN(4) == 0 {
						toggleDisk(disk)
					}
				}
				toggleCoordinator()
				for range 10 {
					delay := []time.Duration{0, time.Second, 3 * time.Second, 3 * time.Second, 70 * time.Second}[random.IntN(5)]
					f.advance(delay)
					isFull := random.IntN(3) == 0
					f.setAllDisksFull(isFull)
					row := f.GetRow(id)
					record("+", delay, " full=", isFull, " length=", row.Length, row.Disks, row.IncompleteDisks, row.UnexaminedDisks)
					candidates := topology.AppendMissingDisks(disks, row.Disks)
					switch disk, choice := candidates[random.IntN(len(candidates))], random.IntN(8); {
					case choice < 3:
						damageReplica(disk)
					case choice == 3:
						toggleCoordinator()
					default:
						toggleDisk(disk)
					}
				}
				f.setAllDisksFull(false)
				f.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, failedDisks...)
				for _, node := range f.Nodes {
					if _, found := f.downSince[node]; found {
						f.restart(node)
					}
				}
				if !isCoordinatorRunning {
					toggleCoordinator()
				}
				f.advance(100 * time.Second)
				row, summary := f.GetRow(id), f.getSummary()
				copyCount := len(topology.FilterDisks(row.Disks, func(disk topology.DiskID) bool { return bytes.HasPrefix(f.ReadReplica(disk, id), content) }))
				require.True(t, int(row.Length) >= len(content) && copyCount == 5 && len(row.Disks) == 5 && row.HasFinalLength() &&
					len(slices.Concat(row.UnexaminedDisks, row.IncompleteDisks)) == 0 && summary.UnsealedCount+summary.UnrecoverableCount == 0,
					"intact %d of %v; acknowledged %d; %d copies; %q; row %v; summary %v", intact, disks, len(content), copyCount, history, row, summary)
			})
		})
	}
}
