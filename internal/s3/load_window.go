package s3

import (
	"sync/atomic"
	"time"
)

// journal/decisions/overload.md has the measurements behind these values. A latency ratio is a request's latency over its target.
const (
	// A window is enforced after slowIntervalCount intervals in a row in which most requests ended above slowLatencyRatio.
	// The requests behind a stall end together, within one or two intervals.
	slowLatencyRatio  = 1.25
	sampleInterval    = 250 * time.Millisecond
	slowIntervalCount = 4
	// The count restarts if the load has fallen below this share, because such a backlog ends without refusals.
	drainingLoadShare = 0.95
	// It also restarts within an interval, below drainedLoadShare, so that separate stalls do not add up.
	drainedLoadShare = 0.1
	// sampleLifetime exceeds the deadline of a request.
	sampleLifetime = 10 * time.Second
	// In the time of one request, the limit follows limitGain of the error in the latency, and of maxLatencyError at most.
	limitGain       = 0.5
	maxLatencyError = 0.5
	// enforcementTime is how long a window stays enforced after its last refusal. The refused clients return within it.
	enforcementTime = maxRefusalDelay + time.Second
)

// loadWindow limits the cost of the requests in progress while they are persistently slow, to what keeps their latency at its
// target. It needs no knowledge of where they wait. The owner's mutex guards every field but load.
type loadWindow struct {
	load atomic.Int64
	// headroom is the load that is allowed to queue beyond the target. It bounds the limit from below, and makes
	// the nodes that share a bottleneck converge to equal shares.
	headroom float64
	// minSlowTime is how long the slow intervals must have lasted.
	minSlowTime time.Duration

	limit                     float64
	enforcedAt, enforcedUntil time.Time

	interval latencyInterval
	// slowIntervals counts the slow intervals in a row, whose first ended at slowSince, with referenceLoad.
	slowIntervals int
	slowSince     time.Time
	referenceLoad int64
}

type latencyInterval struct {
	start                  time.Time
	sampleCount, slowCount int
	// targetLoadSum adds up, for each slow request, the load at which it would have met its target.
	targetLoadSum float64
}

// latencySample describes a request that has ended.
type latencySample struct {
	startedAt, endedAt time.Time
	latencyRatio       float64
	// startLoad is the window's load at startedAt.
	cost, startLoad int64
	hasFailed       bool
}

func (w *loadWindow) isEnforced(now time.Time) bool { return now.Before(w.enforcedUntil) }

func (w *loadWindow) startEnforcement(targetLoad float64, now time.Time) {
	w.limit = targetLoad + w.headroom
	w.enforcedAt, w.enforcedUntil, w.slowIntervals = now, now.Add(enforcementTime), 0
}

// checkFull reports whether a request must be refused, and then prolongs the enforcement.
func (w *loadWindow) checkFull(now time.Time) bool {
	if !w.isEnforced(now) || float64(w.load.Load()) < w.limit {
		return false
	}
	w.enforcedUntil = now.Add(enforcementTime)
	return true
}

func (w *loadWindow) isStale(now time.Time) bool { return now.Sub(w.interval.start) > sampleLifetime }

func (w *loadWindow) isUnused(now time.Time) bool {
	return w.load.Load() == 0 && w.isStale(now) && now.Sub(w.enforcedUntil) > sampleLifetime
}

func (w *loadWindow) addSample(sample latencySample) {
	switch {
	case !w.isEnforced(sample.endedAt):
		w.detectOverload(sample)
	case !sample.startedAt.After(w.enforcedAt), sample.latencyRatio < 1 && float64(2*sample.startLoad) < w.limit:
		// An earlier request says nothing about the limit, nor does a fast one far below it.
	default:
		latencyError := min(max(1/sample.latencyRatio-1, -maxLatencyError), maxLatencyError)
		step := min(float64(sample.cost), w.limit) * limitGain * (latencyError + w.headroom/w.limit)
		w.limit = max(w.limit+step, w.headroom)
	}
}

func (w *loadWindow) detectOverload(sample latencySample) {
	now, interval := sample.endedAt, &w.interval
	if w.isStale(now) {
		*interval, w.slowIntervals = latencyInterval{start: now}, 0
	}
	if !sample.hasFailed && float64(w.load.Load()) < drainedLoadShare*float64(w.referenceLoad) {
		w.slowIntervals = 0
	}
	interval.sampleCount++
	if sample.latencyRatio > slowLatencyRatio {
		interval.slowCount++
		interval.targetLoadSum += float64(sample.startLoad) / sample.latencyRatio
	}
	if now.Sub(interval.start) < sampleInterval {
		return
	}
	switch load := w.load.Load(); {
	case 2*interval.slowCount <= interval.sampleCount:
		w.slowIntervals = 0
	case w.slowIntervals == 0 || float64(load) < drainingLoadShare*float64(w.referenceLoad):
		w.slowIntervals, w.slowSince, w.referenceLoad = 1, now, load
	default:
		w.slowIntervals++
	}
	isPersistent := w.slowIntervals >= slowIntervalCount && now.Sub(w.slowSince) >= w.minSlowTime
	// A stall that requests have failed in is no longer a short one, and their failures lower the load.
	if isPersistent || w.slowIntervals > 0 && sample.hasFailed {
		w.startEnforcement(interval.targetLoadSum/float64(interval.slowCount), now)
	}
	*interval = latencyInterval{start: now}
}
