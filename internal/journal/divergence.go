package journal

import (
	"maps"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// A recovery that cannot exclude a loss skips at least minTermGap terms, and a random number below termGapRange more.
	minTermGap   = 1 << 10
	termGapRange = 1 << 15
)

// divergence tracks the replicas whose committed entries contradict this one's. That happens if a shard
// recovers from rolled-back disks while every holder of a committed entry is absent. The two sides
// ignore each other and keep their data until an operator chooses. See journal/decisions/divergence.md.
type divergence struct {
	// peers are the stores of the other history.
	peers map[topology.StoreID]bool
	// since is when the first of peers was found. An earlier observation does not show that a voter agrees.
	since clock.Instant
	// isLineageExcluded is true if the history of another shard has excluded the replica since it last had a leader.
	isLineageExcluded bool
	// absorber, if not nil, has absorbed the shard in a history that lacks this replica's entries.
	absorber *topology.Shard
	// isReported is true while the replica counts as diverged.
	isReported bool
	// wasReportedBeforeStart is true if the log recorded a divergence at the store's start, until the replica
	// has an entry of a current leader. The stores of the other history may be unreachable after the start.
	wasReportedBeforeStart bool
	suffixSave             suffixSave
}

// isKnown reports whether a rebuild must treat the replica as diverged. The log stores that value.
func (d *divergence) isKnown() bool { return d.isReported || d.wasReportedBeforeStart }

// addTermGap keeps a new history from reusing a term of one that only absent stores know. Raft takes
// two entries with the same term and index to be equal.
func addTermGap(term uint64) uint64 {
	if failpoint.IsEnabled("recovery-reuses-terms") {
		return term
	}
	term += minTermGap + rand.Uint64N(termGapRange)
	// A gap that ends at a multiple of rebuildTermStep counts as a rebuild, so the elections must not reach one.
	if rebuildTermStep-term%rebuildTermStep < minTermGap {
		term += minTermGap
	}
	return term
}

func (s *ShardState) getApplied() position { return position{s.AppliedTerm, s.AppliedIndex} }

// extendTermGaps returns the gaps of the state that follows s by an entry of nextTerm.
func (s *ShardState) extendTermGaps(nextTerm uint64) []*TermGap {
	if nextTerm < s.AppliedTerm+minTermGap {
		return s.TermGaps
	}
	gap := &TermGap{LastTerm: s.AppliedTerm, LastIndex: s.AppliedIndex, NextTerm: nextTerm}
	return slices.Concat(s.TermGaps, []*TermGap{gap})
}

// isInTermGap reports whether a history with gaps cannot contain entry. A rebuild's gap omits the tentative
// states of earlier rebuilds, which it may replace.
func isInTermGap(entry position, gaps []*TermGap) bool {
	isTentative := entry == getRebuildStart(entry.index/rebuildIndexStep)
	return slices.ContainsFunc(gaps, func(gap *TermGap) bool {
		return entry.term < gap.NextTerm && comparePositions(entry, position{gap.LastTerm, gap.LastIndex}) > 0 &&
			(!isTentative || !gap.isFromRebuild())
	})
}

// haveConflictingGaps reports whether a gap that only first has conflicts with one that only second has. The
// later entries of the two histories can have the same terms.
func haveConflictingGaps(first, second []*TermGap) bool {
	if commonCount := min(len(first), len(second)); slices.EqualFunc(first[:commonCount], second[:commonCount], (*TermGap).hasSameNextEntry) {
		return false // Replicas of one history are compared in linear time.
	}
	return slices.ContainsFunc(first, func(gap *TermGap) bool {
		return !slices.ContainsFunc(second, gap.hasSameNextEntry) && slices.ContainsFunc(second, func(other *TermGap) bool {
			return gap.conflictsWith(other) && !slices.ContainsFunc(first, other.hasSameNextEntry)
		})
	})
}

func (g *TermGap) getNextEntry() position { return position{g.NextTerm, g.LastIndex + 1} }

func (g *TermGap) hasSameNextEntry(other *TermGap) bool {
	return g.getNextEntry() == other.getNextEntry() && g.HistoryId == other.HistoryId
}

// conflictsWith reports whether no log can have both gaps. No entry need follow the gap of a rebuild.
func (g *TermGap) conflictsWith(other *TermGap) bool {
	return !g.isFromRebuild() && !other.isFromRebuild() && (g.NextTerm == other.NextTerm && !g.hasSameNextEntry(other) ||
		isInTermGap(g.getNextEntry(), []*TermGap{other}) || isInTermGap(other.getNextEntry(), []*TermGap{g}))
}

