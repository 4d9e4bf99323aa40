package journal

import (
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// AppliedPosition identifies the last entry that a replica has applied.
type AppliedPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// AppliedPositions lets a node compare a store that it cannot open with the serving history.
type AppliedPositions map[topology.ShardID]AppliedPosition

// GetAppliedPositions also works after the store has failed.
func (s *Store) GetAppliedPositions() AppliedPositions {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	positions := make(AppliedPositions)
	for id, g := range s.groups {
		positions[id] = AppliedPosition{g.state.AppliedTerm, g.state.AppliedIndex}
	}
	return positions
}

// Lineages holds a state of each replica from after its last term gap, split or merge. A position alone does not show
// a divergence that such a gap follows. The states are immutable.
type Lineages map[topology.ShardID]*ShardState

// GetLineages reuses each state of previous that is still current, so the result rarely changes.
// It also works after the store has failed.
func (s *Store) GetLineages(previous Lineages) Lineages {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lineages := make(Lineages)
	for id, g := range s.groups {
		state := previous[id]
		if state == nil || state.Shard.Generation != g.state.Shard.Generation || state.IsFrozen != g.state.IsFrozen ||
			!slices.EqualFunc(state.TermGaps, g.state.TermGaps, (*TermGap).EqualVT) {
			state = g.state.CloneVT()
		}
		lineages[id] = state
	}
	return lineages
}

// excludesSavedState applies the checks of an open replica to saved. s must belong to the serving history.
func (s *ShardState) excludesSavedState(saved *ShardState) bool {
	if !haveOverlap(s.Shard, saved.Shard) {
		return false
	}
	if s.excludesLineage(saved) {
		return true
	}
	if s.isTentative() || saved.isTentative() {
		return false
	}
	if s.Shard.Id == saved.Shard.Id {
		replica := &group{state: saved, log: &shardLog{}}
		replica.log.alignWithState(saved.getApplied())
		return replica.contradictsState(s)
	}
	return !saved.IsFrozen && (s.supersedes(saved) && s.excludesOwnMerge(saved) || isMergedInto(saved.Shard, s.Shard) && s.lacksTermGapOf(saved))
}

// ListDivergedShards returns the sorted shards whose entry in positions or lineages is not part of a leader's history.
// The two are judged separately, so either may be older. isComplete is true if every key belongs to a shard that has a leader.
func (c *ClusterReplicaStates) ListDivergedShards(positions AppliedPositions, lineages Lineages) (shards []topology.ShardID, isComplete bool) {
	for _, replicas := range c.replicas {
		for _, replica := range replicas {
			if replica.LeaderlessNanoseconds != 0 {
				continue
			}
			for id, applied := range positions {
				if isInTermGap(position{applied.Term, applied.Index}, replica.State.listTermGaps(id)) {
					shards = append(shards, id)
				}
			}
			for id, saved := range lineages {
				if replica.State.excludesSavedState(saved) {
					shards = append(shards, id)
				}
			}
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards), !c.hasUnknownShard() && !slices.ContainsFunc(c.states, func(state *ShardState) bool { return !c.hasLeader(state) })
}
