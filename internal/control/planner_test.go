package control

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tyto-store/tyto/internal/topology"
)

func newRegistration(zone string, number int) *Registration {
	name := fmt.Sprintf("%s%d", zone, number)
	return &Registration{
		Name: name, Zone: zone, Address: name + ":1", Incarnation: 1, StoreNonce: topology.NewStoreNonce(),
		Disks: []*DiskReport{{Label: name + "-disk"}},
	}
}

func newRegistrations(nodesPerZone int, zones ...string) []*Registration {
	var registrations []*Registration
	for _, zone := range zones {
		for number := range nodesPerZone {
			registrations = append(registrations, newRegistration(zone, number+1))
		}
	}
	return registrations
}

// plannedCluster executes the planner's actions instantly.
type plannedCluster struct {
	t          require.TestingT
	clusterMap *topology.Map
	leaders    map[topology.ShardID]topology.NodeID
	downtimes  map[topology.NodeID]time.Duration
	roundCount int
	loads      map[topology.ShardID]float64
}

func newPlannedCluster(t require.TestingT, nodesPerZone, shardCount int) *plannedCluster {
	var splitKeys [][]byte
	for index := range shardCount - 1 {
		splitKeys = append(splitKeys, []byte{byte(index + 1)})
	}
	return newPlannedClusterWithKeys(t, nodesPerZone, splitKeys)
}

func newPlannedClusterWithKeys(t require.TestingT, nodesPerZone int, splitKeys [][]byte) *plannedCluster {
	clusterMap, err := buildInitialMap(newRegistrations(nodesPerZone, "a", "b", "c"), splitKeys)
	require.NoError(t, err)
	cluster := &plannedCluster{t, clusterMap, map[topology.ShardID]topology.NodeID{}, map[topology.NodeID]time.Duration{}, 0, map[topology.ShardID]float64{}}
	for _, shard := range clusterMap.Shards {
		cluster.leaders[shard.Id] = topology.GetStoreNode(shard.Voters[0])
	}
	return cluster
}

func (c *plannedCluster) newPlanner() *planner {
	plan := &planner{snapshot: topology.NewSnapshot(c.clusterMap), voterGracePeriod: time.Minute, conditions: map[topology.NodeID]nodeCondition{}}
	for _, node := range c.clusterMap.Nodes {
		plan.conditions[node.Id] = nodeCondition{downtime: c.downtimes[node.Id], isStable: c.downtimes[node.Id] == 0}
	}
	for _, shard := range c.clusterMap.Shards {
		live := slices.DeleteFunc(slices.Clone(shard.Voters), func(voter topology.StoreID) bool {
			node := plan.snapshot.FindNode(topology.GetStoreNode(voter))
			return c.downtimes[node.GetId()] > 0 || node.GetStoreId() != voter
		})
		plan.shards = append(plan.shards, LedShard{
			Report: &ShardReport{Shard: shard, LiveVoters: live}, Leader: c.leaders[shard.Id], load: c.loads[shard.Id], isHot: c.loads[shard.Id] > 0,
		})
	}
	plan.budget.refill(len(c.clusterMap.Nodes), false)
	return plan
}

// converge executes actions until none is planned, checking I1 after each, and returns their count.
func (c *plannedCluster) converge() int {
	for actionCount := 0; ; {
		require.Less(c.t, actionCount, 2000, "the planner does not converge")
		planned := c.newPlanner().planActions()
		if len(planned) == 0 {
			return actionCount
		}
		c.roundCount++
		for _, actions := range planned {
			for _, action := range actions {
				for _, step := range action.listSteps() {
					actionCount++
					c.executeStep(c.clusterMap.Shards[action.ShardId-1], step)
				}
			}
		}
	}
}

func (c *plannedCluster) executeStep(shard *topology.Shard, step *ShardAction) {
	if step.IsAddition {
		shard.Voters = append(shard.Voters, step.TargetStore)
		return
	}
	if step.ReplacedStore == 0 {
		require.Contains(c.t, shard.Voters, step.TargetStore)
		c.leaders[shard.Id] = topology.GetStoreNode(step.TargetStore)
	} else {
		shard.Voters[slices.Index(shard.Voters, step.ReplacedStore)] = step.TargetStore
	}
	c.requireThreeNodesPerZone(shard)
}

func (c *plannedCluster) requireThreeNodesPerZone(shard *topology.Shard) {
	zoneNodes := map[string]map[topology.NodeID]bool{"a": {}, "b": {}, "c": {}}
	snapshot := topology.NewSnapshot(c.clusterMap)
	for _, voter := range shard.Voters {
		node := snapshot.FindNode(topology.GetStoreNode(voter))
		zoneNodes[node.Zone][node.Id] = true
	}
	for zone, nodes := range zoneNodes {
		require.Len(c.t, nodes, topology.VotersPerZone, "shard %d, zone %s", shard.Id, zone)
	}
}

