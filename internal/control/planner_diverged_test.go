package control

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestPlannerAddsNoVoterOnANodeThatHasDivergedInTheShard(t *testing.T) {
	snapshot := topology.NewSnapshot(newPlannedCluster(t, 3, 2).clusterMap)
	diverged, leader := snapshot.Nodes[0], snapshot.Nodes[8]
	plan := &planner{snapshot: snapshot, conditions: map[topology.NodeID]nodeCondition{diverged.Id: {divergedShards: []topology.ShardID{1}}}}
	for _, listed := range snapshot.Shards {
		shard := listed.CloneVT()
		shard.Voters = slices.DeleteFunc(shard.Voters, func(voter topology.StoreID) bool {
			return snapshot.FindNode(topology.GetStoreNode(voter)).Zone != leader.Zone
		})
		shard.Learners = []topology.StoreID{diverged.StoreId}
		plan.shards = append(plan.shards, LedShard{Report: &ShardReport{Shard: shard}, Leader: leader.Id})
	}
	actions := plan.planActions()[leader.Id]
	require.Len(t, actions, 2)
	slices.SortFunc(actions, func(left, right *ShardAction) int { return cmp.Compare(left.ShardId, right.ShardId) })
	require.NotEqual(t, diverged.StoreId, actions[0].TargetStore)
	require.Equal(t, diverged.StoreId, actions[1].TargetStore)
}
