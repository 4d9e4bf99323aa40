package control

import (
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// publishIncarnation makes clusterMap the first map of next. The nodes that next excludes may have later maps of its parent.
func publishIncarnation(clusterMap *topology.Map, next *topology.ClusterIncarnation) {
	supersedeLostMaps(clusterMap, clusterMap.Version, clusterMap.Epoch)
	clusterMap.ClusterIncarnation = next
	// A member can have a closed store, which is excluded too.
	var storageNodes, excludedNodes []topology.NodeID
	for _, node := range clusterMap.Nodes {
		if len(node.Disks) == 0 {
			continue
		}
		storageNodes = append(storageNodes, node.Id)
		if !slices.ContainsFunc(next.MemberStores, func(store topology.StoreID) bool { return topology.GetStoreNode(store) == node.Id }) {
			excludedNodes = append(excludedNodes, node.Id)
		}
	}
	holdDeletions(clusterMap, clusterMap.Epoch, storageNodes, excludedNodes)
}

// holdDeletions extends the hold of clusterMap to the extents below epoch, and adds the nodes to its lists.
func holdDeletions(clusterMap *topology.Map, epoch uint32, unresolvedNodes, excludedNodes []topology.NodeID) {
	if len(unresolvedNodes) == 0 {
		return
	}
	mergeNodes := func(listed, added []topology.NodeID) []topology.NodeID {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(listed, added))))
	}
	previous := clusterMap.DeletionHold
	clusterMap.DeletionHold = &topology.DeletionHold{
		Epoch:           max(epoch, previous.GetEpoch()+1),
		UnresolvedNodes: mergeNodes(previous.GetUnresolvedNodes(), unresolvedNodes), ExcludedNodes: mergeNodes(previous.GetExcludedNodes(), excludedNodes),
	}
}

// resolveHeldNode removes node from the hold of clusterMap, which ends with its last node.
func resolveHeldNode(clusterMap *topology.Map, node topology.NodeID) {
	if hold := clusterMap.DeletionHold; hold != nil {
		hold.UnresolvedNodes = slices.DeleteFunc(hold.UnresolvedNodes, func(other topology.NodeID) bool { return other == node })
		if len(hold.UnresolvedNodes) == 0 {
			clusterMap.DeletionHold = nil
		}
	}
}

// releaseDeletionHold refuses to end another hold than the one that the operator has seen.
func releaseDeletionHold(clusterMap *topology.Map, epoch uint32) error {
	if hold := clusterMap.DeletionHold; hold != nil && hold.Epoch != epoch {
		return newRefusal("the deletion hold has changed: check 'tyto status' and repeat the command")
	}
	clusterMap.DeletionHold = nil
	return nil
}

// holdChanges are the updates of the hold that follow from heartbeats.
type holdChanges struct {
	// resolvedNodes have answered the hold of resolvedEpoch.
	resolvedNodes []topology.NodeID
	resolvedEpoch uint32
	// timedOutNodes may have entries that a restart recovery has continued without.
	timedOutNodes []topology.NodeID
}

func collectHoldChanges(snapshot *topology.Snapshot, heartbeats map[topology.NodeID]*HeartbeatRequest) holdChanges {
	hold := snapshot.DeletionHold
	changes := holdChanges{resolvedEpoch: hold.GetEpoch()}
	for node, heartbeat := range heartbeats {
		if hold.IsUnresolved(node) && heartbeat.ResolvedHoldEpoch == hold.Epoch {
			changes.resolvedNodes = append(changes.resolvedNodes, node)
		}
		for _, store := range heartbeat.TimedOutStores {
			if absent := topology.GetStoreNode(store); snapshot.FindNode(absent) != nil && !hold.IsUnresolved(absent) {
				changes.timedOutNodes = append(changes.timedOutNodes, absent)
			}
		}
	}
	return changes
}

func (c holdChanges) isEmpty() bool { return len(c.resolvedNodes) == 0 && len(c.timedOutNodes) == 0 }

func (c holdChanges) apply(clusterMap *topology.Map) {
	if clusterMap.DeletionHold.GetEpoch() == c.resolvedEpoch {
		for _, node := range c.resolvedNodes {
			resolveHeldNode(clusterMap, node)
		}
	}
	// A node may have been removed since the heartbeat.
	c.timedOutNodes = slices.DeleteFunc(slices.Clone(c.timedOutNodes), func(id topology.NodeID) bool {
		return !slices.ContainsFunc(clusterMap.Nodes, func(node *topology.Node) bool { return node.Id == id })
	})
	// The entries that the shards have lost may include the start of the next epoch.
	holdDeletions(clusterMap, clusterMap.Epoch+2, c.timedOutNodes, nil)
}
