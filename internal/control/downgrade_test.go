package control

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOlderProtocolIsRefusedOnlyAfterACompleteUpgrade(t *testing.T) {
	clusterMap := newPlannedCluster(t, 3, 1).clusterMap
	for _, registration := range []*Registration{newRegistration("a", 1), newRegistration("a", 4)} {
		registration.ProtocolVersion = 1
		for _, node := range clusterMap.Nodes {
			node.ProtocolVersion = 2
		}
		require.ErrorContains(t, checkRegistration(clusterMap, registration), "has protocol version 1")
		clusterMap.FindNodeByName("c1").ProtocolVersion = 1
		require.NoError(t, checkRegistration(clusterMap, registration))
	}
}
