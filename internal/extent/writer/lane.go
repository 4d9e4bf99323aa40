package writer

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// laneProfile holds what differs between the lanes for small bodies, large bodies and compaction.
type laneProfile struct {
	class         rpc.Class
	maxBatchBytes int
	// maxAppendsInFlight must be 1 if a single frame can exceed maxBatchBytes.
	maxAppendsInFlight int
	// The wait for a lagging replica grows from minHedgeDelay to maxHedgeDelay with the lane's mean latency.
	minHedgeDelay, maxHedgeDelay time.Duration
	// asyncReplicaTimeout is how long the lane waits for an asynchronous replica that has fallen far behind.
	asyncReplicaTimeout time.Duration
}

var (
	smallProfile = laneProfile{
		class: rpc.ClassData, maxBatchBytes: 2 << 20, maxAppendsInFlight: 3 * appendsPerLatency,
		minHedgeDelay: 20 * time.Millisecond, maxHedgeDelay: 150 * time.Millisecond,
	}
	// One segment can fill an extent's window, so large bodies overlap on several lanes instead.
	bulkProfile = laneProfile{
		class: rpc.ClassBulk, maxBatchBytes: extent.MaxSegmentSize + extent.BlockSize, maxAppendsInFlight: 1,
		minHedgeDelay: 400 * time.Millisecond, maxHedgeDelay: 400 * time.Millisecond, asyncReplicaTimeout: 500 * time.Millisecond,
	}
	// Compaction does not hedge: its delays come from the throttle, and each piece has a timeout.
	backgroundProfile = laneProfile{
		class: rpc.ClassBackground, maxBatchBytes: 1 << 20, maxAppendsInFlight: 1,
		minHedgeDelay: extentLease, maxHedgeDelay: extentLease, asyncReplicaTimeout: 2 * time.Second,
	}
)

const (
	extentCheckInterval = 500 * time.Millisecond
	appendTimeout       = 15 * time.Second
)

// lane drives a window: it passes it the requests of a queue, extents, responses and the time, and executes
// its actions. The fields before mutex belong to its goroutine.
type lane struct {
	writer  *Writer
	queue   *appendQueue
	profile *laneProfile
	window  *window
	// idleExtent is the lane's extent while the window is empty. It may be nil.
	idleExtent *openExtent

	mutex          sync.Mutex // Guards responses.
	responses      []appendResponse
	responseSignal chan struct{}
}

type appendResponse struct {
	sent       *sentAppend
	disk       topology.DiskID
	err        error
	receivedAt time.Time
}

func newLane(writer *Writer, queue *appendQueue, profile *laneProfile) *lane {
	return &lane{writer: writer, queue: queue, profile: profile, window: newWindow(profile), responseSignal: make(chan struct{}, 1)}
}

func (l *lane) isBackground() bool { return l.profile.class == rpc.ClassBackground }

func (l *lane) run() {
	timer, extentTicker := time.NewTimer(0), time.NewTicker(extentCheckInterval)
	defer timer.Stop()
	defer extentTicker.Stop()
	for {
		now := time.Now()
		var requestSignal chan struct{}
		if l.window.acceptsBatch(now) {
			requestSignal = l.queue.signal
		}
		if l.window.isEmpty() {
			timer.Stop()
		} else {
			timer.Reset(l.window.getTimeout(now))
		}
		select {
		case <-requestSignal:
			l.addBatch()
		case <-l.responseSignal:
		case <-timer.C:
		case <-extentTicker.C:
			l.checkExtent()
		case <-l.writer.ctx.Done():
			l.queue.close()
			l.window.failBatches(errWriterClosed)
			l.executeActions()
			l.retireIdleExtent()
			return
		}
		l.handleResponses()
		l.window.handleTime(time.Now())
		l.executeActions()
		if l.window.needsExtent() {
			l.addExtent()
			l.executeActions()
		}
	}
}

// checkExtent makes the lane leave an extent that is exhausted, or that repair is waiting for.
func (l *lane) checkExtent() {
	for _, current := range l.window.attempts {
		current.target.isRepairDue = current.target.needsRepair()
	}
	if l.idleExtent != nil && (l.idleExtent.isExhausted() || l.idleExtent.needsRepair()) {
		l.retireIdleExtent()
	}
}

func (l *lane) retireIdleExtent() {
	if l.idleExtent != nil {
		l.idleExtent.retire()
		l.idleExtent = nil
	}
}

func (l *lane) addBatch() {
	if !l.window.isEmpty() && !l.mayOverlapAppends(l.window.getNewestAttempt().target) {
		l.window.isDraining = true
		flow.Notify(l.queue.signal)
	} else if requests := l.queue.take(l.profile.maxBatchBytes, l.window.getFreeDescriptionBytes()); len(requests) > 0 {
		l.window.addBatch(time.Now(), encodeBatch(requests))
	}
}

// mayOverlapAppends returns false if the lane should leave target, which it does with an empty window. So it does while
// any node has protocol version 1, whose stores refuse early appends and whose seal describes one batch (I17).
func (l *lane) mayOverlapAppends(target *openExtent) bool {
	return (l.writer.config.View.Snapshot().HasProtocolVersion(2) || failpoint.IsEnabled("overlap-appends-in-version-1")) &&
		!target.isExhausted() && !l.writer.allocator.needsExchange(target, l.isBackground())
}

