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

// laneProfile holds what differs between the lanes for small bodies, large bodies and compaction.
type laneProfile struct {
	class         rpc.Class
	maxBatchBytes int
	// minHedgeDelay is the least time for which an append waits for a lagging replica.
	minHedgeDelay time.Duration
	// earlyHedgeDelay, if not 0, shortens that time to this plus earlyHedgeFactor times the lane's mean latency.
	earlyHedgeDelay time.Duration
	// After a batch of n frames, the next starts no earlier than (n-1) * lingerPerFrame after it did.
	// A lone writer never waits, and a busy lane amortizes its fsyncs; see journal/decisions/append-batching.md.
	lingerPerFrame time.Duration
	// asyncReplicaTimeout is how long the lane waits for a fifth copy that has fallen far behind.
	asyncReplicaTimeout time.Duration
}

var (
	smallProfile = laneProfile{
		class: rpc.ClassData, maxBatchBytes: 2 << 20, minHedgeDelay: 150 * time.Millisecond,
		earlyHedgeDelay: 20 * time.Millisecond, lingerPerFrame: time.Millisecond,
	}
	bulkProfile = laneProfile{
		class: rpc.ClassBulk, maxBatchBytes: extent.MaxSegmentSize + extent.BlockSize, minHedgeDelay: 400 * time.Millisecond, asyncReplicaTimeout: 500 * time.Millisecond,
	}
	// Compaction does not hedge: its delays come from the throttle, and each piece has a timeout.
	backgroundProfile = laneProfile{class: rpc.ClassBackground, maxBatchBytes: 1 << 20, minHedgeDelay: extentLease, asyncReplicaTimeout: 2 * time.Second}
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
	// A disk may delay a lane by 1/toleratedWaitDivisor of the appends' time without becoming slow.
	toleratedWaitDivisor = 32
)

