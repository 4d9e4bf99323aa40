package control

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	plansPerMinute = int(time.Minute / settleTime)
	// firstObjectShard follows the root shard and the two shards of the extent table.
	firstObjectShard topology.ShardID = 4
)

// closedLoop feeds a controller's observations with the heartbeats of a model, which executes each action at once.
type closedLoop struct {
	*plannedCluster
	config       Config
	observed     *observations
	now          clock.Instant
	random       *rand.Rand
	backoffs     map[topology.NodeID]*leaderBackoff
	stolenShares map[topology.NodeID]float64
	// stolenNoise is the most that a node adds to its stolen share by chance.
	stolenNoise float64
	// maxSnapshotCount is the most voters that one plan has moved to one node.
	maxSnapshotCount int
}

// runClosedLoop calls test for clusters of 60 and 120 nodes that are at rest, with three shards for each node.
func runClosedLoop(t *testing.T, test func(t *testing.T, loop *closedLoop)) {
	t.Parallel()
	for _, nodeCount := range []int{60, 120} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			splitKeys := keys.GetInitialSplits()[:firstObjectShard-1]
			for index := len(splitKeys) + 1; index < 3*nodeCount; index++ {
				splitKeys = append(splitKeys, keys.EncodeObject(1, fmt.Sprintf("%04d", index)))
			}
			loop := &closedLoop{
				plannedCluster: newPlannedClusterWithKeys(t, nodeCount/topology.ZoneCount, splitKeys),
				config:         Config{VoterGracePeriod: time.Minute, SplitLoad: 2000},
				now:            clock.Instant(time.Hour), random: rand.New(rand.NewPCG(1, uint64(nodeCount))),
				backoffs: map[topology.NodeID]*leaderBackoff{},
			}
			for _, node := range loop.clusterMap.Nodes {
				loop.backoffs[node.Id] = &leaderBackoff{}
			}
			loop.replaceController()
			loop.requireRest(t, 30)
			test(t, loop)
			require.Equal(t, topology.GetStoreNode(loop.clusterMap.InitialShards[0].Voters[0]), loop.leaders[topology.RootShardID])
		})
	}
}

func (l *closedLoop) replaceController() {
	l.observed = newObservations(1, topology.NewView(1, l.clusterMap), l.now)
}

// sampleLoad returns the report of a shard that receives listings at random times, which is the noisiest load.
func (l *closedLoop) sampleLoad(shard topology.ShardID) uint32 {
	history := shardHistory{load: max(0, l.loads[shard]+l.random.NormFloat64()*math.Sqrt(scanLoad*l.loads[shard]))}
	return history.getReportedLoad()
}

// runPlans returns the number of leader and voter moves.
func (l *closedLoop) runPlans(planCount int) (moveCount int) {
	for range planCount {
		l.now = l.now.Add(settleTime)
		reports := map[topology.NodeID][]*ShardReport{}
		for _, shard := range l.clusterMap.Shards {
			report := &ShardReport{Shard: shard, Term: 1, LiveVoters: shard.Voters, Load: l.sampleLoad(shard.Id)}
			reports[l.leaders[shard.Id]] = append(reports[l.leaders[shard.Id]], report)
		}
		for _, node := range l.clusterMap.Nodes {
			heartbeat := &HeartbeatRequest{Registration: &Registration{Incarnation: 1}, Shards: reports[node.Id]}
			heartbeat.StolenCpuShare = float32(l.stolenShares[node.Id] + l.stolenNoise*math.Pow(l.random.Float64(), 8))
			l.backoffs[node.Id].describeTo(heartbeat, l.now)
			if l.downtimes[node.Id] == 0 {
				l.observed.recordHeartbeat(node.Id, heartbeat, l.now)
			}
		}
		snapshot, snapshotCounts := topology.NewSnapshot(l.clusterMap), map[topology.StoreID]int{}
		l.observed.refreshLiveness(snapshot, l.now)
		l.observed.planActions(snapshot, l.now, &l.config)
		for _, actions := range l.observed.actions {
			for _, action := range actions {
				for _, step := range action.listSteps() {
					moveCount++
					l.executeStep(l.clusterMap.Shards[action.ShardId-1], step)
					if step.ReplacedStore != 0 {
						snapshotCounts[step.TargetStore]++
						l.maxSnapshotCount = max(l.maxSnapshotCount, snapshotCounts[step.TargetStore])
					}
				}
			}
		}
	}
	return moveCount
}

// requireRest returns the number of moves in planCount plans, and requires that a minute without one follows.
func (l *closedLoop) requireRest(t *testing.T, planCount int) (moveCount int) {
	t.Helper()
	moveCount = l.runPlans(planCount)
	t.Logf("%d moves in %d plans", moveCount, planCount)
	require.Zero(t, l.runPlans(plansPerMinute), "moves after the first %d plans", planCount)
	return moveCount
}

