package writer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// journal/append-window.md has the measurements behind the first two values.
const (
	// appendsPerLatency is the number of appends that a busy lane starts within its mean append latency. It
	// divides the time that a write queues, and multiplies the messages by at most as much.
	appendsPerLatency = 3
	// minAppendInterval is the least time between the starts of overlapping appends. Where appends are this
	// fast, further syncs cost more than the queueing that they save.
	minAppendInterval = 2 * time.Millisecond

	// allocationTimeout bounds the wait for a usable extent. It outlasts a leader failover.
	allocationTimeout = 3500 * time.Millisecond
	retryInterval     = 10 * time.Millisecond
	// maxAttempts bounds the extents that are tried between two acknowledgments.
	maxAttempts = 12

	// silentHedgeDelay applies while no replica has answered, when overload is as likely as a failure.
	silentHedgeDelay = time.Second
	// An append is late after these multiples of meanLatency plus meanExcess, and of its own latest response.
	meanHedgeFactor, excessHedgeFactor, responseHedgeFactor = 3, 8, 4
)

// window is the state machine of a lane: its unacknowledged batches, and the extents that they were sent
// to (I17). It does no I/O and reads no clock. Each event appends to actions, which the lane executes in order.
//
// Every attempt has every batch, in the same order. The first attempt to make the oldest batch durable keeps
// the window. An extent that loses or fails is retired, so no offset is written twice (I10).
type window struct {
	profile *laneProfile
	actions []action

	batches  []*batch   // Oldest first.
	attempts []*attempt // Oldest first. Empty if batches is.
	// attemptCount counts the extents that have had the oldest batch since it became the oldest.
	attemptCount int
	// isDraining refuses new batches until the window is empty.
	isDraining bool
	// deadline ends the wait for an extent while attempts is empty. lastError ended the latest attempt.
	deadline  time.Time
	lastError error

	// Moving averages of the append latency, and of the time by which it exceeds meanLatency.
	meanLatency, meanExcess time.Duration
	// The times of the latest new batch, acknowledgment and actionRateDisks.
	addedAt, acknowledgedAt, ratedAt time.Time
}

// attempt is the window on one extent.
type attempt struct {
	target     *openExtent
	appends    []*sentAppend // One for each batch.
	nextOffset uint64
	isLate     bool
}

// sentAppend is one batch on its way to the write replicas of one extent.
type sentAppend struct {
	attempt *attempt
	batch   *batch
	offset  uint64
	// unacknowledgedBytes preceded offset at sentAt.
	unacknowledgedBytes uint64
	sentAt              time.Time
	// syncedDisks are in the order of their responses, and latencies are their response times.
	syncedDisks []topology.DiskID
	latencies   []time.Duration
}

type actionKind int

const (
	actionSend         actionKind = iota // Send the append to every write replica.
	actionAcknowledge                    // The extent is durable through the end of the append (I9).
	actionRateDisks                      // The latencies of the append overlap with no earlier ones that were rated.
	actionReportLate                     // The missing disks of the append have exceeded the hedge delay.
	actionFail                           // The batch has failed with err.
	actionKeepExtent                     // The window is empty, and target can take further appends.
	actionRetireExtent                   // target must take no further append.
)

type action struct {
	kind   actionKind
	sent   *sentAppend
	batch  *batch
	target *openExtent
	err    error
}

func newWindow(profile *laneProfile) *window {
	return &window{profile: profile, meanLatency: profile.maxHedgeDelay / meanHedgeFactor}
}

func (w *window) isEmpty() bool { return len(w.batches) == 0 }

func (w *window) addAction(next action) { w.actions = append(w.actions, next) }

// getFreeDescriptionBytes returns what the window has left of extent.MaxWindowDescriptionSize.
func (w *window) getFreeDescriptionBytes() int {
	freeBytes := extent.MaxWindowDescriptionSize
	for _, pending := range w.batches {
		freeBytes -= pending.descriptionBytes
	}
	return freeBytes
}

