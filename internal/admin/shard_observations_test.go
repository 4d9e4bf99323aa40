package admin

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/topology"
)

// newThreeShardReports describes nine nodes, of which node N leads shard N.
func newThreeShardReports() *control.ReportsResponse {
	reports := &control.ReportsResponse{Map: &topology.Map{}, Heartbeats: map[topology.NodeID]*control.HeartbeatRequest{}}
	var voters []topology.StoreID
	for index := range topology.NodeID(9) {
		node := &topology.Node{Id: index + 1, Name: fmt.Sprint("n", index+1), Zone: fmt.Sprint(index % 3), StoreId: topology.MakeStoreID(index+1, 1)}
		reports.Map.Nodes, voters = append(reports.Map.Nodes, node), append(voters, node.StoreId)
		reports.Heartbeats[node.Id] = &control.HeartbeatRequest{}
	}
	bounds := [][]byte{nil, []byte("g"), []byte("p"), nil}
	for index := range 3 {
		shard := &topology.Shard{Id: topology.ShardID(index + 1), StartKey: bounds[index], EndKey: bounds[index+1], Voters: voters}
		reports.Map.Shards = append(reports.Map.Shards, shard)
		reports.Heartbeats[topology.NodeID(index+1)].Shards = []*control.ShardReport{{Shard: shard, Term: 1, LiveVoters: voters}}
	}
	return reports
}

// sampleStatus applies change to each of the reports that one status fetches, and returns the time that it waits.
func sampleStatus(t *testing.T, change func(reports *control.ReportsResponse, fetchCount int)) (status *Status, elapsed time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		fetchCount, start := 0, time.Now()
		fetchReports := func() (*control.ReportsResponse, error) {
			reports := newThreeShardReports()
			change(reports, fetchCount)
			fetchCount++
			return reports, nil
		}
		first, err := fetchReports()
		require.NoError(t, err)
		status = buildStatus(waitForTransitions(t.Context(), first, fetchReports, func() map[topology.NodeID]bool { return nil }))
		elapsed = time.Since(start)
	})
	return status, elapsed
}

func TestStatusReportsOnlyTransitionsThatLast(t *testing.T) {
	t.Parallel()
	for expected, disturb := range map[string]func(reports *control.ReportsResponse, shard int){
		"shards without a leader": func(reports *control.ReportsResponse, shard int) {
			reports.Heartbeats[topology.NodeID(shard)].Shards = nil
		},
		"8 of 9 live voters": func(reports *control.ReportsResponse, shard int) {
			report := reports.Heartbeats[topology.NodeID(shard)].Shards[0]
			report.LiveVoters = report.LiveVoters[:8]
		},
		"a new shard that has not had a leader": func(reports *control.ReportsResponse, shard int) {
			reports.Map.Shards = slices.Delete(reports.Map.Shards, shard-1, shard)
		},
	} {
		status, elapsed := sampleStatus(t, func(reports *control.ReportsResponse, fetchCount int) { disturb(reports, 2+fetchCount%2) })
		require.Empty(t, status.Problems, "in every sample, another shard has the problem %q", expected)
		require.Equal(t, transitionPollInterval, elapsed)
		require.Equal(t, 9, status.Shards[1].LiveVoters)

		status, elapsed = sampleStatus(t, func(reports *control.ReportsResponse, _ int) { disturb(reports, 2) })
		require.Len(t, status.Problems, 1)
		require.Contains(t, status.Problems[0], expected)
		require.Equal(t, transitionTimeout, elapsed)
	}
}

func TestStatusDoesNotWaitForNodesThatAreDown(t *testing.T) {
	t.Parallel()
	for _, firstUpNode := range []topology.NodeID{1, 6} {
		status, elapsed := sampleStatus(t, func(reports *control.ReportsResponse, _ int) {
			for node := range firstUpNode {
				delete(reports.Heartbeats, node)
			}
			delete(reports.Heartbeats, 9)
		})
		require.False(t, status.Healthy)
		require.Zero(t, elapsed)
	}
}
