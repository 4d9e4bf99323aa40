package journal

import (
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// Generations order the owners of a key only within one history. So term gaps follow the keys through
// splits and merges, and two different shards can be compared before one replaces the other.
// See journal/decisions/divergence.md.

// inheritTermGaps adds the gaps of source, from which s takes keys.
func (s *ShardState) inheritTermGaps(source *ShardState) {
	gaps := slices.Clone(s.InheritedTermGaps)
	for _, gap := range slices.Concat(source.InheritedTermGaps, source.TermGaps) {
		if gap = gap.CloneVT(); gap.ShardId == 0 {
			gap.ShardId = source.Shard.Id
		}
		if gap.ShardId != s.Shard.Id && !slices.ContainsFunc(gaps, gap.EqualVT) {
			gaps = append(gaps, gap)
		}
	}
	s.InheritedTermGaps = gaps
}

// listTermGaps returns a copy of the gaps that s knows in the log of shard.
func (s *ShardState) listTermGaps(shard topology.ShardID) []*TermGap {
	if shard == s.Shard.Id {
		return slices.Clone(s.TermGaps)
	}
	return slices.DeleteFunc(slices.Clone(s.InheritedTermGaps), func(gap *TermGap) bool { return gap.ShardId != shard })
}

// excludesLineage reports whether the history of s lacks the last applied entry of other, or a split from which other descends.
func (s *ShardState) excludesLineage(other *ShardState) bool {
	if failpoint.IsEnabled("ignore-lineage") {
		return false
	}
	if gaps := s.listTermGaps(other.Shard.Id); isInTermGap(other.getApplied(), gaps) || haveConflictingGaps(gaps, other.TermGaps) {
		return true
	}
	return slices.ContainsFunc(other.listOrigins(), func(origin *SplitOrigin) bool {
		// A rebuild keeps the shards of the splits that its origin has missed.
		gaps := slices.DeleteFunc(s.listTermGaps(origin.ParentId), (*TermGap).isFromRebuild)
		return isInTermGap(position{origin.Term, origin.Index}, gaps) || haveConflictingGaps(gaps, other.listTermGaps(origin.ParentId))
	})
}

// lacksTermGapOf reports whether other has a gap that s would know if it descended from other,
// or from a later rebuild that has replaced a tentative other.
func (s *ShardState) lacksTermGapOf(other *ShardState) bool {
	if len(other.TermGaps) == 0 || failpoint.IsEnabled("ignore-lineage") {
		return false
	}
	last := other.TermGaps[len(other.TermGaps)-1]
	return !slices.ContainsFunc(s.listTermGaps(other.Shard.Id), func(gap *TermGap) bool {
		return gap.NextTerm == last.NextTerm && gap.HistoryId == last.HistoryId ||
			other.isTentative() && gap.isFromRebuild() && gap.NextTerm > last.NextTerm
	})
}

// getCommittedState returns a copy of the applied state, positioned at the last committed entry.
func (g *group) getCommittedState() *ShardState {
	state, committed := g.state.CloneVT(), g.getCommitted()
	state.AppliedTerm, state.AppliedIndex = committed.term, committed.index
	return state
}

// compareLineage records and returns whether the state of an overlapping shard belongs to this replica's history.
func (g *group) compareLineage(other *ShardState) bool {
	if other.excludesLineage(g.getCommittedState()) {
		g.divergence.isLineageExcluded = true
		return false
	}
	return !g.state.excludesLineage(other)
}

// acceptMerge reports whether the replica may be deleted for merged, which has absorbed its shard. If the shard has
// continued in a history that lost the merge, the replica stops serving, keeps its data and counts as diverged.
func (g *group) acceptMerge(merged *ShardState) bool {
	if g.state.IsFrozen || g.state.isTentative() || !merged.lacksTermGapOf(g.state) || failpoint.IsEnabled("delete-revived-shard") {
		return true
	}
	g.divergence.absorber = merged.Shard
	g.noteSuperseded(merged.Shard)
	return false
}
