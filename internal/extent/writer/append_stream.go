package writer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// streamProfile holds what differs between the append streams for small bodies, large bodies and compaction.
type streamProfile struct {
	class         rpc.Class
	maxBatchBytes int
	// An attempt is not late before maxLateDelay. If lateMargin is not 0, that time is shortened to lateMargin plus
	// lateMeanFactor times the append stream's mean latency.
	maxLateDelay, lateMargin time.Duration
	// hedgesEarly enables the early hedges of hedgePolicy.
	hedgesEarly bool
	// asyncReplicaTimeout is how long the append stream waits for a fifth copy that has fallen far behind.
	asyncReplicaTimeout time.Duration
}

var (
	smallProfile = streamProfile{
		class: rpc.ClassData, maxBatchBytes: 2 << 20, maxLateDelay: 150 * time.Millisecond, lateMargin: 20 * time.Millisecond, hedgesEarly: true,
	}
	bulkProfile = streamProfile{
		class: rpc.ClassBulk, maxBatchBytes: extent.MaxSegmentSize + extent.BlockSize, maxLateDelay: 400 * time.Millisecond, asyncReplicaTimeout: 500 * time.Millisecond,
	}
	// Compaction does not hedge: its delays come from the throttle, and each piece has a timeout.
	backgroundProfile = streamProfile{class: rpc.ClassBackground, maxBatchBytes: 1 << 20, maxLateDelay: extentLease, asyncReplicaTimeout: 2 * time.Second}
)

const (
	idleCheckInterval = 500 * time.Millisecond
	appendTimeout     = 15 * time.Second
	// allocationTimeout bounds the wait for a usable extent. It outlasts a leader failover.
	allocationTimeout = 3500 * time.Millisecond
	// maxAttempts bounds the extents that one batch is sent to.
	maxAttempts   = 12
	retryInterval = 10 * time.Millisecond
	// maxStreamExtents bounds the idle extents of an append stream, and the attempts beside which a new batch starts.
	// An early hedge adds no extent beyond it.
	maxStreamExtents = 4
)

// appendStream sends the requests of a queue in batches. A batch goes to one extent, and after an error or a delay to
// another too. Each request completes with the first attempt that becomes durable (I9). An extent takes a further
// batch only after all its write replicas have synced the previous one, so no offset is reused (I10).
//
// All fields belong to the append stream's goroutine.
type appendStream struct {
	writer  *Writer
	queue   *appendQueue
	profile *streamProfile
	policy  hedgePolicy
	// signal gets a token when an attempt must be examined.
	signal chan struct{}

	// idleExtents have no attempt. They are in the order of their first appends.
	idleExtents []*openExtent
	// attempts are in flight, oldest first.
	attempts []*attempt
	// spareBuffer is the data of a finished attempt, or nil.
	spareBuffer []byte

	// batch has the requests that have left the queue. The fields below concern them, since the last durable attempt.
	batch        []*appendRequest
	attemptCount int
	lastError    error
	// deadline is when the batch fails if it has no attempt.
	deadline time.Time
}

func newAppendStream(writer *Writer, queue *appendQueue, profile *streamProfile) *appendStream {
	return &appendStream{writer: writer, queue: queue, profile: profile, policy: newHedgePolicy(profile), signal: make(chan struct{}, 1)}
}

func (s *appendStream) isBackground() bool { return s.profile.class == rpc.ClassBackground }

func (s *appendStream) run() {
	defer s.close()
	timer, idleTicker := time.NewTimer(0), time.NewTicker(idleCheckInterval)
	defer timer.Stop()
	defer idleTicker.Stop()
	for {
		if wakeAt := s.advance(); wakeAt.IsZero() {
			timer.Stop()
		} else {
			timer.Reset(time.Until(wakeAt))
		}
		queueSignal := s.queue.signal
		if len(s.batch) > 0 || len(s.attempts) >= maxStreamExtents {
			queueSignal = nil // Another append stream may be free.
		}
		select {
		case <-queueSignal:
		case <-s.signal:
		case <-timer.C:
		case <-idleTicker.C:
			if s.retireIdleExtents(func(idle *openExtent) bool { return idle.isExhausted() || idle.needsRepair() }); len(s.idleExtents) == 0 {
				s.spareBuffer = nil
			}
		case <-s.writer.ctx.Done():
			return
		}
	}
}

func (s *appendStream) close() {
	s.failBatch(errWriterClosed)
	s.queue.close()
	s.abandonAttempts(func(*attempt) bool { return true })
	s.retireIdleExtents(func(*openExtent) bool { return true })
}

