package flow

import (
	"context"
	"time"
)

// journal/decisions/guaranteed-repair-rate.md has the measurements behind these values.
const (
	// After the loss of a zone, the 80 survivors of 120 nodes must copy 30 TB in 3.5 hours.
	requiredRepairRate = 30e12 / 80 / (3.5 * 60 * 60)
	// guaranteedRepairRate is in bytes per second that a node receives. The mean node reaches about
	// repairUtilization of it, because of the probes, uneven work, and the nodes that lack CPU.
	guaranteedRepairRate = requiredRepairRate / repairUtilization
	repairUtilization    = 0.55
	// repairOutFactor lets a node send faster than it receives. The means of both are equal, and a copy that waited in two
	// queues of one rate would leave each of them empty for a part of the time.
	repairOutFactor = 1.5
	// repairTransferDuration exceeds transferDuration, because each transfer costs a request, a disk operation and a round trip.
	repairTransferDuration = 5 * time.Millisecond

	// These apply to the guarantee in each interval: before the first standing queue, after it, and during one.
	repairSlowStartFactor = 1.4
	repairIncreaseFactor  = 1.04
	repairDecreaseFactor  = 0.7
	// maxStandingDelay above the minimum of a probe finds a queue that drains slowly, and so has entered the baseline.
	maxStandingDelay = 20 * time.Millisecond
)

// Limiter paces one kind of a node's background bytes.
type Limiter interface {
	// Wait returns when byteCount bytes may move.
	Wait(ctx context.Context, stream Direction, byteCount int) error
	// GetTransferSize returns the bytes that one message should carry; a multiple of 4 KiB.
	GetTransferSize() int
}

// GetLimiter returns the limiter for extents that lack copies if isRepair, and otherwise that for all other background work.
func (t *Throttle) GetLimiter(isRepair bool) Limiter {
	if isRepair && t != nil {
		return &t.repair
	}
	return t
}

// repairLimiter gives repair the higher of guaranteedRepairRate and the throttle's rate. That rate follows mean latencies,
// which noise alone keeps near its floor. The guarantee yields only to a standing queue, which delays even the fastest
// foreground operation: a link or a disk then cannot carry it. Throttle.mutex guards the fields.
type repairLimiter struct {
	throttle  *Throttle
	guarantee float64
	schedule  schedule
	// hasYielded ends the slow start.
	hasYielded bool
}

func (l *repairLimiter) getRate() float64 {
	l.throttle.mutex.Lock()
	defer l.throttle.mutex.Unlock()
	return l.getRateLocked(DirectionIn)
}

func (l *repairLimiter) getRateLocked(stream Direction) float64 {
	if stream == DirectionOut {
		return max(l.throttle.rate, repairOutFactor*l.guarantee)
	}
	return max(l.throttle.rate, l.guarantee)
}

func (l *repairLimiter) GetTransferSize() int {
	return computeTransferSize(l.getRate(), repairTransferDuration)
}

func (l *repairLimiter) Wait(ctx context.Context, stream Direction, byteCount int) error {
	return waitForTurn(ctx, l.reserve(stream, byteCount))
}

func (l *repairLimiter) reserve(stream Direction, byteCount int) time.Duration {
	t := l.throttle
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.adjustIfDueLocked()
	return t.reserveLocked(&l.schedule, stream, byteCount, l.getRateLocked(stream))
}

func (l *repairLimiter) adjustLocked(elapsedSeconds float64, hasStandingQueue bool) {
	usedRate := float64(max(l.schedule.usedBytes[DirectionOut], l.schedule.usedBytes[DirectionIn])) / elapsedSeconds
	switch {
	case usedRate < minBackgroundRate/2:
		// The interval says nothing about the effect of repair.
	case hasStandingQueue:
		l.guarantee, l.hasYielded = l.guarantee*repairDecreaseFactor, true
	case usedRate < l.guarantee/2:
		// A limit that is not reached must not grow, or it would admit a burst later.
	case l.hasYielded:
		l.guarantee *= repairIncreaseFactor
	default:
		l.guarantee *= repairSlowStartFactor
	}
	l.guarantee = min(max(l.guarantee, minBackgroundRate), guaranteedRepairRate)
}
