package repair

import (
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// zoneGraceFactor lengthens the grace period while a whole zone is down: its copies cannot be
	// rebuilt in a third zone, and the attempt would move a large part of the cluster's data.
	zoneGraceFactor = 8
	// writerGracePeriod replaces the grace period for an incomplete copy on the node of the extent's writer. That is usually
	// the fifth copy, which a crash leaves without the last writes.
	writerGracePeriod = 3 * time.Second
	// minReachableCopies is the number of reachable copies below which repair starts without a grace period.
	minReachableCopies = 3
	// maxFailingDestinations is the number of incomplete replicas on disks that refuse writes from which a row unlists the
	// latest of them before it lists another destination.
	maxFailingDestinations = 8
)

// diskStatus says what a copy on a disk is worth.
type diskStatus int

const (
	// diskLost has failed, or has been unreachable for longer than the grace period.
	diskLost diskStatus = iota
	// diskAway is unreachable, and expected to return.
	diskAway
	// diskDraining is readable, and its copies are to move elsewhere.
	diskDraining
	// diskFull is readable, and takes no more bytes.
	diskFull
	diskActive
)

// writerStatus says whether the writer of an open extent will close it.
type writerStatus int

const (
	writerAlive writerStatus = iota
	// writerSilent is unreachable. It is stopped from appending, and may still commit.
	writerSilent
	writerDead
)

// planner decides the next step for an extent. It does no I/O.
type planner struct {
	snapshot *topology.Snapshot
	disks    map[topology.DiskID]diskStatus
	// failingDisks count as diskFull, because a restore on each keeps failing although the map has it as active.
	failingDisks []topology.DiskID
	// absentWriters are the nodes that have been down for writerGracePeriod.
	absentWriters []topology.NodeID
	// restartingNodes have been down for at most restartDowntime.
	restartingNodes []topology.NodeID
	// installedSlotCount is extent.CountInstalledFragmentSlots.
	installedSlotCount int
	// drainingDisks are those of the nodes that are being decommissioned, up or down.
	drainingDisks []topology.DiskID
	// wallTime is the argument of Row.IsRetained.
	wallTime time.Time
}

func newPlanner(snapshot *topology.Snapshot, getDowntime func(topology.NodeID) time.Duration, gracePeriod time.Duration) *planner {
	isZoneUp := make(map[string]bool)
	for _, node := range snapshot.Nodes {
		isZoneUp[node.Zone] = isZoneUp[node.Zone] || len(node.Disks) > 0 && getDowntime(node.Id) == 0
	}
	p := &planner{snapshot: snapshot, disks: make(map[topology.DiskID]diskStatus)}
	p.installedSlotCount = extent.CountInstalledFragmentSlots(snapshot)
	for _, node := range snapshot.Nodes {
		downtime, grace := getDowntime(node.Id), gracePeriod
		if !isZoneUp[node.Zone] {
			grace *= zoneGraceFactor
		}
		if downtime > writerGracePeriod {
			p.absentWriters = append(p.absentWriters, node.Id)
		}
		if downtime > 0 && downtime <= restartDowntime {
			p.restartingNodes = append(p.restartingNodes, node.Id)
		}
		for _, disk := range node.Disks {
			if node.Draining {
				p.drainingDisks = append(p.drainingDisks, disk.Id)
			}
			switch {
			case disk.State == topology.DiskState_DISK_STATE_FAILED, downtime > grace, downtime > 0 && node.Draining:
				p.disks[disk.Id] = diskLost
			case downtime > 0:
				p.disks[disk.Id] = diskAway
			case node.Draining:
				p.disks[disk.Id] = diskDraining
			case extent.IsInReserve(disk):
				p.disks[disk.Id] = diskFull
			default:
				p.disks[disk.Id] = diskActive
			}
		}
	}
	return p
}

func (p *planner) excludeDestination(disk topology.DiskID) {
	if p.disks[disk] == diskActive {
		p.disks[disk], p.failingDisks = diskFull, append(p.failingDisks, disk)
	}
}

type stepKind int

const (
	stepNone stepKind = iota
	stepSeal
	// stepExamine fences the replicas that the seal could not reach.
	stepExamine
	// stepAdd lists a new disk as incomplete, stepRestore fills it, and stepDrop unlists a disk.
	stepAdd
	stepRestore
	stepDrop
	// stepRestoreInPlace is stepRestore for a full disk. It fails if the file would have to grow.
	stepRestoreInPlace
	// stepFragments stands for the steps of planFragmentStep.
	stepFragments
)

type step struct {
	kind stepKind
	disk topology.DiskID
}

