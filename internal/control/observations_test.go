package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestNewControllerBalancesHotShardsAtOnceAmongTheNodesThatStayedUp(t *testing.T) {
	const stayedUp, wasDown, restarted, joined = 1, 2, 3, 4
	view := topology.NewView(1, &topology.Map{Nodes: []*topology.Node{{Id: stayedUp}, {Id: wasDown}, {Id: restarted}}})
	view.SetLiveness(&topology.Liveness{DownMilliseconds: map[topology.NodeID]int64{wasDown: time.Minute.Milliseconds()}})
	now, ids := clock.Instant(time.Hour), []topology.NodeID{stayedUp, wasDown, restarted, joined}
	observed := newObservations(2, view, now)
	for _, id := range ids {
		observed.recordHeartbeat(id, &HeartbeatRequest{Registration: &Registration{Incarnation: 1}}, now)
	}
	observed.recordHeartbeat(restarted, &HeartbeatRequest{Registration: &Registration{Incarnation: 2}}, now)
	require.False(t, observed.isStable(stayedUp, now))
	observed.loads.updateLoads([]LedShard{{Report: &ShardReport{Shard: &topology.Shard{Id: 2}, Load: minHotLoad}}}, nil, minHotLoad)
	for _, id := range ids {
		require.Equal(t, id == stayedUp, observed.isStable(id, now), "node %d", id)
	}
}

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

func TestMapFollowsADiskWithLittleSpaceSooner(t *testing.T) {
	registration, clusterMap := newRegistration("a", 1), &topology.Map{}
	registration.Disks[0].TotalBytes, registration.Disks[0].AvailableBytes = 1000, 1000
	applyRegistration(clusterMap, registration)
	observed := &observations{nodes: map[topology.NodeID]observedNode{}}
	var now clock.Instant
	for _, step := range []struct{ reported, expected uint64 }{{300, 1000}, {200, 200}, {100, 100}} {
		now = now.Add(3 * time.Second)
		registration.Disks[0].AvailableBytes = step.reported
		observed.recordHeartbeat(1, &HeartbeatRequest{Registration: registration}, now)
		require.NoError(t, observed.collectChanges(topology.NewSnapshot(clusterMap), now, 0, DefaultEpochInterval).apply(clusterMap))
		require.Equal(t, step.expected, clusterMap.Nodes[0].Disks[0].AvailableBytes)
	}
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
