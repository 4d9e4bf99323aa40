package writer

import (
	"context"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
)

// A write returns once the disk in the third zone has synced it too. Four copies suffice only if that disk fails or is
// late, and the append stream then moves to an extent with a healthy one. See journal/decisions/fifth-copy.md.

const (
	// fifthDelayFactor times the latency of the write replicas is not late, because the load delays all disks.
	fifthDelayFactor = 4
	// slowFifthTimeout replaces streamProfile.maxLateDelay for a disk that is known to be slow, as in a silent zone.
	slowFifthTimeout = 20 * time.Millisecond
)

// fifthCopyWait is shared by the writes in one append to the fifth disk. A nil one has ended without a copy.
type fifthCopyWait struct {
	// writeLatency is what the write replicas took for the first of those writes.
	writeLatency time.Duration
	timer        *time.Timer
	once         sync.Once
	done         chan struct{}
	// isSynced is valid after done is closed.
	isSynced bool
}

// startWaitLocked returns a wait that ends when the fifth disk is late.
func (f *asyncReplica) startWaitLocked(profile *streamProfile, writeLatency time.Duration) *fifthCopyWait {
	wait := &fifthCopyWait{writeLatency: writeLatency, done: make(chan struct{})}
	timeout := profile.maxLateDelay
	if profile.class != rpc.ClassBackground && f.writer.health.GetCondition(f.disk, time.Now()) != health.Healthy {
		timeout = slowFifthTimeout
	}
	wait.timer = time.AfterFunc(max(timeout, fifthDelayFactor*writeLatency), func() {
		_, node := f.writer.config.View.Snapshot().FindDisk(f.disk)
		f.writer.health.RecordTimeout(node, timeoutPenalty)
		f.isLate.Store(true)
		wait.setResult(false)
	})
	return wait
}

func (w *fifthCopyWait) setResult(isSynced bool) {
	w.once.Do(func() {
		w.isSynced = isSynced
		close(w.done)
	})
}

// finishWait takes the result of the append.
func (w *fifthCopyWait) finishWait(isSynced bool) {
	if w != nil {
		w.timer.Stop()
		w.setResult(isSynced)
	}
}

func (w *fifthCopyWait) isDone() bool {
	if w == nil {
		return true
	}
	select {
	case <-w.done:
		return true
	default:
		return false
	}
}

// waitForFifthCopies takes durable requests, and counts their write if one of them keeps four copies.
func waitForFifthCopies(ctx context.Context, requests []*appendRequest) error {
	var incomplete *appendRequest
	for _, request := range requests {
		wait := request.fifthCopy
		if !wait.isDone() && !failpoint.IsEnabled("acknowledge-before-fifth-copy") {
			select {
			case <-wait.done:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if wait == nil || !wait.isDone() || !wait.isSynced {
			incomplete = request
		}
	}
	if incomplete != nil {
		incomplete.extent.writer.metrics.fourCopyWrites.Inc()
	}
	return nil
}

// rateFifthDisk compares the latency of an append with that of the write replicas, as rateDisks does among those.
func (f *asyncReplica) rateFifthDisk(profile *streamProfile, latency, writeLatency time.Duration) {
	compared := responses{latencies: []time.Duration{writeLatency, latency}}
	if profile.class == rpc.ClassData {
		f.writer.health.AddWaitTime(f.disk, compared.getWaitTimeChange(1), lagPenalty)
	}
	if profile.class != rpc.ClassBackground {
		f.writer.health.RecordLag(f.disk, compared.getLag(1), lagPenalty)
	}
}

// hasAvoidableLag reports whether writes do not wait for the fifth copy although its disk is healthy again.
func (e *openExtent) hasAvoidableLag() bool {
	replica := &e.asyncReplica
	return (replica.isLate.Load() || replica.hasFailed()) && e.writer.health.GetCondition(replica.disk, time.Now()) == health.Healthy
}
