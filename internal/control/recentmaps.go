package control

import (
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// maxRecentMaps covers the versions of a few heartbeat intervals. An older node gets the whole map.
const maxRecentMaps = 16

type recentMap struct {
	base *topology.Map
	// delta is the last one computed from base. Nearly all nodes ask for the same one.
	delta *topology.MapDelta
}

// recentMaps lets the controller send changes instead of whole maps, whose size times the node
// count grows with the square of the cluster's size.
type recentMaps []recentMap

func (r *recentMaps) add(clusterMap *topology.Map) {
	if len(*r) > 0 && (*r)[len(*r)-1].base.Version >= clusterMap.Version {
		return
	}
	if *r = append(*r, recentMap{base: clusterMap}); len(*r) > maxRecentMaps {
		*r = slices.Delete(*r, 0, 1)
	}
}

// getDelta returns the delta from the map with baseVersion and baseNonce to current, or nil if that map is not retained or the
// delta exceeds maxInlineBytes.
func (r *recentMaps) getDelta(baseVersion, baseNonce uint64, current *topology.Map) *topology.MapDelta {
	r.add(current)
	index := slices.IndexFunc(*r, func(entry recentMap) bool {
		return entry.base.Version == baseVersion && entry.base.IncludesVersion(baseVersion, baseNonce)
	})
	if index < 0 {
		return nil
	}
	entry := &(*r)[index]
	if entry.delta.GetChanges().GetVersion() != current.Version {
		entry.delta = topology.ComputeDelta(entry.base, current)
	}
	if entry.delta.SizeVT() > maxInlineBytes {
		return nil
	}
	return entry.delta
}
