package journal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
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

// LostShard is a shard with too few reachable voters, or too few restored ones, to elect a leader, or with a rolled-back range.
type LostShard struct {
	Shard *topology.Shard
	// Survivors are the stores of listSurvivors, the one with the most current log first. A shard without any
	// cannot be rebuilt.
	Survivors []topology.StoreID
	// LastIndex is the end of the most current log. Later entries are lost.
	LastIndex uint64
	// AbsentVoters are the other voters, for which the shard waits.
	AbsentVoters []topology.StoreID
	// SupersededStores hold replicas of the shard's keys that the last rebuild of the survivors has superseded.
	SupersededStores []topology.StoreID
	// UnrestoredSurvivors have no proof that their disks hold everything that they have acknowledged (I3).
	UnrestoredSurvivors []topology.StoreID
	// RolledBackSurvivors are those of them whose markers show that they have lost something.
	RolledBackSurvivors []topology.StoreID
	// HasMajority is true if the other survivors are a majority, and a majority of the new voters of each interrupted
	// rebuild is reachable. A rebuild then loses a write only if one of UnrestoredSurvivors has lost it.
	HasMajority bool
	// MayLoseWrites is false if HasMajority is true, and a majority of the voters is restored or none is absent.
	MayLoseWrites bool
	// IsRangeRolledBack is true if the cluster map lists a split or a merge that the shard has lost. It implies MayLoseWrites.
	IsRangeRolledBack bool
	// OverlappingShard, if not 0, was rebuilt after this shard had absorbed it, and owns those keys. It implies IsRangeRolledBack.
	OverlappingShard topology.ShardID
	// IsInterrupted is true if an earlier rebuild has fenced a store, and no reachable store has its result.
	IsInterrupted bool
	// LeaderlessFor is the time since a survivor last heard from a leader or started.
	LeaderlessFor time.Duration
	// NewVoters are the survivors, and further reachable stores up to three in each zone.
	NewVoters []topology.StoreID
	// RebuildLostShards sets IsRebuilt, or Err if the rebuild failed.
	IsRebuilt bool
	Err       error

	newest, next *ShardState
	// rangeConflict, if not nil, forbids the rebuild.
	rangeConflict error
	// isLossAccepted is true if an interrupted rebuild was started although it might lose writes.
	isLossAccepted bool
	// maxLeaderlessFor is the maximum over the survivors, where LeaderlessFor is the minimum.
	maxLeaderlessFor time.Duration
	// lastRebuildNumber is the highest number that a reachable store has seen.
	lastRebuildNumber uint64
	// storesToFence is sorted. outdatedStores are those of them whose build has no fences.
	storesToFence, outdatedStores []topology.StoreID
}

// FindLostShards asks every node of view for its replicas. It needs no leader and changes nothing.
func FindLostShards(ctx context.Context, transport *rpc.Transport, view *topology.View) []LostShard {
	return slices.DeleteFunc(findLeaderlessShards(ctx, transport, view), LostShard.isTooRecent)
}

func (l LostShard) isTooRecent() bool {
	return len(l.Survivors) > 0 && l.LeaderlessFor < LostShardDelay && !l.IsInterrupted && !l.IsRangeRolledBack
}

// isResumable reports whether an interrupted rebuild may be repeated without an operator.
func (l LostShard) isResumable() bool { return !l.MayLoseWrites || l.HasMajority && l.isLossAccepted }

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

// findLeaderlessShards returns the shards without a leader that have too few reachable or restored voters
// to elect one, and those with an interrupted rebuild or a rolled-back range.
func findLeaderlessShards(ctx context.Context, transport *rpc.Transport, view *topology.View) []LostShard {
	snapshot := view.Snapshot()
	responses := SurveyNodes(ctx, transport, view, snapshot.Nodes)
	survey := newClusterSurvey(responses, view.Snapshot().Shards)
	directory, lostRanges := survey.findRolledBackRanges(snapshot.Shards)
	if len(lostRanges) > 0 {
		survey = newClusterSurvey(responses, directory)
	}
	rangeConflict := survey.checkDivergedRanges(snapshot.HasBuildVersion(3))
	var lost []LostShard
	for index, state := range survey.states {
		shard, isLost := survey.assessShard(state)
		if entries, isFound := lostRanges[state.Shard.Id]; isFound {
			shard.markRangeRolledBack(entries)
			isLost = true
		} else if survey.isOverlappedByRebuild(index, snapshot) {
			shard.markRangeRolledBack(lostRange{maxGeneration: state.Shard.Generation})
			shard.OverlappingShard, isLost = survey.states[index+1].Shard.Id, true
		}
		// A frozen shard needs no majority to be absorbed, but still bounds its left neighbor.
		if !isLost || state.IsFrozen && !state.isTentative() {
			continue
		}
		candidates := survey.stores
		// The fenced voters already keep the shard from serving, so it must not wait for an upgrade.
		if shard.IsInterrupted && len(shard.outdatedStores) > 0 && !failpoint.IsEnabled("resumption-waits-for-upgrade") {
			fenceable := survey.omitOutdatedStores(state.Shard.Id)
			if reduced, _ := fenceable.assessShard(state); reduced.isResumable() {
				shard, candidates = reduced, fenceable.stores
			}
		}
		if index+1 < len(survey.states) {
			shard.next, shard.rangeConflict = survey.states[index+1], survey.checkTruncation(index)
		}
		// Object rows refer to the extent rows of other shards, so no shard may change its history unless all can.
		if !shard.HasMajority && rangeConflict != nil {
			shard.rangeConflict = rangeConflict
		}
		// A superseded replica refuses the result of the rebuild, so its store could not vote.
		shard.SupersededStores = survey.listSupersededStores(state.Shard)
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(store topology.StoreID) bool { return slices.Contains(shard.SupersededStores, store) })
		if len(shard.Survivors) > 0 {
			shard.NewVoters = chooseVoters(view.Snapshot(), survey.omitDivergedStores(slices.Concat(shard.Survivors, candidates), state.Shard))
		}
		lost = append(lost, shard)
	}
	return lost
}

