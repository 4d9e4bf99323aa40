package flow

import (
	"time"
)

// journal/decisions/scheduler.md has the measurements behind these values.
const (
	// Every window that has seen a delay measures the ambient delay at the same wall times, so that no measurement
	// includes the queue of another window. Skewed clocks make the windows larger than they should be, and never smaller.
	windowProbePeriod   = 2 * time.Second
	windowProbeDuration = 40 * time.Millisecond
	// The most that a window grows and shrinks in one round trip, as shares of its size.
	windowGrowthGain = 0.25
	windowShrinkGain = 0.4
)

// getWindowPeriod returns the index of the probe period that contains now, and the time since its start.
func getWindowPeriod(now time.Time) (period int64, phase time.Duration) {
	return now.UnixNano() / int64(windowProbePeriod), time.Duration(now.UnixNano()) % windowProbePeriod
}

// delayWindow bounds the bytes in flight on a FIFO resource of unknown speed, so that the delay of its queue stays near a
// target. Bytes that bypass the window lengthen that queue, so the window yields to them within one round trip.
//
// The target is an allowance plus a multiple of the ambient delay, which is the delay without the window's bytes: seeks,
// jitter and the queue of other traffic. delayWindow does no I/O, and is not safe for concurrent use.
type delayWindow struct {
	bytes, minBytes, maxBytes float64
	// ambientFactor, which exceeds 1, gives the window its minimum share of a resource that others keep busy.
	ambientFactor float64
	ambientDelay  time.Duration
	// isInSlowStart doubles the size in each round trip, until the delay exceeds the target.
	isInSlowStart bool

	period int64
	// hasSeenDelay is set if a sample of this period has exceeded the allowance.
	hasSeenDelay bool
}

// delaySample describes bytes that have left the resource.
type delaySample struct {
	byteCount int
	// usedBytes is the bytes that were in flight with them.
	usedBytes        int
	delay, allowance time.Duration
}

// enterPeriod reports whether period is new and needs a probe.
func (w *delayWindow) enterPeriod(period int64) (needsProbe bool) {
	if period != w.period {
		needsProbe, w.period, w.hasSeenDelay = w.hasSeenDelay, period, false
	}
	return needsProbe
}

func (w *delayWindow) getTarget(allowance time.Duration) time.Duration {
	// A probe always sees some bytes of other windows, so a large multiple of the ambient delay would feed on itself.
	return time.Duration(float64(allowance) + w.ambientFactor*float64(w.ambientDelay))
}

func (w *delayWindow) addSample(sample delaySample) {
	w.hasSeenDelay = w.hasSeenDelay || sample.delay > sample.allowance
	target, gain := w.getTarget(sample.allowance), windowGrowthGain
	// headroom is between -1 and 1.
	headroom := float64(target-sample.delay) / float64(max(target, sample.delay))
	if headroom < 0 {
		w.isInSlowStart, gain = false, windowShrinkGain
	} else if w.isInSlowStart {
		gain = 1
	}
	// A size that is not reached must not grow, or it would admit a burst later.
	if change := gain * headroom * w.bytes; change < 0 || float64(4*sample.usedBytes) >= w.bytes {
		w.bytes += change * min(float64(sample.byteCount)/w.bytes, 1)
		w.bytes = min(max(w.bytes, w.minBytes), w.maxBytes)
	}
}
