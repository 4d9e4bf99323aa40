package writer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/flow"
)

var errWriterClosed = fmt.Errorf("writer is closed: %w", extent.ErrUnavailable)

// appendRequest is one frame on its way through an append stream.
type appendRequest struct {
	owner  extent.Owner
	start  uint64
	blocks [][]byte // The append stream may still read them after a caller has given up.
	length int

	// isComplete is set by whichever comes first: the append stream with a result, or the caller giving up.
	isComplete atomic.Bool
	done       chan struct{}
	appendResult
}

// appendResult is valid after appendRequest.done is closed. The caller owns one reference to extent.
type appendResult struct {
	segment   *extent.Segment
	extent    *openExtent
	fifthCopy *fifthCopyWait
	err       error
}

func (r *appendRequest) getFrameSize() int { return extent.GetFrameSize(r.length, len(r.owner.Key)) }

func (r *appendRequest) isPending() bool { return !r.isComplete.Load() }

// completeRequest delivers a result, and reports whether the caller is still waiting for it.
func (r *appendRequest) completeRequest(result appendResult) bool {
	if r.isComplete.Swap(true) {
		return false
	}
	r.appendResult = result
	close(r.done)
	return true
}

// abandon gives up on the request, and reports whether it had no result yet.
func (r *appendRequest) abandon() bool { return r.completeRequest(appendResult{err: context.Canceled}) }

func (r *appendRequest) isDurable() bool {
	select {
	case <-r.done:
		return r.err == nil
	default:
		return false
	}
}

func (r *appendRequest) wait(ctx context.Context) error {
	select {
	case <-r.done:
	case <-ctx.Done():
		r.completeRequest(appendResult{err: ctx.Err()})
		<-r.done
	}
	return r.err
}

// appendQueue feeds one or more append streams. The callers' memory budgets bound the requests that are not
// complete, and take drops the others.
type appendQueue struct {
	signal chan struct{} // Gets a token whenever the result of getDueTime may have become earlier.

	mutex    sync.Mutex // Guards the fields below.
	requests []*appendRequest
	// queuedBytes is the size of the frames of requests, and dueAt the time at which they stop waiting for others.
	queuedBytes int
	dueAt       time.Time
	concurrency concurrencyMeter
	isClosed    bool
}

func newAppendQueue() *appendQueue { return &appendQueue{signal: make(chan struct{}, 1)} }

func (q *appendQueue) submit(owner extent.Owner, start uint64, blocks [][]byte) *appendRequest {
	request := &appendRequest{owner: owner, start: start, blocks: blocks, length: extent.SumLengths(blocks), done: make(chan struct{})}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		request.completeRequest(appendResult{err: errWriterClosed})
		return request
	}
	q.requests, q.queuedBytes = append(q.requests, request), q.queuedBytes+request.getFrameSize()
	now, linger := time.Now(), maxLinger
	if q.queuedBytes >= lingerBytes || len(q.requests) >= q.concurrency.getBatchTarget() {
		linger = 0
	}
	if len(q.requests) == 1 || linger == 0 && now.Before(q.dueAt) {
		q.dueAt = now.Add(linger)
		flow.Notify(q.signal)
	}
	return request
}

// beginWrite and endWrite enclose a write and its commit. The requests of a queue without such writes never wait for others.
func (q *appendQueue) beginWrite() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.concurrency.beginWrite(time.Now())
}

func (q *appendQueue) endWrite() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.concurrency.endWrite()
}

// getDueTime returns when the next batch is to start, or false if no request waits.
func (q *appendQueue) getDueTime() (time.Time, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.dueAt, len(q.requests) > 0
}

// take appends to batch the oldest requests that fit in maxBytes. An empty batch gets at least one, if there is any.
func (q *appendQueue) take(batch []*appendRequest, maxBytes int) []*appendRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for ; count < len(q.requests); count++ {
		request := q.requests[count]
		if request.isPending() {
			if maxBytes -= request.getFrameSize(); maxBytes < 0 && len(batch) > 0 {
				flow.Notify(q.signal)
				break
			}
			batch = append(batch, request)
		}
		q.queuedBytes -= request.getFrameSize()
	}
	remainingCount := copy(q.requests, q.requests[count:])
	clear(q.requests[remainingCount:])
	q.requests = q.requests[:remainingCount]
	return batch
}

func (q *appendQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, request := range q.requests {
		request.completeRequest(appendResult{err: errWriterClosed})
	}
	q.requests, q.queuedBytes, q.isClosed = nil, 0, true
}
