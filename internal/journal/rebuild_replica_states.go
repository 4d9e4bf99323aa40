package journal

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// ClusterReplicaStates is what the reachable stores know of all shards. Unlike the cluster map, it is current,
// needs no controller, and includes the outgoing voters of joint configurations.
type ClusterReplicaStates struct {
	// stores have answered.
	stores []topology.StoreID
	// mergeTombstones has the stores that have seen each shard merged.
	mergeTombstones map[topology.ShardID][]topology.StoreID
	replicas        map[topology.ShardID][]surveyedReplica
	fences          map[topology.ShardID][]*RebuildFence
	// superseded are the replicas that a later rebuild or a rival has stopped. replicas and states omit them.
	superseded []surveyedReplica
	// diverged are the replicas that report a divergence. They are also in replicas or superseded.
	diverged []surveyedReplica
	// newest holds the state with the highest generation of each shard. One from the directory has only a descriptor.
	newest map[topology.ShardID]*ShardState
	// states are those of them that no other has absorbed, in key order.
	states []*ShardState
}

// surveyedReplica is one store's answer about one shard.
type surveyedReplica struct {
	*ReplicaSurvey
	store topology.StoreID
}

// SurveyCluster asks every node of view for its replicas.
func SurveyCluster(ctx context.Context, transport *rpc.Transport, view *topology.View) *ClusterReplicaStates {
	responses := SurveyNodes(ctx, transport, view, view.Snapshot().Nodes)
	return newClusterReplicaStates(responses, view.Snapshot().Shards)
}

func newClusterReplicaStates(responses []*SurveyResponse, directory []*topology.Shard) *ClusterReplicaStates {
	c := &ClusterReplicaStates{
		replicas: make(map[topology.ShardID][]surveyedReplica), fences: make(map[topology.ShardID][]*RebuildFence),
		mergeTombstones: make(map[topology.ShardID][]topology.StoreID), newest: make(map[topology.ShardID]*ShardState),
	}
	for _, response := range responses {
		// A node can answer twice, if it now has the former address of another.
		if response == nil || slices.Contains(c.stores, response.Store) {
			continue
		}
		c.stores = append(c.stores, response.Store)
		for _, shard := range response.MergedShards {
			c.mergeTombstones[shard] = append(c.mergeTombstones[shard], response.Store)
		}
		for _, fence := range response.Fences {
			c.fences[fence.ShardId] = append(c.fences[fence.ShardId], fence)
		}
		for _, survey := range response.Replicas {
			c.replicas[survey.State.Shard.Id] = append(c.replicas[survey.State.Shard.Id], surveyedReplica{survey, response.Store})
			if survey.IsDiverged {
				c.diverged = append(c.diverged, surveyedReplica{survey, response.Store})
			}
		}
	}
	c.separateSupersededReplicas()
	for _, shard := range directory {
		if !c.isSupersededEntry(shard) {
			c.newest[shard.Id] = &ShardState{Shard: shard}
		}
	}
	for id, replicas := range c.replicas {
		for _, replica := range replicas {
			if replica.State.Shard.Generation >= c.newest[id].GetShard().GetGeneration() {
				c.newest[id] = replica.State
			}
		}
	}
	states := slices.SortedFunc(maps.Values(c.newest), func(first, second *ShardState) int {
		return bytes.Compare(first.Shard.StartKey, second.Shard.StartKey)
	})
	c.states = slices.DeleteFunc(slices.Clone(states), func(state *ShardState) bool {
		return slices.ContainsFunc(states, func(other *ShardState) bool { return isMergedInto(state.Shard, other.Shard) })
	})
	return c
}

