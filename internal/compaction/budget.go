package compaction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// maxDeferredCandidates bounds the candidates that a pass collects before it calls startDeferred.
	maxDeferredCandidates = 256
	// nearlyFullMarginFactor is the space above the reserve, as a multiple of it, below which a disk isNearlyFull.
	nearlyFullMarginFactor = 2
)

// errSpaceTaken is the refusal of an exclusive evacuation that has copied nothing.
var errSpaceTaken = errors.New("the space for the evacuation was used while it was queued")

// spaceEffect says when an evacuation returns the space that its copies take.
type spaceEffect int

const (
	// effectFrees returns it with the deletion of the source. The repair of damage also has this value, because it precedes writes.
	effectFrees spaceEffect = iota
	// effectExpands replaces fragments by replicas, and returns it once those are encoded.
	effectExpands
	// effectMoves replaces fragments for a decommission, and may never return it.
	effectMoves
)

// candidate is an extent that qualifies for evacuation. Its liveBytes, an estimate, exist twice until it is deleted.
// Evacuations that together exhaust the disks would all fail, and free nothing.
type candidate struct {
	shard     topology.ShardID
	row       *extent.Row
	liveBytes int64
	effect    spaceEffect
	// isExclusive means that liveBytes exceed the leader's share of the space.
	isExclusive bool
	// skipsDeletion means that the extent may grow, and is evacuated only because it has the source of a lost move.
	skipsDeletion bool
	// isUnpinned means that this node has already evacuated the extent, and has waited for its downloads. That holds until
	// the journal.HashRebuilds differs from rebuildHash.
	isUnpinned  bool
	rebuildHash uint64
	// isRewrite means that the extent qualifies by Config.NeedsRewrite.
	isRewrite bool
	// isMerge means that the extent is rewritten for its encoding. With isLocal the leader does that, so that several go into one.
	isMerge, isLocal bool
}

// isNearlyFull has a margin, because the deletion of one short extent ends the state DISK_STATE_FULL, and the next writes restore it.
func isNearlyFull(entry *topology.Disk) bool {
	hasMargin := extent.HasSpace(entry, nearlyFullMarginFactor*disk.GetReserve(entry.TotalBytes), disk.GetReserve)
	return entry.State == topology.DiskState_DISK_STATE_FULL || entry.State != topology.DiskState_DISK_STATE_FAILED && !hasMargin
}

// getMinAvailableBytes returns the space that evacuations with effect leave on a disk.
func getMinAvailableBytes(entry *topology.Disk, effect spaceEffect, usesReserve bool) uint64 {
	switch {
	case effect == effectMoves:
		return disk.GetMoveReserve(entry.TotalBytes)
	case !usesReserve:
		return disk.GetReserve(entry.TotalBytes)
	case entry.State != topology.DiskState_DISK_STATE_FULL:
		return disk.GetCompactionReserve(entry.TotalBytes)
	case effect == effectExpands:
		return disk.GetExpansionReserve(entry.TotalBytes)
	default:
		return disk.GetJournalReserve(entry.TotalBytes)
	}
}

// getCapacity returns how many live bytes evacuations with effect can copy, by the map.
func (s *Service) getCapacity(effect spaceEffect, usesReserve bool) int64 {
	// The write replicas need two disks in each of two zones, and an encoding needs every zone.
	zoneCount := 2
	if effect == effectExpands {
		zoneCount = topology.ZoneCount
	}
	sums, maxima := make(map[string]uint64), make(map[string]uint64)
	for _, node := range s.config.View.Snapshot().Nodes {
		for _, entry := range node.Disks {
			if node.Draining || !s.extents.IsReachable(entry.Id) {
				continue
			}
			if entry.TotalBytes == 0 {
				return math.MaxInt64 // The map has no sizes.
			}
			usableBytes := entry.AvailableBytes - min(entry.AvailableBytes, getMinAvailableBytes(entry, effect, usesReserve))
			sums[node.Zone], maxima[node.Zone] = sums[node.Zone]+usableBytes, max(maxima[node.Zone], usableBytes)
		}
	}
	capacities := make([]uint64, zoneCount)
	for zone, sum := range sums {
		capacities = append(capacities, min(sum/2, sum-maxima[zone]))
	}
	slices.Sort(capacities)
	return int64(capacities[len(capacities)-zoneCount])
}

// countShares returns the number of parts into which the leaders divide the capacity for effect. While the extent table has
// few shards, the evacuations that do not free space at once together take half of it.
func (s *Service) countShares(effect spaceEffect) int64 {
	snapshot := s.config.View.Snapshot()
	shardCount := countExtentShards(snapshot)
	if effect != effectFrees {
		shardCount *= 2
	}
	return int64(min(len(snapshot.Nodes), cmp.Or(shardCount, math.MaxInt)))
}

// getRequiredBytes returns the live bytes of next and of this node's earlier evacuations that count against it.
func (s *Service) getRequiredBytes(next candidate) int64 {
	return next.liveBytes + s.admittedBytes.Load() + s.expansions.sumBytes(next.effect)
}

