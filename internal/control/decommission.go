package control

import (
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// setDraining refuses to drain a node whose voters would have nowhere to go (I1).
func setDraining(clusterMap *topology.Map, id topology.NodeID, isDraining bool, expectedCount *uint64) error {
	node := topology.NewSnapshot(clusterMap).FindNode(id)
	if node == nil {
		return newRefusal("node %d does not exist", id)
	}
	if node.Draining != isDraining && isCountOutdated(expectedCount, node.DrainChangeCount) {
		if isDraining {
			return newRefusal("the decommission of node %q was cancelled", node.Name)
		}
		return newRefusal("another command has started to decommission node %q", node.Name)
	}
	remaining := 0
	for _, other := range clusterMap.Nodes {
		if other != node && other.Zone == node.Zone && other.StoreId != 0 && !other.Draining {
			remaining++
		}
	}
	if isDraining && len(node.Disks) > 0 && remaining < topology.VotersPerZone {
		return newRefusal("zone %q would have %d storage nodes without node %q, and needs %d: add a node first",
			node.Zone, remaining, node.Name, topology.VotersPerZone)
	}
	// A cancellation that changes nothing counts too, so that a delayed drain cannot follow it.
	if node.Draining != isDraining || !isDraining && !isCountOutdated(expectedCount, node.DrainChangeCount) {
		node.Draining, node.DrainChangeCount = isDraining, getNextChangeCount(clusterMap, node.DrainChangeCount)
	}
	return nil
}

// CountVoters returns the number of shards that have a voter or a learner on node.
func CountVoters(clusterMap *topology.Map, node topology.NodeID) int {
	count := 0
	for _, shard := range clusterMap.Shards {
		if slices.ContainsFunc(slices.Concat(shard.Voters, shard.Learners), func(voter topology.StoreID) bool { return topology.GetStoreNode(voter) == node }) {
			count++
		}
	}
	return count
}

func removeNode(clusterMap *topology.Map, id topology.NodeID, expectedCount *uint64) error {
	node := topology.NewSnapshot(clusterMap).FindNode(id)
	if node != nil && (!node.Draining || isCountOutdated(expectedCount, node.DrainChangeCount) || CountVoters(clusterMap, id) > 0) {
		return newRefusal("node %q has not been drained", node.Name)
	}
	clusterMap.Nodes = slices.DeleteFunc(clusterMap.Nodes, func(other *topology.Node) bool { return other == node })
	resolveHeldNode(clusterMap, id)
	return nil
}
