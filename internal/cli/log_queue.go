package cli

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLogBytes = 4 << 20
	logFlushTimeout   = time.Second
)

// logQueue is a writer that never blocks, because a node logs while it holds locks that every request needs.
// It drops the lines that do not fit while its output is blocked, and those that the output refuses.
type logQueue struct {
	output       io.Writer
	droppedLines atomic.Uint64

	mutex       sync.Mutex
	lines       [][]byte
	queuedBytes int
	// drained is nil while no goroutine writes to output, and is closed when that goroutine ends.
	drained chan struct{}
}

// Write queues one line.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes+len(line) > maxQueuedLogBytes {
		q.droppedLines.Add(1)
		return len(line), nil
	}
	q.lines, q.queuedBytes = append(q.lines, slices.Clone(line)), q.queuedBytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeLines()
	}
	return len(line), nil
}

func (q *logQueue) writeLines() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.lines, q.queuedBytes = q.lines[1:], q.queuedBytes-len(line)
		q.mutex.Unlock()
		if _, err := q.output.Write(line); err != nil {
			q.droppedLines.Add(1)
		}
		q.mutex.Lock()
	}
	close(q.drained)
	q.lines, q.drained = nil, nil
}

// flush waits until the queue is empty, for at most logFlushTimeout.
func (q *logQueue) flush() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushTimeout):
		}
	}
}
