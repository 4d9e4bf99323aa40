package repair

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// journal/decisions/rebalancing.md has the measurements behind these values.
const (
	// A replica moves only to a disk whose utilization is lower by more than this factor.
	maxUtilizationRatio = 1.1
	// maxSampledRows bounds the memory and the moves of one scan.
	maxSampledRows = 4096
	// maxExaminedDisks bounds the search for a destination in one zone.
	maxExaminedDisks = 128
)

// move replaces one replica of an extent by one on another disk.
type move struct {
	row   *extent.Row
	shard topology.ShardID
	// source is 0 if row already lists destination, because an earlier task has started the move.
	source, destination topology.DiskID
}

// diskLoad is the share of one disk in the extents of one shard.
type diskLoad struct {
	disk        *topology.Disk
	node        *topology.Node
	storedBytes float64
	// A disk only sends or only receives within one plan, so any subset of the moves is an improvement.
	isSource, isDestination bool
}

// getUtilization returns the utilization after a change of addedBytes.
func (d *diskLoad) getUtilization(addedBytes float64) float64 {
	return (d.storedBytes + addedBytes) / float64(d.disk.TotalBytes)
}

func compareUtilization(a, b *diskLoad) int {
	return cmp.Compare(a.getUtilization(0), b.getUtilization(0))
}

func (d *diskLoad) getAvailableShare() float64 {
	return float64(d.disk.AvailableBytes) / float64(d.disk.TotalBytes)
}

type sampledRow struct {
	row *extent.Row
	// draw is exponential, with the length as its rate, so the lowest draws prefer large extents.
	draw float64
}

// balancer plans the moves that spread the bytes of one shard of the extent table over the disks, in
// proportion to their sizes. A shard holds a random sample of all extents, so the cluster is level
// when each shard is, and leaders need no coordination. Every move lowers the sum, over the disks, of
// stored bytes times utilization, so the moves end. It does no I/O.
type balancer struct {
	plan *planner
	// maxClosedTime is the latest Row.ClosedTime of an extent that may move.
	maxClosedTime int64
	// loads has the reachable disks that are to stay and whose size is known.
	loads map[topology.DiskID]*diskLoad
	// destinations has the active ones by zone, emptiest first.
	destinations map[string][]*diskLoad
	sample       []sampledRow
}

func newBalancer(plan *planner, maxClosedTime time.Time) *balancer {
	b := &balancer{plan: plan, maxClosedTime: maxClosedTime.Unix(), loads: make(map[topology.DiskID]*diskLoad)}
	for id, status := range plan.disks {
		if disk, node := plan.snapshot.FindDisk(id); status >= diskFull && disk.TotalBytes > 0 {
			b.loads[id] = &diskLoad{disk: disk, node: node}
		}
	}
	return b
}

// addRow counts a move in progress as finished: its source is the sixth disk.
func (b *balancer) addRow(row *extent.Row) {
	layout, settledCount := row.GetLayout(), 0
	for _, disk := range row.Disks[:min(len(row.Disks), layout.GetDiskCount())] {
		if load := b.loads[disk]; load != nil {
			load.storedBytes += float64(layout.GetFileLength(disk, row.Length))
			settledCount++
		}
	}
	isSettled := settledCount == layout.GetDiskCount() && len(row.Disks) == settledCount && len(row.IncompleteDisks) == 0
	if row.IsEncoded() {
		isSettled = b.addFragments(row)
	}
	if !isSettled || row.State == extent.State_STATE_OPEN || row.Length == 0 || row.ClosedTime > b.maxClosedTime {
		return
	}
	if b.plan.snapshot.DeletionHold.Covers(extent.ID(row.Id).Epoch()) {
		return // The move could not delete its source.
	}
	if b.sample = append(b.sample, sampledRow{row, rand.ExpFloat64() / float64(row.Length)}); len(b.sample) >= 2*maxSampledRows {
		b.trimSample()
	}
}

func (b *balancer) trimSample() {
	slices.SortFunc(b.sample, func(a, b sampledRow) int { return cmp.Compare(a.draw, b.draw) })
	b.sample = b.sample[:min(len(b.sample), maxSampledRows)]
}

// planMoves returns moves for the rows that were added, and an estimate of all bytes that are to move.
func (b *balancer) planMoves(shard topology.ShardID) (moves []move, byteCount uint64) {
	if len(b.sample) == 0 {
		return nil, 0
	}
	b.trimSample()
	b.destinations = make(map[string][]*diskLoad)
	for id, load := range b.loads {
		if b.plan.disks[id] == diskActive {
			b.destinations[load.node.Zone] = append(b.destinations[load.node.Zone], load)
		}
	}
	for _, loads := range b.destinations {
		slices.SortFunc(loads, compareUtilization)
	}
	deficit := b.getDeficit()
	for _, sampled := range b.sample {
		if source, destination := b.chooseDisks(sampled.row); source != nil && b.plan.isFullyPlaced(sampled.row, sampled.row.ListDataDisks()) {
			source.isSource, destination.isDestination = true, true
			length := sampled.row.GetDataFileLength()
			b.addBytes(source, -float64(length))
			b.addBytes(destination, float64(length))
			moves = append(moves, move{sampled.row, shard, source.disk.Id, destination.disk.Id})
			byteCount += length
		}
	}
	// A plan covers only the sample, and one replica of each extent.
	if len(moves) > 0 {
		byteCount = max(byteCount, deficit)
	}
	return moves, byteCount
}

