package compaction

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
)

const (
	// An extent is measured once its sample shows this fraction of the deletions that it needs to qualify.
	// A sample of 24 frames shows less for about one in 10,000 of the extents that are 60% dead.
	minSampledProgress = 0.4
	// The other extents are measured in turn at this rate. A frame counts as at least 4 KiB, and an extent as at least a block.
	routineBytesPerSecond = 1 << 20
	// minRoutineIntervals is the least time between two such measurements of an extent, as a multiple of Config.Interval.
	minRoutineIntervals = 3
)

// garbageEntry is what the leader knows about the dead share of one extent.
type garbageEntry struct {
	estimate    float64
	estimatedAt time.Time
	// measuredShare is the result of the last measurement, and estimateAtMeasurement the estimate before it.
	measuredShare, estimateAtMeasurement float64
	measuredAt                           time.Time
}

// getSampledProgress returns the fraction of the bytes that had to die since the last measurement, for the extent to
// reach threshold, that have died according to the sample.
func (e garbageEntry) getSampledProgress(threshold float64) float64 {
	return (e.estimate - e.estimateAtMeasurement) / (1 - e.estimateAtMeasurement) * (1 - e.measuredShare) / (threshold - e.measuredShare)
}

// garbageTable has the extents of the last pass. It corrects their estimates, whose errors every pass would repeat.
type garbageTable struct {
	mutex   sync.Mutex
	entries map[extent.ID]garbageEntry
}

// recordEstimate returns the dead share to act on. A measurement is a lower bound, because dead bytes stay dead.
func (g *garbageTable) recordEstimate(id extent.ID, estimate float64) float64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	entry := g.entries[id]
	entry.estimate, entry.estimatedAt = estimate, time.Now()
	g.entries[id] = entry
	return max(estimate, entry.measuredShare)
}

func (g *garbageTable) recordMeasurement(id extent.ID, previousEstimate, deadShare float64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if entry, found := g.entries[id]; found {
		entry.measuredShare, entry.estimateAtMeasurement, entry.measuredAt = max(entry.measuredShare, deadShare), previousEstimate, time.Now()
		g.entries[id] = entry
	}
}

func (g *garbageTable) dropEntriesBefore(passStart time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.entries, func(_ extent.ID, entry garbageEntry) bool { return entry.estimatedAt.Before(passStart) })
}

// chooseExtent returns the extent below threshold with the most sampled progress, or else, with isRoutine, the one
// whose measurement is the oldest. It returns the ID 0 if there is none.
func (g *garbageTable) chooseExtent(threshold float64) (id extent.ID, entry garbageEntry, isRoutine bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var oldestID extent.ID
	var oldest garbageEntry
	maxProgress := minSampledProgress
	for nextID, next := range g.entries {
		if max(next.estimate, next.measuredShare) >= threshold {
			continue
		}
		if progress := next.getSampledProgress(threshold); progress >= maxProgress {
			id, entry, maxProgress = nextID, next, progress
		} else if oldestID == 0 || next.measuredAt.Before(oldest.measuredAt) {
			oldestID, oldest = nextID, next
		}
	}
	if id == 0 {
		return oldestID, oldest, true
	}
	return id, entry, false
}

// measureContinuously measures one extent at a time, for at most half of the time.
func (s *Service) measureContinuously() {
	var routineDebt time.Duration
	for delay := s.config.Interval; clock.Sleep(s.ctx, delay); {
		routineDebt, delay = max(0, routineDebt-delay), s.config.Interval
		id, entry, isRoutine := s.garbage.chooseExtent(s.getThreshold())
		if id == 0 || isRoutine && (routineDebt >= s.config.Interval || time.Since(entry.measuredAt) < minRoutineIntervals*s.config.Interval) {
			continue
		}
		startTime := time.Now()
		deadShare, costBytes, err := s.measureDeadShare(id)
		if err != nil {
			s.config.Logger.Debug("cannot measure the garbage of an extent", "extent", id, "error", err)
		} else {
			delay = time.Since(startTime)
		}
		// A failure is recorded too, or one unreadable extent would be chosen every time.
		s.garbage.recordMeasurement(id, entry.estimate, deadShare)
		if isRoutine {
			routineDebt += time.Duration(max(costBytes, extent.BlockSize)) * time.Second / routineBytesPerSecond
		}
	}
}

// measureDeadShare looks up every frame of an extent.
func (s *Service) measureDeadShare(id extent.ID) (deadShare float64, costBytes int, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, evacuationTimeout)
	defer cancel()
	row, err := s.config.Metadata.GetExtent(ctx, id)
	if err != nil {
		return 0, 0, err
	}
	var liveBytes, totalBytes int
	err = batchFrames(func(visit func(*extent.Frame) error) error {
		_, err := s.extents.ScanOwners(ctx, id, s.extents.SortByDistance(s.config.View.SelfID(), s.listIntactDisks(row)), 0, row.Length, visit)
		return err
	}, func(frames []*extent.Frame) error {
		isLive, err := s.config.Metadata.FindLiveFrames(ctx, id, frames)
		if err != nil {
			return err
		}
		for index, frame := range frames {
			size := extent.GetFrameSize(int(frame.Length), len(frame.Owner.Key))
			totalBytes, costBytes = totalBytes+size, costBytes+max(size, extent.Alignment)
			if isLive[index] {
				liveBytes += size
			}
		}
		return nil
	})
	if err != nil {
		return 0, costBytes, err
	}
	return 1 - float64(liveBytes)/float64(max(totalBytes, 1)), costBytes, nil
}