func (c *plannedCluster) countVoters(name string) int {
	count := 0
	for _, shard := range c.clusterMap.Shards {
		if slices.Contains(shard.Voters, c.clusterMap.FindNodeByName(name).StoreId) {
			count++
		}
	}
	return count
}

func TestPlannerReplacesVotersOfReplacedStore(t *testing.T) {
	cluster := newPlannedCluster(t, 3, 6)
	applyRegistration(cluster.clusterMap, newRegistration("b", 2))
	require.Zero(t, cluster.countVoters("b2"))
	cluster.converge()
	require.Equal(t, 6, cluster.countVoters("b2"))
}

func TestPlannerKeepsVotersOfLostZone(t *testing.T) {
	cluster := newPlannedCluster(t, 4, 8)
	cluster.converge()
	expected := cluster.clusterMap.CloneVT()
	for _, node := range cluster.clusterMap.Nodes {
		if node.Zone == "c" {
			cluster.downtimes[node.Id] = time.Hour
		}
	}
	cluster.converge()
	require.True(t, expected.EqualVT(cluster.clusterMap))
}

func TestPlannerWaitsForGracePeriod(t *testing.T) {
	cluster := newPlannedCluster(t, 4, 8)
	cluster.converge()
	downNode := cluster.clusterMap.FindNodeByName("c4").Id
	cluster.downtimes[downNode] = 30 * time.Second
	cluster.converge()
	require.Equal(t, 6, cluster.countVoters("c4"))
	cluster.downtimes[downNode] = 2 * time.Minute
	cluster.converge()
	require.Zero(t, cluster.countVoters("c4"))
}

func TestPlannerSpreadsLeadersAndVoters(t *testing.T) {
	cluster := newPlannedCluster(t, 3, 18)
	for _, zone := range []string{"a", "b", "c"} {
		for number := 4; number <= 6; number++ {
			applyRegistration(cluster.clusterMap, newRegistration(zone, number))
		}
	}
	cluster.converge()
	leaderCounts := map[topology.NodeID]int{}
	for _, leader := range cluster.leaders {
		leaderCounts[leader]++
	}
	for _, node := range cluster.clusterMap.Nodes {
		require.Equal(t, 9, cluster.countVoters(node.Name), node.Name)
		require.LessOrEqual(t, leaderCounts[node.Id], 2, node.Name)
	}
}

func TestPlannerKeepsZoneLayoutUnderAnyChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := newPlannedCluster(t, rapid.IntRange(3, 5).Draw(t, "nodes per zone"), rapid.IntRange(1, 12).Draw(t, "shards"))
		for range 8 {
			registration := newRegistration(rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "zone"), rapid.IntRange(1, 6).Draw(t, "number"))
			switch node := cluster.clusterMap.FindNodeByName(registration.Name); {
			case node == nil || rapid.Bool().Draw(t, "new store"):
				applyRegistration(cluster.clusterMap, registration)
			case rapid.Bool().Draw(t, "drain"):
				node.Draining = true
			default:
				cluster.downtimes[node.Id] = time.Hour
			}
			cluster.converge()
		}
	})
}

func TestPlannerBalancesLargeClusterInFewRounds(t *testing.T) {
	cluster := newPlannedCluster(t, 3, 40)
	for _, registration := range newRegistrations(40, "a", "b", "c") {
		if cluster.clusterMap.FindNodeByName(registration.Name) == nil {
			applyRegistration(cluster.clusterMap, registration)
		}
	}
	require.Less(t, cluster.converge(), 420, "333 voters and 39 leaders must move")
	require.Less(t, cluster.roundCount, 30)
	for _, node := range cluster.clusterMap.Nodes {
		require.InDelta(t, 3, cluster.countVoters(node.Name), 1, node.Name)
	}
}

func TestPlannerSeparatesHotShardsAmongManyColdOnes(t *testing.T) {
	cluster := newPlannedCluster(t, 3, 45)
	cluster.converge()
	for shard, leader := range cluster.leaders {
		if leader == cluster.leaders[1] {
			cluster.loads[shard] = 5000
		}
	}
	cluster.converge()
	leaders := map[topology.NodeID]bool{}
	for shard := range cluster.loads {
		leaders[cluster.leaders[shard]] = true
	}
	require.Len(t, leaders, 5)
}

