package control

import (
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// RefusalError is a request that is invalid for this cluster. Repeating it does not help.
type RefusalError struct{ Reason string }

func (e *RefusalError) Error() string { return e.Reason }

func newRefusal(format string, arguments ...any) error {
	return &RefusalError{Reason: fmt.Sprintf(format, arguments...)}
}

func findDiskByLabel(node *topology.Node, label string) *topology.Disk {
	for _, disk := range node.Disks {
		if disk.Label == label {
			return disk
		}
	}
	return nil
}

func getStoreID(node topology.NodeID, nonce uint64) topology.StoreID {
	if nonce == 0 {
		return 0
	}
	return topology.MakeStoreID(node, nonce)
}

// getReportedState returns the state that registration gives the disk. A disk that the node no
// longer reports has failed.
func getReportedState(registration *Registration, label string) topology.DiskState {
	for _, report := range registration.Disks {
		if report.Label == label {
			return report.State
		}
	}
	return topology.DiskState_DISK_STATE_FAILED
}

// isRegistered reports whether node, which may be nil, already reflects registration.
func isRegistered(node *topology.Node, registration *Registration) bool {
	if node == nil || node.Zone != registration.Zone || node.Address != registration.Address ||
		node.ProtocolVersion != registration.ProtocolVersion || !slices.Equal(node.MasterKeyIds, registration.MasterKeyIds) ||
		node.Incarnation != registration.Incarnation || node.StoreId != getStoreID(node.Id, registration.StoreNonce) {
		return false
	}
	for _, disk := range node.Disks {
		if disk.State != getReportedState(registration, disk.Label) {
			return false
		}
	}
	return !slices.ContainsFunc(registration.Disks, func(report *DiskReport) bool {
		disk := findDiskByLabel(node, report.Label)
		return disk == nil || !slices.Equal(disk.DeviceIds, report.DeviceIds)
	})
}

// chooseUnusedName returns the name for a node whose name is derived from its address. Another node may have that name
// because it once had the address. An entry is the sender's if they share a disk, or the address, zone and role.
func chooseUnusedName(clusterMap *topology.Map, registration *Registration) string {
	disks := registration.GetDisks()
	for name, suffix := registration.GetName(), 2; ; name, suffix = fmt.Sprintf("%s-%d", registration.GetAddress(), suffix), suffix+1 {
		node := clusterMap.FindNodeByName(name)
		if node == nil || slices.ContainsFunc(disks, func(report *DiskReport) bool { return findDiskByLabel(node, report.Label) != nil }) ||
			node.Address == registration.GetAddress() && node.Zone == registration.GetZone() && (len(node.Disks) > 0) == (len(disks) > 0) {
			return name
		}
	}
}

// isUpgradePending returns the value that registration gives Node.IsUpgradePending.
func isUpgradePending(clusterMap *topology.Map, registration *Registration) bool {
	return registration.IsUpgradePending && !clusterMap.HasProtocolVersion(registration.ProtocolVersion)
}

// checkRegistration refuses a node that would misread the journal or break the zone layout.
func checkRegistration(clusterMap *topology.Map, registration *Registration) error {
	if registration.ClusterId != "" && registration.ClusterId != clusterMap.ClusterId {
		return newRefusal("the disks of node %q belong to cluster %s, not to cluster %s",
			registration.Name, registration.ClusterId, clusterMap.ClusterId)
	}
	if version := registration.ProtocolVersion; clusterMap.HasBuildVersion(version+1) && !failpoint.IsEnabled("register-older-protocol") {
		return newRefusal("node %q has protocol version %d, but the cluster has completed its upgrade to a later one: "+
			"run a build with protocol version %d, because there is no downgrade", registration.Name, version, topology.ProtocolVersion)
	}
	if version := topology.FeatureClusterIncarnations.GetVersion(); clusterMap.ClusterIncarnation != nil && registration.ProtocolVersion < version {
		return newRefusal("node %q has protocol version %d, but a forced recovery requires version %d", registration.Name, registration.ProtocolVersion, version)
	}
	if zones := topology.NewSnapshot(clusterMap).Zones; len(registration.Disks) > 0 &&
		len(zones) >= topology.ZoneCount && !slices.Contains(zones, registration.Zone) {
		return newRefusal("node %q has zone %q, but the zones of the cluster are %q", registration.Name, registration.Zone, zones)
	}
	node := clusterMap.FindNodeByName(registration.Name)
	if id := registration.NodeId; id != 0 && id <= clusterMap.LastNodeId && id != node.GetId() {
		return newRefusal("node %q was decommissioned, or 'tyto recover' lost its entry: "+
			"once 'tyto scrub' reports no lost data, empty its disks to add it as a new node", registration.Name)
	}
	if node == nil {
		return nil
	}
	if node.Zone != registration.Zone {
		return newRefusal("node %q has zone %q, but joined the cluster in zone %q", node.Name, registration.Zone, node.Zone)
	}
	return nil
}

// applyRegistration modifies clusterMap so that it reflects registration.
func applyRegistration(clusterMap *topology.Map, registration *Registration) {
	node, isPending := clusterMap.FindNodeByName(registration.Name), isUpgradePending(clusterMap, registration)
	if node == nil {
		clusterMap.LastNodeId++
		node = &topology.Node{Id: clusterMap.LastNodeId, Name: registration.Name, Zone: registration.Zone}
		clusterMap.Nodes = append(clusterMap.Nodes, node)
	}
	node.Address, node.IsUpgradePending = registration.Address, isPending
	node.Incarnation, node.ProtocolVersion = registration.Incarnation, registration.ProtocolVersion
	node.StoreId = getStoreID(node.Id, registration.StoreNonce)
	node.MasterKeyIds = registration.MasterKeyIds
	for _, report := range registration.Disks {
		disk := findDiskByLabel(node, report.Label)
		if disk == nil {
			clusterMap.LastDiskId++
			disk = &topology.Disk{Id: clusterMap.LastDiskId, Label: report.Label}
			node.Disks = append(node.Disks, disk)
		}
		disk.Path, disk.TotalBytes, disk.AvailableBytes = report.Path, report.TotalBytes, report.getMappedAvailableBytes()
		disk.DeviceIds = report.DeviceIds
	}
	// A failed disk that returns keeps its ID, so a transient fault of many disks loses nothing.
	for _, disk := range node.Disks {
		disk.State = getReportedState(registration, disk.Label)
	}
}