// loadShards gives count object shards, drawn at random, between half of maxLoad and maxLoad.
func (l *closedLoop) loadShards(count int, maxLoad float64) {
	for _, index := range l.random.Perm(len(l.clusterMap.Shards) - int(firstObjectShard) + 1)[:count] {
		l.loads[firstObjectShard+topology.ShardID(index)] = maxLoad * (1 + l.random.Float64()) / 2
	}
}

func (l *closedLoop) getBusiestLeaderLoad() (busiest float64) {
	loads := map[topology.NodeID]float64{}
	for shard, leader := range l.leaders {
		loads[leader] += l.loads[shard]
		busiest = max(busiest, loads[leader])
	}
	return busiest
}

// handOverShards moves the leaders of node to other voters, as a slow leader does, and returns their number.
func (l *closedLoop) handOverShards(node topology.NodeID) (count int) {
	for _, shard := range l.clusterMap.Shards {
		if l.leaders[shard.Id] == node {
			successor := slices.IndexFunc(shard.Voters, func(voter topology.StoreID) bool { return topology.GetStoreNode(voter) != node })
			l.leaders[shard.Id] = topology.GetStoreNode(shard.Voters[successor])
			l.backoffs[node].recordHandover(l.now)
			count++
		}
	}
	return count
}

func TestEvenNoisyLoadComesToRestAtEveryRate(t *testing.T) {
	runClosedLoop(t, func(t *testing.T, loop *closedLoop) {
		for _, load := range []float64{minHotLoad - 20, 2 * minHotLoad, 0} {
			for _, shard := range loop.clusterMap.Shards[firstObjectShard-1:] {
				loop.loads[shard.Id] = load
			}
			loop.runPlans(plansPerMinute / 2)
			require.LessOrEqual(t, loop.runPlans(plansPerMinute), len(loop.clusterMap.Nodes)/30, "at a load of %v", load)
		}
	})
}

func TestHotShardsSeparateAndNothingMovesWhenTheirLoadEnds(t *testing.T) {
	runClosedLoop(t, func(t *testing.T, loop *closedLoop) {
		const maxLoad = 6000
		loop.stolenNoise = 0.3
		loop.loadShards(len(loop.clusterMap.Nodes)/3, maxLoad)
		require.Less(t, loop.requireRest(t, plansPerMinute/2), 2*len(loop.clusterMap.Nodes))
		require.LessOrEqual(t, loop.getBusiestLeaderLoad(), float64(maxLoad))
		clear(loop.loads)
		require.Zero(t, loop.runPlans(plansPerMinute))
	})
}

// scanShards adds load to a tenth of the idle shards at a time, for planCount plans, and returns the number of moves.
func (l *closedLoop) scanShards(load float64, planCount int) (moveCount int) {
	clientLoads := l.loads
	for remainder := range topology.ShardID(4) {
		l.loads = maps.Clone(clientLoads)
		for _, shard := range l.clusterMap.Shards {
			if l.loads[shard.Id] == 0 && shard.Id%10 == remainder {
				l.loads[shard.Id] = load
			}
		}
		moveCount += l.runPlans(planCount)
	}
	l.loads = clientLoads
	return moveCount + l.runPlans(medianSampleCount)
}

func TestBackgroundScansCauseNoCycle(t *testing.T) {
	runClosedLoop(t, func(t *testing.T, loop *closedLoop) {
		const lightLoad, longPlanCount = 2 * minHotLoad, medianSampleCount + 1
		loop.config.SplitLoad = 0
		require.Zero(t, loop.scanShards(lightLoad, longPlanCount), "without clients")
		loop.loadShards(len(loop.clusterMap.Nodes)/3, 6000)
		loop.requireRest(t, plansPerMinute/2)
		require.Zero(t, loop.scanShards(5000, medianSampleCount/2), "in short bursts")
		require.Zero(t, loop.scanShards(lightLoad, longPlanCount), "beside the clients")
		// A long and heavy scan makes its shards hot, which then find nodes that suit each of its phases.
		var moveCounts []int
		for len(moveCounts) < 12 && !slices.Contains(moveCounts, 0) {
			moveCounts = append(moveCounts, loop.scanShards(2000, longPlanCount))
		}
		t.Log("moves in each repetition of the scan:", moveCounts)
		require.Contains(t, moveCounts, 0)
	})
}

func TestPausesOfASkewedLoadMoveNothing(t *testing.T) {
	runClosedLoop(t, func(t *testing.T, loop *closedLoop) {
		loop.loadShards(len(loop.clusterMap.Shards)-int(firstObjectShard)+1, 2000)
		loop.loadShards(len(loop.clusterMap.Nodes)/4, 12_000)
		loads, moveCounts := loop.loads, []int{loop.runPlans(plansPerMinute)}
		for range 3 {
			loop.loads = nil
			moveCount := loop.runPlans(medianSampleCount)
			loop.loads = loads
			moveCounts = append(moveCounts, moveCount+loop.runPlans(medianSampleCount))
		}
		t.Log("moves at first, and around each pause:", moveCounts)
		require.Less(t, moveCounts[3], 5)
	})
}

