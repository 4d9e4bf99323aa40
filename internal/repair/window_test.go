package repair

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

// losePowerWithFullWindow cuts the power of every replica while the gateway has a full window in flight on
// extent id, and the disks are at different points in it. The disks in earlierCopies are rolled back
// to them. The gateway stays down, and the coordinator must not be running.
func (f *fixture) losePowerWithFullWindow(random *rand.Rand, id extent.ID, disks []topology.DiskID, earlierCopies map[topology.DiskID]*disk.Disk) {
	const writeCount, appendSize = 12, 8192
	fast := disks[random.IntN(4)]
	acknowledgedLength := len(f.ReadReplica(fast, id))
	for _, slow := range removeDisk(disks[:4], fast) {
		f.GetDisk(slow).SetDelay(time.Duration(random.IntN(100)) * time.Millisecond)
	}
	f.gateway.SetReceiveBlocked(true)
	wait := f.gateway.StartSpacedWrites(slices.Repeat([]int{5000}, writeCount)...)
	appendCount := (len(f.ReadReplica(fast, id)) - acknowledgedLength) / appendSize
	survivors := make(map[topology.DiskID]*disk.Disk)
	for _, id := range disks {
		if survivors[id] = earlierCopies[id]; survivors[id] == nil {
			// The number of draws depends on the files, so they must not come from the caller's source.
			survivors[id] = f.GetDisk(id).CloneAfterPowerLoss(rand.New(rand.NewPCG(random.Uint64(), 0)))
		}
	}
	f.kill(f.gateway)
	wait()
	f.gateway.SetReceiveBlocked(false)
	for _, id := range disks {
		node := f.GetOwner(id)
		f.kill(node)
		if node.Disks[id] = survivors[id]; node != f.gateway {
			f.restart(node)
		}
	}
	require.True(f.t, appendCount > 2 && appendCount < writeCount, "the window has %d of %d writes, so it is not full", appendCount, writeCount)
}

func TestPowerLossWithAFullWindowAndARolledBackReplica(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(t *testing.T, f *fixture) {
				random, first := rand.New(rand.NewPCG(seed, 10)), f.gateway.Write(5000)
				rolledBack := first.Segments[0].Disks[random.IntN(4)]
				earlierCopies := map[topology.DiskID]*disk.Disk{rolledBack: f.GetDisk(rolledBack).Clone()}
				objects := append(f.gateway.StartSpacedWrites(5000, 60_000, 100)(), first)
				for _, object := range objects {
					f.committedOffsets.Store(object.Segments[0].Offset, nil)
				}
				id, disks, content := f.describe(first)
				f.stops[f.leader]()
				f.losePowerWithFullWindow(random, id, disks, earlierCopies)
				f.restart(f.gateway)
				f.startService(f.leader, true)
				f.WaitUntil(time.Minute, func() bool { row := f.GetRow(id); return row.HasFinalLength() && len(row.IncompleteDisks) == 0 })
				row := f.GetRow(id)
				sealed := f.ReadReplica(row.Disks[0], id)[:row.Length]
				require.True(t, bytes.HasPrefix(sealed, content))
				require.Equal(t, extent.Replicated.CopyCount, f.countReplicasWithPrefix(id, sealed), "row: %v", row)
				require.NoError(t, f.leader.Client.ScanFrames(t.Context(), row, func(*extent.Frame) error { return nil }))
				f.leader.RequireReadable(objects...)
			})
		})
	}
}

// Four unacknowledged appends reach only zone b, which loses them after the seal, at once or in two steps.
func TestWholeUnacknowledgedWindowIsCutOffIfItIsLost(t *testing.T) {
	for _, lengths := range [][]int64{{8192}, {3 * 8192, 8192}} {
		runFixture(t, func(t *testing.T, f *fixture) {
			id, disks, content := f.describe(f.gateway.Write(5000))
			f.committedOffsets.Store(uint64(0), nil)
			f.gateway.SetReceiveBlocked(true)
			for _, node := range f.GetZone("c") {
				f.Network.SetBlocked(f.gateway.Name, node.Name, true)
			}
			wait := f.gateway.StartSpacedWrites(5000, 5000, 5000, 5000)
			f.setAllDisksFull(true)
			f.kill(append([]*extenttest.Node{f.gateway}, f.GetZone("c")...)...)
			wait()
			f.Network.Heal()
			f.WaitUntil(10*time.Second, func() bool { return f.GetRow(id).HasFinalLength() })
			require.EqualValues(t, 5*8192, f.GetRow(id).Length)

			f.restart(append(f.GetZone("c"), f.gateway)...)
			f.setAllDisksFull(true)
			for _, length := range lengths {
				for _, disk := range disks[:2] {
					f.GetDisk(disk).SetFull(false)
					f.TruncateReplica(disk, id, length)
				}
				f.WaitUntil(3*time.Minute, func() bool { return f.GetRow(id).Length == uint64(length) })
			}
			f.setAllDisksFull(false)
			f.WaitUntil(3*time.Minute, func() bool {
				summary := f.getSummary()
				return summary.UnderReplicatedBytes == 0 && summary.UnrecoverableCount == 0 && f.countReplicasWithPrefix(id, content) == extent.Replicated.CopyCount
			})
		})
	}
}
