package server

import (
	"errors"
	"slices"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
)

// maxRetainedWriteBytes bounds the memory that an idle shard keeps from its largest batch.
const maxRetainedWriteBytes = 16 << 10

// recordingBatch notes the writes to object rows, for the recordCache. Only the applying goroutine uses it.
type recordingBatch struct {
	journal.Batch
	writes []rowWrite
	// data backs the keys and the records of writes.
	data []byte
	// The first begunCount of writes are between recordCache.beginWrite and endWrite.
	begunCount int
}

type rowWrite struct {
	id              rowID
	record          []byte
	isFound, isKept bool
}

func (b *recordingBatch) Set(table journal.Table, key, value []byte) error {
	b.noteWrite(table, key, value, true)
	return b.Batch.Set(table, key, value)
}

func (b *recordingBatch) Delete(table journal.Table, key []byte) error {
	b.noteWrite(table, key, nil, false)
	return b.Batch.Delete(table, key)
}

func (b *recordingBatch) DeleteRange(table journal.Table, lower, upper []byte) error {
	if table == metadata.MainTable {
		return errors.New("the record cache cannot follow a range deletion in the main table")
	}
	return b.Batch.DeleteRange(table, lower, upper)
}

func (b *recordingBatch) noteWrite(table journal.Table, key, record []byte, isFound bool) {
	if hash, isObjectKey := metadata.HashObjectKey(key); isObjectKey && table == metadata.MainTable {
		start := len(b.data)
		b.data = append(append(b.data, key...), record...)
		b.writes = append(b.writes, rowWrite{id: rowID{hash: hash, key: b.data[start : start+len(key)]}, record: b.data[start+len(key):], isFound: isFound})
	}
}

// Apply implements journal.StateMachine.
func (s *localShard) Apply(batch journal.Batch, command []byte) (any, error) {
	s.batch.Batch = s.writeLog.Wrap(batch)
	return s.Machine.Apply(&s.batch, command)
}

// Flush implements journal.StateMachine. It removes the written rows from the cache before storage shows them, or a
// read could return an older version than an earlier read has.
func (s *localShard) Flush(batch journal.Batch) error {
	// A new object is usually read soon, but not from every follower.
	keepsAll := s.replica.LeaderTerm() != 0
	// In this order, the last write to a row is the one that finds it cached.
	for index := range slices.Backward(s.batch.writes) {
		write := &s.batch.writes[index]
		write.id.owner = s.cacheOwner
		write.isKept = s.server.records.beginWrite(write.id) || keepsAll
	}
	s.batch.begunCount = len(s.batch.writes)
	return s.Machine.Flush(batch)
}

// Committed implements journal.StateMachine.
func (s *localShard) Committed() {
	s.endWrites(true)
	s.writeLog.Committed()
	s.Machine.Committed()
}

func (s *localShard) endWrites(isCommitted bool) {
	b := &s.batch
	for _, write := range b.writes[:b.begunCount] {
		s.server.records.endWrite(write.id, write.record, write.isFound, write.isKept && isCommitted)
	}
	clear(b.writes)
	if *b = (recordingBatch{writes: b.writes[:0], data: b.data[:0]}); cap(b.data) > maxRetainedWriteBytes {
		*b = recordingBatch{}
	}
}
