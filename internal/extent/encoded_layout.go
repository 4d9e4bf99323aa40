package extent

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/erasure"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// toleratedDiskCount is the number of disks that may fail besides a zone. A node has no more fragments of one extent.
	toleratedDiskCount = 2
	// These give the codes from 2+4 to 12+9. journal/decisions/erasure-coding.md compares wider ones.
	minFragmentsPerZone = 2
	maxFragmentsPerZone = 7
)

// IsEncoded reports whether the fragments of Encoding, instead of the replicas, are kept at full redundancy.
// That ends if repair lengthens the extent.
func (r *Row) IsEncoded() bool {
	return r.GetLayoutKind() == LayoutKind_LAYOUT_KIND_ENCODED && r.GetEncoding().GetSet().GetLength() == r.Length
}

// ListDataDisks returns the disks of the files that are kept at full redundancy. The result must not be modified.
func (r *Row) ListDataDisks() []topology.DiskID {
	if r.IsEncoded() {
		return ListFragmentDisks(r.Encoding.Fragments)
	}
	return r.Disks
}

// GetDataFileLength returns the length of each file on ListDataDisks.
func (r *Row) GetDataFileLength() uint64 {
	if r.IsEncoded() {
		return r.Encoding.Set.GetFileLength()
	}
	return r.Length
}

// ListCompleteDisks returns those of ListDataDisks with a file that is not listed as incomplete.
func (r *Row) ListCompleteDisks() []topology.DiskID {
	if r.IsEncoded() {
		return ListFragmentDisks(r.Encoding.ListCompleteFragments())
	}
	return topology.SubtractDisks(r.Disks, r.IncompleteDisks)
}

// ListFragmentDisks returns the disks of fragments, each once.
func ListFragmentDisks(fragments []*Fragment) []topology.DiskID {
	disks := make([]topology.DiskID, 0, len(fragments))
	for _, fragment := range fragments {
		if !slices.Contains(disks, fragment.Disk) {
			disks = append(disks, fragment.Disk)
		}
	}
	return disks
}

// FilterFragments returns a copy of fragments with those whose disks pass keep.
func FilterFragments(fragments []*Fragment, keep func(topology.DiskID) bool) []*Fragment {
	return slices.DeleteFunc(slices.Clone(fragments), func(fragment *Fragment) bool { return !keep(fragment.Disk) })
}

// IsSameFile reports whether f and other have the same index and disk.
func (f *Fragment) IsSameFile(other *Fragment) bool {
	return f.Index == other.Index && f.Disk == other.Disk
}

// ListCompleteFragments returns the fragments that are not listed as incomplete.
func (e *Encoding) ListCompleteFragments() []*Fragment {
	return slices.DeleteFunc(slices.Clone(e.Fragments), (*Fragment).GetIsIncomplete)
}

// FindFragment returns the entry for file on disk, or nil. e may be nil.
func (e *Encoding) FindFragment(disk topology.DiskID, file *FragmentFile) *Fragment {
	if index := slices.IndexFunc(e.GetFragments(), (&Fragment{Index: file.Index, Disk: disk}).IsSameFile); index >= 0 && e.Set.EqualVT(file.Set) {
		return e.Fragments[index]
	}
	return nil
}

// placement is a set of fragments that fail independently: their indexes and devices differ.
type placement struct {
	snapshot  *topology.Snapshot
	fragments []*Fragment
	nodes     []*topology.Node // Parallel to fragments.
	// A limit of 0 means none.
	maxPerZone, maxPerNode int
}

// add reports whether fragment fits, and then adds it.
func (p *placement) add(fragment *Fragment) bool {
	node := findNode(p.snapshot, fragment.Disk)
	if node == nil {
		return false
	}
	nodeCount := 0
	for index, other := range p.fragments {
		if p.nodes[index] == node {
			nodeCount++
		}
		if other.Index == fragment.Index || other.Disk == fragment.Disk || p.nodes[index] == node && p.snapshot.SharesDevice(other.Disk, fragment.Disk) {
			return false
		}
	}
	if p.maxPerZone > 0 && p.countInZone(node.Zone) >= p.maxPerZone || p.maxPerNode > 0 && nodeCount >= p.maxPerNode {
		return false
	}
	p.fragments, p.nodes = append(p.fragments, fragment), append(p.nodes, node)
	return true
}