// addExtent gives the window the idle extent, unless a standby is on healthier disks.
func (l *lane) addExtent() {
	if l.idleExtent != nil && l.idleExtent.isExhausted() {
		l.retireIdleExtent()
	}
	target, err := l.writer.allocator.exchange(l.idleExtent, l.window.listLateDisks(), l.isBackground())
	l.idleExtent = nil
	if err != nil {
		if errors.Is(err, extent.ErrClusterFull) && len(l.window.attempts) == 0 {
			l.window.failBatches(err)
		}
		return
	}
	now := time.Now()
	if target.firstAppendAt.IsZero() {
		target.firstAppendAt, target.rotationCount = now, l.writer.rotationCount.Load()
	}
	if l.window.addExtent(now, target); l.window.attemptCount > 1 {
		l.writer.metrics.failovers.Inc()
	}
}

// queueResponse may be called from any goroutine, and does not block.
func (l *lane) queueResponse(sent *sentAppend, disk topology.DiskID, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.responses = append(l.responses, appendResponse{sent, disk, err, time.Now()})
	flow.Notify(l.responseSignal)
}

func (l *lane) handleResponses() {
	l.mutex.Lock()
	responses := l.responses
	l.responses = nil
	l.mutex.Unlock()
	for _, response := range responses {
		err := response.err
		if target := response.sent.attempt.target; err == nil && target.hasOutlivedLease() {
			err = fmt.Errorf("extent %v is older than %v", extent.ID(target.row.Id), extentLease)
		} else if err != nil && !response.sent.batch.hasResult() {
			l.writer.health.RecordError(response.disk, err)
			if extent.HasStatus(err, extent.Status_STATUS_FENCED) {
				l.writer.allocator.dropStandbys()
			}
		}
		l.window.handleResponse(response.receivedAt, response.sent, response.disk, err)
	}
}

func (l *lane) executeActions() {
	for _, next := range l.window.actions {
		switch next.kind {
		case actionSend:
			l.sendAppend(next.sent)
		case actionAcknowledge:
			l.acknowledgeAppend(next.sent)
		case actionRateDisks:
			l.writer.rateDisks(next.sent, l.profile.class)
		case actionReportLate:
			l.writer.reportLateDisks(next.sent)
		case actionFail:
			for _, request := range next.batch.requests {
				request.completeRequest(nil, nil, next.err)
			}
			next.batch.releaseMemory()
		case actionKeepExtent:
			l.idleExtent = next.target
		case actionRetireExtent:
			next.target.retire()
		}
	}
	clear(l.window.actions)
	l.window.actions = l.window.actions[:0]
}

func (l *lane) sendAppend(sent *sentAppend) {
	row := sent.attempt.target.row
	request := &extent.AppendRequest{
		ExtentId: row.Id, Offset: sent.offset, UnacknowledgedBytes: sent.unacknowledgedBytes, Data: sent.stampData(),
		KeepInMemory: l.profile.class == rpc.ClassData,
	}
	if sent.unacknowledgedBytes > 0 {
		l.writer.metrics.overlappingAppends.Inc()
	}
	if l.isBackground() {
		request.Data = bytes.Clone(request.Data)
		for _, disk := range row.WriteDisks {
			l.writer.workers.Go(func() { l.queueResponse(sent, disk, l.writer.appendPaced(l.writer.ctx, disk, request)) })
		}
		return
	}
	for _, disk := range row.WriteDisks {
		request.Disk = disk
		extent.AppendMethod.WithClass(l.profile.class).Go(l.writer.config.Transport, l.writer.client.FindAddress(disk), request, appendTimeout,
			func(response *extent.ReplicaResponse, err error) {
				l.queueResponse(sent, disk, extent.CheckStatus(disk, response.GetStatus(), err))
			})
	}
}

// acknowledgeAppend completes the requests of an append that is durable at the end of its extent.
func (l *lane) acknowledgeAppend(sent *sentAppend) {
	target, requests, offset, data := sent.attempt.target, sent.batch.requests, sent.offset, sent.stampData()
	target.length = offset + uint64(len(data))
	target.references.Add(int64(len(requests)))
	for _, request := range requests {
		segment := &extent.Segment{ExtentId: target.row.Id, Offset: offset, Length: uint32(request.length), Disks: target.row.Disks, Start: request.start}
		target.sampler.add(&request.owner, offset, uint64(request.getFrameSize()))
		offset += uint64(request.getFrameSize())
		if !request.completeRequest(segment, target, nil) {
			target.release()
		}
	}
	switch l.profile.class {
	case rpc.ClassData:
		l.writer.config.Throttle.Observe(flow.SignalAppend, sent.getLatency())
	case rpc.ClassBulk:
		l.writer.lastBulkAppend.Store(new(time.Now()))
	}
	metrics := &l.writer.metrics
	metrics.batches.Inc()
	metrics.frames.Add(float64(len(requests)))
	metrics.bytes.Add(float64(len(data)))
	target.asyncReplica.add(data, l.profile)
	sent.batch.releaseMemory()
}
