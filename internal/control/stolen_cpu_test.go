package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestNodesLearnTheForecastsOfStolenCPU(t *testing.T) {
	t.Parallel()
	clusterMap, now := newPlannedCluster(t, 3, 4).clusterMap, clock.Instant(time.Hour)
	view := topology.NewView(1, clusterMap)
	observed, request := newObservations(1, view, now), &HeartbeatRequest{ReportsId: 1}
	var liveness *topology.Liveness
	runPlans := func(planCount int, shares ...float32) {
		for range planCount {
			now = now.Add(settleTime)
			for index, share := range shares {
				observed.recordHeartbeat(clusterMap.Nodes[index].Id, &HeartbeatRequest{Registration: &Registration{}, StolenCpuShare: share}, now)
			}
			observed.planActions(view.Snapshot(), now, &Config{})
			observed.refreshLiveness(view.Snapshot(), now)
			response := &HeartbeatResponse{}
			if observed.liveness.describeTo(request, response); response.Liveness != nil {
				liveness, request.LivenessVersion = applyLiveness(liveness, response), response.LivenessVersion
				view.SetLiveness(liveness)
			}
		}
	}
	runPlans(stolenMeanPlanCount, 0.6, 0.05, 0.05)
	runPlans(1, 0, 0.65, 0.05)
	for index, expected := range []float64{0.2, 0.45, 0} {
		require.InDelta(t, expected, view.GetStolenCPUShare(clusterMap.Nodes[index].Id), 0.001)
	}
}

func TestLoadedShardsLeaveOnlyAMachineWithMoreStolenCPUThanOthers(t *testing.T) {
	runClosedLoop(t, func(t *testing.T, loop *closedLoop) {
		loop.config.SplitLoad = 0
		hotShard, coldShard := firstObjectShard+10, firstObjectShard+20
		loop.loads[hotShard], loop.loads[coldShard], loop.stolenShares = 5000, 800, map[topology.NodeID]float64{}
		loop.requireRest(t, plansPerMinute/2)
		for _, node := range loop.clusterMap.Nodes {
			loop.stolenShares[node.Id] = 0.3
		}
		require.Zero(t, loop.runPlans(plansPerMinute))
		starvedNodes := []topology.NodeID{loop.leaders[hotShard], loop.leaders[coldShard]}
		for _, node := range starvedNodes {
			loop.stolenShares[node] = 0.7
		}
		loop.runPlans(1)
		require.NotContains(t, starvedNodes, loop.leaders[hotShard])
		require.NotContains(t, starvedNodes, loop.leaders[coldShard])
		for _, node := range starvedNodes {
			loop.stolenShares[node] = 0.3
		}
		loop.requireRest(t, 5)
	})
}
