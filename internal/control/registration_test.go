package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestFormationNamesWrongZoneLayout(t *testing.T) {
	for expected, registrations := range map[string][]*Registration{
		`found 5 in zone "a", 5 in zone "b"`: newRegistrations(5, "a", "b"),
		`2 in zone "c"`:                      newRegistrations(3, "a", "b", "c")[:8],
		`3 in zone "d"`:                      newRegistrations(3, "a", "b", "c", "d"),
	} {
		_, err := buildInitialMap(registrations, nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestRegistrationRefusals(t *testing.T) {
	clusterMap := newPlannedCluster(t, 3, 1).clusterMap
	for expected, change := range map[string]func(*Registration){
		"belong to cluster other":        func(r *Registration) { r.ClusterId = "other" },
		"the zones of the cluster are":   func(r *Registration) { r.Name, r.Zone = "d1", "d" },
		`joined the cluster in zone "a"`: func(r *Registration) { r.Zone = "b" },
	} {
		registration := newRegistration("a", 1)
		require.NoError(t, checkRegistration(clusterMap, registration))
		change(registration)
		require.ErrorContains(t, checkRegistration(clusterMap, registration), expected)
	}
	gateway := &Registration{Name: "gateway", Zone: "elsewhere"}
	require.NoError(t, checkRegistration(clusterMap, gateway))
}

func TestMissingDiskFailsAndReturnsWithItsID(t *testing.T) {
	clusterMap := newPlannedCluster(t, 3, 1).clusterMap
	node := clusterMap.FindNodeByName("a1")
	original := node.Disks[0].CloneVT()

	replaced := newRegistration("a", 1)
	replaced.Disks[0].Label = "empty"
	require.False(t, isRegistered(node, replaced))
	applyRegistration(clusterMap, replaced)
	require.True(t, isRegistered(node, replaced))
	require.Equal(t, topology.DiskState_DISK_STATE_FAILED, node.Disks[0].State)
	require.NotEqual(t, original.Id, node.Disks[1].Id)

	applyRegistration(clusterMap, newRegistration("a", 1))
	require.True(t, original.EqualVT(node.Disks[0]))
	require.Equal(t, topology.DiskState_DISK_STATE_FAILED, node.Disks[1].State)
}

func TestDirectoryIgnoresOutdatedDescriptors(t *testing.T) {
	whole := &topology.Shard{Id: 1, Generation: 1}
	left := &topology.Shard{Id: 1, Generation: 2, EndKey: []byte("m")}
	right := &topology.Shard{Id: 2, Generation: 2, StartKey: []byte("m")}
	clusterMap := &topology.Map{}
	for _, reported := range []*topology.Shard{whole, right, whole, left, whole} {
		updateDirectory(clusterMap, reported)
	}
	require.True(t, clusterMap.EqualVT(&topology.Map{Shards: []*topology.Shard{left, right}}), clusterMap)
}