// getDeficit returns the bytes that would raise every destination to within maxUtilizationRatio
// of the mean, as far as its zone may hold them.
func (b *balancer) getDeficit() uint64 {
	var storedBytes, totalBytes, deficit float64
	for _, load := range b.loads {
		storedBytes, totalBytes = storedBytes+load.storedBytes, totalBytes+float64(load.disk.TotalBytes)
	}
	for _, loads := range b.destinations {
		zoneBytes := 0.0
		for _, load := range loads {
			zoneBytes += float64(load.disk.TotalBytes)
		}
		utilization := min(storedBytes/totalBytes, storedBytes*float64(extent.Replicated.CopiesPerZone)/float64(extent.Replicated.CopyCount)/zoneBytes)
		for _, load := range loads {
			deficit += max(0, utilization/maxUtilizationRatio*float64(load.disk.TotalBytes)-load.storedBytes)
		}
	}
	return uint64(deficit)
}

// addBytes keeps destinations sorted.
func (b *balancer) addBytes(load *diskLoad, byteCount float64) {
	load.storedBytes += byteCount
	loads := b.destinations[load.node.Zone]
	if index := slices.Index(loads, load); index >= 0 {
		loads = slices.Delete(loads, index, index+1)
		index, _ = slices.BinarySearchFunc(loads, load, compareUtilization)
		b.destinations[load.node.Zone] = slices.Insert(loads, index, load)
	}
}

// chooseDisks returns the move of row between the two disks whose utilization differs most, or two nils.
func (b *balancer) chooseDisks(row *extent.Row) (source, destination *diskLoad) {
	if row.IsEncoded() {
		return b.chooseFragmentDisks(row)
	}
	replicas := make([]*diskLoad, len(row.Disks))
	for index, disk := range row.Disks {
		replicas[index] = b.loads[disk]
	}
	slices.SortFunc(replicas, func(a, b *diskLoad) int { return compareUtilization(b, a) })
	largestGap := 0.0
	for zone, loads := range b.destinations {
		if !isImbalanced(replicas[0], loads[0]) {
			continue
		}
		if from, to := b.chooseDisksInZone(row, replicas, zone); from != nil {
			if gap := from.getUtilization(0) - to.getUtilization(0); gap > largestGap {
				source, destination, largestGap = from, to, gap
			}
		}
	}
	return source, destination
}

// chooseDisksInZone returns a move to the emptiest possible disk of zone that keeps the 2+2+1 layout.
// replicas has the fullest first.
func (b *balancer) chooseDisksInZone(row *extent.Row, replicas []*diskLoad, zone string) (source, destination *diskLoad) {
	// A zone with one copy may take a second from either other zone.
	sources := slices.DeleteFunc(slices.Clone(replicas), func(replica *diskLoad) bool { return replica.node.Zone != zone })
	if len(sources) < row.GetLayout().GetMaxDisksPerZone() {
		sources = replicas
	}
	fullestIndex := slices.IndexFunc(sources, func(replica *diskLoad) bool { return !replica.isDestination })
	if fullestIndex < 0 {
		return nil, nil
	}
	candidates := b.destinations[zone]
	for _, destination := range candidates[:min(len(candidates), maxExaminedDisks)] {
		source := sources[fullestIndex]
		if !isImbalanced(source, destination) {
			break
		}
		// A node with a copy may only move that one between its disks.
		if index := slices.IndexFunc(replicas, func(replica *diskLoad) bool { return replica.node == destination.node }); index >= 0 {
			source = replicas[index]
		}
		if isImprovement(source, destination, float64(row.GetDataFileLength())) {
			return source, destination
		}
	}
	return nil, nil
}

// isImprovement reports whether the move of a file of length may be planned. The table does not show a disk's other
// files, so its real free space has a veto.
func isImprovement(source, destination *diskLoad, length float64) bool {
	return isImbalanced(source, destination) && source.getUtilization(-length) >= destination.getUtilization(length) &&
		!source.isDestination && !destination.isSource && 2*destination.getAvailableShare() >= source.getAvailableShare() &&
		extent.HasSpace(destination.disk, uint64(length), disk.GetMoveReserve)
}

func isImbalanced(source, destination *diskLoad) bool {
	return source.getUtilization(0) > maxUtilizationRatio*destination.getUtilization(0)
}
