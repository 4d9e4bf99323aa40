package journal

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// ClusterSurvey is what the reachable stores know of all shards. Unlike the cluster map, it is current,
// needs no controller, and includes the outgoing voters of joint configurations.
type ClusterSurvey struct {
	// stores have answered. outdatedStores are those of them whose build has no fences.
	stores, outdatedStores []topology.StoreID
	replicas               map[topology.ShardID][]surveyedReplica
	fences                 map[topology.ShardID][]*RebuildFence
	// states holds the newest known state of each shard, in key order.
	states []*ShardState
}

// surveyedReplica is one store's answer about one shard.
type surveyedReplica struct {
	*ReplicaSurvey
	store topology.StoreID
}

// SurveyCluster asks every node of view for its replicas.
func SurveyCluster(ctx context.Context, transport *rpc.Transport, view *topology.View) *ClusterSurvey {
	responses := SurveyNodes(ctx, transport, view, view.Snapshot().Nodes)
	return newClusterSurvey(responses, view.Snapshot().Shards)
}

func newClusterSurvey(responses []*SurveyResponse, directory []*topology.Shard) *ClusterSurvey {
	c := &ClusterSurvey{replicas: make(map[topology.ShardID][]surveyedReplica), fences: make(map[topology.ShardID][]*RebuildFence)}
	newest := make(map[topology.ShardID]*ShardState)
	for _, shard := range directory {
		newest[shard.Id] = &ShardState{Shard: shard}
	}
	for _, response := range responses {
		// A node can answer twice, if it now has the former address of another.
		if response == nil || slices.Contains(c.stores, response.Store) {
			continue
		}
		if c.stores = append(c.stores, response.Store); !response.SupportsFences {
			c.outdatedStores = append(c.outdatedStores, response.Store)
		}
		for _, fence := range response.Fences {
			c.fences[fence.ShardId] = append(c.fences[fence.ShardId], fence)
		}
		for _, survey := range response.Replicas {
			shard := survey.State.Shard
			c.replicas[shard.Id] = append(c.replicas[shard.Id], surveyedReplica{survey, response.Store})
			if shard.Generation >= newest[shard.Id].GetShard().GetGeneration() {
				newest[shard.Id] = survey.State
			}
		}
	}
	states := slices.SortedFunc(maps.Values(newest), func(first, second *ShardState) int {
		return bytes.Compare(first.Shard.StartKey, second.Shard.StartKey)
	})
	c.states = slices.DeleteFunc(slices.Clone(states), func(state *ShardState) bool {
		return slices.ContainsFunc(states, func(other *ShardState) bool { return isMergedInto(state.Shard, other.Shard) })
	})
	return c
}

// omitOutdatedStores returns a survey of shard in which the stores that cannot be fenced are unreachable.
func (c *ClusterSurvey) omitOutdatedStores(shard topology.ShardID) *ClusterSurvey {
	isOutdated := func(store topology.StoreID) bool { return slices.Contains(c.outdatedStores, store) }
	replicas := slices.DeleteFunc(slices.Clone(c.replicas[shard]), func(replica surveyedReplica) bool { return isOutdated(replica.store) })
	return &ClusterSurvey{
		stores: slices.DeleteFunc(slices.Clone(c.stores), isOutdated), replicas: map[topology.ShardID][]surveyedReplica{shard: replicas}, fences: c.fences,
	}
}

func (c *ClusterSurvey) hasLeader(state *ShardState) bool {
	return slices.ContainsFunc(c.replicas[state.Shard.Id], func(survey surveyedReplica) bool {
		return survey.LeaderlessNanoseconds == 0 && state.isVoter(survey.store)
	})
}

// ListForkedShards returns the shards that two groups serve, one of which excludes the leader of the
// other. Only a rebuild from a minority causes that.
func (c *ClusterSurvey) ListForkedShards() (forked []topology.ShardID) {
	for _, shard := range slices.Sorted(maps.Keys(c.replicas)) {
		leaders := slices.DeleteFunc(slices.Clone(c.replicas[shard]), func(survey surveyedReplica) bool { return survey.LeaderlessNanoseconds != 0 })
		if slices.ContainsFunc(leaders, func(leader surveyedReplica) bool {
			return !leader.State.isMember(leaders[0].store) || !leaders[0].State.isMember(leader.store)
		}) {
			forked = append(forked, shard)
		}
	}
	return forked
}

// checkDivergedRanges returns an error if only diverged replicas of a shard are reachable, and the newest states divide
// its keys differently. correctRange would treat that as a missed split or merge, and delete keys of the diverged history.
func (c *ClusterSurvey) checkDivergedRanges() error {
	replicas := slices.Concat(slices.Collect(maps.Values(c.replicas))...)
	for _, id := range slices.Sorted(maps.Keys(c.replicas)) {
		shard := slices.MaxFunc(c.replicas[id], func(first, second surveyedReplica) int {
			return cmp.Compare(first.State.Shard.Generation, second.State.Shard.Generation)
		}).State.Shard
		hasServingHistory := func(replica surveyedReplica) bool {
			return !replica.IsDiverged && replica.State.Shard.Contains(shard.StartKey)
		}
		hasConflictingRange := func(state *ShardState) bool {
			if state.Shard.Id == id {
				return !bytes.Equal(state.Shard.EndKey, shard.EndKey)
			}
			return state.Shard.Contains(shard.StartKey) || shard.Contains(state.Shard.StartKey)
		}
		// The first condition avoids the two linear searches for a shard that has not diverged.
		if !slices.ContainsFunc(c.replicas[id], hasServingHistory) && !slices.ContainsFunc(replicas, hasServingHistory) &&
			slices.ContainsFunc(c.states, hasConflictingRange) {
			return fmt.Errorf("journal: the two histories of diverged shard %d have different key ranges, so a rebuild would delete keys: "+
				"start the other nodes and keep the serving history", id)
		}
	}
	return nil
}

// hasUnknownShard reports whether some key belongs to no shard of the survey.
func (c *ClusterSurvey) hasUnknownShard() bool {
	var end []byte
	for _, state := range c.states {
		if !bytes.Equal(state.Shard.StartKey, end) {
			return true
		}
		end = state.Shard.EndKey
	}
	return len(end) > 0
}

// CanReplaceVoters reports whether every shard with a voter on node has a leader.
func (c *ClusterSurvey) CanReplaceVoters(node topology.NodeID) bool {
	isOnNode := func(store topology.StoreID) bool { return topology.GetStoreNode(store) == node }
	return !c.hasUnknownShard() && !slices.ContainsFunc(c.states, func(state *ShardState) bool {
		return !c.hasLeader(state) && slices.ContainsFunc(slices.Concat(state.Shard.Voters, state.OutgoingVoters), isOnNode)
	})
}

// IsStoreReplaced reports whether every key belongs to a shard that has a leader and of which store is no member.
func (c *ClusterSurvey) IsStoreReplaced(store topology.StoreID) bool {
	return !c.hasUnknownShard() && !slices.ContainsFunc(c.states, func(state *ShardState) bool {
		return !c.hasLeader(state) || state.isMember(store)
	})
}
