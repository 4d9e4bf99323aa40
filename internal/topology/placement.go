package topology

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

const (
	// CopiesPerWriteZone is the number of nodes that acknowledge a write in each of two zones (I9).
	CopiesPerWriteZone = 2
	// ExtentCopies is the number of copies of a fully replicated extent. Placed 2+2+1 on distinct
	// nodes, they survive the loss of a zone and any two other disks.
	ExtentCopies = 5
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

// ChooseWriteDisks returns the two cheapest disks of zone on distinct nodes, or nil. If only one
// node is eligible and allowSharedNode is set, it returns two disks of that node.
func (s *Snapshot) ChooseWriteDisks(zone string, cost DiskCost, allowSharedNode bool) []DiskID {
	ranked := s.RankDisks(zone, cost)
	if len(ranked) < CopiesPerWriteZone {
		return nil
	}
	for _, disk := range ranked[1:] {
		if s.disks[disk].node != s.disks[ranked[0]].node {
			return []DiskID{ranked[0], disk}
		}
	}
	if allowSharedNode {
		return ranked[:CopiesPerWriteZone]
	}
	return nil
}

// CountPlacedCopies returns how many of disks contribute to the 2+2+1 layout: one for each node,
// and at most two for each zone. An extent is fully replicated if the result is ExtentCopies or more.
func (s *Snapshot) CountPlacedCopies(disks []DiskID) int {
	count := 0
	for _, nodes := range s.groupNodesByZone(disks) {
		count += min(len(nodes), CopiesPerWriteZone)
	}
	return count
}

// ChooseRepairDisk returns the disk that best extends existing towards the 2+2+1 layout: the
// cheapest one on a node without a copy, in the zone with the fewest copies. It returns 0 if no
// eligible disk raises CountPlacedCopies.
func (s *Snapshot) ChooseRepairDisk(existing []DiskID, cost DiskCost) DiskID {
	nodesByZone := s.groupNodesByZone(existing)
	zones := slices.Clone(s.Zones)
	rand.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
	slices.SortStableFunc(zones, func(a, b string) int { return cmp.Compare(len(nodesByZone[a]), len(nodesByZone[b])) })
	for _, zone := range zones {
		if len(nodesByZone[zone]) >= CopiesPerWriteZone {
			break
		}
		for _, disk := range s.RankDisks(zone, cost) {
			if !slices.Contains(nodesByZone[zone], s.disks[disk].node) {
				return disk
			}
		}
	}
	return 0
}

func (s *Snapshot) groupNodesByZone(disks []DiskID) map[string][]*Node {
	nodesByZone := make(map[string][]*Node, ZoneCount)
	for _, disk := range disks {
		if node := s.disks[disk].node; node != nil && !slices.Contains(nodesByZone[node.Zone], node) {
			nodesByZone[node.Zone] = append(nodesByZone[node.Zone], node)
		}
	}
	return nodesByZone
}
