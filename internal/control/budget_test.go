package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
)

func countAdmissions(budget *changeBudget, partCount uint32) (count int) {
	for count < 1000 && budget.admitResize(&ResizeRequest{PartCount: partCount}) {
		count++
	}
	return count
}

func TestMergesYieldToClients(t *testing.T) {
	t.Parallel()
	for isUnderLoad, expected := range map[bool]int{false: 30, true: 10} {
		var budget changeBudget
		budget.refill(120, isUnderLoad)
		require.Equal(t, expected, countAdmissions(&budget, 0))
	}
}

func TestSplitsDrawOnTheBudgetOfMovesAndMerges(t *testing.T) {
	t.Parallel()
	plan := newClusterAfterSplits(t, 40, 120).newPlanner()
	require.NotEmpty(t, plan.planActions())
	require.Zero(t, countAdmissions(&plan.budget, 0), "the moves have used the budget")
	require.Equal(t, 15, countAdmissions(&plan.budget, maxPartCount))

	next := newClusterAfterSplits(t, 40, 120).newPlanner()
	next.budget = plan.budget
	next.budget.refill(120, true)
	require.Empty(t, next.planActions())
	next.budget.refill(120, true)
	require.NotEmpty(t, next.planActions())
}

func TestRefusedMergePostponesTheMovesByCountForOnePlan(t *testing.T) {
	t.Parallel()
	cluster := newPlannedCluster(t, 3, 18)
	applyRegistration(cluster.clusterMap, newRegistration("a", 4))
	plan := cluster.newPlanner()
	countAdmissions(&plan.budget, 0)
	for _, expectMoves := range []bool{false, true} {
		next := cluster.newPlanner()
		next.budget = plan.budget
		next.budget.refill(10, false)
		require.Equal(t, expectMoves, len(next.planActions()) > 0)
		plan = next
	}
}

func TestLeaderBackoffDoublesWithEachRelapse(t *testing.T) {
	t.Parallel()
	var backoff leaderBackoff
	now := clock.Instant(time.Second)
	requireDeclines := func(delay time.Duration, expectHot, expectCold bool) {
		t.Helper()
		request := &HeartbeatRequest{}
		backoff.describeTo(request, now.Add(delay))
		require.Equal(t, []bool{expectHot, expectCold}, []bool{request.DeclinesHotShards, request.DeclinesColdShards})
	}
	backoff.recordHandover(0)
	requireDeclines(0, false, false)
	for _, step := range []struct{ gap, expected time.Duration }{
		{0, 2 * time.Minute}, {time.Second, 2 * time.Minute}, {121 * time.Second, 4 * time.Minute},
		{time.Hour, 8 * time.Minute}, {2 * time.Hour, 2 * time.Minute},
	} {
		now = now.Add(step.gap)
		backoff.recordHandover(now)
		requireDeclines(step.expected-1, true, true)
		requireDeclines(step.expected, false, true)
		requireDeclines(step.expected+coldShardBackoff, false, false)
	}
}

func TestHotShardsSpreadOverDecliningNodesIfMostDecline(t *testing.T) {
	t.Parallel()
	cluster := newPlannedCluster(t, 3, 4)
	cluster.loads[3], cluster.loads[4], cluster.leaders[4] = 5000, 5000, cluster.leaders[3]
	plan := cluster.newPlanner()
	for node := range plan.conditions {
		plan.conditions[node] = nodeCondition{isStable: true, declinesHotShards: true, declinesColdShards: true}
	}
	require.Len(t, plan.planActions()[cluster.leaders[3]], 1)
}
