package topology

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// DiskCost ranks a disk for placement: lower is better, and a negative cost excludes the disk.
type DiskCost func(node *Node, disk *Disk) int

// RankDisks returns the disks of zone that have not failed, are not on a draining node and are not
// excluded by cost, cheapest first. Ties are in random order, in which a disk comes first in
// proportion to its available bytes, so that all disks approach their capacity together.
func (s *Snapshot) RankDisks(zone string, cost DiskCost) []DiskID {
	type candidate struct {
		disk DiskID
		cost int
		// draw is exponential, with the available bytes as its rate.
		draw float64
	}
	var candidates []candidate
	for _, node := range s.Nodes {
		if node.Zone != zone || node.Draining {
			continue
		}
		for _, disk := range node.Disks {
			if disk.State == DiskState_DISK_STATE_FAILED {
				continue
			}
			if value := cost(node, disk); value >= 0 {
				candidates = append(candidates, candidate{disk.Id, value, rand.ExpFloat64() / s.getAvailableBytes(disk)})
			}
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.draw, b.draw)) })
	disks := make([]DiskID, len(candidates))
	for index, candidate := range candidates {
		disks[index] = candidate.disk
	}
	return disks
}

// getAvailableBytes assumes the mean for a disk whose space is unknown. The result is positive.
func (s *Snapshot) getAvailableBytes(disk *Disk) float64 {
	return float64(cmp.Or(disk.AvailableBytes, s.meanAvailableBytes, 1))
}

// IsLowOnSpace reports whether disk has less than half of the mean available bytes of all disks.
func (s *Snapshot) IsLowOnSpace(disk *Disk) bool {
	return 2*s.getAvailableBytes(disk) < float64(s.meanAvailableBytes)
}

// GetMedianTotalBytes returns the median size of the disks that have not failed, or 0 if the map has no sizes.
func (s *Snapshot) GetMedianTotalBytes() uint64 { return s.medianTotalBytes }

func computeMedianTotalBytes(clusterMap *Map) uint64 {
	var sizes []uint64
	for _, node := range clusterMap.Nodes {
		for _, disk := range node.Disks {
			if disk.State != DiskState_DISK_STATE_FAILED && disk.TotalBytes > 0 {
				sizes = append(sizes, disk.TotalBytes)
			}
		}
	}
	if len(sizes) == 0 {
		return 0
	}
	slices.Sort(sizes)
	return sizes[(len(sizes)-1)/2]
}
