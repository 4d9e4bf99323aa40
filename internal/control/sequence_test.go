package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

// newClusterAfterSplits has shardCount hot shards with the same voters, which take turns as their leaders.
func newClusterAfterSplits(t *testing.T, nodesPerZone, shardCount int) *plannedCluster {
	cluster := newPlannedCluster(t, nodesPerZone, shardCount)
	voters := slices.Clone(cluster.clusterMap.Shards[0].Voters)
	for index, shard := range cluster.clusterMap.Shards {
		shard.Voters = slices.Clone(voters)
		cluster.leaders[shard.Id], cluster.loads[shard.Id] = topology.GetStoreNode(voters[index%len(voters)]), 5000
	}
	return cluster
}

func TestPartsOfAHotShardSpreadOver120NodesInTwoPlans(t *testing.T) {
	cluster := newClusterAfterSplits(t, 40, 24)
	cluster.converge()
	require.LessOrEqual(t, cluster.roundCount, 2)
	voterCounts, leaderCounts := map[topology.StoreID]int{}, map[topology.NodeID]int{}
	for _, shard := range cluster.clusterMap.Shards {
		leaderCounts[cluster.leaders[shard.Id]]++
		for _, voter := range shard.Voters {
			voterCounts[voter]++
			require.LessOrEqual(t, voterCounts[voter], 3)
		}
	}
	require.Len(t, leaderCounts, 24)
}

func TestLaggingVoterDelaysTheMovesOfAHotShardOnlyIfItsNodeIsUnhealthy(t *testing.T) {
	for name, test := range map[string]struct {
		condition          nodeCondition
		isCold, expectMove bool
	}{
		"overloaded": {condition: nodeCondition{isStable: true}, expectMove: true},
		"cold":       {condition: nodeCondition{isStable: true}, isCold: true},
		"restarted":  {condition: nodeCondition{}},
		"down":       {condition: nodeCondition{downtime: time.Second}},
		"diverged":   {condition: nodeCondition{isStable: true, divergedShards: []topology.ShardID{1, 2, 3, 4}}},
	} {
		cluster := newClusterAfterSplits(t, 12, 4)
		if test.isCold {
			clear(cluster.loads)
		}
		plan := cluster.newPlanner()
		laggingVoter := plan.shards[0].Report.Shard.Voters[8]
		plan.conditions[topology.GetStoreNode(laggingVoter)] = test.condition
		for _, shard := range plan.shards {
			shard.Report.LiveVoters = slices.DeleteFunc(shard.Report.LiveVoters, func(voter topology.StoreID) bool { return voter == laggingVoter })
			require.Len(t, shard.Report.LiveVoters, 8)
		}
		hasMove := false
		for _, actions := range plan.planActions() {
			hasMove = hasMove || slices.ContainsFunc(actions, func(action *ShardAction) bool { return action.ReplacedStore != 0 })
		}
		require.Equal(t, test.expectMove, hasMove, name)
	}
}

func TestLargeShardMovesOneVoterAtATime(t *testing.T) {
	plan := newClusterAfterSplits(t, 12, 4).newPlanner()
	for _, shard := range plan.shards {
		shard.Report.SizeBytes = smallShardBytes + 1
	}
	planned := plan.planActions()
	require.NotEmpty(t, planned)
	for _, actions := range planned {
		require.Empty(t, actions[0].NextActions)
	}
}

func TestTargetsOfASequenceInProgressCountAsLoaded(t *testing.T) {
	cluster := newClusterAfterSplits(t, 40, 4)
	first := cluster.newPlanner()
	first.planActions()
	started := first.sequences[1]
	require.NotNil(t, started)

	second := cluster.newPlanner()
	second.sequences, second.shards[0].Report.IsBusy = first.sequences, true
	planned := second.planActions()
	require.NotEmpty(t, planned)
	require.Same(t, started, second.sequences[1])
	for _, actions := range planned {
		for _, step := range actions[0].listSteps() {
			require.False(t, slices.ContainsFunc(started.listSteps(), func(earlier *ShardAction) bool { return earlier.TargetStore == step.TargetStore }))
		}
	}
}

func TestIntervalEndsEarlyOnlyForASuddenLoad(t *testing.T) {
	const splitLoad = 10_000
	start := time.Unix(1, 0)
	for name, test := range map[string]struct {
		isMeasured  bool
		elapsed     time.Duration
		accessCount uint64
		expected    bool
	}{
		"whole interval":          {true, time.Second, 0, true},
		"twice the split load":    {true, time.Second / 2, splitLoad, true},
		"less than twice":         {true, time.Second / 2, splitLoad - 1, false},
		"too short a sample":      {true, time.Second / 4, 10 * splitLoad, false},
		"first sample, hot shard": {false, time.Second / 2, minHotLoad / 2, true},
		"first sample, cold one":  {false, time.Second / 2, minHotLoad/2 - 1, false},
	} {
		history := shardHistory{isMeasured: test.isMeasured, intervalStart: start}
		require.Equal(t, test.expected, history.hasIntervalEnded(time.Second, splitLoad, test.accessCount, start.Add(test.elapsed)), name)
	}
}
