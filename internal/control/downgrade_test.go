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

func TestProtocolVersionIsUsedOnlyAfterEveryNodeHasMarkedItsDisks(t *testing.T) {
	clusterMap := newPlannedCluster(t, 3, 1).clusterMap
	registrations := newRegistrations(3, "a", "b", "c")
	register := func(registration *Registration, version uint32, isPending bool) {
		registration.ProtocolVersion, registration.IsUpgradePending = version, isPending
		require.NoError(t, checkRegistration(clusterMap, registration))
		applyRegistration(clusterMap, registration)
	}
	for _, registration := range registrations {
		register(registration, 2, false)
	}
	for _, registration := range registrations {
		register(registration, 3, true)
		require.True(t, clusterMap.HasProtocolVersion(2))
	}
	downgraded := newRegistration("a", 1)
	downgraded.ProtocolVersion = 2
	require.ErrorContains(t, checkRegistration(clusterMap, downgraded), "has protocol version 2")
	for _, registration := range registrations {
		require.False(t, clusterMap.HasProtocolVersion(3))
		register(registration, 3, false)
	}
	require.True(t, clusterMap.HasProtocolVersion(3))
	// Disks that were rolled back do not lower the cluster's version.
	register(registrations[0], 3, true)
	require.True(t, clusterMap.HasProtocolVersion(3))
}
