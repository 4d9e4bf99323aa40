package flow

import (
	"slices"
	"time"
)

const (
	// pieceAlignment suits direct I/O.
	pieceAlignment = 4096
	// diskAllowance is the time that large and background pieces may add to the device's queue. It is
	// relaxedDiskAllowance once the disk has had no small operation for smallOperationMemory.
	diskAllowance        = 3 * time.Millisecond
	relaxedDiskAllowance = 50 * time.Millisecond
	smallOperationMemory = 10 * time.Second
	minPieceBytes        = 64 << 10
	// A delay of slowdownFactor times the target suggests that the device has become slower, rather than busier.
	slowdownFactor = 8
)

// piece is the next part of a large or background transfer.
type piece struct {
	class Class
	// byteCount is the rest of the transfer while the piece waits, and its own size once it has started.
	byteCount int
	startedAt time.Time
	usedBytes int
	isProbe   bool
	// started is not used by diskQueue.
	started chan struct{}
}

// diskQueue decides which pieces run on one disk, and their sizes. It does no I/O, and is not safe for concurrent use.
type diskQueue struct {
	window       delayWindow
	runningBytes int
	waiting      [classCount][]*piece
	// largeDebt is the started bytes of ClassLarge less largeWeight times those of ClassBackground, while both have waited.
	largeDebt int

	// A probe runs one piece of minPieceBytes at a time, until windowProbeDuration into the period and at least once.
	isProbing        bool
	probeDelay       time.Duration
	probeSampleCount int
	// slowdownPeriod is the last period in which a slowdown has started a further probe.
	slowdownPeriod int64
}

func newDiskQueue() diskQueue {
	return diskQueue{window: delayWindow{bytes: 2 << 20, minBytes: minPieceBytes, maxBytes: 64 << 20, ambientFactor: 2, isInSlowStart: true}}
}

// getWindowBytes starts and ends the probes.
func (q *diskQueue) getWindowBytes(now time.Time) int {
	period, phase := getWindowPeriod(now)
	if w := &q.window; q.isProbing && q.probeSampleCount > 0 && (period != w.period || phase >= windowProbeDuration) {
		w.isInSlowStart = w.isInSlowStart || q.probeDelay > slowdownFactor*w.ambientDelay
		w.ambientDelay, q.isProbing, q.probeSampleCount = q.probeDelay, false, 0
	}
	if q.isProbing = q.window.enterPeriod(period) || q.isProbing; q.isProbing {
		return minPieceBytes
	}
	return int(q.window.bytes)
}

// addPiece lets a transfer that has begun keep its turn. Sharing the device between all would make each of them late.
func (q *diskQueue) addPiece(added *piece) {
	index := len(q.waiting[added.class])
	if !added.startedAt.IsZero() {
		index = 0
	}
	q.waiting[added.class] = slices.Insert(q.waiting[added.class], index, added)
}

// removeFirstPiece returns false if the transfer of removed has begun.
func (q *diskQueue) removeFirstPiece(removed *piece) bool {
	if !removed.startedAt.IsZero() {
		return false
	}
	q.waiting[removed.class] = slices.DeleteFunc(q.waiting[removed.class], func(waiting *piece) bool { return waiting == removed })
	return true
}

// startNextPiece returns nil if no piece waits or the window is full.
func (q *diskQueue) startNextPiece(now time.Time) *piece {
	hasLarge, hasBackground := len(q.waiting[ClassLarge]) > 0, len(q.waiting[ClassBackground]) > 0
	if !hasLarge && !hasBackground {
		return nil
	}
	class, weight := ClassLarge, 1
	if !hasLarge || hasBackground && q.largeDebt > 0 {
		class, weight = ClassBackground, -largeWeight
	}
	// Two pieces fit, so that the device has work while one is replaced.
	next, windowBytes := q.waiting[class][0], q.getWindowBytes(now)
	size := min(next.byteCount, max(windowBytes/2&^(pieceAlignment-1), minPieceBytes))
	if q.runningBytes > 0 && q.runningBytes+size > windowBytes {
		// The window may have shrunk since the running pieces started.
		if size = (windowBytes - q.runningBytes) &^ (pieceAlignment - 1); size < max(windowBytes/4, minPieceBytes) {
			return nil
		}
	}
	if hasLarge && hasBackground {
		q.largeDebt += weight * size
	}
	q.waiting[class] = slices.Delete(q.waiting[class], 0, 1)
	q.runningBytes += size
	next.byteCount, next.startedAt, next.usedBytes, next.isProbe = size, now, q.runningBytes, q.isProbing
	return next
}

// finishPiece takes the time since the disk's last small operation.
func (q *diskQueue) finishPiece(finished *piece, now time.Time, smallOperationAge time.Duration) {
	q.runningBytes -= finished.byteCount
	// A disk that seeks for each piece must still spend about half of its time on transfers.
	allowance := max(diskAllowance, 2*q.window.ambientDelay)
	if smallOperationAge > smallOperationMemory {
		allowance = max(allowance, relaxedDiskAllowance)
	}
	delay := now.Sub(finished.startedAt)
	if finished.isProbe {
		q.probeSampleCount++
		UpdateMean(&q.probeDelay, delay, time.Duration(min(q.probeSampleCount, 4)))
		return
	}
	if limit := slowdownFactor * q.window.getTarget(allowance); delay > limit {
		// Samples are now so rare that the gain of addSample would take seconds.
		q.window.bytes = min(q.window.bytes, max(float64(finished.usedBytes)*float64(limit)/float64(2*delay), minPieceBytes))
		q.isProbing, q.slowdownPeriod = q.isProbing || q.slowdownPeriod != q.window.period, q.window.period
	}
	q.window.addSample(delaySample{byteCount: finished.byteCount, usedBytes: finished.usedBytes, delay: delay, allowance: allowance})
}