// hasCapacity reports whether a batch of the largest size could follow those in flight.
func (w *window) hasCapacity() bool {
	if len(w.attempts) != 1 || w.isDraining || len(w.batches) >= w.profile.maxAppendsInFlight {
		return false
	}
	// Padding adds less than two sectors.
	maxBytes := w.attempts[0].getUnacknowledgedBytes() + uint64(w.profile.maxBatchBytes) + 2*extent.Alignment
	return maxBytes <= extent.MaxWindowSize && w.getFreeDescriptionBytes() >= extent.GetDescriptionSize(extent.MaxKeySize) ||
		failpoint.IsEnabled("exceed-append-window")
}

func (w *window) getNextBatchTime() time.Time {
	return w.addedAt.Add(max(w.meanLatency/appendsPerLatency, minAppendInterval))
}

// acceptsBatch reports whether addBatch may be called. An empty window never delays a batch.
func (w *window) acceptsBatch(now time.Time) bool {
	return w.isEmpty() || w.hasCapacity() && !now.Before(w.getNextBatchTime())
}

func (w *window) addBatch(now time.Time, added *batch) {
	if w.isEmpty() {
		w.attemptCount, w.isDraining, w.deadline, w.lastError = 0, false, now.Add(allocationTimeout), nil
	}
	w.batches, w.addedAt = append(w.batches, added), now
	for _, current := range w.attempts {
		w.sendBatch(now, current, added)
	}
}

func (w *window) sendBatch(now time.Time, current *attempt, pending *batch) {
	sent := &sentAppend{attempt: current, batch: pending, offset: current.nextOffset, unacknowledgedBytes: current.getUnacknowledgedBytes(), sentAt: now}
	current.appends = append(current.appends, sent)
	current.nextOffset += uint64(len(*pending.data))
	w.addAction(action{kind: actionSend, sent: sent})
}

// isStalled reports whether there are batches, and no attempt that is on time.
func (w *window) isStalled() bool {
	return !w.isEmpty() && (len(w.attempts) == 0 || w.getNewestAttempt().isLate)
}

func (w *window) getNewestAttempt() *attempt { return w.attempts[len(w.attempts)-1] }

// needsExtent reports whether addExtent may be called.
func (w *window) needsExtent() bool { return w.isStalled() && w.attemptCount < maxAttempts }

// listLateDisks returns the disks that the oldest batch waits for.
func (w *window) listLateDisks() (disks []topology.DiskID) {
	for _, current := range w.attempts {
		disks = append(disks, current.appends[0].listMissingDisks()...)
	}
	return disks
}

// addExtent sends every batch to target, which has no append in flight.
func (w *window) addExtent(now time.Time, target *openExtent) {
	added := &attempt{target: target, nextOffset: target.length}
	for index, pending := range w.batches {
		if index > 0 && len(w.attempts) > 0 && failpoint.IsEnabled("move-only-oldest-batch") {
			added.appends = append(added.appends, w.attempts[0].appends[index])
			continue
		}
		w.sendBatch(now, added, pending)
	}
	w.attempts = append(w.attempts, added)
	w.attemptCount++
}

// handleResponse takes the only result of sent on disk.
func (w *window) handleResponse(now time.Time, sent *sentAppend, disk topology.DiskID, err error) {
	current := sent.attempt
	if !slices.Contains(w.attempts, current) {
		return
	}
	if err != nil {
		w.retireAttempts(func(other *attempt) bool { return other == current })
		w.lastError, w.deadline = err, now.Add(allocationTimeout)
		return
	}
	sent.syncedDisks, sent.latencies = append(sent.syncedDisks, disk), append(sent.latencies, now.Sub(sent.sentAt))
	for !w.isEmpty() && (current.appends[0].isSynced() || sent.isSynced() && failpoint.IsEnabled("acknowledge-before-earlier-appends")) {
		w.acknowledgeOldestBatch(now, current)
	}
}

func (w *window) acknowledgeOldestBatch(now time.Time, winner *attempt) {
	w.retireAttempts(func(other *attempt) bool { return other != winner })
	sent := winner.appends[0]
	w.batches, winner.appends = slices.Delete(w.batches, 0, 1), slices.Delete(winner.appends, 0, 1)
	w.attemptCount, w.acknowledgedAt, winner.isLate = 1, now, false
	w.meanExcess += (max(sent.getLatency()-w.meanLatency, 0) - w.meanExcess) / 32
	w.meanLatency += (sent.getLatency() - w.meanLatency) / 32
	w.addAction(action{kind: actionAcknowledge, sent: sent})
	// One stall delays every append that overlaps with it, and must count against its disk only once.
	if !sent.sentAt.Before(w.ratedAt) {
		w.ratedAt = now
		w.addAction(action{kind: actionRateDisks, sent: sent})
	}
	if w.isEmpty() {
		w.attempts = slices.Delete(w.attempts, 0, 1)
		w.addAction(action{kind: actionKeepExtent, target: winner.target})
	}
}

