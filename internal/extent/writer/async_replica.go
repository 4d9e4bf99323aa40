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
	// The fifth copy is sent when this many bytes are waiting, or the oldest has waited extent.AsyncReplicaDelay.
	asyncBatchBytes = 1 << 20
	// maxAsyncBacklog bounds the bytes of one extent that wait in memory.
	maxAsyncBacklog = 9 << 20
)

// asyncReplica sends the batches of one extent that were acknowledged with four copies to the disk in the third zone,
// from memory and in large appends. After any failure it gives up, and repair completes the replica.
type asyncReplica struct {
	writer *Writer
	id     extent.ID
	disk   topology.DiskID
	// signal wakes the sender, and drained the append stream.
	signal, drained chan struct{}
	sender          sync.WaitGroup
	// acknowledgedLength is the length that disk has synced. The append stream raises it only while no batch waits here.
	acknowledgedLength atomic.Uint64

	mutex   sync.Mutex // Guards the fields below.
	pending *[]byte    // From bufferPool; nil if nothing is waiting.
	// pendingSince is when the first batch of pending was acknowledged.
	pendingSince                     time.Time
	isStarted, isFinishing, isBroken bool
}

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// add queues *batch. It copies the bytes, or else exchanges *batch for a buffer of arbitrary content. Only the append stream
// that owns the extent calls it.
func (f *asyncReplica) add(batch *[]byte, profile *streamProfile) {
	if !f.tryAdd(batch, profile, false) {
		// A short back pressure costs less than repair, which reads the bytes again.
		timer := time.NewTimer(profile.asyncReplicaTimeout)
		defer timer.Stop()
		for isLastTry := false; !f.tryAdd(batch, profile, isLastTry); {
			select {
			case <-f.drained:
			case <-timer.C:
				isLastTry = true
			}
		}
	}
}

// tryAdd returns false if the backlog is full, unless isLastTry makes it give up on the copy.
func (f *asyncReplica) tryAdd(batch *[]byte, profile *streamProfile, isLastTry bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isBroken {
		return true
	}
	if f.pending == nil {
		f.pending = bufferPool.Get().(*[]byte)
		*f.pending, f.pendingSince = (*f.pending)[:0], time.Now()
	}
	if len(*f.pending)+len(*batch) > maxAsyncBacklog {
		f.isBroken = isLastTry
		return isLastTry
	}
	if len(*f.pending) == 0 && len(*batch) >= asyncBatchBytes {
		*f.pending, *batch = *batch, *f.pending
	} else {
		*f.pending = append(*f.pending, *batch...)
	}
	if len(*f.pending) >= asyncBatchBytes {
		flow.Notify(f.signal)
	}
	if !f.isStarted {
		f.isStarted = true
		f.sender.Go(func() { f.send(profile.class == rpc.ClassBackground) })
	}
	return true
}

func (f *asyncReplica) buildRequest(offset uint64, data []byte, isBackground bool) *extent.AppendRequest {
	return &extent.AppendRequest{
		Disk: f.disk, ExtentId: uint64(f.id), Offset: offset, Data: data,
		Background: isBackground, SkipThrottle: isBackground && f.writer.config.Throttle.IsReclaiming(),
	}
}

func (f *asyncReplica) send(isBackground bool) {
	method := extent.AppendMethod.WithClass(rpc.ClassBulk)
	if isBackground {
		method = extent.AppendMethod.WithClass(rpc.ClassBackground)
	}
	ticker := time.NewTicker(extent.AsyncReplicaDelay)
	defer ticker.Stop()
	for isDone := false; !isDone; {
		select {
		case <-f.signal:
		case <-ticker.C:
		}
		f.mutex.Lock()
		buffer, pendingSince := f.pending, f.pendingSince
		f.pending, isDone = nil, f.isFinishing || f.isBroken
		f.mutex.Unlock()
		flow.Notify(f.drained)
		if buffer == nil {
			continue
		}
		offset := f.acknowledgedLength.Load()
		request := f.buildRequest(offset, *buffer, isBackground)
		_, err := extent.CallDisk(f.writer.finishContext, f.writer.client, method, f.disk, request, appendTimeout)
		offset += uint64(len(*buffer))
		bufferPool.Put(buffer)
		if err != nil {
			f.writer.health.RecordError(f.disk, err)
			f.mutex.Lock()
			f.pending, f.isBroken, isDone = nil, true, true
			f.mutex.Unlock()
			flow.Notify(f.drained)
		} else {
			f.acknowledgedLength.Store(offset)
			f.writer.metrics.asyncReplicaLag.Observe(time.Since(pendingSince).Seconds())
		}
	}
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
