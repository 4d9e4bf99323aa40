package writer

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// standbysPerPair lets every foreground append stream fail over at once, and lets the standbys of a pair
	// avoid each node in turn.
	standbysPerPair = 1 + bulkStreamCount
	maxStandbys     = 3 * topology.ZoneCount * standbysPerPair
	// standbyLifetime bounds the time for which an idle writer holds back the oldest active epoch.
	standbyLifetime = 3 * time.Minute

	refillInterval    = time.Second
	minRefillInterval = 20 * time.Millisecond
)

// The penalty of a placement is the sum of those that apply. Each outweighs all that precede it.
const (
	// penaltyOwnZone prefers the two other zones for the write replicas. The fifth copy then
	// needs no network transfer; see journal/decisions/extent-placement.md.
	penaltyOwnZone        = 1
	penaltyNoAsyncReplica = 2
	penaltySlowDisk       = 4
	penaltyFullDisk       = 32 // Only compaction may write to such a disk.
	penaltySharedNode     = 256
	penaltyUnusable       = math.MaxInt32
)

// allocator keeps standby extents for each pair of zones, so that an append stream changes disks without
// waiting for the extent table.
type allocator struct {
	writer *Writer
	signal chan struct{}

	mutex    sync.Mutex // Guards the fields below.
	standbys []*openExtent
	creating []*openExtent
	// epochs counts the extents, from allocation until they are closed, by epoch.
	epochs map[uint32]int
	// isFull and needsReserve are set while only full disks could take a foreground write, and while
	// compaction is waiting for an extent.
	isFull, needsReserve bool
}

func newAllocator(writer *Writer) *allocator {
	return &allocator{writer: writer, signal: make(chan struct{}, 1), epochs: make(map[uint32]int)}
}

func (a *allocator) run() {
	defer a.dropStandbys()
	ticker := time.NewTicker(refillInterval)
	defer ticker.Stop()
	for {
		snapshot := a.writer.config.View.Snapshot()
		a.refill()
		if !clock.Sleep(a.writer.ctx, minRefillInterval) {
			return
		}
		select {
		case <-a.signal:
		case <-ticker.C:
		case <-snapshot.Replaced():
		case <-a.writer.ctx.Done():
			return
		}
	}
}

func (a *allocator) getOldestEpoch() uint32 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Min(append(slices.Collect(maps.Keys(a.epochs)), a.writer.config.View.Snapshot().Epoch))
}

func (a *allocator) needsFullDisks() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isFull
}

func (a *allocator) forget(id extent.ID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.epochs[id.Epoch()]--; a.epochs[id.Epoch()] == 0 {
		delete(a.epochs, id.Epoch())
	}
}

// dropStandbys retires every standby. If repair has fenced one extent, it has probably fenced all.
func (a *allocator) dropStandbys() { a.dropStandbysIf(func(*openExtent) bool { return true }) }

func (a *allocator) dropStandbysIf(isDropped func(*openExtent) bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.standbys = slices.DeleteFunc(a.standbys, func(standby *openExtent) bool {
		if !isDropped(standby) {
			return false
		}
		standby.retire()
		return true
	})
	flow.Notify(a.signal)
}

func (a *allocator) getCondition(disk *topology.Disk, now time.Time) health.Condition {
	value := a.writer.health.GetCondition(disk.GetId(), now)
	if disk.GetState() == topology.DiskState_DISK_STATE_FULL {
		return max(value, health.Full)
	}
	return value
}

// getPenalty rates the disks of row by their present health.
func (a *allocator) getPenalty(row *extent.Row, mayUseReserve bool) int {
	snapshot, now := a.writer.config.View.Snapshot(), time.Now()
	if extent.ID(row.Id).Epoch() < snapshot.OldestActiveEpoch {
		return penaltyUnusable
	}
	ownZone := a.writer.config.View.Self().GetZone()
	penalty := 0
	var previous *topology.Node
	for index, id := range row.WriteDisks {
		disk, node := snapshot.FindDisk(id)
		switch value := a.getCondition(disk, now); {
		case value > health.Full, value == health.Full && !mayUseReserve:
			return penaltyUnusable
		case value == health.Full:
			penalty += penaltyFullDisk
		case value == health.Slow, node.Draining, a.isStarved(snapshot, node, minStolenShareToLeave):
			penalty += penaltySlowDisk
		}
		if node == previous {
			// The node may have reported its devices since the row was planned.
			if snapshot.SharesDevice(row.WriteDisks[index-1], id) {
				return penaltyUnusable
			}
			penalty += penaltySharedNode
		}
		if node.Zone == ownZone {
			penalty |= penaltyOwnZone
		}
		previous = node
	}
	asyncReplica, asyncNode := snapshot.FindDisk(getAsyncDisk(row))
	if a.getCondition(asyncReplica, now) != health.Healthy || a.isStarved(snapshot, asyncNode, minStolenShareToLeave) {
		penalty += penaltyNoAsyncReplica
	}
	return penalty
}

