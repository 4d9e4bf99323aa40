package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/repair"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestGapInTheShardDirectoryIsAProblem(t *testing.T) {
	left := &topology.Shard{Id: 1, EndKey: []byte("g")}
	middle := &topology.Shard{Id: 2, StartKey: []byte("g"), EndKey: []byte("p")}
	right := &topology.Shard{Id: 3, StartKey: []byte("p")}
	listProblems := func(shards ...*topology.Shard) []string {
		return BuildStatus(&control.ReportsResponse{Map: &topology.Map{Shards: shards}}).Problems
	}
	const expected = "some keys belong to a new shard that has not had a leader yet"
	require.NotContains(t, listProblems(left, middle, right), expected)
	require.Contains(t, listProblems(left, right), expected)
	require.Contains(t, listProblems(left, middle), expected)
}

func TestUncheckedRecordsAreAProblem(t *testing.T) {
	for event, summary := range map[string]*repair.Summary{"'tyto recover'": {HasUncheckedRebuild: true}, "all nodes restarted": {HasUncheckedRestart: true}} {
		status := &Status{}
		status.addRedundancy(summary)
		require.Equal(t, []string{"the records have not been compared with the extents since " + event}, status.Problems)
	}
}

func TestStatusHasTheProtocolVersionOfAStoppedGateway(t *testing.T) {
	status := BuildStatus(&control.ReportsResponse{Map: &topology.Map{Nodes: []*topology.Node{{Id: 1, Name: "g1", ProtocolVersion: 2}}}})
	require.Equal(t, []NodeStatus{{Name: "g1", Disks: []DiskStatus{}, ProtocolVersion: 2}}, status.Nodes)
}

func TestVoterThatARollbackHasLostIsNamed(t *testing.T) {
	kept, lost := topology.MakeStoreID(1, 1), topology.MakeStoreID(2, 1)
	status := BuildStatus(&control.ReportsResponse{
		Map: &topology.Map{
			Nodes:  []*topology.Node{{Id: 1, Name: "a1"}, {Id: 2, Name: "a4"}},
			Shards: []*topology.Shard{{Id: 1, Generation: 4, Voters: []topology.StoreID{kept, lost}}},
		},
		Heartbeats: map[topology.NodeID]*control.HeartbeatRequest{
			1: {Shards: []*control.ShardReport{{Term: 1, Shard: &topology.Shard{Id: 1, Generation: 1, Voters: []topology.StoreID{kept}}}}},
		},
	})
	require.Contains(t, status.Problems[0], "shard 1 was rolled back to before it had its voters on a4,")
}
