package writer

import "github.com/tyto-store/tyto/internal/topology"

// An append waits for its slowest replica, so extents stay off the nodes whose hypervisors withhold the most CPU time.
// See journal/decisions/writes-and-stolen-cpu.md.
const (
	// A new extent avoids a node from minStolenShareToAvoid, and an existing one is replaced from minStolenShareToLeave.
	minStolenShareToAvoid = 0.2
	minStolenShareToLeave = 0.35
	// At most 1/starvedNodeDivisor of a zone's nodes count as starved, which bounds the load of the others.
	starvedNodeDivisor = 3
)

// isStarved reports whether node, which may be nil, has a stolen share of at least minShare that is among the highest of its
// zone. The writer's own node never has: a write waits for it anyway, and a copy on another node would cost it a transfer.
func (a *allocator) isStarved(snapshot *topology.Snapshot, node *topology.Node, minShare float64) bool {
	view := a.writer.config.View
	share := view.GetStolenCPUShare(node.GetId())
	if share < minShare || node.Id == view.SelfID() {
		return false
	}
	rank, nodeCount := 0, 0
	for _, other := range snapshot.Nodes {
		if other.Zone != node.Zone {
			continue
		}
		nodeCount++
		otherShare := view.GetStolenCPUShare(other.Id)
		if otherShare > share || otherShare == share && other.Id < node.Id {
			rank++
		}
	}
	return rank < nodeCount/starvedNodeDivisor
}