// fitsShare reports whether getRequiredBytes fit in this node's share of the capacity.
func (s *Service) fitsShare(next candidate, usesReserve bool) bool {
	return next.liveBytes == 0 || s.getRequiredBytes(next) <= s.getCapacity(next.effect, usesReserve)/s.countShares(next.effect)
}

// admitBytes counts next against the budget. The caller calls endEvacuation when the worker has succeeded or failed, and
// endReclamation when it has deleted the extent or has given up.
func (s *Service) admitBytes(next candidate) (endEvacuation, endReclamation func()) {
	reportDelay := spaceReportIntervals * s.config.Interval
	if next.effect != effectFrees {
		added := s.expansions.addExpansion(next.liveBytes)
		return func() { s.expansions.endExpansion(added, time.Now().Add(reportDelay)) }, func() {}
	}
	s.admittedBytes.Add(next.liveBytes)
	releaseBytes := sync.OnceFunc(func() { s.admittedBytes.Add(-next.liveBytes) })
	// A pin can delay the deletion without bound.
	return func() { time.AfterFunc(reportDelay, releaseBytes) }, releaseBytes
}

// startDeferred starts the candidates that exceed the node's share of the space outside the reserves, fewest live bytes first.
// It leaves to the next pass those that do not fit within deferralIntervals.
func (s *Service) startDeferred(candidates []candidate) error {
	// An extent without an intact replica can fail in every pass, and would use up the time of those behind it.
	getRank := func(next candidate) int64 {
		if !s.hasIntactCopy(next.row) {
			return math.MaxInt64
		}
		return next.liveBytes
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(getRank(a), getRank(b)) })
	// Expansions run in batches. Otherwise their copies would keep the reserves in use, and the disks full, until the last one ends.
	startsBatch := s.expansions.isEmpty()
	for deadline := time.Now().Add(deferralIntervals * s.config.Interval); len(candidates) > 0 && time.Now().Before(deadline); {
		next, fitsShare := candidates[0], s.fitsShare(candidates[0], true)
		isIdle := s.admittedBytes.Load() == 0 && (next.effect == effectFrees || s.expansions.isEmpty())
		switch {
		case next.effect != effectFrees && (!startsBatch || !isIdle && !fitsShare):
			// A wait would delay the next pass, which starts the encodings that free the space.
			candidates = candidates[1:]
		case isIdle && !s.mayFinish(&next):
			if s.isCold(next.row) {
				s.enqueueColdExtent(next) // Its fragments need a fraction of that space on each disk.
			}
			candidates = candidates[1:]
		case isIdle || fitsShare:
			next.isExclusive = !fitsShare
			if err := s.startReclamation(next); err != nil {
				return err
			}
			candidates = candidates[1:]
		case !clock.Sleep(s.ctx, s.config.Interval/pinPollsPerInterval):
			return s.ctx.Err()
		}
	}
	return nil
}

// mayFinish measures the liveBytes of an extent that fits in the capacity only by its estimate, or has none. The copies
// of an evacuation that stops halfway are live, and would keep the reserves.
func (s *Service) mayFinish(next *candidate) bool {
	capacity := s.getCapacity(next.effect, true) - s.expansions.sumBytes(next.effect)
	switch {
	case int64(next.row.Length) <= capacity:
		return true
	case next.liveBytes > capacity && next.row.State != extent.State_STATE_SEALED:
		return false
	}
	deadShare, _, err := s.measureDeadShare(extent.ID(next.row.Id))
	if err != nil && !errors.Is(err, errPartialMeasurement) {
		// Only an evacuation can free an extent whose frames cannot be listed.
		next.liveBytes = min(next.liveBytes, capacity)
		return next.effect == effectFrees
	}
	next.liveBytes = int64((1 - deadShare) * float64(next.row.Length))
	return next.liveBytes <= capacity
}

// findExclusiveWorker returns the address to which all leaders send their exclusive evacuations.
func (s *Service) findExclusiveWorker() string {
	for _, node := range s.config.View.Snapshot().Nodes {
		if slices.ContainsFunc(node.Disks, func(entry *topology.Disk) bool { return s.extents.IsReachable(entry.Id) }) {
			return node.Address
		}
	}
	return s.config.Transport.Address()
}

// runExclusive starts the evacuation when the space that the previous call used should be free again: after the leader has deleted
// its extent, or after the partial copies of a call that lacked space have been reclaimed. An expansion keeps its space for longer.
func (s *Service) runExclusive(ctx context.Context, request *EvacuateRequest) error {
	if err := s.exclusiveSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	if capacity := s.getCapacity(spaceEffect(request.SpaceEffect), true); request.LiveBytes > capacity {
		s.exclusiveSlot.Release(1)
		return fmt.Errorf("%w: %d live bytes exceed the capacity of %d", errSpaceTaken, request.LiveBytes, capacity)
	}
	err := s.runEvacuation(ctx, request)
	delay := s.config.Interval + 2*s.config.Interval/pinPollsPerInterval
	if errors.Is(err, extent.ErrClusterFull) {
		delay = deferralIntervals * s.config.Interval
	}
	time.AfterFunc(delay, func() { s.exclusiveSlot.Release(1) })
	return err
}
