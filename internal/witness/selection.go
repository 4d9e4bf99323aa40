package witness

import (
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

func isCandidate(self, node *topology.Node) bool {
	return node.Zone != self.GetZone() && node.StoreId != 0
}

// chooseWitness returns a node of another zone, or 0. The gateways of a zone start at different nodes,
// and each failure moves a gateway to the next.
func chooseWitness(view *topology.View, zoneIndex, failureCount int) topology.NodeID {
	self, selfIndex := view.Self(), 0
	candidates := map[string][]topology.NodeID{}
	for _, node := range view.Snapshot().Nodes {
		if isCandidate(self, node) != failpoint.IsEnabled("witness-in-own-zone") {
			candidates[node.Zone] = append(candidates[node.Zone], node.Id)
		} else if node.Id < self.GetId() {
			selfIndex++
		}
	}
	if len(candidates) == 0 {
		return 0
	}
	zones := slices.Sorted(maps.Keys(candidates))
	nextZone, _ := slices.BinarySearch(zones, self.GetZone())
	nodes := candidates[zones[(nextZone+zoneIndex)%len(zones)]]
	return nodes[(selfIndex+zoneIndex+failureCount)%len(nodes)]
}
