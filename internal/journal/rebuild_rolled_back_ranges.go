package journal

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// The saved cluster maps can outlast a rollback of the journals, and then list a split or a merge that no replica has.
// Their generations are higher, so the directory and the routers ignore the shards that own the keys again. Those
// lack the writes since the rollback, so only a forced recovery raises their generations.

// findRolledBackRanges returns directory without such entries, and the shards that they overlap. directory must be
// older than the survey, or a later split would count as lost.
func (c *ClusterReplicaStates) findRolledBackRanges(directory []*topology.Shard) (remaining []*topology.Shard, rolledBack []topology.ShardID) {
	newest := make(map[topology.ShardID]*ShardState)
	for id, replicas := range c.replicas {
		newest[id] = slices.MaxFunc(replicas, func(first, second surveyedReplica) int {
			return cmp.Compare(first.State.Shard.Generation, second.State.Shard.Generation)
		}).State
	}
	for _, entry := range directory {
		var owners []*ShardState
		if newest[entry.Id].GetShard().GetGeneration() < entry.Generation || !bytes.Equal(newest[entry.Id].GetShard().GetEndKey(), entry.EndKey) {
			owners = slices.DeleteFunc(slices.Collect(maps.Values(newest)), func(state *ShardState) bool {
				return !isRangeSuperseded(state.Shard, entry) || !c.isRangeConfirmed(state)
			})
		}
		if len(owners) == 0 {
			remaining = append(remaining, entry)
		}
		for _, owner := range owners {
			rolledBack = append(rolledBack, owner.Shard.Id)
		}
	}
	return remaining, rolledBack
}

// isRangeSuperseded reports whether entry divides the keys of shard differently, and keeps it out of the directory.
func isRangeSuperseded(shard, entry *topology.Shard) bool {
	return entry.Generation >= shard.Generation && (shard.Contains(entry.StartKey) || entry.Contains(shard.StartKey)) &&
		(entry.Id != shard.Id || !bytes.Equal(entry.EndKey, shard.EndKey))
}

// isRangeConfirmed reports whether the replicas that have state are not merely behind: they are a majority, and have
// a leader or were fenced by a rebuild that accepts a loss.
func (c *ClusterReplicaStates) isRangeConfirmed(state *ShardState) bool {
	shard, _ := c.assessShard(state)
	return !state.IsFrozen && (c.hasLeader(state) || shard.isLossAccepted) &&
		state.hasMajority(func(voter topology.StoreID) bool { return slices.Contains(shard.Survivors, voter) })
}