// getCommitted returns the last entry that the replica knows to be committed.
func (g *group) getCommitted() position {
	if slot := g.log.getSlot(g.log.commit); slot != nil {
		return position{slot.term, g.log.commit}
	}
	return g.state.getApplied()
}

// contradictsEntry reports whether no log can hold both entry and the replica's committed entries.
func (g *group) contradictsEntry(entry position) bool {
	committed := g.getCommitted()
	if entry.index > committed.index {
		return entry.term < committed.term
	}
	if slot := g.log.getSlot(entry.index); slot != nil {
		return entry.term != slot.term
	}
	return entry.term > committed.term
}

func (g *group) contradictsState(other *ShardState) bool {
	return !failpoint.IsEnabled("ignore-divergence") && (g.contradictsEntry(other.getApplied()) || haveConflictingGaps(g.state.TermGaps, other.TermGaps) ||
		isInTermGap(g.getCommitted(), other.TermGaps) || isInTermGap(other.getApplied(), g.state.TermGaps) ||
		g.isCollidingState(other) || g.state.lacksRebuildOf(other) || other.lacksRebuildOf(g.state))
}

// lacksRebuildOf reports whether s has reached the position of other by way of another rebuild with the same number.
// A tentative other has no history ID, and counts only if s also lacks an entry of its origin.
func (s *ShardState) lacksRebuildOf(other *ShardState) bool {
	number := other.getRebuildNumber()
	if number == 0 || s.AppliedIndex < other.AppliedIndex {
		return false
	}
	if !other.isTentative() {
		return findRebuildID(s.TermGaps, number) != findRebuildID(other.TermGaps, number)
	}
	return s.getRebuildNumber() == number && slices.ContainsFunc(other.TermGaps, func(gap *TermGap) bool {
		return gap.isFromRebuild() && isInTermGap(position{gap.LastTerm, gap.LastIndex}, s.TermGaps)
	})
}

// compareHistory records and returns whether the applied state of another store belongs to this replica's history.
func (g *group) compareHistory(store topology.StoreID, state *ShardState) bool {
	if g.contradictsState(state) {
		g.addDivergedPeer(store)
		return false
	}
	delete(g.divergence.peers, store)
	return true
}

func (g *group) addDivergedPeer(store topology.StoreID) {
	d := &g.divergence
	if len(d.peers) == 0 {
		d.peers, d.since = make(map[topology.StoreID]bool), g.store.now
	}
	d.peers[store] = true
}

// acceptHistory returns false for a Raft message that the library must not see, because it may belong to another history.
func (g *group) acceptHistory(from topology.StoreID, message *Message) bool {
	// The library answers such an append with its commit index, without comparing anything.
	isBelowCommit := message.isRaft(raftpb.MsgApp) && message.Index < g.log.commit && message.Term >= g.log.term &&
		!failpoint.IsEnabled("ignore-divergence")
	if isBelowCommit && (g.contradictsEntry(position{message.LogTerm, message.Index}) ||
		slices.ContainsFunc(message.Entries, func(entry *Entry) bool { return g.contradictsEntry(position{entry.Term, entry.Index}) })) {
		g.addDivergedPeer(from)
	}
	if message.isRaft(raftpb.MsgApp) && message.Term >= g.log.term && !failpoint.IsEnabled("ignore-divergence") && g.isCollidingAppend(message) {
		if message.Index > g.log.commit {
			g.rejectUncommittedEntries(from, message)
			return false
		}
		g.addDivergedPeer(from)
	}
	if g.divergence.peers[from] {
		g.sendPoll(from) // The sender may not know yet.
		return false
	}
	lastIndex := message.Index + uint64(len(message.Entries))
	if !isBelowCommit || lastIndex >= g.log.commit || message.Term < g.getCommitted().term+minTermGap {
		return g.saveReplacedEntries(message)
	}
	// The histories may part between lastIndex and the commit index.
	if message.Term == g.log.term {
		g.handleStorageResponse(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), To: new(from), Term: new(message.Term), Index: new(lastIndex)})
	}
	return false
}

// isExcluded is true on the side of a divergence that has neither a leader nor a majority, or that a rebuild has left out.
func (g *group) isExcluded() bool {
	if g.divergence.isLineageExcluded || g.divergence.absorber != nil || g.isSupersededByRival() {
		return true
	}
	return len(g.divergence.peers) > 0 && g.leader == 0 && (g.store.now < g.supersededUntil ||
		len(g.recovery.evidence.listObservedLogs(g.getFloorQuery(), g.divergence.since)) < len(g.state.Shard.Voters)/2)
}

