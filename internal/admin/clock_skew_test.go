package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestStatusNamesNodesWithWrongClocks(t *testing.T) {
	reports := &control.ReportsResponse{
		Map: &topology.Map{Nodes: []*topology.Node{{Id: 100, Name: "down"}}}, Heartbeats: map[topology.NodeID]*control.HeartbeatRequest{},
	}
	for index, offset := range []time.Duration{-time.Hour, 0, 0, time.Minute, 2 * time.Minute} {
		node := &topology.Node{Id: topology.NodeID(index + 1), Name: string(rune('a' + index))}
		reports.Map.Nodes = append(reports.Map.Nodes, node)
		reports.Heartbeats[node.Id] = &control.HeartbeatRequest{WallUnixMilliseconds: time.Unix(1<<30, 0).Add(offset).UnixMilli()}
	}
	status := BuildStatus(reports)
	require.Equal(t, []string{
		"the clock of node a is 1h0m0s behind the median of the nodes",
		"the clock of node e is 2m0s ahead of the median of the nodes",
	}, status.Warnings)
	require.Equal(t, "Nodes a and e have wrong clocks", status.Findings.ensureFinding(causeWrongClocks).Title)
	require.EqualValues(t, -3600, status.Nodes[1].ClockOffsetSeconds)
}
