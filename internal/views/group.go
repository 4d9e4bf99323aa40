package views

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/topology"
)

const (
	nodeIDBytes = 4
	// In a cluster of at most smallClusterSize nodes, any smallGroupSize witnesses include a member of every
	// majority. So a shard that can elect a leader can also close the views.
	smallClusterSize = topology.ZoneCount * topology.VotersPerZone
	smallGroupSize   = smallClusterSize/2 + 1
	// planLifetime is how long a Planner ignores changes of the map and of the nodes' liveness.
	planLifetime = 100 * time.Millisecond
)

// Group is a set of witnesses: their node IDs in ascending order, each in nodeIDBytes big-endian bytes. A read needs all
// of them and a closure needs one, so no group lies within one zone plus one node.
type Group string

// NewGroup returns the group of witnesses.
func NewGroup(witnesses ...topology.NodeID) Group {
	var encoded []byte
	for _, id := range slices.Sorted(slices.Values(witnesses)) {
		encoded = binary.BigEndian.AppendUint32(encoded, id)
	}
	return Group(encoded)
}

// ListWitnesses returns the members in ascending order.
func (g Group) ListWitnesses() []topology.NodeID {
	witnesses := make([]topology.NodeID, len(g)/nodeIDBytes)
	for index := range witnesses {
		witnesses[index] = binary.BigEndian.Uint32([]byte(g[index*nodeIDBytes:][:nodeIDBytes]))
	}
	return witnesses
}

func (g Group) String() string { return fmt.Sprint(g.ListWitnesses()) }

// listGroups divides the live storage nodes into disjoint groups, sorted. Leaders and gateways compute it
// independently, and a gateway whose group differs from the leader's gets quorum reads.
func listGroups(nodes []*topology.Node, isDown func(topology.NodeID) bool) []Group {
	nodesByZone, nodeCount := make(map[string][]topology.NodeID), 0
	for _, node := range nodes {
		if (node.StoreId != 0 || len(node.Disks) > 0) && !node.Draining {
			nodesByZone[node.Zone] = append(nodesByZone[node.Zone], node.Id)
			nodeCount++
		}
	}
	if len(nodesByZone) != topology.ZoneCount {
		return nil
	}
	var zones zoneNodes
	for index, name := range slices.Sorted(maps.Keys(nodesByZone)) {
		// The rotation separates the nodes with the same index in each zone, which an operator may stop together.
		ids := nodesByZone[name]
		zones[index] = slices.Concat(ids[index%len(ids):], ids[:index%len(ids)])
	}
	if nodeCount <= smallClusterSize {
		zones.removeNodes(isDown)
		return zones.takeSmallGroup()
	}
	// The failure of a node dissolves only its own group.
	var groups []Group
	for _, group := range zones.clone().takeGroups(1, 0, 1, 2) {
		if !slices.ContainsFunc(group.ListWitnesses(), isDown) {
			groups = append(groups, group)
		}
	}
	isAssigned := make(map[topology.NodeID]bool, nodeCount)
	for _, group := range groups {
		for _, id := range group.ListWitnesses() {
			isAssigned[id] = true
		}
	}
	zones.removeNodes(func(id topology.NodeID) bool { return isAssigned[id] || isDown(id) })
	groups = slices.Concat(groups, zones.takeGroups(1, 0, 1, 2), zones.takeGroups(2, 0, 1), zones.takeGroups(2, 0, 2), zones.takeGroups(2, 1, 2))
	slices.Sort(groups)
	return groups
}

// zoneNodes has the nodes of each zone that are in no group yet.
type zoneNodes [topology.ZoneCount][]topology.NodeID

// clone shares the nodes' memory, which only removeNodes modifies.
func (z *zoneNodes) clone() *zoneNodes { return new(*z) }

func (z *zoneNodes) removeNodes(isRemoved func(topology.NodeID) bool) {
	for index := range z {
		z[index] = slices.DeleteFunc(z[index], isRemoved)
	}
}

// takeGroups forms as many groups as it can from countPerZone nodes of each zone in zoneIndexes.
func (z *zoneNodes) takeGroups(countPerZone int, zoneIndexes ...int) (groups []Group) {
	for !slices.ContainsFunc(zoneIndexes, func(index int) bool { return len(z[index]) < countPerZone }) {
		var witnesses []topology.NodeID
		for _, index := range zoneIndexes {
			witnesses, z[index] = append(witnesses, z[index][:countPerZone]...), z[index][countPerZone:]
		}
		groups = append(groups, NewGroup(witnesses...))
	}
	return groups
}

// takeSmallGroup returns one group of smallGroupSize nodes with at most topology.VotersPerZone of any zone, or none.
func (z *zoneNodes) takeSmallGroup() []Group {
	var witnesses []topology.NodeID
	for rank := range topology.VotersPerZone {
		for _, ids := range z {
			if rank < len(ids) {
				witnesses = append(witnesses, ids[rank])
			}
		}
	}
	if len(witnesses) < smallGroupSize {
		return nil
	}
	return []Group{NewGroup(witnesses[:smallGroupSize]...)}
}

// findOwnGroup returns the index of the group that has self, or else any index.
func findOwnGroup(groups []Group, self topology.NodeID) int {
	if index := slices.IndexFunc(groups, func(g Group) bool { return slices.Contains(g.ListWitnesses(), self) }); index >= 0 {
		return index
	}
	return int(self) % max(1, len(groups))
}

// Planner derives the current groups from the cluster map. It is safe for concurrent use.
type Planner struct {
	cluster *topology.View

	mutex    sync.Mutex // Guards the fields below.
	deadline time.Time
	groups   []Group
	ownIndex int
}

// NewPlanner returns the planner of the local node of cluster.
func NewPlanner(cluster *topology.View) *Planner { return &Planner{cluster: cluster} }

// GetGroups returns the sorted groups, which must not be modified, and the index of the one that this node's gateway prefers.
// There is none until every node supports views.
func (p *Planner) GetGroups() (groups []Group, ownIndex int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); !now.Before(p.deadline) {
		p.deadline, p.groups = now.Add(planLifetime), nil
		if snapshot := p.cluster.Snapshot(); snapshot.Supports(topology.FeatureViews) {
			p.groups = listGroups(snapshot.Nodes, func(id topology.NodeID) bool { return p.cluster.GetDowntime(id) > 0 })
		}
		p.ownIndex = findOwnGroup(p.groups, p.cluster.SelfID())
	}
	return p.groups, p.ownIndex
}
