package journal

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// Raft takes two entries with the same term and index to be equal. Two histories can use the same terms after
// recoveries that time out, and two rebuilds with the same number always do. So the first entry after either holds a
// unique history ID, which also identifies the entries up to the next one. See journal/bugs/histories-with-equal-terms.md.

const (
	// historyEntry is the entry kind after mergeEntry. It is followed by a history ID.
	historyEntry      = 5
	historyEntryBytes = 1 + 8
)

// assignHistoryID replaces a new leader's empty entry if it starts a history. The library has no way to set that data,
// and forbids changes to its entries. So ready gets a copy, which the library reads from raftStorage once ready is processed.
func (g *group) assignHistoryID(ready *raft.Ready) {
	first, previous := ready.Entries[0], g.log.getLast()
	isNewHistory := first.GetTerm() >= previous.term+minTermGap || previous == getRebuildStart(g.state.getRebuildNumber())
	if !isNewHistory || failpoint.IsEnabled("rebuild-without-fence") {
		return
	}
	historyID := uint64(g.store.config.Clock.Wall().Unix())<<32 | uint64(rand.Uint32())
	data := binary.BigEndian.AppendUint64([]byte{historyEntry}, max(1, historyID))
	replaceFirst := func(entries []*raftpb.Entry) []*raftpb.Entry {
		if index := slices.Index(entries, first); index >= 0 {
			entries = slices.Clone(entries)
			entries[index] = &raftpb.Entry{Term: first.Term, Index: first.Index, Type: first.Type, Data: data}
		}
		return entries
	}
	ready.Entries = replaceFirst(ready.Entries)
	for _, message := range ready.Messages {
		if message.GetType() == raftpb.MsgApp {
			message.Entries = replaceFirst(message.Entries)
		}
	}
}

// decodeHistoryID returns 0 unless entry is a historyEntry.
func decodeHistoryID(entry *raftpb.Entry) uint64 {
	if data := entry.GetData(); entry.GetType() == raftpb.EntryNormal && len(data) == historyEntryBytes && data[0] == historyEntry {
		return binary.BigEndian.Uint64(data[1:])
	}
	return 0
}

func (w *worker) applyHistoryID(entry *raftpb.Entry) error {
	state := w.advanceState(entry)
	if err := w.storeState(state); err != nil {
		return err
	}
	w.group.store.update(func() { w.group.noteApplied(state, []*raftpb.Entry{entry}) })
	return nil
}

// listTermGapsAfter returns the gaps of the state that follows s by entry.
func (s *ShardState) listTermGapsAfter(entry *raftpb.Entry) []*TermGap {
	historyID := decodeHistoryID(entry)
	if historyID == 0 {
		return s.extendTermGaps(entry.GetTerm())
	}
	gap := &TermGap{LastTerm: s.AppliedTerm, LastIndex: s.AppliedIndex, NextTerm: entry.GetTerm(), HistoryId: historyID}
	return slices.Concat(s.TermGaps, []*TermGap{gap})
}

// findHistoryID returns the history ID of the applied entries of term, or 0 if they have none.
func (s *ShardState) findHistoryID(term uint64) uint64 {
	for _, gap := range slices.Backward(s.TermGaps) {
		if gap.NextTerm <= term {
			return gap.HistoryId
		}
	}
	return 0
}

// findHistoryID also covers the entries that are not applied. Only the first entry of a term can hold an ID.
func (g *group) findHistoryID(term uint64) uint64 {
	historyID, slots := g.state.findHistoryID(term), g.log.slots
	for previous := g.state.AppliedTerm; previous < term; {
		index := sort.Search(len(slots), func(index int) bool { return slots[index].term > previous })
		if index == len(slots) || slots[index].term > term {
			break
		}
		if first := slots[index].entry; startsHistory(first, previous) {
			historyID = decodeHistoryID(first)
		}
		previous = slots[index].term
	}
	return historyID
}

// InitialHistoryHash is the history hash of a shard without a term gap.
const InitialHistoryHash = 1

// GetLeaderHistory returns LeaderTerm, and a hash that is the same for all leaders of one history until the next term
// gap, split or merge. A leader that may have lost a committed entry has a new hash. It takes no lock.
func (r *Replica) GetLeaderHistory() (term, historyHash uint64) {
	lease := r.lease.Load()
	return lease.term, lease.historyHash
}

// hashHistory covers a gap that the leader of term has not applied yet, because it already accepts proposals.
func (g *group) hashHistory(term uint64) uint64 {
	hash := g.findHistoryID(term)
	for _, gap := range g.state.InheritedTermGaps {
		hash += gap.HistoryId
	}
	return max(InitialHistoryHash, hash)
}

// hasCollidingEntry reports whether the library would take other for an entry of this replica, although that one's
// ID is not historyID. It does not compare the terms of committed entries.
func (g *group) hasCollidingEntry(other position, historyID uint64) bool {
	slot := g.log.getSlot(other.index)
	isMatched := other.index <= g.log.commit || slot != nil && slot.term == other.term
	return isMatched && g.findHistoryID(other.term) != historyID
}

// isCollidingState checks the last entry of other, and each one that starts a history after the replica's commit
// index. haveConflictingGaps covers the earlier ones, which a rebuild may have left out.
func (g *group) isCollidingState(other *ShardState) bool {
	return g.hasCollidingEntry(other.getApplied(), other.findHistoryID(other.AppliedTerm)) ||
		slices.ContainsFunc(other.TermGaps, func(gap *TermGap) bool {
			return gap.LastIndex >= g.log.commit && g.hasCollidingEntry(gap.getNextEntry(), gap.HistoryId)
		})
}

// rejectUncommittedEntries makes the leader repeat request from the replica's commit index. If the two
// histories start with different terms, the library then replaces the later entries.
func (g *group) rejectUncommittedEntries(leader topology.StoreID, request *Message) {
	if committed := g.getCommitted(); request.Term == g.log.term {
		g.handleStorageResponse(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), To: &leader, Term: new(request.Term), Index: new(request.Index),
			Reject: new(true), RejectHint: &committed.index, LogTerm: &committed.term,
		})
	}
}

// isCollidingAppend checks the entry that precedes request, and each one in it that starts a history.
func (g *group) isCollidingAppend(request *Message) bool {
	if g.hasCollidingEntry(position{request.LogTerm, request.Index}, request.HistoryId) {
		return true
	}
	previousTerm := request.LogTerm
	for _, entry := range request.Entries {
		if entry.Term == previousTerm {
			continue
		}
		first := entry.convertToRaft()
		if startsHistory(first, previousTerm) && g.hasCollidingEntry(position{entry.Term, entry.Index}, decodeHistoryID(first)) {
			return true
		}
		previousTerm = entry.Term
	}
	return false
}

// startsHistory is also true of an entry without an ID that follows a term gap, as in protocol version 2.
func startsHistory(entry *raftpb.Entry, previousTerm uint64) bool {
	return decodeHistoryID(entry) != 0 || entry.GetTerm() >= previousTerm+minTermGap
}