func (p *planner) isReachable(disk topology.DiskID) bool { return p.disks[disk] >= diskDraining }

// listIntactDisks returns the reachable disks that have a complete replica of row, or fragment if it IsEncoded.
func (p *planner) listIntactDisks(row *extent.Row) []topology.DiskID {
	return topology.FilterDisks(row.ListCompleteDisks(), p.isReachable)
}

// countIntactCopies returns 0 if the intact disks do not supply every byte.
func (p *planner) countIntactCopies(row *extent.Row) int {
	return row.GetLayout().CountCopies(p.snapshot, p.listIntactDisks(row))
}

func (p *planner) isDraining(disk topology.DiskID) bool {
	return slices.Contains(p.drainingDisks, disk)
}

// listRemainingDisks is listIntactDisks without the nodes that are being decommissioned.
func (p *planner) listRemainingDisks(row *extent.Row) []topology.DiskID {
	return topology.FilterDisks(row.ListCompleteDisks(), func(disk topology.DiskID) bool { return p.disks[disk] > diskDraining })
}

func (p *planner) countRemainingCopies(row *extent.Row) int {
	return row.GetLayout().CountCopies(p.snapshot, p.listRemainingDisks(row))
}

// listKeptDisks returns the disks that have a copy that is to stay, or will have one without a new disk.
func (p *planner) listKeptDisks(row *extent.Row) []topology.DiskID {
	return topology.FilterDisks(row.Disks, func(disk topology.DiskID) bool {
		status := p.disks[disk]
		return status == diskActive || status == diskAway || status == diskFull && row.IsComplete(disk)
	})
}

// listDurableDisks returns the kept disks that have every byte of row.
func (p *planner) listDurableDisks(row *extent.Row) []topology.DiskID {
	return topology.SubtractDisks(p.listKeptDisks(row), row.IncompleteDisks)
}

func (p *planner) isFullyPlaced(row *extent.Row, disks []topology.DiskID) bool {
	return row.GetLayout().IsFullyPlaced(p.snapshot, disks)
}

// lacksCopies is false for the copy of a move or a decommission, which leaves the extent as safe as it was.
func (p *planner) lacksCopies(row *extent.Row) bool {
	return !p.isFullyPlaced(row, p.listIntactDisks(row))
}

// planStep returns the next step for row. cost ranks the disks for a new copy.
func (p *planner) planStep(row *extent.Row, writer writerStatus, cost topology.DiskCost) step {
	if row.IsEncoded() {
		return p.planEncodedStep(row)
	}
	if row.HasFinalLength() {
		if row.State == extent.State_STATE_OPEN && writer == writerDead {
			return step{kind: stepSeal}
		}
		if next := p.planCopy(row, cost); next.kind != stepNone {
			return next
		}
		examine, drop := p.planExamine(row), p.planDrop(row)
		if examine.kind != stepNone && (drop.kind == stepNone || p.awaitsFence(row)) {
			return examine
		}
		return drop
	}
	// Without a final length nothing is dropped (I10).
	if next := p.planCopy(row, cost); next.kind != stepNone || writer == writerAlive && len(row.ExaminedDisks) == 0 {
		return next
	}
	return p.planSeal(row)
}

// planExamine returns stepExamine if a replica that the seal of row did not reach can be asked for a fence.
func (p *planner) planExamine(row *extent.Row) step {
	if !row.NeedsReferenceScan && slices.ContainsFunc(row.UnexaminedDisks, p.isReachable) {
		return step{kind: stepExamine}
	}
	return step{}
}

// planSeal returns stepSeal if another attempt can make the length of row final.
func (p *planner) planSeal(row *extent.Row) step {
	candidates := row.WriteDisks
	if len(row.ExaminedDisks) == 0 {
		candidates = row.Disks
	}
	if row.ReferenceEnd != nil || slices.ContainsFunc(candidates, func(disk topology.DiskID) bool {
		return p.isReachable(disk) && !slices.Contains(row.ExaminedDisks, disk)
	}) {
		return step{kind: stepSeal}
	}
	return step{}
}

// planStepAfterFailures is planStep for a task that could not complete the replicas on failed. It plans
// the copies that would follow their completion, and never a drop, which would rely on them (I12).
func (p *planner) planStepAfterFailures(row *extent.Row, writer writerStatus, cost topology.DiskCost, failed []topology.DiskID) step {
	if len(failed) == 0 {
		return p.planStep(row, writer, cost)
	}
	row = row.CloneVT()
	row.IncompleteDisks = topology.SubtractDisks(row.IncompleteDisks, failed)
	if next := p.planStep(row, writer, cost); next.kind != stepDrop {
		return next
	}
	return p.planExamine(row)
}

