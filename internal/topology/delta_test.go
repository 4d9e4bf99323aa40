package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func drawMap(t *rapid.T, version uint64) *Map {
	clusterMap := &Map{Version: version, Epoch: rapid.Uint32().Draw(t, "epoch"), InitialShards: []*Shard{{Id: 1}}}
	for id := range uint32(6) {
		if rapid.Bool().Draw(t, "has node") {
			clusterMap.Nodes = append(clusterMap.Nodes, &Node{Id: id + 1, Draining: rapid.Bool().Draw(t, "draining")})
		}
	}
	for index, id := range rapid.SliceOfDistinct(rapid.Uint64Range(1, 6), rapid.ID).Draw(t, "shards") {
		clusterMap.Shards = append(clusterMap.Shards, &Shard{Id: id, StartKey: []byte{byte(index)}})
	}
	// Keys are only appended, so a later map's new keys follow the older ones.
	for _, id := range []string{"a", "b", "c"}[rapid.IntRange(0, int(version)).Draw(t, "first key")*(int(version)-1) : version+1] {
		clusterMap.AccessKeys = append(clusterMap.AccessKeys, &AccessKey{Id: id})
	}
	return clusterMap
}

func TestDeltaRebuildsLaterMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base, expected := drawMap(t, 1), drawMap(t, 2)
		unchanged := base.CloneVT()
		delta := ComputeDelta(base, expected)
		actual := ApplyDelta(base, delta)
		require.True(t, expected.EqualVT(actual), "expected %v, actual %v", expected, actual)
		require.True(t, unchanged.EqualVT(base))
		require.Nil(t, ApplyDelta(expected, delta))
	})
}

func TestDeltaSizeIsIndependentOfNodeCount(t *testing.T) {
	base := &Map{Version: 1}
	for id := range uint32(1000) {
		base.Nodes = append(base.Nodes, &Node{Id: id + 1, Address: "host.example:9300"})
	}
	next := base.CloneVT()
	next.Version, next.Nodes[500].Incarnation = 2, 7
	require.Less(t, ComputeDelta(base, next).SizeVT(), 50)
}
