package writer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// minExchangedBytes is the size from which a batch's buffer is taken over instead of copied.
	minExchangedBytes = 1 << 20
	// maxAsyncBacklog bounds the bytes of one extent that wait in memory.
	maxAsyncBacklog = 9 << 20
)

// asyncReplica sends the batches that the write replicas of one extent have synced to the disk in the third zone, while
// the append stream continues. So that disk has no other batch, on which a seal relies. After any failure it gives up,
// and repair completes the replica.
type asyncReplica struct {
	writer *Writer
	id     extent.ID
	disk   topology.DiskID
	// signal wakes the sender, and drained the append stream.
	signal, drained chan struct{}
	sender          sync.WaitGroup
	// acknowledgedLength is the length that disk has synced.
	acknowledgedLength atomic.Uint64
	// isLate is set from the timeout of a wait until an append succeeds. No write waits for this replica meanwhile.
	isLate atomic.Bool

	mutex   sync.Mutex // Guards the fields below.
	pending *[]byte    // From bufferPool; nil if nothing is waiting.
	// pendingSince is when the first batch of pending was acknowledged, and pendingWait, which may be nil, is for all of them.
	pendingSince                     time.Time
	pendingWait                      *fifthCopyWait
	isStarted, isFinishing, isBroken bool
}

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// add queues *batch, for which the write replicas took writeLatency. It copies the bytes, or else exchanges *batch for a
// buffer of arbitrary content. Only the append stream that owns the extent calls it.
func (f *asyncReplica) add(batch *[]byte, profile *streamProfile, writeLatency time.Duration) *fifthCopyWait {
	wait, isAdded := f.tryAdd(batch, profile, writeLatency, false)
	if isAdded {
		return wait
	}
	// A short back pressure costs less than repair, which reads the bytes again.
	timer := time.NewTimer(profile.asyncReplicaTimeout)
	defer timer.Stop()
	for isLastTry := false; !isAdded; {
		select {
		case <-f.drained:
		case <-timer.C:
			isLastTry = true
		}
		wait, isAdded = f.tryAdd(batch, profile, writeLatency, isLastTry)
	}
	return wait
}

// tryAdd returns false if the backlog is full, unless isLastTry makes it give up on the copy.
func (f *asyncReplica) tryAdd(batch *[]byte, profile *streamProfile, writeLatency time.Duration, isLastTry bool) (*fifthCopyWait, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isBroken {
		return nil, true
	}
	if f.pending == nil {
		f.pending = bufferPool.Get().(*[]byte)
		*f.pending, f.pendingSince = (*f.pending)[:0], time.Now()
		if !f.isLate.Load() {
			f.pendingWait = f.startWaitLocked(profile, writeLatency)
		}
	}
	if len(*f.pending)+len(*batch) > maxAsyncBacklog {
		f.isBroken = isLastTry
		return nil, isLastTry
	}
	if len(*f.pending) == 0 && len(*batch) >= minExchangedBytes {
		*f.pending, *batch = *batch, *f.pending
	} else {
		*f.pending = append(*f.pending, *batch...)
	}
	flow.Notify(f.signal)
	if !f.isStarted {
		f.isStarted = true
		f.sender.Go(func() { f.send(profile) })
	}
	return f.pendingWait, true
}

func (f *asyncReplica) send(profile *streamProfile) {
	for isDone := false; !isDone; {
		<-f.signal
		f.mutex.Lock()
		buffer, pendingSince, wait := f.pending, f.pendingSince, f.pendingWait
		f.pending, f.pendingWait, isDone = nil, nil, f.isFinishing || f.isBroken
		f.mutex.Unlock()
		flow.Notify(f.drained)
		if buffer == nil {
			continue
		}
		startedAt := time.Now()
		err := f.appendBytes(*buffer, profile)
		bufferPool.Put(buffer)
		if err != nil {
			f.giveUp(err)
			wait.finishWait(false)
			return
		}
		if wait != nil {
			f.rateFifthDisk(profile, time.Since(startedAt), wait.writeLatency)
		}
		f.isLate.Store(false)
		wait.finishWait(true)
		f.writer.metrics.asyncReplicaLag.Observe(time.Since(pendingSince).Seconds())
	}
}

func (f *asyncReplica) appendBytes(data []byte, profile *streamProfile) error {
	class, offset := profile.class, f.acknowledgedLength.Load()
	if class == rpc.ClassData && len(data) > profile.maxBatchBytes {
		class = rpc.ClassBulk
	}
	request := &extent.AppendRequest{Disk: f.disk, ExtentId: uint64(f.id), Offset: offset, Data: data, Background: class == rpc.ClassBackground}
	request.SkipThrottle = request.Background && f.writer.config.Throttle.IsReclaiming()
	_, err := extent.CallDisk(f.writer.finishContext, f.writer.client, extent.AppendMethod.WithClass(class), f.disk, request, appendTimeout)
	if err == nil {
		f.acknowledgedLength.Store(offset + uint64(len(data)))
	}
	return err
}

func (f *asyncReplica) giveUp(cause error) {
	f.writer.health.RecordError(f.disk, cause)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pendingWait.finishWait(false)
	f.pending, f.pendingWait, f.isBroken = nil, nil, true
	flow.Notify(f.drained)
}

func (f *asyncReplica) hasFailed() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isBroken
}

// finish sends what is waiting, and reports whether the disk has every batch.
func (f *asyncReplica) finish() bool {
	f.mutex.Lock()
	f.isFinishing = true
	f.mutex.Unlock()
	flow.Notify(f.signal)
	f.sender.Wait()
	if f.isBroken {
		f.writer.metrics.abandonedAsyncReplicas.Inc()
	}
	return !f.isBroken
}
