package node

import (
	"context"
	"errors"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

func isUnsupportedVersion(node *topology.Node) bool {
	return node.ProtocolVersion < topology.MinProtocolVersion
}

// getMinCalleeVersion returns the oldest protocol version to which node self may send journal entries.
//
// Once every node has run this build, an older one may still pass its checks at start, because its disks predate the
// complete upgrade, until a controller refuses it. And while another node last ran an unsupported release, a leader
// of the previous release could replicate this build's commands to it.
func getMinCalleeVersion(clusterMap *topology.Map, self topology.NodeID) uint32 {
	hasUnsupportedPeer := slices.ContainsFunc(clusterMap.Nodes, func(node *topology.Node) bool { return node.Id != self && isUnsupportedVersion(node) })
	if clusterMap.HasBuildVersion(topology.ProtocolVersion) || hasUnsupportedPeer && !failpoint.IsEnabled("call-relay-to-unsupported-release") {
		return topology.ProtocolVersion
	}
	return topology.MinProtocolVersion
}

// startCalleeVersionUpdates applies getMinCalleeVersion before it returns, and then for each new map.
func (s *services) startCalleeVersionUpdates() {
	snapshot := s.view.Snapshot()
	s.node.transport.SetMinCalleeVersion(getMinCalleeVersion(snapshot.Map, s.view.SelfID()))
	s.node.startLoop(func(ctx context.Context) {
		for {
			select {
			case <-snapshot.Replaced():
			case <-ctx.Done():
				return
			}
			snapshot = s.view.Snapshot()
			s.node.transport.SetMinCalleeVersion(getMinCalleeVersion(snapshot.Map, s.view.SelfID()))
		}
	})
}

// markDisksOfUnsupportedRelease makes releases 0.1 to 0.3 refuse this node's disks, before its journal store accepts
// a command that they would misread. They stop at the first copy of the map that they cannot read.
func (n *Node) markDisksOfUnsupportedRelease(clusterMap *topology.Map) error {
	disks := n.listWorkingDisks()
	if len(disks) == 0 || clusterMap.HasProtocolVersion(topology.MinProtocolVersion) || failpoint.IsEnabled("keep-format-of-unsupported-release") {
		return nil
	}
	if !clusterMap.HasBuildVersion(topology.MinProtocolVersion) {
		n.logger.Warn("the cluster map lists nodes of release 0.1, 0.2 or 0.3, so this node serves only with nodes of its own release: " +
			"stop every node and start them all with this release, or first complete a rolling upgrade to 0.4")
	}
	if !slices.ContainsFunc(disks, func(target *nodeDisk) bool { return n.saveMap(target, clusterMap) }) {
		return errors.New("cannot upgrade the disks of release 0.1, 0.2 or 0.3, because none accepts a write of the cluster map")
	}
	return nil
}