// exchange returns the healthiest of current, which may be nil, and the standbys that have no
// excluded write disk. It retires current unless it returns it.
func (a *allocator) exchange(current *openExtent, excluded []topology.DiskID, mayUseReserve bool) (*openExtent, error) {
	bestPenalty, bestIndex := penaltyUnusable, -1
	if current != nil {
		// Zone preference alone is not worth a short extent.
		if bestPenalty = a.getPenalty(current.row, mayUseReserve); bestPenalty < penaltyNoAsyncReplica {
			return current, nil
		} else if bestPenalty != penaltyUnusable {
			bestPenalty &^= penaltyOwnZone
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index, standby := range a.standbys {
		if standby.hasWriteDisk(excluded) {
			continue
		}
		if penalty := a.getPenalty(standby.row, mayUseReserve); penalty < bestPenalty && !standby.hasOutlivedLease() {
			bestPenalty, bestIndex = penalty, index
		}
	}
	if bestIndex < 0 && bestPenalty != penaltyUnusable {
		return current, nil
	}
	flow.Notify(a.signal)
	if current != nil {
		current.retire()
	}
	if bestIndex >= 0 {
		standby := a.standbys[bestIndex]
		a.standbys = slices.Delete(a.standbys, bestIndex, bestIndex+1)
		return standby, nil
	}
	a.needsReserve = a.needsReserve || mayUseReserve
	if a.isFull && !mayUseReserve {
		return nil, extent.ErrClusterFull
	}
	return nil, extent.ErrUnavailable
}

// refill starts to create the standbys that are missing under the present health of the disks.
func (a *allocator) refill() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// Reading the map under the mutex keeps new epochs at or above what getOldestEpoch returned.
	snapshot := a.writer.config.View.Snapshot()
	excessCount := len(a.standbys) - maxStandbys
	a.standbys = slices.DeleteFunc(a.standbys, func(standby *openExtent) bool {
		excessCount--
		isObsolete := excessCount >= 0 || standby.getAge() > standbyLifetime || standby.isObsolete(snapshot)
		if isObsolete {
			standby.retire()
		}
		return isObsolete
	})
	// Two disks of one node serve only if no pair of zones has two nodes each (I9).
	for _, rules := range []planRules{{}, {allowSharedNode: true}, {mayUseReserve: true}, {mayUseReserve: true, allowSharedNode: true}} {
		// A disk can become reachable between two attempts, so success with the reserve does not show that it is needed.
		best := a.refillPairs(snapshot, rules)
		if a.isFull = rules.mayUseReserve && best >= health.Full && best < health.Down; best < health.Exhausted {
			break
		}
	}
	a.needsReserve = false
}

type planRules struct{ allowSharedNode, mayUseReserve bool }

// refillPairs returns the condition of the best placement that rules allow in any pair of zones, which is that
// of its worst write disk, or Down if there is none. The caller holds the mutex.
func (a *allocator) refillPairs(snapshot *topology.Snapshot, rules planRules) health.Condition {
	best := health.Down
	for index, first := range snapshot.Zones {
		for _, second := range snapshot.Zones[index+1:] {
			zones := [2]string{first, second}
			for range standbysPerPair {
				peers := slices.DeleteFunc(slices.Concat(a.standbys, a.creating), func(target *openExtent) bool { return target.zones != zones })
				// Planning ranks every disk, and cannot improve on standbys whose disks are all healthy.
				if len(a.selectByPenalty(peers, penaltyOwnZone, rules)) >= standbysPerPair {
					best = health.Healthy
					break
				}
				row := a.planRow(snapshot, zones, peers, rules)
				if row == nil {
					break
				}
				best = min(best, a.getWorstCondition(snapshot, row.WriteDisks))
				penalty := a.getPenalty(row, rules.mayUseReserve)
				peers = a.selectByPenalty(peers, penalty, rules)
				if penalty == penaltyUnusable || len(peers) >= standbysPerPair || len(a.creating) >= maxStandbys || rules.mayUseReserve && !a.needsReserve {
					break
				}
				target := newOpenExtent(a.writer, row, zones)
				a.creating = append(a.creating, target)
				a.epochs[snapshot.Epoch]++
				a.writer.workers.Go(func() { a.createStandby(target) })
			}
		}
	}
	return best
}

func (a *allocator) getWorstCondition(snapshot *topology.Snapshot, disks []topology.DiskID) (worst health.Condition) {
	for _, id := range disks {
		disk, _ := snapshot.FindDisk(id)
		worst = max(worst, a.getCondition(disk, time.Now()))
	}
	return worst
}

func (a *allocator) selectByPenalty(extents []*openExtent, maxPenalty int, rules planRules) []*openExtent {
	return slices.DeleteFunc(slices.Clone(extents), func(target *openExtent) bool { return a.getPenalty(target.row, rules.mayUseReserve) > maxPenalty })
}

// planRow places a new extent on the healthiest disks of zones, and among those on the nodes and
// disks that peers use least. It returns nil if rules allow no placement.
func (a *allocator) planRow(snapshot *topology.Snapshot, zones [2]string, peers []*openExtent, rules planRules) *extent.Row {
	nodeUses, diskUses := make(map[*topology.Node]int), make(map[topology.DiskID]int)
	for _, peer := range peers {
		for _, disk := range peer.row.WriteDisks {
			_, node := snapshot.FindDisk(disk)
			nodeUses[node]++
			diskUses[disk]++
		}
	}
	now, self := time.Now(), a.writer.config.View.Self()
	row := &extent.Row{
		FormatVersion: extent.RowFormatVersion, Id: uint64(extent.NewID(snapshot.Epoch)),
		WriterNode: self.GetId(), WriterIncarnation: a.writer.config.Incarnation, CreatedTime: a.writer.config.Clock.Wall().Unix(),
	}
	for _, zone := range zones {
		disks := extent.Replicated.ChooseWriteDisks(snapshot, zone, func(node *topology.Node, disk *topology.Disk) int {
			value := a.getCondition(disk, now)
			if value == health.Down || value >= health.Full && !rules.mayUseReserve {
				return -1
			}
			cost := int(value)<<20 + nodeUses[node]<<10 + diskUses[disk.Id]
			if a.isStarved(snapshot, node, minStolenShareToAvoid) {
				cost += 1 << 19
			}
			return cost
		}, rules.allowSharedNode)
		if disks == nil {
			return nil
		}
		row.WriteDisks = append(row.WriteDisks, disks...)
	}
	row.Disks = slices.Clone(row.WriteDisks)
	// The fifth copy goes to the writer's own node if that has space, which costs no network transfer.
	// It is assigned even while its zone is down, so that the zone catches up when it returns.
	asyncReplica := extent.Replicated.ChooseRepairDisk(snapshot, row.WriteDisks, func(node *topology.Node, disk *topology.Disk) int {
		if disk.State == topology.DiskState_DISK_STATE_FULL && !rules.mayUseReserve {
			return -1
		}
		cost := 3 * int(a.getCondition(disk, now))
		if node.Id != self.GetId() || snapshot.IsLowOnSpace(disk) {
			cost++
		}
		if a.isStarved(snapshot, node, minStolenShareToAvoid) {
			cost++
		}
		return cost
	})
	if asyncReplica != 0 {
		row.Disks = append(row.Disks, asyncReplica)
	}
	return row
}

func (a *allocator) createStandby(target *openExtent) {
	ctx, cancel := context.WithTimeout(a.writer.ctx, extent.TableTimeout)
	defer cancel()
	err := a.writer.config.Table.CreateExtent(ctx, target.row.CloneVT())
	if err != nil {
		a.writer.config.Logger.Debug("cannot create a standby extent", "extent", extent.ID(target.row.Id), "error", err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.creating = slices.DeleteFunc(a.creating, func(other *openExtent) bool { return other == target })
	if target.isCreated = err == nil; !target.isCreated || a.writer.ctx.Err() != nil {
		target.retire() // The row may exist although the call failed.
		return
	}
	a.standbys = append(a.standbys, target)
}