func TestPlannerLevelsLeadersAndVotersByLoad(t *testing.T) {
	cluster := newPlannedCluster(t, 3, 30)
	for _, registration := range newRegistrations(12, "a", "b", "c") {
		if cluster.clusterMap.FindNodeByName(registration.Name) == nil {
			applyRegistration(cluster.clusterMap, registration)
		}
	}
	for _, shard := range cluster.clusterMap.Shards {
		cluster.loads[shard.Id] = float64(1000 + 100*shard.Id)
	}
	cluster.converge()
	require.Less(t, cluster.roundCount, 20)
	leaderLoads, voterLoads, totalLoad := map[topology.NodeID]float64{}, map[topology.StoreID]float64{}, 0.0
	for _, shard := range cluster.clusterMap.Shards {
		load := cluster.loads[shard.Id]
		leaderLoads[cluster.leaders[shard.Id]] += load
		totalLoad += load
		for _, voter := range shard.Voters {
			voterLoads[voter] += load
		}
	}
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(leaderLoads))), 1.25*cluster.loads[30], "the hottest shard is a lower bound")
	require.Less(t, slices.Max(slices.Collect(maps.Values(voterLoads))), 1.6*totalLoad*9/36, "1.5 deviations of a random placement")

	for shard := range cluster.loads {
		cluster.loads[shard] *= 0.97 + 0.06*float64(shard%2)
	}
	require.Less(t, cluster.converge(), 6, "noise of 3% must move few shards")
}

func TestLoadEstimateOutlastsALeaderChangeButNotASplit(t *testing.T) {
	var estimates loadEstimates
	updateLoad := func(endKey string, load uint32) float64 {
		shards := []LedShard{{Report: &ShardReport{Shard: &topology.Shard{Id: 2, EndKey: []byte(endKey)}, Load: load}}}
		estimates.updateLoads(shards, nil, minHotLoad)
		return shards[0].load
	}
	require.Zero(t, updateLoad("z", 1))
	require.Equal(t, 8000.0, updateLoad("z", 8000))
	require.Equal(t, 8000.0, updateLoad("z", 0), "a new leader has no measurement")
	for range medianSampleCount {
		require.InDelta(t, 8000, updateLoad("z", 8100), 100)
	}
	require.Greater(t, updateLoad("z", 1), 6000.0, "the clients pause")
	require.Zero(t, updateLoad("z", 1), "the load has gone")
	require.InDelta(t, 8000, updateLoad("z", 8000), 100)
	require.Equal(t, 1000.0, updateLoad("m", 1000))
	require.Greater(t, estimates.clusterLoad, 7000.0, "the other parts have no measurement yet")
}

func TestShardsWithoutALeaderCountTowardsTheVoters(t *testing.T) {
	cluster := newPlannedCluster(t, 4, 8)
	cluster.converge()
	for _, reported := range cluster.clusterMap.Shards {
		plan := &planner{snapshot: topology.NewSnapshot(cluster.clusterMap), conditions: map[topology.NodeID]nodeCondition{}}
		for _, node := range cluster.clusterMap.Nodes {
			plan.conditions[node.Id] = nodeCondition{isStable: true}
		}
		for _, shard := range cluster.clusterMap.Shards {
			if slices.Equal(slices.Sorted(slices.Values(shard.Voters)), slices.Sorted(slices.Values(reported.Voters))) {
				plan.shards = append(plan.shards, LedShard{Report: &ShardReport{Shard: shard, LiveVoters: shard.Voters}, Leader: cluster.leaders[shard.Id]})
			}
		}
		plan.budget.refill(len(cluster.clusterMap.Nodes), false)
		for _, actions := range plan.planActions() {
			require.False(t, slices.ContainsFunc(actions, func(action *ShardAction) bool { return action.ReplacedStore != 0 }))
		}
	}
}

func TestBalancingGivesNoLeadershipToASlowVoter(t *testing.T) {
	clusterMap := newPlannedCluster(t, 3, 4).clusterMap
	voters := clusterMap.Shards[0].Voters
	plan := &planner{snapshot: topology.NewSnapshot(clusterMap), conditions: map[topology.NodeID]nodeCondition{}}
	for _, node := range clusterMap.Nodes {
		plan.conditions[node.Id] = nodeCondition{isStable: true}
	}
	leader := topology.GetStoreNode(voters[0])
	for _, shard := range clusterMap.Shards {
		plan.shards = append(plan.shards, LedShard{Leader: leader, Report: &ShardReport{Shard: shard, LiveVoters: voters, SlowVoters: voters[1:8]}})
	}
	plan.budget.refill(len(clusterMap.Nodes), false)
	actions := plan.planActions()[leader]
	require.NotEmpty(t, actions)
	require.Equal(t, voters[8], actions[0].TargetStore)
}

func TestPlannerReplacesAVoterOfARemovedNode(t *testing.T) {
	cluster := newPlannedCluster(t, 3, 6)
	applyRegistration(cluster.clusterMap, newRegistration("a", 4))
	applyRegistration(cluster.clusterMap, newRegistration("b", 4))
	cluster.clusterMap.Nodes = slices.DeleteFunc(cluster.clusterMap.Nodes, func(node *topology.Node) bool { return node.Name == "b2" })
	cluster.converge()
	require.Equal(t, 6, cluster.countVoters("b4"))
}
