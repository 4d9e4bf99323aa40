package writer

import (
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

// An attempt also goes to the disk in the third zone, and completes when that has synced it too. Four copies suffice
// only if that disk is unusable, fails or is late. The asyncReplica then takes over, and the append stream moves to
// an extent with a healthy fifth disk. See journal/decisions/fifth-copy.md.

// fifthDelayFactor times the latency of the write replicas is not late, because the load delays all disks.
const fifthDelayFactor = 4

// getFifthCondition returns health.Down while a node of release 0.4 could seal the extent, because it takes every byte
// of the fifth copy for acknowledged.
func (e *openExtent) getFifthCondition(now time.Time) health.Condition {
	snapshot := e.writer.config.View.Snapshot()
	if !snapshot.Supports(topology.FeatureAwaitedFifthCopy) || failpoint.IsEnabled("acknowledge-before-fifth-copy") {
		return health.Down
	}
	disk, _ := snapshot.FindDisk(e.asyncReplica.disk)
	return e.writer.allocator.getCondition(disk, now)
}

// isFifthCopyCurrent reports whether the fifth disk has synced every acknowledged batch.
func (e *openExtent) isFifthCopyCurrent() bool {
	return e.asyncReplica.acknowledgedLength.Load() == e.length
}

// hasNeedlessLag reports whether the fifth copy is behind although its disk is healthy, so that a new extent would have one.
func (e *openExtent) hasNeedlessLag() bool {
	return !e.isFifthCopyCurrent() && e.getFifthCondition(time.Now()) == health.Healthy
}

// startFifthCopy sends started to the fifth disk, unless that cannot take it now.
func (s *appendStream) startFifthCopy(started *attempt) {
	target, worstCondition := started.extent, health.Slow
	if s.isBackground() {
		worstCondition = health.Full
	}
	if !target.isFifthCopyCurrent() || target.getFifthCondition(started.startedAt) > worstCondition {
		return
	}
	started.responses.isFifthPending = true
	request := target.asyncReplica.buildRequest(target.length, started.data, s.isBackground())
	address := s.writer.client.FindAddress(request.Disk)
	method := extent.AppendMethod.WithClass(s.profile.class)
	method.Go(s.writer.config.Transport, address, request, appendTimeout, func(response *extent.ReplicaResponse, err error) {
		err = extent.CheckStatus(target.asyncReplica.disk, response.GetStatus(), err)
		if err != nil {
			s.recordError(target.asyncReplica.disk, err)
		}
		if started.addFifthResponse(err, time.Now()) {
			flow.Notify(s.signal)
		}
	})
}

// addFifthResponse reports whether the append stream must examine the attempt.
func (a *attempt) addFifthResponse(err error, now time.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.responses.isFifthPending = false
	a.responses.hasFifthCopy = err == nil
	a.responses.fifthLatency = now.Sub(a.startedAt)
	return a.responses.isDurable()
}

// getFifthDeadline returns when pending completes without its fifth copy. durable must have all write replicas.
func (s *appendStream) getFifthDeadline(pending *attempt, durable *responses) time.Time {
	return pending.startedAt.Add(max(s.profile.fifthCopyTimeout, fifthDelayFactor*durable.getLastLatency()))
}

// finishFifthCopy follows the acknowledgment of finished, which completedCount requests have waited for.
func (s *appendStream) finishFifthCopy(finished *attempt, durable *responses, completedCount int) {
	replica := &finished.extent.asyncReplica
	if durable.hasFifthCopy {
		replica.acknowledgedLength.Store(finished.extent.length)
		return
	}
	s.writer.metrics.fourCopyFrames.Add(float64(completedCount))
	// The throttle can delay a background append.
	if durable.isFifthPending && !s.isBackground() {
		_, node := s.writer.config.View.Snapshot().FindDisk(replica.disk)
		s.writer.health.RecordTimeout(node, timeoutPenalty)
	}
	replica.add(&s.spareBuffer, s.profile)
}

// mergeFifthResponse returns r with the response of fifthDisk among those of the write replicas, to rate all alike.
// The other rules leave it out: it usually comes from the writer's own node, and so says nothing about the network.
func (r *responses) mergeFifthResponse(fifthDisk topology.DiskID) *responses {
	if !r.hasFifthCopy {
		return r
	}
	index, _ := slices.BinarySearch(r.latencies, r.fifthLatency)
	return &responses{
		acknowledged: slices.Insert(slices.Clip(r.acknowledged), index, fifthDisk),
		latencies:    slices.Insert(slices.Clip(r.latencies), index, r.fifthLatency),
	}
}