// separateSupersededReplicas moves replicas to c.superseded, since their generations may exceed those of the serving history.
func (c *ClusterReplicaStates) separateSupersededReplicas() {
	// The replicas of a shard usually have the same rebuild, so one for each limits the quadratic search.
	var rebuilt, served []*ShardState
	for id, replicas := range c.replicas {
		for _, replica := range replicas {
			if replica.LeaderlessNanoseconds == 0 {
				served = append(served, replica.State)
			}
		}
		committed := slices.DeleteFunc(slices.Clone(replicas), func(replica surveyedReplica) bool {
			return replica.State.isTentative() || !replica.State.descendsFromRebuild()
		})
		if len(committed) > 0 {
			rebuilt = append(rebuilt, slices.MaxFunc(committed, func(first, second surveyedReplica) int {
				return cmp.Or(compareRebuilds(first.State, second.State, id), cmp.Compare(first.State.AppliedIndex, second.State.AppliedIndex))
			}).State)
		}
	}
	for id, replicas := range c.replicas {
		c.replicas[id] = slices.DeleteFunc(replicas, func(replica surveyedReplica) bool {
			isSuperseded := slices.ContainsFunc(rebuilt, func(state *ShardState) bool { return state.supersedes(replica.State) }) ||
				len(replica.PossibleRivals) > 0 && slices.ContainsFunc(served, replica.isHidingOtherHistory)
			if isSuperseded {
				c.superseded = append(c.superseded, replica)
			}
			return isSuperseded
		})
		if len(c.replicas[id]) == 0 {
			delete(c.replicas, id)
		}
	}
}

// isHidingOtherHistory reports whether the replica's descriptor would replace that of served, which contradicts it.
func (r surveyedReplica) isHidingOtherHistory(served *ShardState) bool {
	shard := r.State.Shard
	return shard.Generation >= served.Shard.Generation && haveConflictingHistories(served, r.State) && !shard.EqualVT(served.Shard)
}

// isSupersededEntry reports whether a directory entry describes the history of a superseded replica.
func (c *ClusterReplicaStates) isSupersededEntry(entry *topology.Shard) bool {
	return slices.ContainsFunc(c.superseded, func(replica surveyedReplica) bool {
		return replica.State.Shard.Id == entry.Id && replica.State.Shard.Generation >= entry.Generation && slices.Contains(entry.Voters, replica.store)
	})
}

func (c *ClusterReplicaStates) hasLeader(state *ShardState) bool {
	return slices.ContainsFunc(c.replicas[state.Shard.Id], func(survey surveyedReplica) bool {
		return survey.LeaderlessNanoseconds == 0 && state.isVoter(survey.store)
	})
}

// ListForkedShards returns the shards whose keys two groups serve. Only a rebuild from a minority by a release
// up to 0.3 causes that.
func (c *ClusterReplicaStates) ListForkedShards() (forked []topology.ShardID) {
	for _, shard := range slices.Sorted(maps.Keys(c.replicas)) {
		leaders := slices.DeleteFunc(slices.Clone(c.replicas[shard]), func(survey surveyedReplica) bool { return survey.LeaderlessNanoseconds != 0 })
		hasSupersededLeader := len(leaders) > 0 && slices.ContainsFunc(c.superseded, func(replica surveyedReplica) bool {
			return replica.LeaderlessNanoseconds == 0 && haveOverlap(replica.State.Shard, leaders[0].State.Shard)
		})
		hasOverlap := len(leaders) > 0 && slices.ContainsFunc(c.states, func(other *ShardState) bool {
			return overlapsRebuiltShard(leaders[0].State.Shard, other.Shard) && c.hasLeader(other)
		})
		if hasSupersededLeader || hasOverlap || slices.ContainsFunc(leaders, func(leader surveyedReplica) bool {
			return !leader.State.isMember(leaders[0].store) || !leaders[0].State.isMember(leader.store)
		}) {
			forked = append(forked, shard)
		}
	}
	return forked
}

// hasUnknownShard reports whether some key belongs to no shard of the survey.
func (c *ClusterReplicaStates) hasUnknownShard() bool {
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
func (c *ClusterReplicaStates) CanReplaceVoters(node topology.NodeID) bool {
	isOnNode := func(store topology.StoreID) bool { return topology.GetStoreNode(store) == node }
	return !c.hasUnknownShard() && !slices.ContainsFunc(c.states, func(state *ShardState) bool {
		return !c.hasLeader(state) && slices.ContainsFunc(slices.Concat(state.Shard.Voters, state.OutgoingVoters), isOnNode)
	})
}

// IsStoreReplaced reports whether every key belongs to a shard that has a leader and of which store is no member.
func (c *ClusterReplicaStates) IsStoreReplaced(store topology.StoreID) bool {
	return !c.hasUnknownShard() && !slices.ContainsFunc(c.states, func(state *ShardState) bool {
		return !c.hasLeader(state) || state.isMember(store)
	})
}
