package compaction

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxDeferredCandidates bounds the candidates that a pass collects before it calls startDeferred.
const maxDeferredCandidates = 256

// candidate is an extent that qualifies for evacuation. Its liveBytes, an estimate, exist twice until it is deleted.
// Evacuations that together exhaust the disks would all fail, and free nothing.
type candidate struct {
	shard     topology.ShardID
	row       *extent.Row
	liveBytes int64
	// isExclusive means that liveBytes exceed the leader's share of the space.
	isExclusive bool
	// skipsDeletion means that the extent may grow, and is evacuated only because it has the source of a lost move.
	skipsDeletion bool
	// isMerge means that the extent is rewritten for its encoding. With isLocal the leader does that, so that several go into one.
	isMerge, isLocal bool
}

// getCapacity returns how many bytes the disks can take by the map, if each keeps getReserve(its size) free.
// The write replicas need two disks in each of two zones.
func (s *Service) getCapacity(getReserve func(totalBytes uint64) uint64) int64 {
	snapshot := s.config.View.Snapshot()
	sums, maxima := make(map[string]uint64), make(map[string]uint64)
	for _, node := range snapshot.Nodes {
		for _, entry := range node.Disks {
			if !s.extents.IsReachable(entry.Id) {
				continue
			}
			if entry.TotalBytes == 0 {
				return math.MaxInt64 // The map has no sizes.
			}
			usableBytes := entry.AvailableBytes - min(entry.AvailableBytes, getReserve(entry.TotalBytes))
			sums[node.Zone], maxima[node.Zone] = sums[node.Zone]+usableBytes, max(maxima[node.Zone], usableBytes)
		}
	}
	capacities := []uint64{0, 0}
	for zone, sum := range sums {
		capacities = append(capacities, min(sum/2, sum-maxima[zone]))
	}
	slices.Sort(capacities)
	return int64(capacities[len(capacities)-2])
}

// fitsShare reports whether next and the running evacuations fit in this node's share of capacity. Every node may be a leader.
func (s *Service) fitsShare(next candidate, capacity int64) bool {
	return next.liveBytes == 0 || s.admittedBytes.Load()+next.liveBytes <= capacity/int64(len(s.config.View.Snapshot().Nodes))
}

// startDeferred starts the candidates that need the disks' reserves, fewest live bytes first. It leaves to the next pass
// those that do not fit within deferralIntervals. One that exceeds the node's share is exclusive.
func (s *Service) startDeferred(candidates []candidate) error {
	// An extent without an intact replica can fail in every pass, and would use up the time of those behind it.
	getRank := func(next candidate) int64 {
		if !s.hasIntactCopy(next.row) {
			return math.MaxInt64
		}
		return next.liveBytes
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(getRank(a), getRank(b)) })
	for deadline := time.Now().Add(deferralIntervals * s.config.Interval); len(candidates) > 0 && time.Now().Before(deadline); {
		next, capacity, isIdle := candidates[0], s.getCapacity(disk.GetJournalReserve), s.admittedBytes.Load() == 0
		switch fitsShare := s.fitsShare(next, capacity); {
		case isIdle && !s.mayFinish(next, capacity):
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

// mayFinish measures an extent that fits in capacity only by its estimate, or has none. The copies of an evacuation
// that stops halfway are live, and would keep the reserves.
func (s *Service) mayFinish(next candidate, capacity int64) bool {
	switch {
	case int64(next.row.Length) <= capacity:
		return true
	case next.liveBytes > capacity && next.row.State != extent.State_STATE_SEALED:
		return false
	}
	deadShare, _, err := s.measureDeadShare(extent.ID(next.row.Id))
	// Only an evacuation can free an extent whose frames cannot be listed.
	return err != nil && !errors.Is(err, errPartialMeasurement) || int64((1-deadShare)*float64(next.row.Length)) <= capacity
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

// runExclusive starts evacuate when the space that the previous call used should be free again: after the leader
// has deleted its extent, or after the partial copies of a call that lacked space have been reclaimed.
func (s *Service) runExclusive(ctx context.Context, evacuate func() error) error {
	if err := s.exclusiveSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	err := evacuate()
	delay := s.config.Interval + 2*s.config.Interval/pinPollsPerInterval
	if errors.Is(err, extent.ErrClusterFull) {
		delay = deferralIntervals * s.config.Interval
	}
	time.AfterFunc(delay, func() { s.exclusiveSlot.Release(1) })
	return err
}