func (p *placement) countInZone(zone string) (count int) {
	for _, node := range p.nodes {
		if node.Zone == zone {
			count++
		}
	}
	return count
}

func (p *placement) addAll(fragments []*Fragment) *placement {
	p.fragments, p.nodes = slices.Grow(p.fragments, len(fragments)), slices.Grow(p.nodes, len(fragments))
	for _, fragment := range fragments {
		p.add(fragment)
	}
	return p
}

// addFromZone adds up to count of indexes on the cheapest disks of zone, first on nodes that have no fragment.
// It returns the indexes that are left. It skips the files in excluded.
func (p *placement) addFromZone(zone string, cost topology.DiskCost, indexes []uint32, count int, excluded []*Fragment) []uint32 {
	if len(indexes) == 0 || p.maxPerZone > 0 && p.countInZone(zone) >= p.maxPerZone {
		return indexes
	}
	ranked := p.snapshot.RankDisks(zone, cost)
	for _, needsFreeNode := range []bool{true, false} {
		for _, disk := range ranked {
			if count == 0 || needsFreeNode && slices.Contains(p.nodes, findNode(p.snapshot, disk)) {
				continue
			}
			position := slices.IndexFunc(indexes, func(index uint32) bool {
				return !slices.ContainsFunc(excluded, (&Fragment{Index: index, Disk: disk}).IsSameFile)
			})
			if position >= 0 && p.add(&Fragment{Index: indexes[position], Disk: disk, IsIncomplete: true}) {
				indexes, count = slices.Delete(indexes, position, position+1), count-1
			}
		}
	}
	return indexes
}

