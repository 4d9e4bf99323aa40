// Package writelog records which rows a replica has written, so that a reader can compare two states of its shard
// without scanning them.
package writelog

import (
	"slices"
	"sync"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
)

const (
	// maxLogSize bounds the memory of one Log. A Log that reaches it stops recording.
	maxLogSize = 16 << 20
	writeSize  = 40
)

// Tables lists the recorded tables in ascending order. Their rows have the sizes and the master keys of what clients have stored.
var Tables = [...]journal.Table{metadata.MainTable, metadata.UploadTable, metadata.PartTable, metadata.VersionTable}

// Write is a row or, if EndKey is not empty, a range of rows.
type Write struct {
	Table       journal.Table
	Key, EndKey string
}

// Log belongs to one state machine, and has one reader. The zero value records nothing until Mark.
type Log struct {
	batch recordingBatch

	mutex       sync.Mutex // Guards the fields below.
	isRecording bool
	// writes starts with committedCount whose batch has been committed.
	writes               []Write
	committedCount, size int
	// A write that is not in writes has been committed since the last Mark, or is in the open batch.
	hasCommittedGap, hasOpenGap bool
}

type recordingBatch struct {
	journal.Batch
	log *Log
}

// Wrap returns a batch that records its writes. It is valid until the next call.
func (l *Log) Wrap(batch journal.Batch) journal.Batch {
	l.batch = recordingBatch{batch, l}
	return &l.batch
}

func (b *recordingBatch) Set(table journal.Table, key, value []byte) error {
	b.log.addWrite(table, key, nil)
	return b.Batch.Set(table, key, value)
}

func (b *recordingBatch) Delete(table journal.Table, key []byte) error {
	b.log.addWrite(table, key, nil)
	return b.Batch.Delete(table, key)
}

func (b *recordingBatch) DeleteRange(table journal.Table, lower, upper []byte) error {
	if len(upper) == 0 {
		b.log.Stop()
	}
	b.log.addWrite(table, lower, upper)
	return b.Batch.DeleteRange(table, lower, upper)
}

func (l *Log) addWrite(table journal.Table, key, endKey []byte) {
	if !slices.Contains(Tables[:], table) {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.size >= maxLogSize {
		l.stopLocked()
	}
	if !l.isRecording {
		l.hasOpenGap = true
		return
	}
	l.writes, l.size = append(l.writes, Write{table, string(key), string(endKey)}), l.size+writeSize+len(key)+len(endKey)
}

// Committed follows the commit of each batch.
func (l *Log) Committed() {
	l.batch.Batch = nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.committedCount, l.hasCommittedGap, l.hasOpenGap = len(l.writes), l.hasCommittedGap || l.hasOpenGap, false
}

// Stop discards the writes, and records none until the next Mark.
func (l *Log) Stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopLocked()
}

func (l *Log) stopLocked() {
	l.hasOpenGap = l.hasOpenGap || len(l.writes) > l.committedCount
	l.isRecording, l.hasCommittedGap, l.writes, l.committedCount, l.size = false, true, nil, 0, 0
}

// Mark is the writes that the next state of the shard certainly includes.
type Mark struct {
	committedCount int
	hasGap         bool
}

// Mark precedes the pinning of a state, and Take follows it.
func (l *Log) Mark() Mark {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	mark := Mark{l.committedCount, l.hasCommittedGap || !l.isRecording}
	l.isRecording, l.hasCommittedGap = true, false
	return mark
}

// Take returns writes that cover every difference between the state that was pinned after mark and the one before it,
// unless isComplete is false. The writes after mark may be in either state or in none, so the next call repeats them.
func (l *Log) Take(mark Mark) (writes []Write, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isRecording {
		if failpoint.IsEnabled("forget-open-writes") {
			mark.committedCount, l.committedCount = len(l.writes), len(l.writes)
		}
		writes, l.writes = l.writes, slices.Clone(l.writes[mark.committedCount:len(l.writes):len(l.writes)])
		l.committedCount, l.size = l.committedCount-mark.committedCount, 0
		if len(l.writes) == 0 {
			l.writes = nil // An empty clone would retain the array.
		}
		for _, write := range l.writes {
			l.size += writeSize + len(write.Key) + len(write.EndKey)
		}
	}
	return writes, !mark.hasGap && !l.hasCommittedGap && !l.hasOpenGap
}
