package journal

import (
	"cmp"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// LostShardDelay is how long a shard must have been without a leader to count as lost. It exceeds a
// restart's wait and an election, and every lease.
const LostShardDelay = 5 * time.Second

// LostShard is a shard with too few reachable voters, or too few restored ones, to elect a leader, or with a rolled-back range.
type LostShard struct {
	// Shard has ID 0 if it is a range without survivors at which no shard of the directory starts.
	Shard *topology.Shard
	// Survivors are the stores of listSurvivors, the one with the most current log first. A shard without any
	// can only be replaced with an empty one.
	Survivors []topology.StoreID
	// LastIndex is the end of the most current log. Later entries are lost.
	LastIndex uint64
	// AbsentVoters are the other voters, and the former voters that may support another history. The shard waits for them.
	AbsentVoters []topology.StoreID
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
	// IsSuperseded is true if a survivor is stopped by another rebuild of a release up to 0.3. It implies MayLoseWrites.
	IsSuperseded bool
	// IsInterrupted is true if an earlier rebuild has fenced a store, and no reachable store has its result.
	IsInterrupted bool
	// LeaderlessFor is the time since a survivor last heard from a leader or started.
	LeaderlessFor time.Duration
	// NewVoters are the survivors, and further reachable stores up to three in each zone.
	NewVoters []topology.StoreID
	// RecoveryPlan.Execute sets IsRebuilt, or Err if the rebuild failed.
	IsRebuilt bool
	Err       error

	// newest has the newest known membership.
	newest *ShardState
	// planned is the state that the origin's log gives, with a generation of at least that of every directory entry
	// in its range. next is the planned state that follows it in key order, or nil.
	planned, next *ShardState
	// forced is nil unless the plan is for a forced recovery, and refusal is the reason why that may not proceed.
	forced  *ForcedRecovery
	refusal error
	// isLossAccepted is true if an interrupted rebuild was started although it might lose writes.
	isLossAccepted bool
	// maxLeaderlessFor is the maximum over the survivors, where LeaderlessFor is the minimum.
	maxLeaderlessFor time.Duration
	// lastRebuildNumber is the highest number that a reachable store has seen.
	lastRebuildNumber uint64
	// storesToFence is sorted.
	storesToFence []topology.StoreID
}

// NeedsExclusion reports whether an absent store may hold acknowledged writes that the rebuild lacks, even if no disk
// of a survivor has lost anything. Only a forced recovery rebuilds such a shard.
func (l LostShard) NeedsExclusion() bool {
	return !l.HasMajority || l.IsRangeRolledBack || l.IsSuperseded
}

func (l LostShard) isTooRecent() bool {
	return len(l.Survivors) > 0 && l.LeaderlessFor < LostShardDelay && !l.IsInterrupted && !l.IsRangeRolledBack
}

// isResumable reports whether an interrupted rebuild may be repeated without an operator.
func (l LostShard) isResumable() bool {
	return !l.MayLoseWrites || !l.NeedsExclusion() && l.isLossAccepted
}

func (c *ClusterReplicaStates) assessShard(state *ShardState) (shard LostShard, isLost bool) {
	var finishedNumber uint64 // state lacks it if it is from the directory.
	for _, survey := range c.replicas[state.Shard.Id] {
		finishedNumber = max(finishedNumber, survey.State.getRebuildNumber())
	}
	shard = LostShard{Shard: state.Shard, newest: state, lastRebuildNumber: finishedNumber}
	surveys := c.listSurvivors(state)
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
		shard.IsSuperseded = shard.IsSuperseded || survey.IsSuperseded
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
	awaitedStores := slices.Concat(state.listVoters(), listCommonRivals(surveys))
	shard.AbsentVoters = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(awaitedStores))), isSurvivor)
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
	shard.MayLoseWrites = shard.NeedsExclusion() || !isRestored && (len(shard.AbsentVoters) > 0 || state.mayCommitInOneZone())
	return shard, shard.IsInterrupted || (isLost || !isRestored || shard.IsSuperseded) && !c.hasLeader(state)
}

// listCommonRivals returns the stores that keep each of survivors from recovering.
func listCommonRivals(survivors []surveyedReplica) (stores []topology.StoreID) {
	for index, survivor := range survivors {
		if index == 0 {
			stores = survivor.PossibleRivals
		}
		stores = intersectStores(stores, survivor.PossibleRivals)
	}
	return stores
}

// listSurvivors returns the reachable voters, the one with the most current log first. If they are no majority, it
// returns every replica: a learner can be ahead of them, and a diverged replica is a voter in its own history.
func (c *ClusterReplicaStates) listSurvivors(state *ShardState) []surveyedReplica {
	replicas := slices.Clone(c.replicas[state.Shard.Id])
	hasMajority := state.hasMajority(func(voter topology.StoreID) bool {
		return slices.ContainsFunc(replicas, func(replica surveyedReplica) bool { return replica.store == voter })
	})
	if hasMajority {
		replicas = slices.DeleteFunc(replicas, func(replica surveyedReplica) bool { return !state.isVoter(replica.store) })
	}
	slices.SortStableFunc(replicas, func(first, second surveyedReplica) int {
		return cmp.Or(comparePositions(position{second.LastTerm, second.LastIndex}, position{first.LastTerm, first.LastIndex}),
			cmp.Compare(second.State.AppliedIndex, first.State.AppliedIndex))
	})
	return replicas
}

// omitDivergedStores removes the stores with a replica that would refuse the result of a rebuild from origin.
// Without a leader the replicas of both histories can count as diverged, and then only their term gaps differ.
func (c *ClusterReplicaStates) omitDivergedStores(stores []topology.StoreID, origin surveyedReplica) []topology.StoreID {
	return slices.DeleteFunc(stores, func(store topology.StoreID) bool {
		isOverlapping := func(replica surveyedReplica) bool {
			return replica.store == store && haveOverlap(replica.State.Shard, origin.State.Shard)
		}
		return store != origin.store && (slices.ContainsFunc(c.superseded, isOverlapping) || slices.ContainsFunc(c.diverged, func(replica surveyedReplica) bool {
			isOtherShard := replica.State.Shard.Id != origin.State.Shard.Id
			return isOverlapping(replica) && (isOtherShard && !origin.IsDiverged || haveConflictingHistories(origin.State, replica.State))
		}))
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
