package repair

import (
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// restartDowntime is the downtime up to which a decommission waits for a node that could take a fragment, instead of a rewrite.
const restartDowntime = time.Minute

// listDrainingDisks returns the disks of draining nodes that row names.
func (p *planner) listDrainingDisks(row *extent.Row) (disks []topology.DiskID) {
	if len(p.drainingDisks) == 0 {
		return nil
	}
	for _, listed := range [][]topology.DiskID{row.ListDataDisks(), row.Disks, row.UnexaminedDisks} {
		disks = topology.AppendMissingDisks(disks, topology.FilterDisks(listed, p.isDraining))
	}
	return disks
}

// hasLastCopyOnDrainingNode reports whether row may be referenced, has no intact copy, and names an unreachable draining disk.
func (p *planner) hasLastCopyOnDrainingNode(row *extent.Row) bool {
	isUnreachable := func(disk topology.DiskID) bool { return !p.isReachable(disk) }
	return row.HasFinalLength() && row.Length > 0 && !row.IsUnreferenced() &&
		slices.ContainsFunc(p.listDrainingDisks(row), isUnreachable) && p.countIntactCopies(row) == 0
}

// getDrainWait returns why the removal of the draining disk could lose bytes of row, or leave them with less redundancy (I12).
// It need not wait until row has unlisted disk: that takes a full placement, which any other node that is down can prevent.
func (p *planner) getDrainWait(row *extent.Row, disk topology.DiskID) DrainWait {
	isUnexamined := slices.Contains(row.UnexaminedDisks, disk)
	switch {
	case row.LacksReferencedBytes() && isUnexamined:
		return DrainWait_DRAIN_WAIT_INTACT_COPY
	case !row.HasFinalLength(), isUnexamined && (!row.IsTailUnreferenced() || p.isReachable(disk) && !p.mayRefuseFence(disk)):
		return DrainWait_DRAIN_WAIT_SEAL
	case row.Length == 0:
		return DrainWait_DRAIN_WAIT_NONE
	}
	intactCount, remainingCount := p.countIntactCopies(row), p.countRemainingCopies(row)
	switch {
	case intactCount == 0 && row.IsUnreferenced():
		return DrainWait_DRAIN_WAIT_NONE
	case intactCount == 0:
		return DrainWait_DRAIN_WAIT_INTACT_COPY
	case p.awaitsDrop(row, disk):
		return DrainWait_DRAIN_WAIT_COPY
	case remainingCount >= minReachableCopies && p.hasReplacedDrainingFiles(row):
		return DrainWait_DRAIN_WAIT_NONE
	case p.needsRewrite(row):
		return DrainWait_DRAIN_WAIT_REWRITE
	case p.countPendingBytes(row) > 0:
		return DrainWait_DRAIN_WAIT_COPY
	case row.IsUnreferenced() && remainingCount > 0:
		return DrainWait_DRAIN_WAIT_NONE // It stays readable for disk snapshots and for unresolved stores.
	default:
		return DrainWait_DRAIN_WAIT_DESTINATION
	}
}

// awaitsDrop reports whether row lists a file on disk, and the reachable disks that stay have a full placement.
func (p *planner) awaitsDrop(row *extent.Row, disk topology.DiskID) bool {
	return (slices.Contains(row.ListDataDisks(), disk) || slices.Contains(row.Disks, disk)) && p.isFullyPlaced(row, p.listRemainingDisks(row))
}

// hasReplacedDrainingFiles reports whether the files on draining nodes, if intact, would not improve the placement of row.
func (p *planner) hasReplacedDrainingFiles(row *extent.Row) bool {
	if row.IsEncoded() {
		durable := slices.DeleteFunc(p.listKeptFragments(row.Encoding), (*extent.Fragment).GetIsIncomplete)
		return len(p.listUnreplacedFragments(row.Encoding, durable)) == 0
	}
	durable, layout := p.listDurableDisks(row), &extent.Replicated
	withDraining := slices.Concat(durable, p.listDrainingDisks(row))
	return layout.CountPlacedCopies(p.snapshot, durable) >= min(layout.CountPlacedCopies(p.snapshot, withDraining), layout.CopyCount)
}

// listUnreplacedFragments returns the fragments on draining nodes that extend the placement of others.
func (p *planner) listUnreplacedFragments(encoding *extent.Encoding, others []*extent.Fragment) []*extent.Fragment {
	placed := encoding.Set.SelectPlaced(p.snapshot, slices.Concat(others, extent.FilterFragments(encoding.Fragments, p.isDraining)))
	return extent.FilterFragments(placed, p.isDraining)
}

// needsRewrite reports whether repair cannot give row its redundancy or end a decommission, unless compaction moves its objects.
func (p *planner) needsRewrite(row *extent.Row) bool {
	switch {
	case !row.HasFinalLength(), row.Length == 0, row.IsUnreferenced():
		return false
	case row.IsEncoded() && p.installedSlotCount*topology.ZoneCount < row.Encoding.Set.GetFragmentCount():
		return true
	case len(p.listDrainingDisks(row)) == 0:
		return false
	case !row.IsEncoded():
		return p.countIntactCopies(row) == 0 && slices.ContainsFunc(row.Disks, p.isReachable)
	case p.countIntactCopies(row) == 0:
		return p.mayDecode(row, p.isReachable)
	}
	// A full disk counts as a destination, because a rewrite needs more space than a move.
	kept := p.listKeptFragments(row.Encoding)
	added := row.Encoding.Set.ChooseFragments(p.snapshot, kept, nil, func(node *topology.Node, disk *topology.Disk) int {
		if p.isReachable(disk.Id) || p.disks[disk.Id] == diskAway && slices.Contains(p.restartingNodes, node.Id) {
			return 0
		}
		return -1
	})
	return slices.ContainsFunc(p.listUnreplacedFragments(row.Encoding, slices.Concat(kept, added)), func(fragment *extent.Fragment) bool {
		// With fewer nodes the voters cannot move either, and the operator is about to start some.
		_, node := p.snapshot.FindDisk(fragment.Disk)
		return p.countRunningNodes(node.Zone) >= topology.VotersPerZone
	})
}

// countRunningNodes returns the nodes of zone that have a reachable disk and are not draining.
func (p *planner) countRunningNodes(zone string) (count int) {
	for _, node := range p.snapshot.Nodes {
		if node.Zone == zone && slices.ContainsFunc(node.Disks, func(disk *topology.Disk) bool { return p.disks[disk.Id] > diskDraining }) {
			count++
		}
	}
	return count
}

// NeedsRewrite reports whether compaction must evacuate the extent of row whatever its garbage, by the last scan's view of the disks.
func (s *Service) NeedsRewrite(row *extent.Row) bool {
	plan := s.coordinator.planner.Load()
	return plan != nil && plan.needsRewrite(row)
}

// getUnlistedDrainWait is getDrainWait for a disk that row does not name. A restored row lists only the disks that answered then.
func (p *planner) getUnlistedDrainWait(row *extent.Row, disk topology.DiskID) DrainWait {
	switch {
	case p.isReachable(disk), isDiskFailed(p.snapshot, disk), row.IsUnreferenced():
		return DrainWait_DRAIN_WAIT_NONE
	case row.IsLengthUnconfirmed():
		return DrainWait_DRAIN_WAIT_SEAL
	case row.LacksReferencedBytes(), p.countIntactCopies(row) == 0:
		return DrainWait_DRAIN_WAIT_INTACT_COPY
	default:
		return DrainWait_DRAIN_WAIT_NONE
	}
}

// addDrainWaits counts row for each draining disk that it needs.
func (s *scan) addDrainWaits(row *extent.Row, summary *Summary) {
	listed := s.plan.listDrainingDisks(row)
	for _, disk := range listed {
		wait := s.plan.getDrainWait(row, disk)
		if wait == DrainWait_DRAIN_WAIT_COPY && s.coordinator.isFailing(extent.ID(row.Id)) {
			wait = DrainWait_DRAIN_WAIT_FAILING_COPY
		}
		summary.addDrainWait(s.plan, disk, wait)
	}
	if row.IsRestored() {
		for _, disk := range topology.SubtractDisks(s.plan.drainingDisks, listed) {
			summary.addDrainWait(s.plan, disk, s.plan.getUnlistedDrainWait(row, disk))
		}
	}
}

func (s *Summary) addDrainWait(plan *planner, disk topology.DiskID, wait DrainWait) {
	if wait == DrainWait_DRAIN_WAIT_NONE {
		return
	}
	_, node := plan.snapshot.FindDisk(disk)
	s.DrainingReplicaCounts[node.Id]++
	s.DrainingWaitMasks[node.Id] |= 1 << wait
	if wait == DrainWait_DRAIN_WAIT_INTACT_COPY && !plan.isReachable(disk) {
		s.DrainingLastCopyCounts[node.Id]++
	}
}

// isFailing reports whether the tasks of id keep failing.
func (c *coordinator) isFailing(id extent.ID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.failures[id].delay >= failingRetryDelay
}

// HasDrainWait reports whether an extent needs the draining node for that reason.
func (s *Summary) HasDrainWait(node topology.NodeID, wait DrainWait) bool {
	return s.GetDrainingWaitMasks()[node]&(1<<wait) != 0
}
