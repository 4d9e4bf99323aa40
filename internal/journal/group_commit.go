package journal

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// maxWaitingActions bounds the Raft responses that wait for a stalled log. Raft tolerates their loss.
const maxWaitingActions = 1 << 16

// logQueue collects the next group commit. It is guarded by the store's mutex.
type logQueue struct {
	records []*LogRecord
	// location is filled in once records are synced.
	location *frameLocation
	// actions run under the mutex, in order, once records and everything before them are synced.
	actions []func()
	// isWriting is true while an earlier group commit is in progress.
	isWriting bool
	// segments is the synced part of each segment, oldest first.
	segments []frameLocation
	wake     chan struct{}
}

// enqueueRecord queues the group's hard state and entries, and adds the entries to its log.
func (g *group) enqueueRecord(entries []*raftpb.Entry, isReset bool) {
	queue, log := &g.store.logQueue, g.log
	record := &LogRecord{ShardId: g.id, Term: log.term, Vote: log.vote, Commit: log.commit, IsReset: isReset}
	record.Entries, log.storedCommit = convertEntriesFromRaft(entries), log.commit
	for _, entry := range entries {
		log.appendEntry(entry, queue.location)
		g.store.unflushedBytes += len(entry.Data)
	}
	log.isRolledBack, log.isDiverged = g.isRolledBack(), g.divergence.isKnown()
	record.IsRolledBack, record.IsDiverged = log.isRolledBack, log.isDiverged
	log.supersededRebuildsHash, record.SupersededRebuildsHash = g.supersededRebuildsHash, g.supersededRebuildsHash
	queue.records = append(queue.records, record)
	g.enqueueMark()
	if !queue.isWriting {
		signal(queue.wake)
	}
}

// runAfterSync runs action once every queued record is durable.
func (q *logQueue) runAfterSync(action func()) {
	if len(q.records) == 0 && !q.isWriting || failpoint.IsEnabled("acknowledge-unwritten-entry") {
		action()
	} else {
		q.actions = append(q.actions, action)
	}
}

func (q *logQueue) noteWritten(location frameLocation) {
	if last := len(q.segments) - 1; last < 0 || q.segments[last].segment != location.segment {
		q.segments = append(q.segments, frameLocation{segment: location.segment})
	}
	q.segments[len(q.segments)-1].length = location.offset + location.length
}

// runLogWriter writes everything that was queued during the previous fsync as one frame.
func (s *Store) runLogWriter(writer *logWriter) error {
	defer func() { _ = writer.closeFile() }() // Every frame is already synced.
	queue := &s.logQueue
	var current logQueue
	var written frameLocation
	var syncLatency time.Duration
	for {
		isRunning := s.update(func() {
			if len(current.records) > 0 {
				*current.location = written
				queue.noteWritten(written)
				s.marker.markRunSynced()
				s.latencyMeter.recordSync(syncLatency)
			}
			for _, action := range current.actions {
				action()
			}
			current = logQueue{records: queue.records, location: queue.location, actions: queue.actions}
			queue.records, queue.actions, queue.location = nil, nil, &frameLocation{}
			queue.isWriting = len(current.records)+len(current.actions) > 0
		})
		switch {
		case !isRunning:
			return nil
		case len(current.records) > 0:
			var err error
			start := time.Now()
			if written, err = writer.appendFrame(&LogFrame{Records: current.records}); err != nil {
				return err
			}
			syncLatency = time.Since(start)
			s.metrics.syncSeconds.Observe(syncLatency.Seconds())
			s.metrics.logBytes.Add(float64(written.length))
		case len(current.actions) == 0:
			select {
			case <-queue.wake:
			case <-s.ctx.Done():
			}
		}
	}
}

// waitForLogSync waits until every queued record is durable, and returns false if the store stopped.
func (s *Store) waitForLogSync() bool {
	synced := make(chan struct{})
	s.update(func() { s.logQueue.runAfterSync(func() { close(synced) }) })
	select {
	case <-synced:
		return true
	case <-s.ctx.Done():
		return false
	}
}
