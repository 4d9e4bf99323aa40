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
	// superseded are the replicas that a later rebuild has stopped. replicas and states omit them.
	superseded []surveyedReplica
	// diverged are the replicas that report a divergence. They are also in replicas or superseded.
	diverged []surveyedReplica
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
			c.replicas[survey.State.Shard.Id] = append(c.replicas[survey.State.Shard.Id], surveyedReplica{survey, response.Store})
			if survey.IsDiverged {
				c.diverged = append(c.diverged, surveyedReplica{survey, response.Store})
			}
		}
	}
	c.separateSupersededReplicas()
	newest := make(map[topology.ShardID]*ShardState)
	for _, shard := range directory {
		if !c.isSupersededEntry(shard) {
			newest[shard.Id] = &ShardState{Shard: shard}
		}
	}
	for id, replicas := range c.replicas {
		for _, replica := range replicas {
			if replica.State.Shard.Generation >= newest[id].GetShard().GetGeneration() {
				newest[id] = replica.State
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

// separateSupersededReplicas moves replicas to c.superseded, since their generations may exceed those of the later rebuild.
func (c *ClusterSurvey) separateSupersededReplicas() {
	// The replicas of a shard usually have the same rebuild, so one for each limits the quadratic search.
	var rebuilt []*ShardState
	for id, replicas := range c.replicas {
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
			isSuperseded := slices.ContainsFunc(rebuilt, func(state *ShardState) bool { return state.supersedes(replica.State) })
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

// isSupersededEntry reports whether a directory entry describes the history of a superseded replica.
func (c *ClusterSurvey) isSupersededEntry(entry *topology.Shard) bool {
	return slices.ContainsFunc(c.superseded, func(replica surveyedReplica) bool {
		return replica.State.Shard.Id == entry.Id && replica.State.Shard.Generation >= entry.Generation && slices.Contains(entry.Voters, replica.store)
	})
}

// listSupersededStores returns the sorted stores with a superseded replica in the range of shard.
func (c *ClusterSurvey) listSupersededStores(shard *topology.Shard) (stores []topology.StoreID) {
	for _, replica := range c.superseded {
		if haveOverlap(replica.State.Shard, shard) {
			stores = append(stores, replica.store)
		}
	}
	slices.Sort(stores)
	return slices.Compact(stores)
}

// omitDivergedStores removes the stores whose diverged replicas would refuse the result of a rebuild of shard from
// stores[0], a survivor. Without a majority both histories can count as diverged, and then only their term gaps differ.
func (c *ClusterSurvey) omitDivergedStores(stores []topology.StoreID, shard *topology.Shard) []topology.StoreID {
	replicas := c.replicas[shard.Id]
	origin := replicas[slices.IndexFunc(replicas, func(replica surveyedReplica) bool { return replica.store == stores[0] })]
	return slices.DeleteFunc(stores, func(store topology.StoreID) bool {
		return store != origin.store && slices.ContainsFunc(c.diverged, func(replica surveyedReplica) bool {
			return replica.store == store && haveOverlap(replica.State.Shard, shard) &&
				(!origin.IsDiverged || origin.State.excludesLineage(replica.State) || replica.State.excludesLineage(origin.State))
		})
	})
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
		hasSupersededLeader := len(leaders) > 0 && slices.ContainsFunc(c.superseded, func(replica surveyedReplica) bool {
			return replica.LeaderlessNanoseconds == 0 && haveOverlap(replica.State.Shard, leaders[0].State.Shard)
		})
		if hasSupersededLeader || slices.ContainsFunc(leaders, func(leader surveyedReplica) bool {
			return !leader.State.isMember(leaders[0].store) || !leaders[0].State.isMember(leader.store)
		}) {
			forked = append(forked, shard)
		}
	}
	return forked
}

// checkDivergedRanges returns an error if only diverged replicas of a shard are reachable, and the newest states divide
// its keys differently. correctRange would treat that as a missed split or merge, and delete keys of the diverged history.
//
// Protocol version 2 neither stores a divergence nor reports it in a survey. So unless isUpgraded, any replica may have
// diverged from a state that only the directory has.
func (c *ClusterSurvey) checkDivergedRanges(isUpgraded bool) error {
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
		if !isUpgraded && slices.ContainsFunc(c.states, func(state *ShardState) bool { return state.AppliedIndex == 0 && hasConflictingRange(state) }) {
			return fmt.Errorf("journal: shard %d and the cluster map have different key ranges, and until the upgrade is complete "+
				"its replicas may have diverged, so a rebuild could delete keys: start the other nodes", id)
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
