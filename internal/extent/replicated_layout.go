package extent

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// ReplicatedLayout is the Layout of equal copies.
type ReplicatedLayout struct {
	// CopyCount is the number of copies at full redundancy.
	CopyCount int
	// WriteCopyCount is the number of copies that acknowledge each append (I9). They come first in the disks of a new row.
	WriteCopyCount int
	// CopiesPerZone is the number of write copies in each of their zones, and the most that count in any zone.
	CopiesPerZone int
}

// Replicated is the layout in which extents are written. Placed 2+2+1 on distinct nodes, its copies survive the
// loss of a zone and any two other disks.
var Replicated = ReplicatedLayout{CopyCount: 5, WriteCopyCount: 4, CopiesPerZone: 2}

// GetDiskCount implements Layout.
func (l *ReplicatedLayout) GetDiskCount() int { return l.CopyCount }

// GetMaxDisksPerZone implements Layout.
func (l *ReplicatedLayout) GetMaxDisksPerZone() int { return l.CopiesPerZone }

// GetFileLength implements Layout.
func (*ReplicatedLayout) GetFileLength(_ topology.DiskID, extentLength uint64) uint64 {
	return extentLength
}

// CountCopies implements Layout.
func (*ReplicatedLayout) CountCopies(snapshot *topology.Snapshot, disks []topology.DiskID) int {
	return len(snapshot.ListSeparateDisks(disks))
}

// IsFullyPlaced implements Layout.
func (l *ReplicatedLayout) IsFullyPlaced(snapshot *topology.Snapshot, disks []topology.DiskID) bool {
	if failpoint.IsEnabled("accept-four-copies") {
		return l.CountPlacedCopies(snapshot, disks) >= l.CopyCount-1
	}
	return l.CountPlacedCopies(snapshot, disks) >= l.CopyCount
}

// ListReplicas implements Layout.
func (*ReplicatedLayout) ListReplicas(disks []topology.DiskID) []topology.DiskID { return disks }

// OpenSources implements Layout.
func (*ReplicatedLayout) OpenSources(client *Client, id ID, disks []topology.DiskID) []*ScanSource {
	return client.OpenSources(id, disks)
}

// NeedsFile implements Layout.
func (*ReplicatedLayout) NeedsFile(row *Row, disk topology.DiskID) bool {
	return slices.Contains(row.Disks, disk) || slices.Contains(row.UnexaminedDisks, disk)
}

// ChooseWriteDisks returns the two cheapest disks of zone on distinct nodes, or nil. If only one
// node is eligible and allowSharedNode is set, it returns two of its disks that share no device.
func (l *ReplicatedLayout) ChooseWriteDisks(snapshot *topology.Snapshot, zone string, cost topology.DiskCost, allowSharedNode bool) []topology.DiskID {
	ranked := snapshot.RankDisks(zone, cost)
	if len(ranked) < l.CopiesPerZone {
		return nil
	}
	for _, disk := range ranked[1:] {
		if findNode(snapshot, disk) != findNode(snapshot, ranked[0]) {
			return []topology.DiskID{ranked[0], disk}
		}
	}
	for index := 0; allowSharedNode && index < len(ranked); index++ {
		for _, disk := range ranked[index+1:] {
			if !snapshot.SharesDevice(ranked[index], disk) {
				return []topology.DiskID{ranked[index], disk}
			}
		}
	}
	return nil
}

// CountPlacedCopies returns how many of disks contribute to the 2+2+1 layout: one for each node,
// and at most two for each zone. An extent is fully replicated if the result is CopyCount or more.
func (l *ReplicatedLayout) CountPlacedCopies(snapshot *topology.Snapshot, disks []topology.DiskID) int {
	count := 0
	for _, nodes := range groupNodesByZone(snapshot, disks) {
		count += min(len(nodes), l.CopiesPerZone)
	}
	return count
}

// ChooseRepairDisk returns the disk that best extends existing towards the 2+2+1 layout: the
// cheapest one on a node without a copy, in the zone with the fewest copies. It returns 0 if no
// eligible disk raises CountPlacedCopies.
func (l *ReplicatedLayout) ChooseRepairDisk(snapshot *topology.Snapshot, existing []topology.DiskID, cost topology.DiskCost) topology.DiskID {
	nodesByZone := groupNodesByZone(snapshot, existing)
	zones := slices.Clone(snapshot.Zones)
	rand.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
	slices.SortStableFunc(zones, func(a, b string) int { return cmp.Compare(len(nodesByZone[a]), len(nodesByZone[b])) })
	for _, zone := range zones {
		if len(nodesByZone[zone]) >= l.CopiesPerZone {
			break
		}
		for _, disk := range snapshot.RankDisks(zone, cost) {
			if !slices.Contains(nodesByZone[zone], findNode(snapshot, disk)) {
				return disk
			}
		}
	}
	return 0
}

func groupNodesByZone(snapshot *topology.Snapshot, disks []topology.DiskID) map[string][]*topology.Node {
	nodesByZone := make(map[string][]*topology.Node, topology.ZoneCount)
	for _, disk := range disks {
		if node := findNode(snapshot, disk); node != nil && !slices.Contains(nodesByZone[node.Zone], node) {
			nodesByZone[node.Zone] = append(nodesByZone[node.Zone], node)
		}
	}
	return nodesByZone
}

func findNode(snapshot *topology.Snapshot, disk topology.DiskID) *topology.Node {
	_, node := snapshot.FindDisk(disk)
	return node
}
