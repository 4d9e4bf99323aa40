package compaction

import (
	"context"
	"errors"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/flow"
)

const (
	// An extent is measured once its sample shows this fraction of the deletions that it needs to qualify.
	// A sample of 24 frames shows less for about one in 10,000 of the extents that are 60% dead.
	minSampledProgress = 0.4
	// The other extents are measured in turn at this rate. A frame counts as at least 4 KiB, and an extent as at least a block.
	routineBytesPerSecond = 1 << 20
	// minRoutineIntervals is the least time between two such measurements of an extent, as a multiple of Config.Interval.
	minRoutineIntervals = 3

	// measurementBatchFactor multiplies the size of a batch of frames without payloads, so that each shard gets more in one request.
	measurementBatchFactor = 16

	maxMeasurementRetryDelay = 24 * time.Hour
)

var errPartialMeasurement = errors.New("no replica that was read verifies the header or key of a frame")

// garbageEntry is what the leader knows about the dead share of one extent.
type garbageEntry struct {
	estimate    float64
	estimatedAt time.Time
	// sampledAt is the last lookup of the sample, and changedAt the first one that gave estimate.
	sampledAt, changedAt time.Time
	// measuredShare is the result of the last measurement, and estimateAtMeasurement the estimate before it.
	measuredShare, estimateAtMeasurement float64
	measuredAt                           time.Time
	// queuedAt orders the routine measurements.
	queuedAt time.Time
	// retryDelay is the time after a failed measurement in which the extent has no priority.
	retryDelay time.Duration
	// isMeasured means that a measurement has succeeded.
	isMeasured bool
	// measuredLength is the length of the extent in that measurement.
	measuredLength uint64
	// hasLostMove means that a record references a frame of the extent through a copy that the disks lack.
	hasLostMove bool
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
	// lastPassStart is the queuedAt of new entries. Equal values give each new leader another, random order.
	lastPassStart time.Time
	// searchDeadline is the time until which chooseUnmeasuredExtent returns extents.
	searchDeadline time.Time
}

// recordEstimate returns the dead share to act on. A measurement is a lower bound, because dead bytes stay dead.
func (g *garbageTable) recordEstimate(id extent.ID, estimate float64) float64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	entry, found := g.entries[id]
	if !found {
		entry.queuedAt = g.lastPassStart
	}
	entry.estimate, entry.estimatedAt = estimate, time.Now()
	g.entries[id] = entry
	return max(estimate, entry.measuredShare)
}

func (g *garbageTable) updateEntry(id extent.ID, update func(*garbageEntry)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if entry, found := g.entries[id]; found {
		update(&entry)
		g.entries[id] = entry
	}
}

// keepEntry retains the position of an extent whose estimate has failed in this pass.
func (g *garbageTable) keepEntry(id extent.ID) {
	g.updateEntry(id, func(entry *garbageEntry) { entry.estimatedAt = time.Now() })
}

func (g *garbageTable) recordMeasurement(id extent.ID, previousEstimate, deadShare float64) {
	g.updateEntry(id, func(entry *garbageEntry) {
		entry.measuredShare, entry.estimateAtMeasurement = max(entry.measuredShare, deadShare), previousEstimate
		entry.measuredAt, entry.queuedAt, entry.retryDelay, entry.isMeasured = time.Now(), time.Now(), 0, true
	})
}

// recordFailure doubles the retry delay, or unreadable extents would be chosen every time.
func (g *garbageTable) recordFailure(id extent.ID, minRetryDelay time.Duration) {
	backoff := flow.Backoff{Min: minRetryDelay, Max: maxMeasurementRetryDelay}
	g.updateEntry(id, func(entry *garbageEntry) {
		entry.measuredAt, entry.queuedAt, entry.retryDelay = time.Now(), time.Now(), backoff.GetNextDelay(entry.retryDelay)
	})
}

func (g *garbageTable) dropEntriesBefore(passStart time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lastPassStart = passStart
	maps.DeleteFunc(g.entries, func(_ extent.ID, entry garbageEntry) bool { return entry.estimatedAt.Before(passStart) })
}

// chooseExtent returns the extent below threshold with the most sampled progress, or else, with isRoutine, the one
// that has waited longest. It returns the ID 0 if there is none.
func (g *garbageTable) chooseExtent(threshold float64) (id extent.ID, entry garbageEntry, isRoutine bool) {
	return g.chooseExtentByProgress(threshold, minSampledProgress)
}

