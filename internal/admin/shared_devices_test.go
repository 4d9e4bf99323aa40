package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusWarnsOfSharedDevices(t *testing.T) {
	newDisk := func(path, state string, ids ...string) DiskStatus {
		return DiskStatus{Path: path, State: state, DeviceIDs: ids}
	}
	status := &Status{Nodes: []NodeStatus{
		{Name: "a1", Disks: []DiskStatus{newDisk("/0", "active", "sda@1"), newDisk("/1", "full", "sda@1", "sdb@1")}},
		{Name: "a2", Disks: []DiskStatus{newDisk("/0", "active", "sda@2"), newDisk("/1", "active", "sda@2"), newDisk("/2", "failed", "sdb@2")}},
		{Name: "a3", Disks: []DiskStatus{newDisk("/3", "active", "sda@2"), newDisk("/4", "active", "sdb@2")}},
		{Name: "b1", Disks: []DiskStatus{newDisk("/0", "active"), newDisk("/1", "active")}},
	}}
	status.addSharedDevices()
	require.Equal(t, []string{
		`the disks ["/0" "/1"] of node a1 share the device "sda@1", and count as one disk`,
		`nodes a2, a3 share the device "sda@2": its failure loses the copies of all of them`,
	}, status.Warnings)
}
