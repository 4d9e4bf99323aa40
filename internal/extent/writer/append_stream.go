package writer

import (
	"bytes"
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
	// minHedgeDelay is the least time for which an append waits for a lagging replica.
	minHedgeDelay time.Duration
	// earlyHedgeDelay, if not 0, shortens that time to this plus earlyHedgeFactor times the append stream's mean latency.
	earlyHedgeDelay time.Duration
	// After a batch of n frames, the next starts no earlier than (n-1) * lingerPerFrame after it did.
	// A lone writer never waits, and a busy append stream amortizes its fsyncs; see journal/decisions/append-batching.md.
	lingerPerFrame time.Duration
	// asyncReplicaTimeout is how long the append stream waits for a fifth copy that has fallen far behind.
	asyncReplicaTimeout time.Duration
}

var (
	smallProfile = streamProfile{
		class: rpc.ClassData, maxBatchBytes: 2 << 20, minHedgeDelay: 150 * time.Millisecond,
		earlyHedgeDelay: 20 * time.Millisecond, lingerPerFrame: time.Millisecond,
	}
	bulkProfile = streamProfile{
		class: rpc.ClassBulk, maxBatchBytes: extent.MaxSegmentSize + extent.BlockSize, minHedgeDelay: 400 * time.Millisecond, asyncReplicaTimeout: 500 * time.Millisecond,
	}
	// Compaction does not hedge: its delays come from the throttle, and each piece has a timeout.
	backgroundProfile = streamProfile{class: rpc.ClassBackground, maxBatchBytes: 1 << 20, minHedgeDelay: extentLease, asyncReplicaTimeout: 2 * time.Second}
)

const (
	idleCheckInterval = 500 * time.Millisecond
	maxLinger         = 6 * time.Millisecond
	appendTimeout     = 15 * time.Second
	// allocationTimeout bounds the wait for a usable extent. It outlasts a leader failover.
	allocationTimeout = 3500 * time.Millisecond
	// silentHedgeDelay applies while no replica has answered, when overload is as likely as a failure.
	silentHedgeDelay = time.Second
	earlyHedgeFactor = 3
	// maxAttempts bounds the extents that one batch is sent to.
	maxAttempts   = 12
	retryInterval = 10 * time.Millisecond

	timeoutPenalty = 5 * time.Second
	lagPenalty     = 20 * time.Second
	// A response lags if it takes lagFactor times as long as the one before it, plus a margin.
	lagFactor       = 2
	mildLagMargin   = 2 * time.Millisecond
	severeLagMargin = 5 * time.Millisecond
	// A disk may delay an append stream by 1/toleratedWaitDivisor of the appends' time without becoming slow.
	toleratedWaitDivisor = 32
)

// appendStream sends the requests of a queue in batches to one extent at a time, with one batch in flight.
// All its fields belong to its goroutine.
type appendStream struct {
	writer  *Writer
	queue   *appendQueue
	profile *streamProfile

	extent   *openExtent // May be nil.
	requests []*appendRequest
	batch    []byte
	timer    *time.Timer
	// meanLatency is a moving average over the durable attempts.
	meanLatency time.Duration
	// results has room for every response of one batch. It is replaced if any may still arrive.
	results chan appendResult
}

// attempt is one batch sent to the write replicas of one extent.
type attempt struct {
	extent    *openExtent
	startedAt time.Time
	hedgeAt   time.Time
	// acknowledged lists disks in the order of their responses, and latencies their response times.
	acknowledged []topology.DiskID
	latencies    []time.Duration
	isLate       bool
}

type appendResult struct {
	attempt *attempt
	disk    topology.DiskID
	err     error
}

func newAppendStream(writer *Writer, queue *appendQueue, profile *streamProfile) *appendStream {
	return &appendStream{writer: writer, queue: queue, profile: profile, timer: time.NewTimer(0), meanLatency: profile.minHedgeDelay / earlyHedgeFactor}
}

func (s *appendStream) isBackground() bool { return s.profile.class == rpc.ClassBackground }