func (w *window) retireAttempts(matches func(*attempt) bool) {
	for _, current := range w.attempts {
		if matches(current) {
			w.addAction(action{kind: actionRetireExtent, target: current.target})
		}
	}
	w.attempts = slices.DeleteFunc(w.attempts, matches)
}

// failBatches empties the window.
func (w *window) failBatches(err error) {
	w.retireAttempts(func(*attempt) bool { return true })
	for _, pending := range w.batches {
		w.addAction(action{kind: actionFail, batch: pending, err: err})
	}
	w.batches = nil
}

// getHedgeTime returns when the newest attempt becomes late. Each acknowledgment restarts the delay, or the
// end of one stall would find the next append late too.
func (w *window) getHedgeTime() time.Time {
	oldest, delay := w.getNewestAttempt().appends[0], max(silentHedgeDelay, w.profile.maxHedgeDelay)
	if len(oldest.latencies) > 0 {
		// The replicas that have answered show what the current load allows.
		delay = w.profile.minHedgeDelay + meanHedgeFactor*w.meanLatency + excessHedgeFactor*w.meanExcess
		delay = max(min(delay, w.profile.maxHedgeDelay), responseHedgeFactor*oldest.getLatency())
	}
	return oldest.sentAt.Add(max(w.acknowledgedAt.Sub(oldest.sentAt), 0) + delay)
}

// handleTime applies the timeouts that have expired at now.
func (w *window) handleTime(now time.Time) {
	if !w.isEmpty() && !w.isStalled() && !now.Before(w.getHedgeTime()) {
		w.getNewestAttempt().isLate = true
		w.addAction(action{kind: actionReportLate, sent: w.getNewestAttempt().appends[0]})
	}
	switch {
	case !w.isStalled():
	case !slices.ContainsFunc(w.batches, (*batch).hasWaitingCaller):
		w.failBatches(extent.ErrUnavailable)
	case len(w.attempts) > 0 || w.needsExtent() && !now.After(w.deadline):
	case extent.HasStatus(w.lastError, extent.Status_STATUS_DISK_FULL):
		w.failBatches(extent.ErrClusterFull)
	default:
		w.failBatches(errors.Join(fmt.Errorf("append of %d batches, %d attempts: %w", len(w.batches), w.attemptCount, extent.ErrUnavailable), w.lastError))
	}
}

// getTimeout returns the time after which a window that is not empty can change without a response.
func (w *window) getTimeout(now time.Time) time.Duration {
	if w.isStalled() {
		return retryInterval
	}
	timeout := w.getHedgeTime().Sub(now)
	if w.hasCapacity() && now.Before(w.getNextBatchTime()) {
		return min(timeout, w.getNextBatchTime().Sub(now))
	}
	return timeout
}

func (a *attempt) getUnacknowledgedBytes() uint64 {
	if len(a.appends) == 0 {
		return 0
	}
	return a.nextOffset - a.appends[0].offset
}

func (s *sentAppend) isSynced() bool {
	missingCount := len(s.attempt.target.row.WriteDisks) - len(s.syncedDisks)
	return missingCount == 0 || missingCount == 1 && failpoint.IsEnabled("acknowledge-three-copies")
}

// getLatency returns that of the latest response, or 0.
func (s *sentAppend) getLatency() time.Duration {
	if len(s.latencies) == 0 {
		return 0
	}
	return s.latencies[len(s.latencies)-1]
}

func (s *sentAppend) listMissingDisks() []topology.DiskID {
	return slices.DeleteFunc(slices.Clone(s.attempt.target.row.WriteDisks), func(disk topology.DiskID) bool {
		return slices.Contains(s.syncedDisks, disk)
	})
}
