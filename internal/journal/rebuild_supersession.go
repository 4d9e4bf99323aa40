package journal

import (
	"cmp"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// Releases up to 0.3 rebuilt a shard from a minority without excluding the other stores, so their disks can hold a fork.
// A rebuild knows nothing of the splits and merges of the history that it supersedes, so two shards with different
// IDs can claim one key, and their generations do not order them. The rebuilds in their term gaps do.
// See journal/bugs/split-of-superseded-rebuild-serves.md.

// rebuildIdentity is the number of a rebuild and the history ID of its first entry. Each is 0 if it is absent.
type rebuildIdentity struct{ number, historyID uint64 }

// findLastRebuild returns the last rebuild of shard from which s descends.
func (s *ShardState) findLastRebuild(shard topology.ShardID) (last rebuildIdentity) {
	gaps := s.listTermGaps(shard)
	if shard == s.Shard.Id {
		last.number = s.getRebuildNumber()
	} else {
		for _, gap := range gaps {
			if gap.isFromRebuild() {
				last.number = max(last.number, gap.NextTerm/rebuildTermStep)
			}
		}
	}
	last.historyID = findRebuildID(gaps, last.number)
	return last
}

// findRebuildID returns the history ID of the first entry after the rebuild with number, or 0.
func findRebuildID(gaps []*TermGap, number uint64) (historyID uint64) {
	for _, gap := range gaps {
		if gap.LastIndex == getRebuildStart(number).index {
			historyID = gap.HistoryId
		}
	}
	return historyID
}

// compareRebuilds orders the last rebuilds of shard in two states by number, and then by history ID. Any order is safe,
// since all replicas use the same one. The wall time in an ID only makes it prefer the operator's later rebuild.
func compareRebuilds(first, second *ShardState, shard topology.ShardID) int {
	left, right := first.findLastRebuild(shard), second.findLastRebuild(shard)
	return cmp.Or(cmp.Compare(left.number, right.number), cmp.Compare(left.historyID, right.historyID))
}

// descendsFromRebuild reports whether the shard, or one from which it has taken keys, was rebuilt.
func (s *ShardState) descendsFromRebuild() bool {
	return s.getRebuildNumber() > 0 || slices.ContainsFunc(s.InheritedTermGaps, (*TermGap).isFromRebuild)
}

// overlapsWithLaterRebuild reports whether s overlaps other, and descends from a later rebuild of another history.
func (s *ShardState) overlapsWithLaterRebuild(other *ShardState) bool {
	return s.descendsFromRebuild() && haveOverlap(s.Shard, other.Shard) && (s.excludesByRebuild(other) || s.excludesOwnMerge(other))
}

// excludesOwnMerge reports whether other, which must overlap s, has its keys from a merge of s that a later rebuild
// lacks. A shard that a common ancestor has split off later than s starts to the left of s, until s is absorbed.
// An outdated replica of s has no later rebuild than other, which inherits its gaps.
func (s *ShardState) excludesOwnMerge(other *ShardState) bool {
	isSplitEarlier := slices.ContainsFunc(s.listOrigins(), func(own *SplitOrigin) bool {
		return slices.ContainsFunc(other.listOrigins(), func(origin *SplitOrigin) bool {
			return origin.ParentId == own.ParentId && origin.Index > own.Index
		})
	})
	return isSplitEarlier && s.findLatestRebuildID() > other.findLatestRebuildID() && !other.excludesByRebuild(s) && !other.excludesLineage(s)
}

// findLatestRebuildID returns the highest history ID of a rebuild of any shard in the lineage of s, or 0.
func (s *ShardState) findLatestRebuildID() (historyID uint64) {
	for _, gap := range slices.Concat(s.TermGaps, s.InheritedTermGaps) {
		if gap.LastIndex == getRebuildStart(gap.LastIndex/rebuildIndexStep).index {
			historyID = max(historyID, gap.HistoryId)
		}
	}
	return historyID
}

// excludesByRebuild reports whether s descends from a later rebuild that lacks an entry on which other depends: its
// last applied one, a split in its ancestry, or one that follows an inherited gap.
func (s *ShardState) excludesByRebuild(other *ShardState) bool {
	isExcluded := func(shard topology.ShardID, entry position) bool {
		gaps := s.listTermGaps(shard)
		return compareRebuilds(s, other, shard) > 0 && (isInTermGap(entry, gaps) || haveConflictingGaps(gaps, other.listTermGaps(shard)))
	}
	return isExcluded(other.Shard.Id, other.getApplied()) ||
		slices.ContainsFunc(other.listOrigins(), func(origin *SplitOrigin) bool {
			return isExcluded(origin.ParentId, position{origin.Term, origin.Index})
		}) ||
		slices.ContainsFunc(other.InheritedTermGaps, func(gap *TermGap) bool {
			return !gap.isFromRebuild() && isExcluded(gap.ShardId, gap.getNextEntry())
		})
}

// supersedes reports whether other must stop serving because of s. A tentative s may still be replaced, and a frozen
// one may be an outdated replica of a shard that other has absorbed.
func (s *ShardState) supersedes(other *ShardState) bool {
	return !s.isTentative() && (!s.IsFrozen || s.Shard.Id == other.Shard.Id) && s.overlapsWithLaterRebuild(other)
}

// compareOverlappingShards applies the state in a poll or a report to the local replicas. It returns true if
// one of another shard conflicts with it, so that the sender must continue to poll.
func (s *Store) compareOverlappingShards(from topology.StoreID, message *Message) (hasConflict bool) {
	reported := message.State
	if reported.GetShard() == nil {
		return false
	}
	for _, g := range s.listOverlappingGroups(reported.Shard) {
		g.compareIndependentRebuilds(from, message)
		if g.state.supersedes(reported) {
			g.supersededGeneration = max(g.supersededGeneration, reported.Shard.Generation)
		}
		if g.id == reported.Shard.Id || !reported.overlapsWithLaterRebuild(g.state) && !g.state.overlapsWithLaterRebuild(reported) {
			continue
		}
		if hasConflict = true; !slices.Contains(g.formerVoters, from) {
			g.formerVoters = append(g.formerVoters, from)
		}
		if reported.supersedes(g.state) && !g.state.IsFrozen {
			// Otherwise the rebuild may have kept the shard, and this replica may only have missed its merge.
			if reported.excludesLineage(g.state) || reported.excludesOwnMerge(g.state) || g.mayHaveDiverged() {
				g.divergence.isLineageExcluded = true
			}
			g.noteSuperseded(reported.Shard)
		}
	}
	return hasConflict
}

// listOverlappingGroups avoids the linear search if the local replica of shard covers its range.
func (s *Store) listOverlappingGroups(shard *topology.Shard) (groups []*group) {
	if g := s.groups[shard.Id]; g != nil && !endsBefore(g.state.Shard, shard) {
		return []*group{g}
	}
	for _, g := range s.groups {
		if haveOverlap(shard, g.state.Shard) {
			groups = append(groups, g)
		}
	}
	return groups
}

// supersedesIndependentRebuild reports whether s supersedes other, and lacks a rebuild from which other descends.
func (s *ShardState) supersedesIndependentRebuild(other *ShardState) bool {
	return other.descendsFromRebuild() && !other.isTentative() && !other.IsFrozen && s.supersedes(other) &&
		s.excludesByRebuild(other) && !s.listRebuilds().Includes(*other.listRebuilds())
}

// compareIndependentRebuilds applies the state in message, which overlaps the replica's range.
func (g *group) compareIndependentRebuilds(from topology.StoreID, message *Message) {
	if g.leadership != nil && g.state.supersedesIndependentRebuild(message.State) {
		g.store.send(from, &Message{ShardId: g.id, Kind: Kind_KIND_SUPERSEDED, State: g.state})
	}
	if message.Kind == Kind_KIND_SUPERSEDED && message.State.supersedesIndependentRebuild(g.state) {
		g.supersededRebuildsHash = g.state.listRebuilds().Hash()
		g.enforceSupersession()
	}
}

// isDurablySuperseded is false once a rebuild or a snapshot has replaced the superseded history.
func (g *group) isDurablySuperseded() bool {
	return g.supersededRebuildsHash != 0 && !g.state.isTentative() && g.state.listRebuilds().Hash() == g.supersededRebuildsHash
}

func (g *group) enforceSupersession() {
	if g.isDurablySuperseded() {
		g.noteSuperseded(&topology.Shard{})
	}
	if g.node != nil && g.log.supersededRebuildsHash != g.supersededRebuildsHash {
		g.enqueueRecord(nil, false)
	}
}
