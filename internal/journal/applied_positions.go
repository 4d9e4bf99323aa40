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

// ListDivergedShards returns the sorted shards whose entry in positions is in a term gap of a leader's history.
// isComplete is true if every key belongs to a shard that has a leader.
func (c *ClusterSurvey) ListDivergedShards(positions AppliedPositions) (shards []topology.ShardID, isComplete bool) {
	for _, replicas := range c.replicas {
		for _, replica := range replicas {
			for id, applied := range positions {
				if replica.LeaderlessNanoseconds == 0 && isInTermGap(position{applied.Term, applied.Index}, replica.State.listTermGaps(id)) {
					shards = append(shards, id)
				}
			}
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards), !c.hasUnknownShard() && !slices.ContainsFunc(c.states, func(state *ShardState) bool { return !c.hasLeader(state) })
}