func (s *appendStream) run() {
	defer s.timer.Stop()
	defer s.queue.close()
	defer s.retireExtent()
	idleTicker := time.NewTicker(idleCheckInterval)
	defer idleTicker.Stop()
	for {
		select {
		case <-s.queue.signal:
			s.sendBatch()
		case <-idleTicker.C:
			if s.extent != nil && (s.extent.isExhausted() || s.extent.needsRepair()) {
				s.retireExtent()
				s.batch = nil
			}
		case <-s.writer.ctx.Done():
			return
		}
	}
}

func (s *appendStream) retireExtent() {
	if s.extent != nil {
		s.extent.retire()
		s.extent = nil
	}
}

func (s *appendStream) sendBatch() {
	s.requests = s.queue.take(s.requests[:0], s.getMaxBatchBytes())
	if len(s.requests) == 0 {
		return
	}
	defer clear(s.requests)
	startedAt := time.Now()
	s.batch = s.batch[:0]
	for _, request := range s.requests {
		s.batch = extent.AppendFrame(s.batch, &request.owner, request.start, request.blocks)
	}
	s.batch = extent.PadBatch(s.batch)
	if err := s.replicateBatch(); err != nil {
		for _, request := range s.requests {
			request.completeRequest(nil, nil, err)
		}
		return
	}
	s.acknowledgeBatch()
	if len(s.batch) < s.profile.maxBatchBytes/4 {
		linger := min(time.Duration(len(s.requests)-1)*s.profile.lingerPerFrame, maxLinger)
		time.Sleep(time.Until(startedAt.Add(linger)))
	}
}

// acknowledgeBatch completes the requests of a batch that is durable at the end of s.extent.
func (s *appendStream) acknowledgeBatch() {
	target := s.extent
	offset := target.length
	target.length += uint64(len(s.batch))
	if target.acknowledgedLength.Store(target.length); offset == 0 {
		s.writer.currentExtents.Store(target, nil)
	}
	target.references.Add(int64(len(s.requests)))
	for _, request := range s.requests {
		segment := &extent.Segment{ExtentId: target.row.Id, Offset: offset, Length: uint32(request.length), Disks: target.row.Disks, Start: request.start}
		target.sampler.add(&request.owner, offset, uint64(request.getFrameSize()))
		offset += uint64(request.getFrameSize())
		target.heldBytes.Add(int64(request.getFrameSize()))
		if !request.completeRequest(segment, target, nil) {
			target.releaseFrame(request.getFrameSize())
		}
	}
	if s.profile.class == rpc.ClassBulk {
		s.writer.lastBulkAppend.Store(new(time.Now()))
	}
	metrics := &s.writer.metrics
	metrics.batches.Inc()
	metrics.frames.Add(float64(len(s.requests)))
	metrics.bytes.Add(float64(len(s.batch)))
	target.asyncReplica.add(s.batch, s.profile)
}

