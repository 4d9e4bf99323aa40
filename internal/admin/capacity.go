package admin

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// lowSpaceShare is the free share of a disk below which the status asks for space.
const lowSpaceShare = 0.1

// Capacity sums the file systems of the working data disks on the nodes that are up. Disks of equal size on the
// same devices count as one file system.
type Capacity struct {
	TotalBytes     uint64 `json:"total_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	// DiskCount includes the disks that share a file system.
	DiskCount int `json:"disk_count"`
}

// addDisks sets Capacity, and reports the disks that have failed or are short of space. Neither affects Healthy.
func (s *Status) addDisks() {
	isCounted := make(map[string]bool) // By file system.
	failedCount, lowSpaceCount := 0, 0
	for _, node := range s.Nodes {
		if node.FailedJournalDisk != "" {
			failedCount++
			s.Findings.addDetail(causeFailedDisks, "journal disk %q of node %s has failed", node.FailedJournalDisk, node.Name)
		}
		for _, disk := range node.Disks {
			if disk.State == "failed" {
				failedCount++
				s.Findings.addDetail(causeFailedDisks, "data disk %q of node %s has failed", disk.Path, node.Name)
				continue
			}
			if disk.TotalBytes == 0 {
				continue
			}
			if disk.State == "full" || float64(disk.AvailableBytes) < lowSpaceShare*float64(disk.TotalBytes) {
				lowSpaceCount++
				s.Findings.addDetail(causeLowSpace, "data disk %q of node %s has %s free", disk.Path, node.Name, humanize.IBytes(disk.AvailableBytes))
			}
			s.Capacity.DiskCount++
			if fileSystem := fmt.Sprint(disk.DeviceIDs, disk.TotalBytes); len(disk.DeviceIDs) == 0 || !isCounted[fileSystem] {
				isCounted[fileSystem] = true
				s.Capacity.TotalBytes += disk.TotalBytes
				s.Capacity.AvailableBytes += disk.AvailableBytes
			}
		}
	}
	if failedCount > 0 {
		s.Findings.setTitle(causeFailedDisks, "%s replacing", formatCount(failedCount, "disk needs", "disks need"))
	}
	if lowSpaceCount > 0 {
		s.Findings.setTitle(causeLowSpace, "%s short of space", formatCount(lowSpaceCount, "disk is", "disks are"))
	}
}

// checkWritableZones reports why fewer than two zones can store a write. isUp tells whether a node runs.
func (s *Status) checkWritableZones(snapshot *topology.Snapshot, isUp func(topology.NodeID) bool) {
	writableCount, hasFullDisk := 0, false
	for _, zone := range snapshot.Zones {
		if extent.Replicated.ChooseWriteDisks(snapshot, zone, func(node *topology.Node, disk *topology.Disk) int {
			isFull := disk.State == topology.DiskState_DISK_STATE_FULL
			if hasFullDisk = hasFullDisk || isFull; isFull || !isUp(node.Id) {
				return -1
			}
			return 0
		}, true) != nil {
			writableCount++
		}
	}
	if writableCount < 2 && hasFullDisk {
		s.addProblem(causeFullDisks, "the disks are full, so writes are refused: delete objects or add disks")
	} else if writableCount < 2 {
		s.Findings.addDetail(causeTooFewZones, "%s enough working disks", formatCount(writableCount, "zone has", "zones have"))
	}
}