func (p *planner) planCopy(row *extent.Row, cost topology.DiskCost) step {
	if row.Length == 0 || !slices.ContainsFunc(row.Disks, p.isReachable) {
		return step{}
	}
	for _, disk := range row.IncompleteDisks {
		if p.disks[disk] == diskActive {
			return step{stepRestore, disk}
		}
	}
	existing := p.listKeptDisks(row)
	if p.countRemainingCopies(row) < minReachableCopies {
		existing = topology.FilterDisks(existing, p.isReachable)
	}
	if hasDrainingCopy(p.snapshot, row) {
		// The drop of that copy would otherwise wait for an incomplete one until its grace period ends.
		existing = topology.FilterDisks(existing, func(disk topology.DiskID) bool { return p.isReachable(disk) || row.IsComplete(disk) })
	}
	if slices.Contains(p.absentWriters, row.WriterNode) && !failpoint.IsEnabled("await-fifth-copy-of-crashed-writer") {
		existing = topology.FilterDisks(existing, func(disk topology.DiskID) bool {
			_, node := p.snapshot.FindDisk(disk)
			return row.IsComplete(disk) || node.GetId() != row.WriterNode
		})
	}
	if p.isFullyPlaced(row, existing) {
		return step{}
	}
	isMove := p.isFullyPlaced(row, slices.Concat(existing, topology.FilterDisks(p.listIntactDisks(row), p.isDraining)))
	added := row.GetLayout().ChooseRepairDisk(p.snapshot, existing, func(node *topology.Node, disk *topology.Disk) int {
		if !p.isDestination(disk, row.Length, isMove) || slices.Contains(row.Disks, disk.Id) {
			return -1
		}
		return cost(node, disk)
	})
	failing := topology.FilterDisks(row.IncompleteDisks, func(disk topology.DiskID) bool { return slices.Contains(p.failingDisks, disk) })
	if added != 0 && len(failing) >= maxFailingDestinations && row.HasFinalLength() && p.countIntactCopies(row) > 0 {
		return step{stepDrop, failing[len(failing)-1]}
	}
	if added != 0 {
		return step{stepAdd, added}
	}
	if len(failing) > 0 {
		return step{stepRestore, failing[0]}
	}
	for _, disk := range row.IncompleteDisks {
		if p.disks[disk] == diskFull {
			return step{stepRestoreInPlace, disk}
		}
	}
	return step{}
}

// planDrop unlists a disk only when five other copies are durable and recorded (I12).
func (p *planner) planDrop(row *extent.Row) step {
	if len(row.Disks) <= row.GetLayout().GetDiskCount() {
		return step{}
	}
	durable := p.listDurableDisks(row)
	reachable := topology.FilterDisks(durable, p.isReachable)
	// The last go first: a move lists its source last, and otherwise the hints in records name the first.
	for _, disk := range slices.Backward(row.Disks) {
		if p.disks[disk] == diskLost && p.isFullyPlaced(row, durable) || p.isFullyPlaced(row, topology.RemoveDisk(reachable, disk)) {
			return step{stepDrop, disk}
		}
	}
	return step{}
}

// findMoveDestination returns the disk that next fills if row is in the middle of a move, and otherwise 0.
func (p *planner) findMoveDestination(row *extent.Row, next step) topology.DiskID {
	if next.kind == stepRestore && p.isFullyPlaced(row, topology.FilterDisks(p.listKeptDisks(row), func(disk topology.DiskID) bool {
		return p.isReachable(disk) && row.IsComplete(disk)
	})) {
		return next.disk
	}
	return 0
}

// countPendingBytes returns the bytes that the steps for row will write.
func (p *planner) countPendingBytes(row *extent.Row) uint64 {
	if row.IsEncoded() {
		return p.countPendingFragmentBytes(row)
	}
	return row.Length * uint64(p.countPendingCopies(row))
}

// countPendingCopies returns the number of copies that the steps for row will make.
func (p *planner) countPendingCopies(row *extent.Row) int {
	row = row.CloneVT()
	for count := 0; ; count++ {
		next := p.planCopy(row, func(*topology.Node, *topology.Disk) int { return 0 })
		switch next.kind {
		case stepAdd:
			row.Disks = append(row.Disks, next.disk)
		case stepRestore:
			row.IncompleteDisks = topology.RemoveDisk(row.IncompleteDisks, next.disk)
		default:
			return count
		}
	}
}
