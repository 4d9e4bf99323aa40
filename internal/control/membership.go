package control

import (
	"errors"
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// Nodes that are cut off count the majorities of a KeyLease in their outdated map. So the map keeps each earlier
// membership until so many of its nodes have a later map that the others are no majority, and a revocation waits for that
// if mayHaveOtherShards. Otherwise the revocation floors stop those nodes.

// stoppedNode replaces the ID of a removed node that the operator has declared stopped.
const stoppedNode topology.NodeID = 0

// roundingMargin exceeds the floating-point error of computeStorageWeight.
const roundingMargin = 1e-12

var errMembershipPending = errors.New("the node cannot be removed until it has acknowledged earlier removals")

// buildMembership leaves LastVersion 0.
func buildMembership(clusterMap *topology.Map) *topology.Membership {
	membership, zoneNodes := &topology.Membership{}, map[string][]topology.NodeID{}
	if len(clusterMap.Shards) > 0 {
		membership.RootVoters = listRootVoters(clusterMap)
	}
	for _, node := range clusterMap.Nodes {
		if len(node.Disks) > 0 {
			zoneNodes[node.Zone] = append(zoneNodes[node.Zone], node.Id)
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(zoneNodes)) {
		membership.Zones = append(membership.Zones, &topology.ZoneMembership{StorageNodes: zoneNodes[zone]})
	}
	return membership
}

// listRootVoters returns the nodes that hold a voter of the root shard.
func listRootVoters(clusterMap *topology.Map) (nodes []topology.NodeID) {
	for _, voter := range clusterMap.Shards[0].Voters {
		nodes = append(nodes, topology.GetStoreNode(voter))
	}
	return slices.Compact(slices.Sorted(slices.Values(nodes)))
}

// computeShare returns the fraction of nodes for which isCounted holds.
func computeShare(nodes []topology.NodeID, isCounted func(topology.NodeID) bool) float64 {
	count := 0.0
	for _, node := range nodes {
		if node != stoppedNode && isCounted(node) {
			count++
		}
	}
	return count / float64(max(1, len(nodes)))
}

// hasVoterMajority reports whether isCounted holds for more than half of the root shard's voters.
func hasVoterMajority(membership *topology.Membership, isCounted func(topology.NodeID) bool) bool {
	return 2*computeShare(membership.RootVoters, isCounted) > 1
}

// hasStorageMajority reports whether isCounted holds for more than half of the storage nodes. All zones have the same
// weight, so the majority outlives a zone and a node whatever their sizes.
func hasStorageMajority(membership *topology.Membership, isCounted func(topology.NodeID) bool) bool {
	return 2*computeStorageWeight(membership, isCounted) > float64(len(membership.Zones))+roundingMargin
}

// computeStorageWeight returns the sum of computeShare over the zones.
func computeStorageWeight(membership *topology.Membership, isCounted func(topology.NodeID) bool) float64 {
	weight := 0.0
	for _, zone := range membership.Zones {
		weight += computeShare(zone.StorageNodes, isCounted)
	}
	return weight
}

// filterStorageNodes returns a copy of membership without the storage nodes that are not in nodes.
func filterStorageNodes(membership *topology.Membership, nodes []topology.NodeID) *topology.Membership {
	filtered := membership.CloneVT()
	for _, zone := range filtered.Zones {
		zone.StorageNodes = slices.DeleteFunc(zone.StorageNodes, func(node topology.NodeID) bool { return !slices.Contains(nodes, node) })
	}
	return filtered
}

// canRenewKeyLease reports whether the nodes for which isCounted holds can renew a lease without the controller.
func canRenewKeyLease(membership *topology.Membership, isCounted func(topology.NodeID) bool) bool {
	return hasVoterMajority(membership, isCounted) || hasStorageMajority(membership, isCounted)
}

// applyAndRecordMembership calls change, and adds the previous membership to clusterMap if change alters it.
func applyAndRecordMembership(clusterMap *topology.Map, change func(*topology.Map) error) error {
	previous, previousVersion := buildMembership(clusterMap), clusterMap.Version
	err := change(clusterMap)
	if !previous.EqualVT(buildMembership(clusterMap)) {
		previous.LastVersion = previousVersion
		clusterMap.EarlierMemberships = append(clusterMap.EarlierMemberships, previous)
	}
	return err
}

// markRemovedNodesStopped applies ChangeRequest.AssumesRemovedNodesStopped.
func markRemovedNodesStopped(clusterMap *topology.Map) error {
	snapshot := topology.NewSnapshot(clusterMap)
	markNodes := func(nodes []topology.NodeID) {
		for index, node := range nodes {
			if snapshot.FindNode(node) == nil {
				nodes[index] = stoppedNode
			}
		}
	}
	for _, membership := range clusterMap.EarlierMemberships {
		markNodes(membership.RootVoters)
		for _, zone := range membership.Zones {
			markNodes(zone.StorageNodes)
		}
	}
	return nil
}

// hasOutdatedMajority reports whether a majority of membership has reported no map after lastVersion. A negative result
// is final, because a node that loses its map in a restart counts in no majority before its own first renewal.
func (o *observations) hasOutdatedMajority(membership *topology.Membership, lastVersion uint64) bool {
	return canRenewKeyLease(membership, func(node topology.NodeID) bool { return o.nodes[node].heartbeat.GetMapVersion() <= lastVersion })
}

// checkRemoval returns errMembershipPending if an earlier membership can be superseded with removedNode but not without
// it. Concurrent removals could otherwise leave one for good, because a removed node reports no map.
func (c *Controller) checkRemoval(clusterMap *topology.Map, removedNode topology.NodeID) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.observations == nil {
		return errNotController
	}
	snapshot, now := topology.NewSnapshot(clusterMap), c.config.Clock.Now()
	isAbsent := func(node topology.NodeID) bool {
		return snapshot.FindNode(node) == nil || c.observations.getDowntime(node, now) > 0
	}
	for _, membership := range clusterMap.EarlierMemberships {
		if !canRenewKeyLease(membership, isAbsent) &&
			canRenewKeyLease(membership, func(node topology.NodeID) bool { return node == removedNode || isAbsent(node) }) {
			return errMembershipPending
		}
	}
	return nil
}
