package control

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/topology"
)

// buildInitialMap returns the first map of a cluster of the given nodes, with one shard for each
// range between splitKeys. The error says what the zone layout lacks.
func buildInitialMap(registrations []*Registration, splitKeys [][]byte) (*topology.Map, error) {
	clusterMap := &topology.Map{
		FormatVersion: topology.MapFormatVersion,
		ClusterId:     strings.ToLower(rand.Text()),
		Version:       1,
		Epoch:         1,
	}
	slices.SortFunc(registrations, func(left, right *Registration) int { return strings.Compare(left.Name, right.Name) })
	for _, registration := range registrations {
		applyRegistration(clusterMap, registration)
	}

	zoneStores := map[string][]topology.StoreID{}
	for _, node := range clusterMap.Nodes {
		if node.StoreId != 0 {
			zoneStores[node.Zone] = append(zoneStores[node.Zone], node.StoreId)
		}
	}
	zones := slices.Sorted(maps.Keys(zoneStores))
	isComplete := len(zones) == topology.ZoneCount
	var layout []string
	for _, zone := range zones {
		isComplete = isComplete && len(zoneStores[zone]) >= topology.VotersPerZone
		layout = append(layout, fmt.Sprintf("%d in zone %q", len(zoneStores[zone]), zone))
	}
	if !isComplete {
		return nil, fmt.Errorf("a cluster needs exactly %d zones with at least %d storage nodes each; found %s",
			topology.ZoneCount, topology.VotersPerZone, strings.Join(layout, ", "))
	}

	activateMasterKey(clusterMap, registrations[0].MasterKeyIds)
	bounds := slices.Concat([][]byte{nil}, splitKeys, [][]byte{nil})
	for index := range len(bounds) - 1 {
		clusterMap.LastShardId++
		shard := &topology.Shard{Id: clusterMap.LastShardId, StartKey: bounds[index], EndKey: bounds[index+1], Generation: 1}
		for _, zone := range zones {
			stores := zoneStores[zone]
			for offset := range topology.VotersPerZone {
				shard.Voters = append(shard.Voters, stores[(index*topology.VotersPerZone+offset)%len(stores)])
			}
		}
		slices.Sort(shard.Voters)
		clusterMap.Shards = append(clusterMap.Shards, shard)
		clusterMap.InitialShards = append(clusterMap.InitialShards, shard.CloneVT())
	}
	return clusterMap, nil
}