func (p *placement) listMissingIndexes(fragmentCount int) (indexes []uint32) {
	for index := range uint32(fragmentCount) {
		if !slices.ContainsFunc(p.fragments, func(fragment *Fragment) bool { return fragment.Index == index }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s *FragmentSet) newPlacement(snapshot *topology.Snapshot) *placement {
	return &placement{snapshot: snapshot, maxPerZone: s.GetFragmentCount() / topology.ZoneCount, maxPerNode: toleratedDiskCount}
}

// CountCopies is Layout.CountCopies for intact fragments. Enough indexes make one copy, whatever devices they share.
func (s *FragmentSet) CountCopies(snapshot *topology.Snapshot, fragments []*Fragment) int {
	separateCount := len((&placement{snapshot: snapshot}).addAll(fragments).fragments)
	if separateCount >= int(s.DataCount) {
		return separateCount - int(s.DataCount) + 1
	}
	all := placement{fragments: FilterFragments(fragments, func(disk topology.DiskID) bool { return findNode(snapshot, disk) != nil })}
	if len(all.listMissingIndexes(s.GetFragmentCount())) <= int(s.ParityCount) {
		return 1
	}
	return 0
}

// SelectPlaced returns those of fragments that count toward a full placement, in which each zone has a third of the
// indexes on separate devices, and no node more than two. An earlier fragment takes precedence.
func (s *FragmentSet) SelectPlaced(snapshot *topology.Snapshot, fragments []*Fragment) []*Fragment {
	return s.newPlacement(snapshot).addAll(fragments).fragments
}

// IsFullyPlaced reports whether fragments survive the loss of a zone and any two other disks, or one other node.
func (s *FragmentSet) IsFullyPlaced(snapshot *topology.Snapshot, fragments []*Fragment) bool {
	return len(s.SelectPlaced(snapshot, fragments)) == s.GetFragmentCount()
}

// ChooseFragments returns incomplete fragments, none of them in excluded, that bring existing as close to
// IsFullyPlaced as the disks allow. Consecutive indexes go to different zones.
func (s *FragmentSet) ChooseFragments(snapshot *topology.Snapshot, existing, excluded []*Fragment, cost topology.DiskCost) []*Fragment {
	p := s.newPlacement(snapshot).addAll(existing)
	existingCount, indexes := len(p.fragments), p.listMissingIndexes(s.GetFragmentCount())
	// The order depends on the extent, so that each zone serves a third of the reads.
	zones := slices.SortedFunc(slices.Values(snapshot.Zones), func(a, b string) int {
		return cmp.Compare(MixSeed(s.ExtentId, uint64(UpdateChecksum(0, []byte(a))), 0), MixSeed(s.ExtentId, uint64(UpdateChecksum(0, []byte(b))), 0))
	})
	for previousCount := -1; len(indexes) > 0 && len(indexes) != previousCount; {
		previousCount = len(indexes)
		for _, zone := range zones {
			indexes = p.addFromZone(zone, cost, indexes, 1, excluded)
		}
	}
	return p.fragments[existingCount:]
}

// ChooseExtraFragment returns an incomplete fragment that raises the CountCopies of existing, in any zone, or nil.
func (s *FragmentSet) ChooseExtraFragment(snapshot *topology.Snapshot, existing, excluded []*Fragment, cost topology.DiskCost) *Fragment {
	p := (&placement{snapshot: snapshot}).addAll(existing)
	existingCount := len(p.fragments)
	for _, zone := range snapshot.Zones {
		if p.addFromZone(zone, cost, p.listMissingIndexes(s.GetFragmentCount()), 1, excluded); len(p.fragments) > existingCount {
			return p.fragments[existingCount]
		}
	}
	return nil
}

// CountFragmentSlots returns how many fragments of one extent each of three zones can hold, on disks that have not
// failed and are not draining. It counts no further than a spare for the widest code.
func CountFragmentSlots(snapshot *topology.Snapshot) int {
	counts := make([]int, topology.ZoneCount, topology.ZoneCount+len(snapshot.Zones))
	for _, zone := range snapshot.Zones {
		p := &placement{snapshot: snapshot, maxPerNode: toleratedDiskCount}
		p.addFromZone(zone, func(*topology.Node, *topology.Disk) int { return 0 }, p.listMissingIndexes(erasure.MaxFragmentCount), maxFragmentsPerZone+1, nil)
		counts = append(counts, len(p.fragments))
	}
	slices.Sort(counts)
	return counts[len(counts)-topology.ZoneCount]
}

// CountInstalledFragmentSlots is CountFragmentSlots once every failed disk has been replaced, and without decommissions.
func CountInstalledFragmentSlots(snapshot *topology.Snapshot) int {
	countsByZone := make(map[string]int)
	for _, node := range snapshot.Nodes {
		var installed []topology.DiskID
		for _, disk := range node.Disks {
			isReplacement := func(other *topology.Disk) bool { return other.Id > disk.Id && other.Path == disk.Path }
			if disk.State != topology.DiskState_DISK_STATE_FAILED || !slices.ContainsFunc(node.Disks, isReplacement) {
				installed = append(installed, disk.Id)
			}
		}
		countsByZone[node.Zone] += min(len(snapshot.ListSeparateDisks(installed)), toleratedDiskCount)
	}
	counts := slices.AppendSeq(make([]int, topology.ZoneCount), maps.Values(countsByZone))
	slices.Sort(counts)
	return counts[len(counts)-topology.ZoneCount]
}

// GetFragmentsPerZone returns the width of the code for new encodings, which leaves each zone a spare disk for
// repair. It is 0 if the cluster has too few disks.
func GetFragmentsPerZone(snapshot *topology.Snapshot) int {
	if count := CountFragmentSlots(snapshot) - 1; count >= minFragmentsPerZone {
		return count
	}
	return 0
}

// encodedLayout is the Layout of a row that IsEncoded.
type encodedLayout struct {
	*ReplicatedLayout
	encoding *Encoding
}

func selectFragments(fragments []*Fragment, disks []topology.DiskID) []*Fragment {
	return FilterFragments(fragments, func(disk topology.DiskID) bool { return slices.Contains(disks, disk) })
}

func (l encodedLayout) CountCopies(snapshot *topology.Snapshot, disks []topology.DiskID) int {
	return l.encoding.Set.CountCopies(snapshot, selectFragments(l.encoding.ListCompleteFragments(), disks))
}

func (l encodedLayout) IsFullyPlaced(snapshot *topology.Snapshot, disks []topology.DiskID) bool {
	return l.encoding.Set.IsFullyPlaced(snapshot, selectFragments(l.encoding.ListCompleteFragments(), disks))
}

func (l encodedLayout) OpenSources(client *Client, _ ID, disks []topology.DiskID) []*ScanSource {
	reader := client.NewBackgroundReader(l.encoding.Set, selectFragments(l.encoding.Fragments, disks))
	return []*ScanSource{{GetWindowSize: client.throttle.GetTransferSize, maxAhead: maxWindowsAhead, Read: reader.ReadRange}}
}
