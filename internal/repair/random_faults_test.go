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

	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

var seedCount = flag.Uint64("seeds", 20, "number of random fault sequences")

// One replica is never damaged. The others are truncated or corrupted, and all leave and return in random order.
func TestOneIntactReplicaSurvivesRandomFaultsOfTheOthers(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(t *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(seed, 8))
				var objects []*extenttest.Object
				for range 4 {
					objects = append(objects, f.gateway.Write(5000))
					f.committedOffsets.Store(objects[len(objects)-1].Segments[0].Offset, nil)
				}
				id, disks, content := f.describe(objects[0])
				intact := disks[random.IntN(4)]
				var history []string
				isDown := func(disk topology.DiskID) bool { _, found := f.downSince[f.GetOwner(disk)]; return found }
				damageReplica := func(disk topology.DiskID) {
					size := len(f.ReadReplica(disk, id))
					if disk == intact || size == 0 {
						return
					}
					f.GetDisk(disk).SetFull(false)
					if offset := random.IntN(size); random.IntN(3) == 0 {
						require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), int64(offset)))
						history = append(history, fmt.Sprint("corrupt ", disk, " at ", offset))
					} else {
						f.TruncateReplica(disk, id, int64(offset&^8191))
						history = append(history, fmt.Sprint("truncate ", disk, " to ", offset&^8191))
					}
				}
				toggleDisk := func(disk topology.DiskID) {
					switch node := f.GetOwner(disk); {
					case isDiskFailed(f.leader.View.Snapshot(), disk):
						f.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, disk)
						history = append(history, fmt.Sprint("activate ", disk))
					case isDown(disk):
						f.restart(node)
						history = append(history, fmt.Sprint("restart ", disk))
					case node == f.leader || random.IntN(3) == 0:
						f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, disk)
						history = append(history, fmt.Sprint("fail ", disk))
					default:
						f.kill(node)
						history = append(history, fmt.Sprint("kill ", disk))
					}
				}
				f.kill(f.gateway)
				toggleDisk(intact)
				for _, disk := range disks[:4] {
					if damageReplica(disk); disk != intact && random.IntN(4) == 0 {
						toggleDisk(disk)
					}
				}
				for range 8 {
					f.advance([]time.Duration{0, time.Second, 3 * time.Second, 80 * time.Second}[random.IntN(4)])
					f.setAllDisksFull(random.IntN(3) == 0)
					if disk := disks[random.IntN(5)]; random.IntN(3) == 0 {
						damageReplica(disk)
					} else {
						toggleDisk(disk)
					}
				}
				f.setAllDisksFull(false)
				f.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, disks...)
				for _, node := range f.Nodes {
					if _, found := f.downSince[node]; found {
						f.restart(node)
					}
				}
				f.advance(100 * time.Second)
				row, summary := f.GetRow(id), f.getSummary()
				copyCount := len(filterDisks(row.Disks, func(disk topology.DiskID) bool { return bytes.Equal(content, f.ReadReplica(disk, id)) }))
				require.True(t, int(row.Length) == len(content) && copyCount == 5 && len(row.Disks) == 5 && row.HasFinalLength() &&
					len(slices.Concat(row.UnexaminedDisks, row.IncompleteDisks)) == 0 && summary.UnsealedCount+summary.UnrecoverableCount == 0,
					"intact %d of %v; %d copies; %q; row %v", intact, disks, copyCount, history, row)
			})
		})
	}
}