func (g *garbageTable) chooseExtentByProgress(threshold, minProgress float64) (id extent.ID, entry garbageEntry, isRoutine bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var oldestID extent.ID
	var oldest garbageEntry
	for nextID, next := range g.entries {
		if max(next.estimate, next.measuredShare) >= threshold {
			continue
		}
		if progress := next.getSampledProgress(threshold); progress >= minProgress && time.Since(next.measuredAt) >= next.retryDelay {
			id, entry, minProgress = nextID, next, progress
		} else if oldestID == 0 || next.queuedAt.Before(oldest.queuedAt) {
			oldestID, oldest = nextID, next
		}
	}
	if id == 0 {
		return oldestID, oldest, true
	}
	return id, entry, false
}

// measureContinuously measures one extent at a time, for at most half of the time. While both kinds of
// measurement are due they alternate, so that the routine ones are not postponed without bound.
func (s *Service) measureContinuously() {
	var measurementBacklog time.Duration
	isRoutineDue := func(entry garbageEntry) bool {
		return measurementBacklog < s.config.Interval && time.Since(entry.measuredAt) >= minRoutineIntervals*s.config.Interval
	}
	for delay, wasRoutine := s.config.Interval, true; clock.Sleep(s.ctx, delay); {
		measurementBacklog, delay = max(0, measurementBacklog-delay), s.config.Interval
		id, entry, isRoutine := s.garbage.chooseExtentByProgress(s.getThreshold(), math.Inf(1))
		if id == 0 || wasRoutine || !isRoutineDue(entry) {
			isRoutine = false
			if id, entry = s.garbage.chooseUnmeasuredExtent(); id == 0 {
				id, entry, isRoutine = s.garbage.chooseExtent(s.getThreshold())
			}
		}
		if id == 0 || isRoutine && !isRoutineDue(entry) {
			continue
		}
		startTime := time.Now()
		deadShare, costBytes, err := s.measureDeadShare(id)
		if err != nil {
			s.config.Logger.Debug("cannot measure the garbage of an extent", "extent", id, "error", err)
			s.garbage.recordFailure(id, retryIntervals*s.config.Interval)
		} else {
			delay = time.Since(startTime)
			s.garbage.recordMeasurement(id, entry.estimate, deadShare)
		}
		if wasRoutine = isRoutine; isRoutine {
			measurementBacklog += time.Duration(max(costBytes, extent.BlockSize)) * time.Second / routineBytesPerSecond
		}
	}
}

// measureDeadShare looks up every frame of an extent, and sets hasLostMove in its entry if it finds one.
// With errPartialMeasurement, deadShare covers only the frames that were listed. Another replica may have the others.
func (s *Service) measureDeadShare(id extent.ID) (deadShare float64, costBytes int, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, evacuationTimeout)
	defer cancel()
	row, err := s.config.Metadata.GetExtent(ctx, id)
	if err != nil {
		return 0, 0, err
	}
	disks := s.listIntactDisks(row)
	if s.lacksIntactReplica(row) {
		disks = s.listReachableDisks(row)
	}
	var liveBytes, totalBytes int
	var damageEnd uint64
	err = batchFrames(measurementBatchFactor, func(visit func(*extent.Frame) error) (err error) {
		damageEnd, err = s.extents.ScanOwners(ctx, row.GetLayout(), id, s.extents.SortByDistance(s.config.View.SelfID(), disks), 0, row.Length, visit)
		return err
	}, func(frames []*extent.Frame) error {
		isLive, err := s.config.Metadata.FindLiveFrames(ctx, id, frames)
		if err == nil {
			err = s.extents.MarkLostRelocations(ctx, s.config.Metadata.GetExtent, frames, isLive)
		}
		if err != nil {
			return err
		}
		for index, frame := range frames {
			if isLive[index] && frame.Relocation != nil {
				s.garbage.updateEntry(id, func(entry *garbageEntry) { entry.hasLostMove = true })
			}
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
	deadShare = 1 - float64(liveBytes)/float64(max(totalBytes, 1))
	if damageEnd > 0 {
		return deadShare, costBytes, errPartialMeasurement
	}
	s.garbage.updateEntry(id, func(entry *garbageEntry) { entry.measuredLength = row.Length })
	return deadShare, costBytes, nil
}
