package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestMapFollowsOnlyLargeChangesOfAvailableBytes(t *testing.T) {
	registration, clusterMap := newRegistration("a", 1), &topology.Map{}
	registration.Disks[0].AvailableBytes = 1000
	applyRegistration(clusterMap, registration)
	observed := &observations{nodes: map[topology.NodeID]observedNode{}}
	var now clock.Instant
	for _, step := range []struct{ reported, expected uint64 }{{990, 1000}, {900, 900}, {920, 900}, {2000, 2000}} {
		now = now.Add(2 * spaceInterval)
		registration.Disks[0].AvailableBytes = step.reported
		observed.recordHeartbeat(1, &HeartbeatRequest{Registration: registration}, now)
		changes := observed.collectChanges(topology.NewSnapshot(clusterMap), now, 0, DefaultEpochInterval)
		require.Equal(t, step.reported != step.expected, changes.isEmpty())
		require.NoError(t, changes.apply(clusterMap))
		require.Equal(t, step.expected, clusterMap.Nodes[0].Disks[0].AvailableBytes)
	}
	// A map of an older release has no sizes.
	registration.Disks[0].TotalBytes = 4000
	now = now.Add(2 * spaceInterval)
	observed.recordHeartbeat(1, &HeartbeatRequest{Registration: registration}, now)
	require.NoError(t, observed.collectChanges(topology.NewSnapshot(clusterMap), now, 0, DefaultEpochInterval).apply(clusterMap))
	require.EqualValues(t, 4000, clusterMap.Nodes[0].Disks[0].TotalBytes)
}

func TestMapFollowsADiskWithNoAvailableBytes(t *testing.T) {
	registration, clusterMap := newRegistration("a", 1), &topology.Map{}
	registration.Disks[0].TotalBytes, registration.Disks[0].AvailableBytes = 2000, 1000
	applyRegistration(clusterMap, registration)
	registration.Disks[0].AvailableBytes = 0
	heartbeats := map[topology.NodeID]*HeartbeatRequest{1: {Registration: registration}}
	require.NoError(t, mapChanges{diskSpace: findSpaceChanges(topology.NewSnapshot(clusterMap), heartbeats)}.apply(clusterMap))
	require.EqualValues(t, 1, clusterMap.Nodes[0].Disks[0].AvailableBytes)
	require.Empty(t, findSpaceChanges(topology.NewSnapshot(clusterMap), heartbeats))
}