// splitShards makes count idle shards, from firstIndex, the parts of one split.
func (l *closedLoop) splitShards(firstIndex, count int) []*topology.Shard {
	parts := l.clusterMap.Shards[firstIndex:][:count]
	for _, part := range parts {
		part.Voters, part.EndKey = slices.Clone(parts[0].Voters), append(slices.Clone(part.EndKey), 0)
		l.leaders[part.Id] = l.leaders[parts[0].Id]
	}
	return parts
}

func TestSuccessiveBucketsLeaveNoMoveForTheEndOfTheLoad(t *testing.T) {
	runClosedLoop(t, func(t *testing.T, loop *closedLoop) {
		partCount := len(loop.clusterMap.Shards)/3 - 1
		var parts []*topology.Shard
		setLoads := func(minLoad, maxLoad float64) {
			clear(loop.loads)
			for _, part := range parts {
				loop.loads[part.Id] = minLoad + (maxLoad-minLoad)*loop.random.Float64()
			}
		}
		for bucket, planCount := range []int{20, 20, 4} {
			parts = loop.splitShards(int(firstObjectShard)-1+bucket*partCount, partCount)
			setLoads(600, 1800)
			loop.runPlans(planCount)
		}
		setLoads(100, 1000)
		moveCounts := []int{loop.runPlans(plansPerMinute), loop.runPlans(plansPerMinute)}
		setLoads(100, 1500)
		moveCounts = append(moveCounts, loop.runPlans(4))
		clear(loop.loads)
		moveCounts = append(moveCounts, loop.runPlans(4), loop.runPlans(plansPerMinute))
		t.Log("moves in two minutes of load, in a read-back, in 5 s and in a minute without load:", moveCounts)
		require.Less(t, moveCounts[1], 10, "one shard whose load is at the limit may become hot late")
		require.Zero(t, moveCounts[4])
	})
}

func TestChangesOfTheControllerMoveLittle(t *testing.T) {
	runClosedLoop(t, func(t *testing.T, loop *closedLoop) {
		loop.loadShards(len(loop.clusterMap.Nodes)/3, 2000)
		loop.requireRest(t, plansPerMinute/2)
		moveCount := 0
		for range 10 {
			loop.replaceController()
			moveCount += loop.runPlans(5)
		}
		t.Logf("%d moves after 10 changes", moveCount)
		require.Less(t, moveCount, 20)
		loop.requireRest(t, medianSampleCount)
	})
}

func TestSlowNodeReceivesNoLeaderAfterItsHandover(t *testing.T) {
	runClosedLoop(t, func(t *testing.T, loop *closedLoop) {
		loop.loadShards(len(loop.clusterMap.Nodes), 2000)
		loop.runPlans(plansPerMinute / 2)
		slowNode := loop.leaders[firstObjectShard+20]
		require.NotZero(t, loop.handOverShards(slowNode))
		loop.replaceController()
		relapseCount := 0
		for plan := range 3 * plansPerMinute {
			loop.runPlans(1)
			if loop.handOverShards(slowNode) > 0 {
				require.GreaterOrEqual(t, time.Duration(plan+1)*settleTime, minLeaderBackoff)
				relapseCount++
			}
		}
		require.LessOrEqual(t, relapseCount, 1)
	})
}

func TestEmptyNodeFillsGraduallyAndMoreSlowlyUnderLoad(t *testing.T) {
	runClosedLoop(t, func(t *testing.T, loop *closedLoop) {
		for _, expectedSnapshotCount := range []int{maxLearnersPerNode, maxLearnersPerNode / yieldDivisor} {
			node := loop.clusterMap.FindNodeByName("c2")
			voterCount := loop.countVoters(node.Name)
			loop.backoffs[node.Id].recordHandover(loop.now)
			loop.runPlans(1)
			loop.handOverShards(node.Id)
			loop.downtimes[node.Id] = time.Hour
			loop.runPlans(plansPerMinute)
			require.Equal(t, voterCount, loop.countVoters(node.Name))
			loop.runPlans(1)
			require.Zero(t, loop.countVoters(node.Name), "one plan replaces all lost voters")
			loop.runPlans(medianSampleCount)

			loop.downtimes[node.Id], loop.backoffs[node.Id], loop.maxSnapshotCount = 0, &leaderBackoff{}, 0
			require.Less(t, loop.requireRest(t, 2*voterCount), 3*voterCount/2)
			require.Equal(t, expectedSnapshotCount, loop.maxSnapshotCount)
			require.Greater(t, loop.countVoters(node.Name), 3*voterCount/4)
			loop.loads[firstObjectShard] = 2000
		}
	})
}

func TestPartsOfANewBucketSpreadInThreePlans(t *testing.T) {
	runClosedLoop(t, func(t *testing.T, loop *closedLoop) {
		const partLoad = 4500
		for _, part := range loop.splitShards(int(firstObjectShard)-1, len(loop.clusterMap.Nodes)/5) {
			loop.loads[part.Id] = partLoad
		}
		loop.runPlans(3)
		require.EqualValues(t, partLoad, loop.getBusiestLeaderLoad())
		loop.requireRest(t, plansPerMinute/2)
	})
}
