package journal

import (
	"cmp"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// position identifies a log entry. A greater position is a more current log.
type position struct{ term, index uint64 }

func comparePositions(first, second position) int {
	return cmp.Or(cmp.Compare(first.term, second.term), cmp.Compare(first.index, second.index))
}

// logSlot describes one retained entry.
type logSlot struct {
	term uint64
	// entry is nil after eviction. Only entries that are applied and written are evicted.
	entry *raftpb.Entry
	frame *frameLocation
	// endBytes is the size of the data of this and all earlier entries.
	endBytes int64
}

// shardLog is one replica's Raft log and hard state, including writes that are not yet synced.
// It does no I/O, and is guarded by the store's mutex.
type shardLog struct {
	term, vote, commit uint64
	// storedCommit is the highest commit index in a log record or a commit hint of this process.
	storedCommit uint64
	// isRolledBack, isDiverged and supersededRebuildsHash are those of the last log record.
	isRolledBack, isDiverged bool
	supersededRebuildsHash   uint64
	// base precedes the first slot.
	base  position
	slots []logSlot
	// firstCachedIndex is at most the lowest index whose slot has an entry.
	firstCachedIndex uint64
}

func (l *shardLog) getLast() position {
	if len(l.slots) == 0 {
		return l.base
	}
	return position{l.slots[len(l.slots)-1].term, l.base.index + uint64(len(l.slots))}
}

// getSlot returns nil if index is not retained.
func (l *shardLog) getSlot(index uint64) *logSlot {
	if index <= l.base.index || index > l.base.index+uint64(len(l.slots)) {
		return nil
	}
	return &l.slots[index-l.base.index-1]
}

// appendEntry replaces the entries from entry's index upwards. An entry that is not adjacent to the
// log, which happens only in a replay, starts a new log with an unknown base term.
func (l *shardLog) appendEntry(entry *raftpb.Entry, frame *frameLocation) {
	index := entry.GetIndex()
	if index <= l.base.index || index > l.getLast().index+1 {
		l.base, l.slots = position{index: index - 1}, nil
	}
	l.slots = l.slots[:index-l.base.index-1]
	slot := logSlot{term: entry.GetTerm(), entry: entry, frame: frame, endBytes: int64(len(entry.Data))}
	if len(l.slots) > 0 {
		slot.endBytes += l.slots[len(l.slots)-1].endBytes
	}
	l.slots = append(l.slots, slot)
	l.firstCachedIndex = min(l.firstCachedIndex, index)
}

// getBytesAfter returns the approximate size of the entries above index.
func (l *shardLog) getBytesAfter(index uint64) int64 {
	next := l.getSlot(index + 1)
	if next == nil {
		return 0
	}
	return l.slots[len(l.slots)-1].endBytes - next.endBytes
}

// truncatePrefix forgets the entries up to index.
func (l *shardLog) truncatePrefix(index uint64) {
	if slot := l.getSlot(index); slot != nil {
		removed := l.slots[:index-l.base.index]
		l.base, l.slots = position{slot.term, index}, l.slots[len(removed):]
		clear(removed)
	}
}

// findLastIndexInSegment returns the last index that is stored in segment or an earlier one, or 0.
func (l *shardLog) findLastIndexInSegment(segment uint64) uint64 {
	count := sort.Search(len(l.slots), func(index int) bool {
		frame := l.slots[index].frame
		return !frame.isWritten() || frame.segment > segment
	})
	if count == 0 {
		return 0
	}
	return l.base.index + uint64(count)
}

// evictEntries frees the written entries up to index, which must be applied.
func (l *shardLog) evictEntries(index uint64) {
	l.firstCachedIndex = max(l.firstCachedIndex, l.base.index+1)
	for ; l.firstCachedIndex <= index; l.firstCachedIndex++ {
		slot := l.getSlot(l.firstCachedIndex)
		if slot == nil || !slot.frame.isWritten() {
			return
		}
		slot.entry = nil
	}
}

// alignWithState makes the log continue from the applied position, and reports whether it had to
// discard the entries. The state can be ahead of the log after a snapshot or a crash, and on either
// side of it after a rollback.
func (l *shardLog) alignWithState(applied position) (isReset bool) {
	if slot := l.getSlot(applied.index); slot != nil && slot.term == applied.term {
		if l.base.term == 0 {
			l.truncatePrefix(l.base.index + 1)
		}
	} else if l.base == applied || l.base == (position{index: applied.index}) {
		l.base = applied
	} else {
		l.base, l.slots, l.commit, isReset = applied, nil, 0, true
	}
	if l.term < applied.term {
		l.term, l.vote = applied.term, raft.None
	}
	l.commit = min(max(l.commit, applied.index), l.getLast().index)
	return isReset
}

// raftStorage presents a group's log to the Raft library.
type raftStorage struct{ group *group }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	log, state := s.group.log, s.group.state
	return &raftpb.HardState{Term: new(log.term), Vote: new(log.vote), Commit: new(log.commit)},
		&raftpb.ConfState{
			Voters:         state.Shard.Voters,
			Learners:       state.Shard.Learners,
			VotersOutgoing: state.OutgoingVoters,
			AutoLeave:      new(state.isJoint()),
		}, nil
}

// Entries returns ErrCompacted if the first entry is evicted, and loads it in the background. Only replication to a
// follower that is behind can ask for such an entry. The library then gets no Snapshot either, and waits for resumeReplication.
func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	log := s.group.log
	if low <= log.base.index {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	for index := low; index < high; index++ {
		slot := log.getSlot(index)
		if slot == nil {
			return nil, raft.ErrUnavailable
		}
		if slot.entry == nil {
			if s.group.startLoad(index); index == low {
				return nil, raft.ErrCompacted
			}
			break
		}
		if totalBytes += uint64(len(slot.entry.Data)); totalBytes > maxBytes && index > low {
			break
		}
		entries = append(entries, slot.entry)
	}
	return entries, nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	log := s.group.log
	switch slot := log.getSlot(index); {
	case slot != nil:
		return slot.term, nil
	case index == log.base.index:
		return log.base.term, nil
	case index < log.base.index:
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.group.log.base.index + 1, nil }
func (s raftStorage) LastIndex() (uint64, error)  { return s.group.log.getLast().index, nil }

// Snapshot always fails, because snapshots are streamed outside the library.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