// listAncestors returns the local replicas of the shards from which this one was split.
func (g *group) listAncestors() (ancestors []*group) {
	for _, origin := range g.state.listOrigins() {
		if ancestor := g.store.groups[origin.ParentId]; ancestor != nil {
			ancestors = append(ancestors, ancestor)
		}
	}
	return ancestors
}

// mayHaveDiverged is also true of a shard that may exist only in an excluded history. Such a replica
// is neither deleted nor sent to another store.
func (g *group) mayHaveDiverged() bool {
	return g.isExcluded() || slices.ContainsFunc(g.listAncestors(), (*group).isExcluded)
}

// areAncestorsCurrent reports whether the splits that created the shard are part of the leaders' history.
// Otherwise a directory without the shard does not prove a merge.
func (g *group) areAncestorsCurrent() bool {
	return !slices.ContainsFunc(g.listAncestors(), func(ancestor *group) bool { return !ancestor.isCurrent() })
}

// isCurrent reports whether the replica has a leader and an entry of that leader's term.
func (g *group) isCurrent() bool { return g.leader != 0 && g.log.getLast().term == g.log.term }

// hasUnreplicatedTermGap reports whether a voter of the leader's shard may still turn out to have diverged.
// After a merge it would have nothing to compare its replica with, and would delete it.
func (g *group) hasUnreplicatedTermGap() bool {
	// A smaller gap only holds the history ID that follows a rebuild.
	gaps := slices.DeleteFunc(slices.Clone(g.state.TermGaps), func(gap *TermGap) bool { return gap.NextTerm < gap.LastTerm+minTermGap })
	return len(gaps) > 0 && g.replicatedIndex <= gaps[len(gaps)-1].LastIndex && !gaps[len(gaps)-1].isFromRebuild()
}

func (g *group) tickDivergence() {
	d := &g.divergence
	d.isLineageExcluded = d.isLineageExcluded && g.leader == 0
	if d.absorber != nil {
		g.noteSuperseded(d.absorber)
	}
	if len(d.peers) > 0 && g.isCurrent() {
		maps.DeleteFunc(d.peers, func(store topology.StoreID, _ bool) bool { return !g.state.isMember(store) })
	} else if len(d.peers) > 0 && g.node != nil {
		g.refreshPolls()
	}
	// The delay outlasts an election on the side that has a majority.
	leaderlessFor := g.store.now.Sub(max(g.election.lastContact, g.store.getRecoveryStart()))
	isDiverged := g.isExcluded() && leaderlessFor > g.getTiming().RecoveryWait
	if isDiverged && !d.isReported {
		committed := g.getCommitted()
		g.logger.Error("the replica has diverged: its committed entries contradict those of other voters, so it keeps its data and takes no part",
			"committed_term", committed.term, "committed_index", committed.index, "stores", slices.Sorted(maps.Keys(d.peers)))
	}
	d.isReported, d.wasReportedBeforeStart = isDiverged, d.wasReportedBeforeStart && !g.isCurrent()
	if g.node != nil && g.log.isDiverged != d.isKnown() {
		g.enqueueRecord(nil, false)
	}
}

// ListDivergedShards returns the sorted IDs of the shards whose local replica holds committed entries
// that contradict those of other voters.
func (s *Store) ListDivergedShards() (shards []topology.ShardID) {
	s.update(func() { shards = s.listDivergedShardsLocked() })
	return shards
}

func (s *Store) listDivergedShardsLocked() (shards []topology.ShardID) {
	for _, g := range s.groups {
		if g.divergence.isReported {
			shards = append(shards, g.id)
		}
	}
	slices.Sort(shards)
	return shards
}

// ListBlockedShards returns the IDs of those of shards that overlap a local replica of another shard which may have
// diverged. The store keeps that replica, so it accepts no snapshot of them.
func (s *Store) ListBlockedShards(shards []*topology.Shard) (blocked []topology.ShardID) {
	var divergedShards []*topology.Shard
	s.update(func() {
		hasExcludedReplica := false
		for _, g := range s.groups {
			hasExcludedReplica = hasExcludedReplica || g.isExcluded()
		}
		for _, g := range s.groups {
			if hasExcludedReplica && g.mayHaveDiverged() {
				divergedShards = append(divergedShards, g.state.Shard)
			}
		}
	})
	for _, shard := range shards {
		if slices.ContainsFunc(divergedShards, func(other *topology.Shard) bool { return other.Id != shard.Id && haveOverlap(shard, other) }) {
			blocked = append(blocked, shard.Id)
		}
	}
	return blocked
}
