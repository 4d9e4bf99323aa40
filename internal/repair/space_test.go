package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/topology"
)

const modelDiskBytes = 1 << 30

// setSpareBytes gives every disk byteCount more than its reserve.
func (m *plannerModel) setSpareBytes(byteCount uint64) {
	for _, node := range m.clusterMap.Nodes {
		for _, entry := range node.Disks {
			entry.TotalBytes, entry.AvailableBytes = modelDiskBytes, disk.GetReserve(modelDiskBytes)+byteCount
		}
	}
}

func TestOnlyRepairTakesTheLastSpaceOfADisk(t *testing.T) {
	runPlannerModels(t, func(m *plannerModel) {
		_, node := m.getPlanner().snapshot.FindDisk(m.row.ListDataDisks()[0])
		m.addNode(node.Zone)
		node.Draining = true
		m.setSpareBytes(m.row.GetDataFileLength())
		require.False(m.t, m.applyStep(m.getPlanner()), "a decommission has started a copy")

		for _, entry := range node.Disks {
			entry.State = topology.DiskState_DISK_STATE_FAILED
		}
		m.setSpareBytes(m.row.GetDataFileLength() - 1)
		require.Zero(m.t, m.getPlanner().countPendingBytes(m.row), "repair has started a copy that cannot finish")

		m.setSpareBytes(m.row.GetDataFileLength())
		plan := m.runToFixedPoint()
		require.True(m.t, plan.isFullyPlaced(m.row, plan.listIntactDisks(m.row)))
	})
}

func TestKnownIssueConcurrentMovesPassTheMoveReserve(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		const diskBytes, objectBytes = 100 << 20, 100 << 10
		for range 8 {
			f.writeClosed(objectBytes)
		}
		// The gateway has the fifth copy of every extent. Each other disk of its zone has room for one.
		moveReserve := disk.GetMoveReserve(diskBytes)
		var destinations []*disk.Disk
		f.UpdateMap(func(snapshot *topology.Snapshot) {
			for _, node := range f.GetZone("a") {
				for id, device := range node.Disks {
					if node != f.gateway {
						entry, _ := snapshot.FindDisk(id)
						entry.TotalBytes, entry.AvailableBytes = diskBytes, moveReserve+objectBytes*3/2
						device.SetUsage(entry.TotalBytes, entry.AvailableBytes)
						destinations = append(destinations, device)
					}
				}
			}
		})
		f.drainNodes(f.gateway)
		// A node reports the usage of a nearly full disk as often.
		f.advance(2 * time.Second)
		var violation error
		for _, device := range destinations {
			usage, err := device.Usage()
			require.NoError(t, err)
			if usage.AvailableBytes < moveReserve {
				violation = fmt.Errorf("a destination has %d bytes available, expected at least %d", usage.AvailableBytes, moveReserve)
			}
		}
		knownissue.ExpectFailure(t, violation)
	})
}
