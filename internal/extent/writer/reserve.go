package writer

import (
	"slices"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/topology"
)

// These bound the sizes of compaction's extents and batches while it needs the reserve of a disk.
const (
	extentsPerReserve = 8
	batchesPerReserve = 32
)

// getNeededReserve returns the reserve of a disk that is full or nearly so, and otherwise 0. entry may be nil.
func getNeededReserve(entry *topology.Disk) uint64 {
	reserve := disk.GetReserve(entry.GetTotalBytes())
	if entry.GetAvailableBytes() >= 2*reserve || entry.GetState() == topology.DiskState_DISK_STATE_FAILED {
		return 0
	}
	return reserve
}

// hasUsedReserveShare spreads compaction over the disks. Two exhausted disks of three would leave their zone without a placement.
func (e *openExtent) hasUsedReserveShare() bool {
	snapshot := e.writer.config.View.Snapshot()
	return slices.ContainsFunc(e.row.WriteDisks, func(id topology.DiskID) bool {
		entry, _ := snapshot.FindDisk(id)
		reserve := getNeededReserve(entry)
		return reserve > 0 && e.length >= reserve/extentsPerReserve
	})
}

// getMaxBatchBytes bounds the reserve that is wasted on the other disks when one refuses a batch.
func (s *appendStream) getMaxBatchBytes() int {
	maxBytes := s.profile.maxBatchBytes
	if !s.isBackground() {
		return maxBytes
	}
	for _, node := range s.writer.config.View.Snapshot().Nodes {
		for _, entry := range node.Disks {
			if reserve := getNeededReserve(entry); reserve > 0 {
				maxBytes = min(maxBytes, int(reserve/batchesPerReserve))
			}
		}
	}
	return maxBytes
}
