package journal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// LostShardDelay is how long a shard must have been without a leader to count as lost. It exceeds a
	// restart's wait and an election, and every lease.
	LostShardDelay = 5 * time.Second
	// After a rebuild, the stores are surveyed again every resurveyInterval, for at most resurveyTimeout.
	resurveyInterval = 500 * time.Millisecond
	resurveyTimeout  = 4 * LostShardDelay
)

// LostShard is a shard with too few reachable voters to elect a leader.
type LostShard struct {
	Shard *topology.Shard
	// Survivors are the reachable voters, the one with the most current log first. A shard without any
	// cannot be rebuilt.
	Survivors []topology.StoreID
	// LastIndex is the end of the most current log. Later entries are lost.
	LastIndex uint64
	// MayLoseWrites is false if the survivors include a member of every majority.
	MayLoseWrites bool
	// LeaderlessFor is the time since a survivor last heard from a leader or started.
	LeaderlessFor time.Duration
	// NewVoters are the survivors, and further reachable stores up to three in each zone.
	NewVoters []topology.StoreID
	// RebuildLostShards sets IsRebuilt, or Err if the rebuild failed.
	IsRebuilt bool
	Err       error

	newest, next *ShardState
	// maxLeaderlessFor is the maximum over the survivors, where LeaderlessFor is the minimum.
	maxLeaderlessFor time.Duration
}

// surveyedReplica is one store's answer about one shard.
type surveyedReplica struct {
	*ReplicaSurvey
	store topology.StoreID
}

// FindLostShards asks every node of view for its replicas. It needs no leader and changes nothing.
func FindLostShards(ctx context.Context, transport *rpc.Transport, view *topology.View) []LostShard {
	return slices.DeleteFunc(findLeaderlessShards(ctx, transport, view), LostShard.isTooRecent)
}

func (l LostShard) isTooRecent() bool {
	return len(l.Survivors) > 0 && l.LeaderlessFor < LostShardDelay
}

// RebuildLostShards rebuilds the lost shards that mayRebuild accepts, and returns the last outcome for each
// lost shard. A rebuild applies the splits in a survivor's log. Their new shards have the old voters, so it
// continues until no further shard can be rebuilt.
func RebuildLostShards(ctx context.Context, transport *rpc.Transport, view *topology.View, mayRebuild func(LostShard) bool) (outcomes []LostShard) {
	lost := findLeaderlessShards(ctx, transport, view)
	// A shard that is too recent now, and later still is for every survivor, has a leader that this node cannot reach.
	wasTooRecent := make(map[topology.ShardID]bool)
	for _, shard := range lost {
		wasTooRecent[shard.Shard.Id] = shard.isTooRecent()
	}
	for ; ; lost = waitForLostShards(ctx, transport, view) {
		outcomes = slices.DeleteFunc(outcomes, func(outcome LostShard) bool { return !outcome.IsRebuilt })
		hasProgress := false
		for _, shard := range lost {
			isRebuilt := slices.ContainsFunc(outcomes, func(outcome LostShard) bool { return outcome.Shard.Id == shard.Shard.Id })
			if isRebuilt || wasTooRecent[shard.Shard.Id] && shard.isTooRecent() && shard.maxLeaderlessFor < LostShardDelay {
				continue
			}
			if shard.isTooRecent() {
				shard.Err = fmt.Errorf("the shard has been without a leader for %v, which is less than %v", shard.LeaderlessFor, LostShardDelay)
			} else if mayRebuild(shard) {
				shard.Err = shard.Rebuild(ctx, transport, view)
				shard.IsRebuilt = shard.Err == nil
			}
			outcomes, hasProgress = append(outcomes, shard), hasProgress || shard.IsRebuilt
		}
		if !hasProgress {
			return outcomes
		}
	}
}

// waitForLostShards returns findLeaderlessShards once none of them is too recent, or after resurveyTimeout. If
// there are any, it waits at least LostShardDelay, in which a survivor that missed a split receives the new shard.
func waitForLostShards(ctx context.Context, transport *rpc.Transport, view *topology.View) []LostShard {
	for start := time.Now(); ; {
		shards, elapsed := findLeaderlessShards(ctx, transport, view), time.Since(start)
		isSettled := len(shards) == 0 || elapsed >= LostShardDelay && !slices.ContainsFunc(shards, LostShard.isTooRecent)
		if isSettled || elapsed >= resurveyTimeout || !clock.Sleep(ctx, resurveyInterval) {
			return shards
		}
	}
}