// replicateBatch returns when the four write replicas of one extent have synced s.batch (I9), and
// leaves that extent in s.extent. After an error or a delay it sends the batch to a standby too, and
// the first extent to complete wins. Every other extent is retired, so no offset is reused (I10).
func (s *appendStream) replicateBatch() error {
	var pending []*attempt
	attemptCount := 0
	defer func() {
		for _, loser := range pending {
			loser.extent.retire()
		}
		if attemptCount > 1 || s.extent == nil {
			s.results = nil
		}
	}()
	var lastError error
	deadline := time.Now().Add(allocationTimeout)
	for {
		delay := retryInterval
		if len(pending) > 0 && !pending[len(pending)-1].isLate {
			delay = time.Until(pending[len(pending)-1].hedgeAt)
		} else if attemptCount == maxAttempts {
			deadline = time.Time{}
		} else if target, err := s.chooseExtent(pending); err == nil {
			if attemptCount++; attemptCount > 1 {
				s.writer.metrics.failovers.Inc()
			}
			pending = append(pending, s.startAttempt(target))
			continue
		} else if len(pending) == 0 && errors.Is(err, extent.ErrClusterFull) {
			return err
		}
		if len(pending) == 0 && time.Now().After(deadline) {
			if extent.HasStatus(lastError, extent.Status_STATUS_DISK_FULL) {
				return extent.ErrClusterFull
			}
			failure := extent.ErrUnavailable
			if extent.IsQueueFull(lastError) {
				failure = extent.ErrOverloaded
			}
			return errors.Join(fmt.Errorf("append of %d bytes, %d attempts: %w", len(s.batch), attemptCount, failure), lastError)
		}
		s.timer.Reset(delay)
		select {
		case result := <-s.results:
			if result.err != nil {
				s.recordError(result)
			}
			index := slices.Index(pending, result.attempt)
			if index < 0 {
				continue
			}
			isDurable, err := s.recordResult(result)
			if isDurable || err != nil {
				pending = slices.Delete(pending, index, index+1)
			}
			if isDurable {
				if s.extent = result.attempt.extent; attemptCount > 1 {
					// The fifth copy is made from the batch, which a later attempt may have stamped.
					extent.StampBatch(s.batch, extent.ID(s.extent.row.Id), s.extent.length)
				}
				return nil
			}
			if err != nil {
				result.attempt.extent.retire()
				lastError, deadline = err, time.Now().Add(allocationTimeout)
			}
		case <-s.timer.C:
			if !slices.ContainsFunc(s.requests, func(request *appendRequest) bool { return !request.isComplete.Load() }) {
				return extent.ErrUnavailable // Every caller has given up.
			}
			if len(pending) > 0 {
				s.markLate(pending[len(pending)-1])
			}
		case <-s.writer.ctx.Done():
			return errWriterClosed
		}
	}
}

// chooseExtent returns the append stream's extent unless a standby is on healthier disks. It avoids the disks
// that pending attempts still wait for.
func (s *appendStream) chooseExtent(pending []*attempt) (*openExtent, error) {
	if s.extent != nil && (s.extent.isExhausted() || s.isBackground() && s.hasUsedReserveShare()) {
		s.retireExtent()
	}
	current := s.extent
	s.extent = nil
	var excluded []topology.DiskID
	for _, attempt := range pending {
		excluded = append(excluded, attempt.getMissingDisks()...)
	}
	return s.writer.allocator.exchange(current, excluded, s.isBackground())
}

func (s *appendStream) startAttempt(target *openExtent) *attempt {
	if s.results == nil {
		s.results = make(chan appendResult, maxAttempts*extent.Replicated.WriteCopyCount)
	}
	results, now := s.results, time.Now()
	started := &attempt{extent: target, startedAt: now, hedgeAt: now.Add(max(silentHedgeDelay, s.profile.minHedgeDelay))}
	if target.firstAppendAt.IsZero() {
		target.firstAppendAt, target.rotationCount = now, s.writer.rotationCount.Load()
	}
	extent.StampBatch(s.batch, extent.ID(target.row.Id), target.length)
	if s.isBackground() {
		request := &extent.AppendRequest{ExtentId: target.row.Id, Offset: target.length, Data: bytes.Clone(s.batch)}
		for _, disk := range target.row.WriteDisks {
			s.writer.workers.Go(func() { results <- appendResult{started, disk, s.writer.appendPaced(s.writer.ctx, disk, request)} })
		}
		return started
	}
	request := &extent.AppendRequest{
		ExtentId: target.row.Id, Offset: target.length, Data: s.batch,
		KeepInMemory: s.profile.class == rpc.ClassData,
	}
	s.writer.sendAppend(target.row.WriteDisks, request, s.profile.class, func(disk topology.DiskID, err error) {
		results <- appendResult{started, disk, err}
	})
	return started
}

func (s *appendStream) recordError(result appendResult) {
	s.writer.health.RecordError(result.disk, result.err)
	if s.isBackground() && extent.HasStatus(result.err, extent.Status_STATUS_DISK_FULL) {
		s.writer.health.MarkDisk(result.disk, health.Exhausted, timeoutPenalty)
	}
	if extent.HasStatus(result.err, extent.Status_STATUS_FENCED) {
		s.writer.allocator.dropStandbys()
	}
}

