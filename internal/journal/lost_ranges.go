package journal

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// The saved cluster maps can outlast a rollback of the journals, and then list a split or a merge that no replica has.
// Their generations are higher, so the directory and the routers ignore the shards that own the keys again. Those
// lack the writes since the rollback, so only a rebuild that accepts the loss raises their generations.

// lostRange summarizes the lost entries that overlap one shard.
type lostRange struct {
	maxGeneration uint64
	// ownEntry is the one with the shard's ID, or nil.
	ownEntry *topology.Shard
}

// findRolledBackRanges returns directory without such entries, and what they claim of each shard
// that they overlap. directory must be older than the survey, or a later split would count as lost.
func (c *ClusterSurvey) findRolledBackRanges(directory []*topology.Shard) (remaining []*topology.Shard, lostRanges map[topology.ShardID]lostRange) {
	lostRanges = make(map[topology.ShardID]lostRange)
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
			lost := lostRanges[owner.Shard.Id]
			if lost.maxGeneration = max(lost.maxGeneration, entry.Generation); entry.Id == owner.Shard.Id {
				lost.ownEntry = entry
			}
			lostRanges[owner.Shard.Id] = lost
		}
	}
	return remaining, lostRanges
}

// isRangeSuperseded reports whether entry divides the keys of shard differently, and keeps it out of the directory.
func isRangeSuperseded(shard, entry *topology.Shard) bool {
	return entry.Generation >= shard.Generation && (shard.Contains(entry.StartKey) || entry.Contains(shard.StartKey)) &&
		(entry.Id != shard.Id || !bytes.Equal(entry.EndKey, shard.EndKey))
}

// isRangeConfirmed reports whether the replicas that have state are not merely behind: they are a majority, and have
// a leader or were fenced by a rebuild that accepts a loss.
func (c *ClusterSurvey) isRangeConfirmed(state *ShardState) bool {
	shard, _ := c.assessShard(state)
	return !state.IsFrozen && (c.hasLeader(state) || shard.isLossAccepted) &&
		state.hasMajority(func(voter topology.StoreID) bool { return slices.Contains(shard.Survivors, voter) })
}

// markRangeRolledBack makes the rebuild exceed the generations of lost. As after a missed merge, correctRange
// also gives the shard the merged keys that no other shard owns.
func (l *LostShard) markRangeRolledBack(lost lostRange) {
	l.IsRangeRolledBack, l.MayLoseWrites, l.newest = true, true, l.newest.CloneVT()
	if l.newest.Shard.Generation = lost.maxGeneration; lost.ownEntry != nil {
		l.newest.Shard.EndKey, l.newest.EndBoundary = lost.ownEntry.EndKey, 0
	}
}

// isOverlappedByRebuild reports whether c.states[index] has absorbed the next shard, which a rebuild without that
// merge has put into the directory. directory must be older than the survey, as in findRolledBackRanges.
func (c *ClusterSurvey) isOverlappedByRebuild(index int, directory *topology.Snapshot) bool {
	if index+1 == len(c.states) {
		return false
	}
	state, next := c.states[index], c.states[index+1]
	entry := directory.FindShard(next.Shard.StartKey)
	return state.Shard.Contains(next.Shard.StartKey) && next.getRebuildNumber() > 0 && !next.IsFrozen && c.hasLeader(next) &&
		entry.GetId() == next.Shard.Id && entry.Generation > state.Shard.Generation && c.isRangeConfirmed(state)
}

// checkTruncation returns an error unless later shards own all keys that c.states[index] loses if it ends at the next
// one, which must exist. If no rebuild has raised the generation of that one, it is from a split that c.states[index]
// has missed, and so all those keys have other shards, even if the survey lacks them.
func (c *ClusterSurvey) checkTruncation(index int) error {
	shard, covering := c.states[index].Shard, c.states[index+1].Shard
	if covering.Generation < RebuildGenerationStep {
		return nil
	}
	// The later states overlap each other if they have missed splits.
	for _, later := range c.states[index+2:] {
		if endsBefore(covering, later.Shard) {
			covering = later.Shard
		}
	}
	if endsBefore(covering, shard) {
		return fmt.Errorf("journal: only shard %d has the keys from %x, which a rebuild would delete", shard.Id, covering.EndKey)
	}
	return nil
}

// ListOverlappedShards returns the shards for which isOverlappedByRebuild is true.
func (c *ClusterSurvey) ListOverlappedShards(directory *topology.Snapshot) (shards []topology.ShardID) {
	for index, state := range c.states {
		if c.isOverlappedByRebuild(index, directory) {
			shards = append(shards, state.Shard.Id)
		}
	}
	return shards
}
