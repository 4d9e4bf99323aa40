// Package logqueue separates the writers of a log from an output that can block or fail.
package logqueue

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes excludes the batch that is being written.
	maxQueuedBytes   = 4 << 20
	flushTimeout     = time.Second
	roomPollInterval = 10 * time.Millisecond
)

// Queue is a writer that never blocks, because a node logs while it holds locks that every request needs.
// It drops the lines that do not fit while its output is blocked, and those that the output refuses.
type Queue struct {
	Output io.Writer
	// Delay is how long lines collect before one write of Output. It saves a system call and a wake-up per line.
	Delay time.Duration

	droppedCount atomic.Uint64

	mutex sync.Mutex // Guards the fields below.
	// spare is the buffer of the previous batch.
	queued, spare []byte
	// hasPartialLine is set if a failed write has ended within a line.
	hasPartialLine bool
	// drained is nil while the queue is idle, and is closed when it becomes so. timer then starts the next batch.
	drained chan struct{}
	timer   *time.Timer
}

// Write queues one line, which ends with a newline.
func (q *Queue) Write(line []byte) (int, error) {
	q.add(line, maxQueuedBytes)
	return len(line), nil
}

// WriteLowPriority is Write that leaves half of the queue to the other lines.
func (q *Queue) WriteLowPriority(line []byte) { q.add(line, maxQueuedBytes/2) }

// WriteWhenRoom is for a writer that may block. It leaves a quarter of the queue to Write, unless ctx ends first.
func (q *Queue) WriteWhenRoom(ctx context.Context, line []byte) {
	for !q.tryAdd(line, maxQueuedBytes*3/4) {
		select {
		case <-time.After(roomPollInterval):
		case <-ctx.Done():
			q.add(line, maxQueuedBytes)
			return
		}
	}
}

// CountDroppedLine is for a line that the caller has not queued.
func (q *Queue) CountDroppedLine() { q.droppedCount.Add(1) }

// GetDroppedCount returns the number of lines that were lost.
func (q *Queue) GetDroppedCount() uint64 { return q.droppedCount.Load() }

func (q *Queue) add(line []byte, limit int) {
	if !q.tryAdd(line, limit) {
		q.CountDroppedLine()
	}
}

func (q *Queue) tryAdd(line []byte, limit int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued)+len(line) > limit {
		return false
	}
	q.queued = append(q.queued, line...)
	if q.drained == nil {
		q.drained, q.timer = make(chan struct{}), time.AfterFunc(q.Delay, q.writeBatches)
	} else if len(q.queued) > maxQueuedBytes/8 {
		q.skipDelayLocked()
	}
	return true
}

func (q *Queue) skipDelayLocked() {
	if q.timer != nil && q.timer.Stop() {
		go q.writeBatches()
	}
}

// writeBatches writes the queued lines. Those that arrive meanwhile wait for another delay, unless they are many.
func (q *Queue) writeBatches() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for isDue := true; isDue; isDue = len(q.queued) > maxQueuedBytes/8 {
		batch, hasPartialLine := q.queued, q.hasPartialLine
		q.queued, q.spare = q.spare[:0], nil
		q.mutex.Unlock()
		hasPartialLine = q.writeBatch(batch, hasPartialLine)
		q.mutex.Lock()
		q.spare, q.hasPartialLine = batch, hasPartialLine
	}
	if len(q.queued) > 0 {
		q.timer.Reset(q.Delay)
		return
	}
	close(q.drained)
	q.drained, q.timer = nil, nil
}

// writeBatch reports whether the output now ends within a line.
func (q *Queue) writeBatch(batch []byte, hasPartialLine bool) bool {
	var count int
	var err error
	if hasPartialLine {
		_, err = q.Output.Write([]byte{'\n'})
	}
	if err == nil {
		count, _ = q.Output.Write(batch)
		hasPartialLine = count > 0 && batch[count-1] != '\n'
	}
	q.droppedCount.Add(uint64(bytes.Count(batch[count:], []byte{'\n'})))
	return hasPartialLine
}

// Flush waits until the queue is empty, for at most flushTimeout.
func (q *Queue) Flush() {
	q.mutex.Lock()
	drained := q.drained
	q.skipDelayLocked()
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}