func (s *appendStream) recordResult(result appendResult) (isDurable bool, err error) {
	attempt, health := result.attempt, s.writer.health
	if result.err != nil {
		return false, result.err
	}
	latency := time.Since(attempt.startedAt)
	attempt.acknowledged = append(attempt.acknowledged, result.disk)
	attempt.latencies = append(attempt.latencies, latency)
	if failpoint.IsEnabled("acknowledge-three-copies") && len(attempt.acknowledged) == extent.Replicated.WriteCopyCount-1 && !attempt.extent.hasOutlivedLease() {
		return true, nil
	}
	if len(attempt.acknowledged) < extent.Replicated.WriteCopyCount {
		// The replicas that have answered show what the current load allows.
		attempt.hedgeAt = attempt.startedAt.Add(max(s.getMinHedgeDelay(), 4*latency))
		return false, nil
	}
	if attempt.extent.hasOutlivedLease() {
		return false, fmt.Errorf("extent %v is older than %v", extent.ID(attempt.extent.row.Id), extentLease)
	}
	flow.UpdateMean(&s.meanLatency, latency, 32)
	if s.profile.class == rpc.ClassData {
		s.writer.config.Throttle.Observe(flow.SignalAppend, latency)
		for index, disk := range attempt.acknowledged {
			health.AddWaitTime(disk, attempt.getWaitTimeChange(index), lagPenalty)
		}
	}
	if !s.isBackground() {
		for index, disk := range attempt.acknowledged {
			health.RecordLag(disk, attempt.getLag(index), lagPenalty)
		}
	}
	return true, nil
}

func (s *appendStream) getMinHedgeDelay() time.Duration {
	if s.profile.earlyHedgeDelay == 0 {
		return s.profile.minHedgeDelay
	}
	return min(s.profile.earlyHedgeDelay+earlyHedgeFactor*s.meanLatency, s.profile.minHedgeDelay)
}

// getExcessLatency returns the latency of the last response, less lagFactor times that of the one before.
func (a *attempt) getExcessLatency() time.Duration {
	return a.latencies[extent.Replicated.WriteCopyCount-1] - lagFactor*a.latencies[extent.Replicated.WriteCopyCount-2]
}

// getWaitTimeChange charges the wait for the last response to its disk and credits it to the others, so
// that stalls which affect all disks equally mark none.
func (a *attempt) getWaitTimeChange(index int) time.Duration {
	change := min(max(a.getExcessLatency()-mildLagMargin, 0), health.MaxWaitSample)
	if index < extent.Replicated.WriteCopyCount-1 {
		change = -change
	}
	return change - a.latencies[extent.Replicated.WriteCopyCount-2]/toleratedWaitDivisor
}

// getLag rates the response at index. Only the last one delays the batch.
func (a *attempt) getLag(index int) health.Lag {
	if index < extent.Replicated.WriteCopyCount-1 {
		return health.LagNone
	}
	switch excess := a.getExcessLatency(); {
	case excess > severeLagMargin:
		return health.LagSevere
	case excess > mildLagMargin:
		return health.LagMild
	default:
		return health.LagNone
	}
}

func (a *attempt) getMissingDisks() []topology.DiskID {
	return slices.DeleteFunc(slices.Clone(a.extent.row.WriteDisks), func(disk topology.DiskID) bool {
		return slices.Contains(a.acknowledged, disk)
	})
}

// markLate marks the nodes that an attempt still waits for as slow, and their whole zone if both
// of its replicas are silent while the other zone has answered.
func (s *appendStream) markLate(late *attempt) {
	if late.isLate || time.Now().Before(late.hedgeAt) {
		return
	}
	late.isLate = true
	snapshot := s.writer.config.View.Snapshot()
	missingByZone := make(map[string]int)
	for _, disk := range late.getMissingDisks() {
		_, node := snapshot.FindDisk(disk)
		s.writer.health.RecordTimeout(node, timeoutPenalty)
		missingByZone[node.GetZone()]++
	}
	for _, node := range snapshot.Nodes {
		if len(missingByZone) == 1 && missingByZone[node.Zone] == extent.Replicated.CopiesPerZone {
			s.writer.health.RecordTimeout(node, timeoutPenalty)
		}
	}
}
