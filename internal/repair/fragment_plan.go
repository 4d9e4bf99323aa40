package repair

import (
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

type fragmentStepKind int

const (
	fragmentStepNone fragmentStepKind = iota
	// fragmentStepAdd lists a new fragment as incomplete, and fragmentStepRestore verifies or rebuilds it.
	fragmentStepAdd
	fragmentStepRestore
	// fragmentStepDrop removes the replicas that are not retained, and the fragments that are surplus.
	fragmentStepDrop
	// fragmentStepUnlist removes entries from the row, and deletes no file. The orphan check lists a file again if it is needed.
	fragmentStepUnlist
	// fragmentStepRevert returns to the replicas, because the fragments cannot be decoded.
	fragmentStepRevert
)

type fragmentStep struct {
	kind fragmentStepKind
	// fragments has the one to add or restore, or else those that stay.
	fragments []*extent.Fragment
}

func getZeroCost(*topology.Node, *topology.Disk) int { return 0 }

// planEncodedStep is planStep for a row that IsEncoded.
func (p *planner) planEncodedStep(row *extent.Row) step {
	if p.planFragmentStep(row, getZeroCost, nil).kind != fragmentStepNone {
		return step{kind: stepFragments}
	}
	return p.planExamine(row)
}

// listKeptFragments is listKeptDisks for fragments. A decommission does not wait for an incomplete one on a node that is down.
func (p *planner) listKeptFragments(encoding *extent.Encoding) []*extent.Fragment {
	isDraining := slices.ContainsFunc(encoding.Fragments, func(fragment *extent.Fragment) bool { return p.isDraining(fragment.Disk) })
	return slices.DeleteFunc(slices.Clone(encoding.Fragments), func(fragment *extent.Fragment) bool {
		switch p.disks[fragment.Disk] {
		case diskActive:
			return false
		case diskAway:
			return fragment.IsIncomplete && isDraining
		case diskFull:
			return fragment.IsIncomplete
		default:
			return true
		}
	})
}

// listRetainedReplicas returns the replicas of a row that IsEncoded which may not be dropped yet. A decommission does not wait for one.
func (p *planner) listRetainedReplicas(row *extent.Row) []topology.DiskID {
	if len(row.Disks) == 0 || !row.IsRetained(p.snapshot, p.wallTime) {
		return nil
	}
	return topology.FilterDisks(row.Disks, func(disk topology.DiskID) bool { return p.disks[disk] != diskLost && p.disks[disk] != diskDraining })
}

// mayDecode reports whether the fragments of row on the disks that pass keep suffice, if all of them are intact.
func (p *planner) mayDecode(row *extent.Row, keep func(topology.DiskID) bool) bool {
	return row.Encoding.Set.CountCopies(p.snapshot, extent.FilterFragments(row.Encoding.Fragments, keep)) > 0
}

// planFragmentStep returns the next step for a row that IsEncoded. It does not restore the fragments in failed again.
func (p *planner) planFragmentStep(row *extent.Row, cost topology.DiskCost, failed []*extent.Fragment) fragmentStep {
	encoding, set := row.Encoding, row.Encoding.Set
	// Every scan plans every row, and nearly all need no step.
	hasSurplusReplicas := len(p.listRetainedReplicas(row)) < len(row.Disks)
	if !hasSurplusReplicas && len(encoding.Fragments) == set.GetFragmentCount() && !slices.ContainsFunc(encoding.Fragments, func(fragment *extent.Fragment) bool {
		return fragment.IsIncomplete || p.disks[fragment.Disk] < diskFull
	}) && set.IsFullyPlaced(p.snapshot, encoding.Fragments) {
		return fragmentStep{}
	}
	if !p.mayDecode(row, p.isReachable) {
		return p.planRevert(row)
	}
	planRestore := func(status diskStatus) fragmentStep {
		for _, fragment := range encoding.Fragments {
			if fragment.IsIncomplete && p.disks[fragment.Disk] == status && !slices.ContainsFunc(failed, fragment.IsSameFile) {
				return fragmentStep{fragmentStepRestore, []*extent.Fragment{fragment}}
			}
		}
		return fragmentStep{}
	}
	if next := planRestore(diskActive); next.kind != fragmentStepNone {
		return next
	}
	kept := p.listKeptFragments(encoding)
	if added := p.chooseAddedFragments(encoding, kept, cost); len(added) > 0 {
		return p.planFragmentAddition(row, added[0])
	}
	durable := slices.DeleteFunc(kept, (*extent.Fragment).GetIsIncomplete)
	placed := set.SelectPlaced(p.snapshot, extent.FilterFragments(durable, p.isReachable))
	if len(placed) == set.GetFragmentCount() {
		if len(encoding.Fragments) > len(placed) || hasSurplusReplicas {
			return fragmentStep{fragmentStepDrop, placed}
		}
		return fragmentStep{}
	}
	if remaining := p.removeSupersededFragments(encoding, durable); len(remaining) < len(encoding.Fragments) {
		return fragmentStep{fragmentStepUnlist, remaining}
	}
	// On a full disk this can only repair a file that has its full length.
	return planRestore(diskFull)
}

// planRevert returns the step for a row whose reachable fragments cannot be decoded.
func (p *planner) planRevert(row *extent.Row) fragmentStep {
	replicas := topology.FilterDisks(row.Disks, p.isReachable)
	isNotLost := func(disk topology.DiskID) bool { return p.disks[disk] != diskLost }
	if len(replicas) > 0 && !p.mayDecode(row, p.mayReturn) || slices.ContainsFunc(replicas, row.IsComplete) && !p.mayDecode(row, isNotLost) {
		return fragmentStep{kind: fragmentStepRevert}
	}
	return fragmentStep{}
}

// planFragmentAddition first unlists the latest destination that refuses its file, if row has as many of those as indexes.
func (p *planner) planFragmentAddition(row *extent.Row, added *extent.Fragment) fragmentStep {
	fragments := row.Encoding.Fragments
	refused := slices.DeleteFunc(slices.Clone(fragments), func(fragment *extent.Fragment) bool {
		return !fragment.IsIncomplete || p.disks[fragment.Disk] != diskFull
	})
	if len(refused) >= row.Encoding.Set.GetFragmentCount() && p.countIntactCopies(row) > 0 {
		return fragmentStep{fragmentStepUnlist, slices.DeleteFunc(slices.Clone(fragments), refused[len(refused)-1].IsSameFile)}
	}
	return fragmentStep{fragmentStepAdd, []*extent.Fragment{added}}
}

// removeSupersededFragments returns the entries that stay listed. Those of lost disks go once durable is fully placed. Before
// that, one goes only if its disk has left the map, or is not expected to return and a reachable disk has its index.
func (p *planner) removeSupersededFragments(encoding *extent.Encoding, durable []*extent.Fragment) []*extent.Fragment {
	isFullyPlaced := encoding.Set.IsFullyPlaced(p.snapshot, durable)
	return slices.DeleteFunc(slices.Clone(encoding.Fragments), func(fragment *extent.Fragment) bool {
		if p.disks[fragment.Disk] != diskLost || isFullyPlaced {
			return p.disks[fragment.Disk] == diskLost
		}
		disk, _ := p.snapshot.FindDisk(fragment.Disk)
		isReplacement := func(other *extent.Fragment) bool { return other.Index == fragment.Index && p.isReachable(other.Disk) }
		return !p.mayReturn(fragment.Disk) && (disk == nil || slices.ContainsFunc(durable, isReplacement))
	})
}

// chooseAddedFragments returns the fragments that kept lacks and that have a disk. While few are reachable, it does
// not wait for the others, and accepts any zone.
func (p *planner) chooseAddedFragments(encoding *extent.Encoding, kept []*extent.Fragment, cost topology.DiskCost) []*extent.Fragment {
	set := encoding.Set
	reachable := extent.FilterFragments(kept, p.isReachable)
	draining := extent.FilterFragments(encoding.ListCompleteFragments(), func(disk topology.DiskID) bool { return p.disks[disk] == diskDraining })
	isMove := len(draining) > 0 && set.IsFullyPlaced(p.snapshot, slices.Concat(kept, draining))
	activeCost := func(node *topology.Node, disk *topology.Disk) int {
		if !p.isDestination(disk, set.GetFileLength(), isMove) {
			return -1
		}
		return cost(node, disk)
	}
	if set.CountCopies(p.snapshot, slices.Concat(reachable, draining)) >= minReachableCopies {
		added := set.ChooseFragments(p.snapshot, kept, encoding.Fragments, activeCost)
		if len(added) > 0 || set.CountCopies(p.snapshot, reachable) >= minReachableCopies {
			return added
		}
	}
	if added := set.ChooseFragments(p.snapshot, reachable, encoding.Fragments, activeCost); len(added) > 0 {
		return added
	}
	if added := set.ChooseExtraFragment(p.snapshot, reachable, encoding.Fragments, activeCost); added != nil {
		return []*extent.Fragment{added}
	}
	return nil
}

// countPendingFragmentBytes returns the bytes that the steps for row will write.
func (p *planner) countPendingFragmentBytes(row *extent.Row) uint64 {
	kept := p.listKeptFragments(row.Encoding)
	count := len(p.chooseAddedFragments(row.Encoding, kept, getZeroCost))
	for _, fragment := range kept {
		if fragment.IsIncomplete && p.isReachable(fragment.Disk) {
			count++
		}
	}
	return uint64(count) * row.Encoding.Set.GetFileLength()
}

// chooseFragmentDisks is chooseDisks for a row that IsEncoded. A fragment stays in its zone, and joins another on
// one node only if it leaves such a pair.
func (b *balancer) chooseFragmentDisks(row *extent.Row) (source, destination *diskLoad) {
	fragments := slices.Clone(row.Encoding.Fragments)
	slices.SortFunc(fragments, func(first, second *extent.Fragment) int {
		return compareUtilization(b.loads[second.Disk], b.loads[first.Disk])
	})
	countOnNode := func(node *topology.Node) int {
		return len(extent.FilterFragments(fragments, func(disk topology.DiskID) bool { return b.loads[disk].node == node }))
	}
	for index, fragment := range fragments {
		source = b.loads[fragment.Disk]
		candidates := b.destinations[source.node.Zone]
		for _, destination := range candidates[:min(len(candidates), maxExaminedDisks)] {
			if !isImbalanced(source, destination) {
				break
			}
			if isImprovement(source, destination, float64(row.Encoding.Set.GetFileLength())) &&
				(destination.node == source.node || countOnNode(destination.node) < countOnNode(source.node)) &&
				row.Encoding.Set.IsFullyPlaced(b.plan.snapshot, slices.Replace(slices.Clone(fragments), index, index+1, &extent.Fragment{Index: fragment.Index, Disk: destination.disk.Id})) {
				return source, destination
			}
		}
	}
	return nil, nil
}

// addFragments is the part of addRow for a row that IsEncoded. It reports whether a fragment of row may move.
func (b *balancer) addFragments(row *extent.Row) bool {
	set, fragments, settledCount := row.Encoding.Set, row.Encoding.Fragments, 0
	for _, fragment := range fragments[:min(len(fragments), set.GetFragmentCount())] {
		if load := b.loads[fragment.Disk]; load != nil {
			if load.storedBytes += float64(set.GetFileLength()); !fragment.IsIncomplete {
				settledCount++
			}
		}
	}
	return settledCount == set.GetFragmentCount() && len(fragments) == settledCount && len(row.Disks) == 0
}

// listFragmentMove lists the destination, and the source last, which makes that the surplus one.
func listFragmentMove(encoding *extent.Encoding, source, destination topology.DiskID) {
	index := slices.IndexFunc(encoding.Fragments, func(fragment *extent.Fragment) bool { return fragment.Disk == source })
	moved := encoding.Fragments[index]
	encoding.Fragments = append(slices.Delete(encoding.Fragments, index, index+1), &extent.Fragment{Index: moved.Index, Disk: destination, IsIncomplete: true}, moved)
}