func (c *ClusterSurvey) assessShard(state *ShardState) (shard LostShard, isLost bool) {
	var finishedNumber uint64 // state lacks it if it is from the directory.
	for _, survey := range c.replicas[state.Shard.Id] {
		finishedNumber = max(finishedNumber, survey.State.getRebuildNumber())
	}
	shard = LostShard{Shard: state.Shard, newest: state, lastRebuildNumber: finishedNumber}
	surveys := c.listSurvivors(state)
	slices.SortStableFunc(surveys, func(first, second surveyedReplica) int {
		return comparePositions(position{second.LastTerm, second.LastIndex}, position{first.LastTerm, first.LastIndex})
	})
	for index, survey := range surveys {
		leaderlessFor := time.Duration(survey.LeaderlessNanoseconds)
		if index == 0 {
			shard.LastIndex, shard.LeaderlessFor = survey.LastIndex, leaderlessFor
		}
		shard.Survivors = append(shard.Survivors, survey.store)
		if survey.IsRolledBack {
			shard.RolledBackSurvivors = append(shard.RolledBackSurvivors, survey.store)
		}
		if !survey.IsRestored {
			shard.UnrestoredSurvivors = append(shard.UnrestoredSurvivors, survey.store)
		}
		shard.LeaderlessFor = min(shard.LeaderlessFor, leaderlessFor)
		shard.maxLeaderlessFor = max(shard.maxLeaderlessFor, leaderlessFor)
		// Rounding leaves at least half a step between this term and that of the next rebuild.
		shard.lastRebuildNumber = max(shard.lastRebuildNumber, (survey.Term+rebuildTermStep/2)/rebuildTermStep)
	}
	for _, voters := range [][]topology.StoreID{state.Shard.Voters, state.OutgoingVoters} {
		count := len(intersectStores(voters, shard.Survivors))
		// A bare majority is lost too, once one of it has rebooted (I3). So is an only voter, which has none to poll.
		isLost = isLost || count < len(voters) && count <= len(voters)/2+1 || len(state.Shard.Voters) == 1
	}
	isSurvivor := func(voter topology.StoreID) bool { return slices.Contains(shard.Survivors, voter) }
	shard.AbsentVoters = slices.DeleteFunc(state.listVoters(), isSurvivor)
	shard.HasMajority = state.hasMajority(func(voter topology.StoreID) bool {
		return isSurvivor(voter) && !slices.Contains(shard.RolledBackSurvivors, voter)
	})
	isRestored := state.hasMajority(func(voter topology.StoreID) bool {
		return isSurvivor(voter) && (!slices.Contains(shard.UnrestoredSurvivors, voter) || failpoint.IsEnabled("rebuild-trusts-unrestored-survivors"))
	})
	shard.storesToFence = slices.Clone(shard.Survivors)
	for _, fence := range c.fences[state.Shard.Id] {
		if fence.Number <= finishedNumber {
			continue
		}
		// The unreachable voters of that rebuild may have received its result, and may serve it.
		reachable := intersectStores(fence.Voters, c.stores)
		shard.HasMajority = shard.HasMajority && (2*len(reachable) > len(fence.Voters) || failpoint.IsEnabled("ignore-interrupted-rebuild"))
		shard.isLossAccepted = shard.isLossAccepted || fence.IsLossAccepted
		shard.storesToFence = append(shard.storesToFence, reachable...)
		shard.IsInterrupted, shard.lastRebuildNumber = true, max(shard.lastRebuildNumber, fence.Number)
	}
	slices.Sort(shard.storesToFence)
	shard.storesToFence = slices.Compact(shard.storesToFence)
	shard.outdatedStores = intersectStores(shard.storesToFence, c.outdatedStores)
	shard.MayLoseWrites = !shard.HasMajority || !isRestored && (len(shard.AbsentVoters) > 0 || state.mayCommitInOneZone())
	return shard, shard.IsInterrupted || (isLost || !isRestored) && !c.hasLeader(state)
}

// listSurvivors returns the reachable voters, or the diverged replicas if there are none. The other history may
// have replaced such a replica, which is still a voter in its own.
func (c *ClusterSurvey) listSurvivors(state *ShardState) []surveyedReplica {
	replicas := slices.Clone(c.replicas[state.Shard.Id])
	hasVoter := slices.ContainsFunc(replicas, func(survey surveyedReplica) bool { return state.isVoter(survey.store) })
	return slices.DeleteFunc(replicas, func(survey surveyedReplica) bool {
		return !state.isVoter(survey.store) && (hasVoter || !survey.IsDiverged)
	})
}

func intersectStores(first, second []topology.StoreID) []topology.StoreID {
	return slices.DeleteFunc(slices.Clone(first), func(store topology.StoreID) bool { return !slices.Contains(second, store) })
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

// HasVoter also counts the outgoing voters of a joint configuration.
func (l LostShard) HasVoter(store topology.StoreID) bool { return l.newest.isVoter(store) }