// lane sends the requests of a queue in batches to one extent at a time, with one batch in flight.
// All its fields belong to its goroutine.
type lane struct {
	writer  *Writer
	queue   *appendQueue
	profile *laneProfile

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

func newLane(writer *Writer, queue *appendQueue, profile *laneProfile) *lane {
	return &lane{writer: writer, queue: queue, profile: profile, timer: time.NewTimer(0), meanLatency: profile.minHedgeDelay / earlyHedgeFactor}
}

func (l *lane) isBackground() bool { return l.profile.class == rpc.ClassBackground }

func (l *lane) run() {
	defer l.timer.Stop()
	defer l.queue.close()
	defer l.retireExtent()
	idleTicker := time.NewTicker(idleCheckInterval)
	defer idleTicker.Stop()
	for {
		select {
		case <-l.queue.signal:
			l.sendBatch()
		case <-idleTicker.C:
			if l.extent != nil && (l.extent.isExhausted() || l.extent.needsRepair()) {
				l.retireExtent()
				l.batch = nil
			}
		case <-l.writer.ctx.Done():
			return
		}
	}
}

func (l *lane) retireExtent() {
	if l.extent != nil {
		l.extent.retire()
		l.extent = nil
	}
}

func (l *lane) sendBatch() {
	l.requests = l.queue.take(l.requests[:0], l.getMaxBatchBytes())
	if len(l.requests) == 0 {
		return
	}
	defer clear(l.requests)
	startedAt := time.Now()
	l.batch = l.batch[:0]
	for _, request := range l.requests {
		l.batch = extent.AppendFrame(l.batch, &request.owner, request.start, request.blocks)
	}
	l.batch = extent.PadBatch(l.batch)
	if err := l.replicateBatch(); err != nil {
		for _, request := range l.requests {
			request.completeRequest(nil, nil, err)
		}
		return
	}
	l.acknowledgeBatch()
	if len(l.batch) < l.profile.maxBatchBytes/4 {
		linger := min(time.Duration(len(l.requests)-1)*l.profile.lingerPerFrame, maxLinger)
		time.Sleep(time.Until(startedAt.Add(linger)))
	}
}

// acknowledgeBatch completes the requests of a batch that is durable at the end of l.extent.
func (l *lane) acknowledgeBatch() {
	target := l.extent
	offset := target.length
	target.length += uint64(len(l.batch))
	if target.acknowledgedLength.Store(target.length); offset == 0 {
		l.writer.currentExtents.Store(target, nil)
	}
	target.references.Add(int64(len(l.requests)))
	for _, request := range l.requests {
		segment := &extent.Segment{ExtentId: target.row.Id, Offset: offset, Length: uint32(request.length), Disks: target.row.Disks, Start: request.start}
		target.sampler.add(&request.owner, offset, uint64(request.getFrameSize()))
		offset += uint64(request.getFrameSize())
		target.heldBytes.Add(int64(request.getFrameSize()))
		if !request.completeRequest(segment, target, nil) {
			target.releaseFrame(request.getFrameSize())
		}
	}
	if l.profile.class == rpc.ClassBulk {
		l.writer.lastBulkAppend.Store(new(time.Now()))
	}
	metrics := &l.writer.metrics
	metrics.batches.Inc()
	metrics.frames.Add(float64(len(l.requests)))
	metrics.bytes.Add(float64(len(l.batch)))
	target.asyncReplica.add(l.batch, l.profile)
}

// replicateBatch returns when the four write replicas of one extent have synced l.batch (I9), and
// leaves that extent in l.extent. After an error or a delay it sends the batch to a standby too, and
// the first extent to complete wins. Every other extent is retired, so no offset is reused (I10).
func (l *lane) replicateBatch() error {
	var pending []*attempt
	attemptCount := 0
	defer func() {
		for _, loser := range pending {
			loser.extent.retire()
		}
		if attemptCount > 1 || l.extent == nil {
			l.results = nil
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
		} else if target, err := l.chooseExtent(pending); err == nil {
			if attemptCount++; attemptCount > 1 {
				l.writer.metrics.failovers.Inc()
			}
			pending = append(pending, l.startAttempt(target))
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
			return errors.Join(fmt.Errorf("append of %d bytes, %d attempts: %w", len(l.batch), attemptCount, failure), lastError)
		}
		l.timer.Reset(delay)
		select {
		case result := <-l.results:
			if result.err != nil {
				l.recordError(result)
			}
			index := slices.Index(pending, result.attempt)
			if index < 0 {
				continue
			}
			isDurable, err := l.recordResult(result)
			if isDurable || err != nil {
				pending = slices.Delete(pending, index, index+1)
			}
			if isDurable {
				if l.extent = result.attempt.extent; attemptCount > 1 {
					// The fifth copy is made from the batch, which a later attempt may have stamped.
					extent.StampBatch(l.batch, extent.ID(l.extent.row.Id), l.extent.length)
				}
				return nil
			}
			if err != nil {
				result.attempt.extent.retire()
				lastError, deadline = err, time.Now().Add(allocationTimeout)
			}
		case <-l.timer.C:
			if !slices.ContainsFunc(l.requests, func(request *appendRequest) bool { return !request.isComplete.Load() }) {
				return extent.ErrUnavailable // Every caller has given up.
			}
			if len(pending) > 0 {
				l.markLate(pending[len(pending)-1])
			}
		case <-l.writer.ctx.Done():
			return errWriterClosed
		}
	}
}

// chooseExtent returns the lane's extent unless a standby is on healthier disks. It avoids the disks
// that pending attempts still wait for.
func (l *lane) chooseExtent(pending []*attempt) (*openExtent, error) {
	if l.extent != nil && (l.extent.isExhausted() || l.isBackground() && l.hasUsedReserveShare()) {
		l.retireExtent()
	}
	current := l.extent
	l.extent = nil
	var excluded []topology.DiskID
	for _, attempt := range pending {
		excluded = append(excluded, attempt.getMissingDisks()...)
	}
	return l.writer.allocator.exchange(current, excluded, l.isBackground())
}

func (l *lane) startAttempt(target *openExtent) *attempt {
	if l.results == nil {
		l.results = make(chan appendResult, maxAttempts*extent.Replicated.WriteCopyCount)
	}
	results, now := l.results, time.Now()
	started := &attempt{extent: target, startedAt: now, hedgeAt: now.Add(max(silentHedgeDelay, l.profile.minHedgeDelay))}
	if target.firstAppendAt.IsZero() {
		target.firstAppendAt, target.rotationCount = now, l.writer.rotationCount.Load()
	}
	extent.StampBatch(l.batch, extent.ID(target.row.Id), target.length)
	if l.isBackground() {
		request := &extent.AppendRequest{ExtentId: target.row.Id, Offset: target.length, Data: bytes.Clone(l.batch)}
		for _, disk := range target.row.WriteDisks {
			l.writer.workers.Go(func() { results <- appendResult{started, disk, l.writer.appendPaced(l.writer.ctx, disk, request)} })
		}
		return started
	}
	request := &extent.AppendRequest{
		ExtentId: target.row.Id, Offset: target.length, Data: l.batch,
		KeepInMemory: l.profile.class == rpc.ClassData,
	}
	for _, disk := range target.row.WriteDisks {
		request.Disk = disk
		extent.AppendMethod.WithClass(l.profile.class).Go(l.writer.config.Transport, l.writer.client.FindAddress(disk), request, appendTimeout,
			func(response *extent.ReplicaResponse, err error) {
				results <- appendResult{started, disk, extent.CheckStatus(disk, response.GetStatus(), err)}
			})
	}
	return started
}

func (l *lane) recordError(result appendResult) {
	l.writer.health.RecordError(result.disk, result.err)
	if l.isBackground() && extent.HasStatus(result.err, extent.Status_STATUS_DISK_FULL) {
		l.writer.health.MarkDisk(result.disk, health.Exhausted, timeoutPenalty)
	}
	if extent.HasStatus(result.err, extent.Status_STATUS_FENCED) {
		l.writer.allocator.dropStandbys()
	}
}

func (l *lane) recordResult(result appendResult) (isDurable bool, err error) {
	attempt, health := result.attempt, l.writer.health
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
		attempt.hedgeAt = attempt.startedAt.Add(max(l.getMinHedgeDelay(), 4*latency))
		return false, nil
	}
	if attempt.extent.hasOutlivedLease() {
		return false, fmt.Errorf("extent %v is older than %v", extent.ID(attempt.extent.row.Id), extentLease)
	}
	flow.UpdateMean(&l.meanLatency, latency, 32)
	if l.profile.class == rpc.ClassData {
		l.writer.config.Throttle.Observe(flow.SignalAppend, latency)
		for index, disk := range attempt.acknowledged {
			health.AddWaitTime(disk, attempt.getWaitTimeChange(index), lagPenalty)
		}
	}
	if !l.isBackground() {
		for index, disk := range attempt.acknowledged {
			health.RecordLag(disk, attempt.getLag(index), lagPenalty)
		}
	}
	return true, nil
}

func (l *lane) getMinHedgeDelay() time.Duration {
	if l.profile.earlyHedgeDelay == 0 {
		return l.profile.minHedgeDelay
	}
	return min(l.profile.earlyHedgeDelay+earlyHedgeFactor*l.meanLatency, l.profile.minHedgeDelay)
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
func (l *lane) markLate(late *attempt) {
	if late.isLate || time.Now().Before(late.hedgeAt) {
		return
	}
	late.isLate = true
	snapshot := l.writer.config.View.Snapshot()
	missingByZone := make(map[string]int)
	for _, disk := range late.getMissingDisks() {
		_, node := snapshot.FindDisk(disk)
		l.writer.health.RecordTimeout(node, timeoutPenalty)
		missingByZone[node.GetZone()]++
	}
	for _, node := range snapshot.Nodes {
		if len(missingByZone) == 1 && missingByZone[node.Zone] == extent.Replicated.CopiesPerZone {
			l.writer.health.RecordTimeout(node, timeoutPenalty)
		}
	}
}