// findLeaderlessShards returns the shards without a leader that have too few reachable voters to elect one.
func findLeaderlessShards(ctx context.Context, transport *rpc.Transport, view *topology.View) []LostShard {
	stores, replicas := surveyStores(ctx, transport, view)
	clusterMap := view.Snapshot()
	newest := make(map[topology.ShardID]*ShardState)
	for _, shard := range clusterMap.Shards {
		newest[shard.Id] = &ShardState{Shard: shard}
	}
	for id, surveys := range replicas {
		for _, survey := range surveys {
			if survey.State.Shard.Generation >= newest[id].GetShard().GetGeneration() {
				newest[id] = survey.State
			}
		}
	}
	states := slices.SortedFunc(maps.Values(newest), func(first, second *ShardState) int {
		return bytes.Compare(first.Shard.StartKey, second.Shard.StartKey)
	})
	states = slices.DeleteFunc(slices.Clone(states), func(state *ShardState) bool {
		return slices.ContainsFunc(states, func(other *ShardState) bool { return isMergedInto(state.Shard, other.Shard) })
	})
	var lost []LostShard
	for index, state := range states {
		shard, isLost := assessShard(state, replicas[state.Shard.Id])
		// A frozen shard needs no majority to be absorbed, but still bounds its left neighbor.
		if !isLost || state.IsFrozen {
			continue
		}
		if shard.newest = state; index+1 < len(states) {
			shard.next = states[index+1]
		}
		if len(shard.Survivors) > 0 {
			shard.NewVoters = chooseVoters(clusterMap, slices.Concat(shard.Survivors, stores))
		}
		lost = append(lost, shard)
	}
	return lost
}

func surveyStores(ctx context.Context, transport *rpc.Transport, view *topology.View) ([]topology.StoreID, map[topology.ShardID][]surveyedReplica) {
	var stores []topology.StoreID
	replicas := make(map[topology.ShardID][]surveyedReplica)
	for _, response := range SurveyNodes(ctx, transport, view, view.Snapshot().Nodes) {
		// A node that does not answer is no survivor. A node can answer twice, if it now has the former address of another.
		if response == nil || slices.Contains(stores, response.Store) {
			continue
		}
		stores = append(stores, response.Store)
		for _, survey := range response.Replicas {
			id := survey.State.Shard.Id
			replicas[id] = append(replicas[id], surveyedReplica{survey, response.Store})
		}
	}
	return stores, replicas
}

func assessShard(state *ShardState, surveys []surveyedReplica) (shard LostShard, isLost bool) {
	shard.Shard = state.Shard
	surveys = slices.DeleteFunc(surveys, func(survey surveyedReplica) bool { return !state.isVoter(survey.store) })
	slices.SortStableFunc(surveys, func(first, second surveyedReplica) int {
		return comparePositions(position{second.LastTerm, second.LastIndex}, position{first.LastTerm, first.LastIndex})
	})
	for index, survey := range surveys {
		leaderlessFor := time.Duration(survey.LeaderlessNanoseconds)
		if leaderlessFor == 0 {
			return shard, false
		}
		if index == 0 {
			shard.LastIndex = survey.LastIndex
		}
		shard.Survivors = append(shard.Survivors, survey.store)
		shard.LeaderlessFor = min(cmp.Or(shard.LeaderlessFor, leaderlessFor), leaderlessFor)
		shard.maxLeaderlessFor = max(shard.maxLeaderlessFor, leaderlessFor)
	}
	for _, voters := range [][]topology.StoreID{state.Shard.Voters, state.OutgoingVoters} {
		count := len(slices.DeleteFunc(slices.Clone(voters), func(voter topology.StoreID) bool { return !slices.Contains(shard.Survivors, voter) }))
		// A bare majority is lost too, once one of it has restarted (I3). So is an only voter, which has none to poll.
		isLost = isLost || count < len(voters) && count <= len(voters)/2+1 || len(state.Shard.Voters) == 1
		shard.MayLoseWrites = shard.MayLoseWrites || 2*count < len(voters)
	}
	return shard, isLost
}

// chooseVoters returns the first candidates that I1 admits.
func chooseVoters(clusterMap *topology.Snapshot, candidates []topology.StoreID) (voters []topology.StoreID) {
	zoneCounts := make(map[string]int)
	for _, candidate := range candidates {
		zone := clusterMap.FindNode(topology.GetStoreNode(candidate)).GetZone()
		if zoneCounts[zone] < topology.VotersPerZone && !slices.Contains(voters, candidate) {
			zoneCounts[zone]++
			voters = append(voters, candidate)
		}
	}
	return voters
}

// Rebuild replaces the shard's membership with NewVoters and its contents with those of the first
// survivor. It is safe only if the other voters are gone for good: a majority of them that still runs,
// cut off from the survivors, would go on serving its own contents.
func (l LostShard) Rebuild(ctx context.Context, transport *rpc.Transport, view *topology.View) error {
	if len(l.Survivors) == 0 {
		return errors.New("journal: no replica of the shard is reachable")
	}
	request := &RebuildRequest{ToStore: l.Survivors[0], ShardId: l.Shard.Id, Voters: l.NewVoters, Newest: l.newest, Next: l.next}
	address := view.GetAddress(topology.GetStoreNode(request.ToStore))
	if _, err := rebuildMethod.Call(ctx, transport, address, request); err != nil {
		return fmt.Errorf("rebuild shard %d: %w", l.Shard.Id, err)
	}
	return nil
}
