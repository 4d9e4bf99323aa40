package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// addEmptyDestination fails the first replica, and lists its sibling disk as the destination of the repair.
func (f *fixture) addEmptyDestination(id extent.ID, disks []topology.DiskID) {
	row := f.GetRow(id)
	row.Disks, row.IncompleteDisks = append(row.Disks, getSiblingDisk(disks[0])), []topology.DiskID{getSiblingDisk(disks[0])}
	f.failDisks(disks[0])
	f.replaceRow(id, row)
}

func TestRepairReplacesADestinationThatKeepsFailing(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*fixture, topology.DiskID){
		"no space":    func(f *fixture, disk topology.DiskID) { f.GetDisk(disk).SetFull(true) },
		"unreachable": func(f *fixture, disk topology.DiskID) { f.GetOwner(disk).Transport.SetIsolated(true) },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				id, disks, content := f.describe(f.writeClosed(5000))
				inject(f, getSiblingDisk(disks[0]))
				f.addEmptyDestination(id, disks)
				f.waitUntilRepaired(time.Minute, id, content)
			})
		})
	}
}

func TestFailingDestinationsDoNotGrowARowWithoutBound(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeClosed(5000))
		f.setAllDisksFull(true)
		f.addEmptyDestination(id, disks)
		f.advance(10 * time.Minute)
		require.LessOrEqual(t, len(f.GetRow(id).IncompleteDisks), maxFailingDestinations)
		f.setAllDisksFull(false)
		f.waitUntilRepaired(2*time.Minute, id, content)
	})
}

func TestFullDiskIsRepairedInPlaceAndDoesNotGrow(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeClosed(5000))
		for _, node := range f.Nodes {
			for disk := range node.Disks {
				f.SetDiskState(topology.DiskState_DISK_STATE_FULL, disk)
			}
		}
		f.TruncateReplica(disks[0], id, 4096)
		require.NoError(t, f.GetDisk(disks[1]).FlipBits(f.GetPath(disks[1], id), 1000))
		f.services[f.leader].ReportDamage(id, disks[0])
		f.services[f.leader].ReportDamage(id, disks[1])
		f.advance(5 * time.Second)
		require.Equal(t, content, f.ReadReplica(disks[1], id))
		require.Equal(t, disks[:1], f.GetRow(id).IncompleteDisks)
		require.Len(t, f.ReadReplica(disks[0], id), 4096)
	})
}
