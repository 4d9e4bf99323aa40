package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestMasterKeyNeedsEveryNode(t *testing.T) {
	for name, test := range map[string]struct {
		activeID, expectedID uint64
		first, second        []uint64
		isUpgradePending     bool
	}{
		"first key":             {0, 1, []uint64{1}, []uint64{1}, false},
		"pending upgrade":       {0, 0, []uint64{1}, []uint64{1}, true},
		"node without a file":   {0, 0, []uint64{1}, nil, false},
		"different files":       {0, 0, []uint64{1}, []uint64{2}, false},
		"rotation in progress":  {1, 1, []uint64{1, 2}, []uint64{1}, false},
		"complete rotation":     {1, 2, []uint64{1, 2}, []uint64{1, 2}, false},
		"wrong file everywhere": {1, 1, []uint64{2}, []uint64{2}, false},
	} {
		clusterMap := &topology.Map{MasterKeyId: test.activeID, Nodes: []*topology.Node{
			{ProtocolVersion: topology.ProtocolVersion, MasterKeyIds: test.first},
			{ProtocolVersion: topology.FeatureEncryption.GetVersion(), MasterKeyIds: test.second, IsUpgradePending: test.isUpgradePending},
		}}
		activateMasterKey(clusterMap)
		require.Equal(t, test.expectedID, clusterMap.MasterKeyId, name)
	}
}
