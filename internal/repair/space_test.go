package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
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
