package flow

import (
	"math"
	"slices"
	"time"
)

const (
	// linkAllowance is the time that large and background bytes may add to a round trip.
	linkAllowance = 300 * time.Microsecond
	// minPieceSegments makes the receiver acknowledge a piece at once.
	minPieceSegments = 2
	// largeReferenceBytes is the referenceBytes of ClassLarge.
	largeReferenceBytes = 192 << 10
	delayFilterLength   = 2
	// The ambient delay of a connection at most doubles with each probe, plus ambientStep, because one sample can be a delayed acknowledgment.
	ambientStep       = 2 * time.Millisecond
	starvedBytes      = 1024
	starvationTimeout = 400 * time.Millisecond
	// maxPause keeps the failure detector from taking a connection for silent.
	maxPause = 50 * time.Millisecond
)

// pathState is what TCP knows about one connection.
type pathState struct {
	smoothedRTT, minRTT time.Duration
	segmentBytes        int
	// queuedBytes are unsent or unacknowledged.
	queuedBytes int
	// These counters only grow.
	acknowledgedBytes uint64
	receivedSegments  uint32
}

// getDelaySince returns the mean queueing delay of the acknowledgments since previous. Each moves the kernel's smoothed
// round trip by an eighth, which is too slow to steer by, so this inverts that filter.
func (p pathState) getDelaySince(previous pathState) time.Duration {
	weight := 1 - math.Pow(7.0/8, float64(max(p.receivedSegments-previous.receivedSegments, 1)))
	return max(previous.smoothedRTT+time.Duration(float64(p.smoothedRTT-previous.smoothedRTT)/weight)-p.minRTT, 0)
}

// pathWindow decides the pieces of one connection. It does no I/O, and is not safe for concurrent use.
type pathWindow struct {
	delayWindow
	// sampled is the state at the last sample, and roundTrip the time that it measured.
	sampled   pathState
	roundTrip time.Duration
	// probedDelay is the mean of the connection's own probes, and linkDelay that of the node's.
	probedDelay, linkDelay time.Duration
	// starvedSince is zero unless the window is at most starvedBytes and above its target. starvedDelay is the least delay since then.
	starvedSince time.Time
	starvedDelay time.Duration
	// recentDelays has the latest samples. A queue raises all of them, and a busy CPU at either end only some.
	recentDelays [delayFilterLength]time.Duration
}

func newPathWindow(class Class, path pathState) pathWindow {
	window := delayWindow{bytes: 32 << 10, minBytes: 128, maxBytes: 64 << 20, referenceBytes: largeReferenceBytes, ambientFactor: 1.25, isInSlowStart: true}
	if class == ClassBackground {
		window.referenceBytes /= largeWeight
	}
	return pathWindow{delayWindow: window, sampled: path}
}

// restart lowers the window of a connection that has been idle to fairBytes, from where it grows quickly.
func (w *pathWindow) restart(fairBytes float64) {
	if fairBytes < w.bytes {
		w.bytes, w.isInSlowStart = max(fairBytes, w.minBytes), true
	}
}

// setAmbientDelay takes the mean of the node's probes, which gives its connections equal targets. A connection keeps its
// own value only where that shows a queue which the others do not pass.
func (w *pathWindow) setAmbientDelay(linkDelay time.Duration) {
	if w.ambientDelay, w.linkDelay = linkDelay, linkDelay; w.probedDelay > linkDelay*3/2+ambientStep/2 {
		w.ambientDelay = w.probedDelay
	}
}

// planPiece returns the size of the next write, which is half of the bytes that may be unacknowledged. A window of less than
// two pieces is kept on average, by a pause after each.
func (w *pathWindow) planPiece() (pieceBytes int, pause time.Duration) {
	unit := minPieceSegments * w.sampled.segmentBytes
	if w.bytes >= float64(2*unit) {
		return int(w.bytes) / 2 / unit * unit, 0
	}
	return unit, min(time.Duration(float64(w.roundTrip)*float64(unit)/w.bytes), maxPause)
}

// observePath takes the state after a write. It returns the bytes that have been acknowledged since the last sample.
func (w *pathWindow) observePath(path pathState, writtenBytes int, now time.Time) (acknowledgedBytes int) {
	if path.acknowledgedBytes <= w.sampled.acknowledgedBytes {
		return 0
	}
	acknowledgedBytes = int(path.acknowledgedBytes - w.sampled.acknowledgedBytes)
	copy(w.recentDelays[1:], w.recentDelays[:])
	w.recentDelays[0] = path.getDelaySince(w.sampled)
	delay := slices.Min(w.recentDelays[:])
	if w.ambientDelay > w.linkDelay && slices.Max(w.recentDelays[:]) < w.ambientDelay/4 {
		// The delay of this path has ended, as when a receiver that delayed its acknowledgments reads again.
		w.ambientDelay, w.probedDelay = w.linkDelay, w.linkDelay
	}
	// Jitter grows with the length of a path.
	w.addSample(delaySample{byteCount: acknowledgedBytes, usedBytes: max(path.queuedBytes, writtenBytes), delay: delay, allowance: linkAllowance + path.minRTT/4})
	if w.bytes > starvedBytes || delay <= w.getTarget(linkAllowance) {
		w.starvedSince = time.Time{}
	} else if w.starvedSince.IsZero() {
		w.starvedSince, w.starvedDelay = now, delay
	} else if w.starvedDelay = min(w.starvedDelay, delay); now.Sub(w.starvedSince) >= starvationTimeout {
		// Other windows would have yielded by now, so the queue is that of other traffic. The next probe may be 2 s away.
		w.ambientDelay, w.probedDelay, w.isInSlowStart = w.starvedDelay, w.starvedDelay, true
	}
	w.sampled, w.roundTrip = path, path.minRTT+w.recentDelays[0]
	return acknowledgedBytes
}

// observeProbe takes the states before and after a piece that was sent while all windows paused.
func (w *pathWindow) observeProbe(before, after pathState) {
	w.probedDelay = min((w.probedDelay+2*after.getDelaySince(before))/3, 2*w.probedDelay+ambientStep)
	w.sampled = after
}