// advance does all that is due, and returns the next time at which something can be, or the zero time.
func (s *appendStream) advance() (wakeAt time.Time) {
	for {
		s.finishAttempts()
		now := time.Now()
		wakeAt = s.markLateAttempts(now)
		if s.batch = slices.DeleteFunc(s.batch, func(request *appendRequest) bool { return !request.isPending() }); len(s.batch) == 0 {
			dueAt, isWaiting := s.queue.getDueTime()
			if !isWaiting || len(s.attempts) >= maxStreamExtents {
				return wakeAt
			} else if now.Before(dueAt) {
				return getEarlierTime(wakeAt, dueAt)
			}
			s.batch = s.queue.take(s.batch, s.getMaxBatchBytes())
			s.resetAttemptCount()
		}
		if nextAt := s.advanceBatch(now); nextAt.IsZero() || nextAt.After(now) {
			return getEarlierTime(wakeAt, nextAt)
		}
	}
}

// getEarlierTime treats the zero time as never.
func getEarlierTime(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

func (s *appendStream) resetAttemptCount() {
	s.attemptCount, s.lastError, s.deadline = 0, nil, time.Now().Add(allocationTimeout)
}

// advanceBatch starts an attempt if the batch needs one, or fails the batch. It returns now after a change, and
// otherwise the time for another call, or the zero time.
func (s *appendStream) advanceBatch(now time.Time) time.Time {
	if len(s.batch) == 0 {
		return now
	}
	var newest *attempt
	for _, candidate := range s.attempts {
		if candidate.isAwaited() {
			newest = candidate
		}
	}
	if newest != nil && !newest.isLate {
		return s.hedgeEarly(newest, now)
	}
	err := extent.ErrUnavailable
	if s.attemptCount < maxAttempts {
		var target *openExtent
		excluded := s.listMissingDisks()
		if target, err = s.writer.allocator.exchange(s.takeIdleExtent(excluded), excluded, s.isBackground()); err == nil {
			if s.attemptCount > 0 {
				s.writer.metrics.failovers.Inc()
			}
			s.startAttempt(target)
			return now
		}
	}
	switch {
	case newest != nil:
	case errors.Is(err, extent.ErrClusterFull):
		s.failBatch(err)
		return now
	case now.After(s.deadline) || s.attemptCount >= maxAttempts:
		s.failBatch(s.getFailure())
		return now
	}
	return now.Add(retryInterval)
}

// hedgeEarly is advanceBatch while slow is not late. The queued requests join a hedge, so that they do not wait for it.
func (s *appendStream) hedgeEarly(slow *attempt, now time.Time) time.Time {
	if slow.isHedged || now.Before(slow.checkAt) {
		return time.Time{}
	}
	responses := slow.getResponses()
	delay, isAllowed := s.policy.getHedgeDelay(&responses, len(slow.data))
	if !isAllowed || s.attemptCount >= maxAttempts {
		return time.Time{}
	} else if hedgeAt := slow.startedAt.Add(delay); now.Before(hedgeAt) {
		return hedgeAt
	}
	slow.isHedged = true
	if target := s.chooseHedgeExtent(); target != nil {
		s.policy.spendCredit(len(slow.data))
		s.writer.metrics.hedges.Inc()
		s.batch = s.queue.take(s.batch, s.getMaxBatchBytes()-sumFrameSizes(s.batch))
		s.startAttempt(target)
	}
	return now
}

func sumFrameSizes(requests []*appendRequest) (byteCount int) {
	for _, request := range requests {
		byteCount += request.getFrameSize()
	}
	return byteCount
}

func (s *appendStream) getFailure() error {
	if extent.HasStatus(s.lastError, extent.Status_STATUS_DISK_FULL) {
		return extent.ErrClusterFull
	}
	failure := extent.ErrUnavailable
	if extent.IsQueueFull(s.lastError) {
		failure = extent.ErrOverloaded
	}
	return errors.Join(fmt.Errorf("append of %d bytes, %d attempts: %w", sumFrameSizes(s.batch), s.attemptCount, failure), s.lastError)
}

func (s *appendStream) failBatch(err error) {
	for _, request := range s.batch {
		request.completeRequest(appendResult{err: err})
	}
}

// listMissingDisks returns the disks that the attempts of the batch still wait for.
func (s *appendStream) listMissingDisks() (disks []topology.DiskID) {
	for _, pending := range s.attempts {
		if pending.isAwaited() {
			disks = append(disks, pending.listMissingDisks()...)
		}
	}
	return disks
}

// takeIdleExtent removes and returns the oldest of the healthiest idle extents that have no excluded write disk, or nil.
func (s *appendStream) takeIdleExtent(excluded []topology.DiskID) *openExtent {
	bestPenalty, bestIndex := penaltyUnusable+1, -1
	s.retireIdleExtents(func(idle *openExtent) bool {
		return idle.isExhausted() || idle.hasAvoidableLag() || s.isBackground() && idle.hasUsedReserveShare()
	})
	for index, idle := range s.idleExtents {
		if bestPenalty == 0 || idle.hasWriteDisk(excluded) {
			continue
		}
		if penalty := s.writer.allocator.getPenalty(idle.row, s.isBackground()); penalty < bestPenalty {
			bestPenalty, bestIndex = penalty, index
		}
	}
	if bestIndex < 0 {
		return nil
	}
	best := s.idleExtents[bestIndex]
	s.idleExtents = slices.Delete(s.idleExtents, bestIndex, bestIndex+1)
	return best
}

// chooseHedgeExtent returns an extent without the nodes that the batch waits for, or nil. An idle one is better than
// a standby on healthier disks, which would cost two more changes of the extent table.
func (s *appendStream) chooseHedgeExtent() *openExtent {
	var excluded []topology.DiskID
	snapshot := s.writer.config.View.Snapshot()
	for _, id := range s.listMissingDisks() {
		_, node := snapshot.FindDisk(id)
		for _, disk := range node.GetDisks() {
			excluded = append(excluded, disk.Id)
		}
	}
	target := s.takeIdleExtent(excluded)
	if target != nil && s.writer.allocator.getPenalty(target.row, false) == penaltyUnusable || target == nil && len(s.idleExtents)+len(s.attempts) < maxStreamExtents {
		target, _ = s.writer.allocator.exchange(target, excluded, false) // The attempt continues without a hedge.
	}
	return target
}

func (s *appendStream) retireIdleExtents(isRetired func(*openExtent) bool) {
	s.idleExtents = slices.DeleteFunc(s.idleExtents, func(idle *openExtent) bool {
		if !isRetired(idle) {
			return false
		}
		idle.retire()
		return true
	})
}

// abandonAttempts retires the extents of some attempts, whose lengths then exclude those batches.
func (s *appendStream) abandonAttempts(isAbandoned func(*attempt) bool) {
	s.attempts = slices.DeleteFunc(s.attempts, func(pending *attempt) bool {
		if !isAbandoned(pending) {
			return false
		}
		pending.extent.retire()
		return true
	})
}

// startAttempt sends the batch to target.
func (s *appendStream) startAttempt(target *openExtent) {
	size := 2 * extent.Alignment // The most padding.
	for _, request := range s.batch {
		size += request.getFrameSize()
	}
	data := slices.Grow(s.spareBuffer[:0], size)
	for _, request := range s.batch {
		data = extent.AppendFrame(data, &request.owner, request.start, request.blocks)
	}
	data, s.spareBuffer = extent.PadBatch(data), nil
	extent.StampBatch(data, extent.ID(target.row.Id), target.length)
	now := time.Now()
	if target.firstAppendAt.IsZero() {
		target.firstAppendAt, target.rotationCount = now, s.writer.rotationCount.Load()
	}
	started := &attempt{extent: target, requests: slices.Clone(s.batch), data: data, startedAt: now, checkAt: now.Add(s.policy.getCheckDelay(len(data)))}
	s.attempts, s.attemptCount = append(s.attempts, started), s.attemptCount+1
	onResult := func(disk topology.DiskID, err error) {
		if err != nil {
			s.recordError(disk, err)
		}
		if started.addResponse(disk, err, time.Now()) {
			flow.Notify(s.signal)
		}
	}
	request := &extent.AppendRequest{ExtentId: target.row.Id, Offset: target.length, Data: data, KeepInMemory: s.profile.class == rpc.ClassData}
	if !s.isBackground() {
		s.writer.sendAppend(target.row.WriteDisks, request, s.profile.class, onResult)
		return
	}
	for _, disk := range target.row.WriteDisks {
		s.writer.workers.Go(func() { onResult(disk, s.writer.appendPaced(s.writer.ctx, disk, request)) })
	}
}

// recordError runs on the goroutine of a response.
func (s *appendStream) recordError(disk topology.DiskID, err error) {
	s.writer.health.RecordError(disk, err)
	if s.isBackground() && extent.HasStatus(err, extent.Status_STATUS_DISK_FULL) {
		s.writer.health.MarkDisk(disk, health.Exhausted, timeoutPenalty)
	}
}

// markLateAttempts abandons the late attempts that no request waits for. It returns when another one can become late or slow.
func (s *appendStream) markLateAttempts(now time.Time) (wakeAt time.Time) {
	for index, pending := range s.attempts {
		if pending.isLate {
			continue
		}
		lateAt := pending.checkAt
		if !now.Before(lateAt) {
			responses := pending.getResponses()
			lateAt = pending.startedAt.Add(s.policy.getLateDelay(&responses, index, pending.isAwaited()))
		}
		if pending.isLate = !now.Before(lateAt); pending.isLate {
			pending.markMissingNodes(s.writer.health, s.writer.config.View.Snapshot())
		} else {
			wakeAt = getEarlierTime(wakeAt, lateAt)
		}
	}
	s.abandonAttempts(func(pending *attempt) bool { return pending.isLate && !pending.isAwaited() })
	return wakeAt
}

// finishAttempts removes the attempts that are durable or have failed.
func (s *appendStream) finishAttempts() {
	for index := 0; index < len(s.attempts); index++ {
		finished := s.attempts[index]
		responses := finished.getResponses()
		if responses.err == nil && !responses.isDurable() {
			continue
		}
		s.attempts, index = slices.Delete(s.attempts, index, index+1), -1
		if responses.err == nil && finished.extent.hasOutlivedLease() {
			responses.err = fmt.Errorf("extent %v is older than %v", extent.ID(finished.extent.row.Id), extentLease)
		}
		if responses.err != nil {
			s.failAttempt(finished, responses.err)
			continue
		}
		s.rateDisks(&responses)
		s.policy.addSample(responses.getLastLatency(), len(finished.data))
		s.acknowledgeAttempt(finished, responses.getLastLatency())
		s.addIdleExtent(finished.extent)
		if !s.profile.hedgesEarly {
			s.abandonAttempts(func(pending *attempt) bool { return !pending.isAwaited() })
		}
	}
}

func (s *appendStream) failAttempt(failed *attempt, err error) {
	failed.extent.retire()
	if extent.HasStatus(err, extent.Status_STATUS_FENCED) {
		s.retireIdleExtents(func(*openExtent) bool { return true })
		s.writer.allocator.dropStandbys()
	}
	if failed.isAwaited() {
		s.lastError, s.deadline = err, time.Now().Add(allocationTimeout)
	}
}

func (s *appendStream) rateDisks(durable *responses) {
	if s.profile.class == rpc.ClassData {
		s.writer.config.Throttle.Observe(flow.SignalAppend, durable.getLastLatency())
		for index, disk := range durable.acknowledged {
			s.writer.health.AddWaitTime(disk, durable.getWaitTimeChange(index), lagPenalty)
		}
	}
	if !s.isBackground() {
		for index, disk := range durable.acknowledged {
			s.writer.health.RecordLag(disk, durable.getLag(index), lagPenalty)
		}
	}
}

// acknowledgeAttempt adds a durable batch to the length of its extent, and completes the requests that still wait. The
// other frames are garbage from the start.
func (s *appendStream) acknowledgeAttempt(durable *attempt, latency time.Duration) {
	target, metrics := durable.extent, &s.writer.metrics
	offset, isAwaited := target.length, durable.isAwaited()
	if isAwaited || !failpoint.IsEnabled("reuse-offset-of-lost-hedge") {
		target.length += uint64(len(durable.data))
	}
	if target.acknowledgedLength.Store(target.length); offset == 0 {
		s.writer.currentExtents.Store(target, nil)
	}
	s.spareBuffer = durable.data
	fifthCopy := target.asyncReplica.add(&s.spareBuffer, s.profile, latency)
	target.references.Add(int64(len(durable.requests)))
	for _, request := range durable.requests {
		segment := &extent.Segment{ExtentId: target.row.Id, Offset: offset, Length: uint32(request.length), Disks: target.row.Disks, Start: request.start}
		target.sampler.add(&request.owner, offset, uint64(request.getFrameSize()))
		offset += uint64(request.getFrameSize())
		target.heldBytes.Add(int64(request.getFrameSize()))
		if !request.completeRequest(appendResult{segment: segment, extent: target, fifthCopy: fifthCopy}) {
			target.releaseFrame(request.getFrameSize())
			metrics.duplicateFrames.Inc()
		}
	}
	if s.profile.class == rpc.ClassBulk {
		s.writer.lastBulkAppend.Store(new(time.Now()))
	}
	metrics.batches.Inc()
	metrics.frames.Add(float64(len(durable.requests)))
	metrics.bytes.Add(float64(len(durable.data)))
	if isAwaited {
		s.resetAttemptCount()
	}
}

func (s *appendStream) addIdleExtent(added *openExtent) {
	s.idleExtents = append(s.idleExtents, added)
	slices.SortStableFunc(s.idleExtents, func(first, second *openExtent) int { return first.firstAppendAt.Compare(second.firstAppendAt) })
	if len(s.idleExtents) > maxStreamExtents {
		oldest := s.idleExtents[0]
		s.retireIdleExtents(func(idle *openExtent) bool { return idle == oldest })
	}
}
