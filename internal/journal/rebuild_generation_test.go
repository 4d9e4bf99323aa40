package journal_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

var withFiveSpares = journaltest.Config{SpareNodeCount: 5}

// installLostEntry gives every node a map in which shard 1 has generation, and spare nodes in place of its first
// replacedCount voters. changeMap may be nil. It returns the descriptor of the shard's leader 10 s later.
func (c *testCluster) installLostEntry(generation uint64, replacedCount int, changeMap func(*topology.Map)) *topology.Shard {
	c.put(1, "key", "value")
	clusterMap := c.Map.CloneVT()
	clusterMap.Version++
	clusterMap.Shards[0].Generation = generation
	for index := range replacedCount {
		clusterMap.Shards[0].Voters[index] = c.Nodes[9+index].StoreID
	}
	if changeMap != nil {
		changeMap(clusterMap)
	}
	for _, node := range c.Nodes {
		node.View.Update(clusterMap)
	}
	time.Sleep(10 * time.Second)
	return c.getLeaderReplica(1).Shard()
}

func TestLeaderRaisesItsGenerationOnlyAboveLostMembers(t *testing.T) {
	t.Parallel()
	replaceSpareStores := func(clusterMap *topology.Map) {
		for _, node := range clusterMap.Nodes[9:] {
			node.StoreId++
		}
	}
	for name, test := range map[string]struct {
		listedGeneration, expectedGeneration uint64
		replacedCount                        int
		changeMap                            func(*topology.Map)
	}{
		"current entry":    {listedGeneration: 1, expectedGeneration: 1},
		"equal generation": {listedGeneration: 1, expectedGeneration: 2, replacedCount: 1, changeMap: replaceSpareStores},
		"equal members":    {listedGeneration: 3, expectedGeneration: 4},
		"lost rebuild":     {listedGeneration: journal.RebuildGenerationStep + 4, expectedGeneration: journal.RebuildGenerationStep + 5},
		"lost rebuild with a voter that may serve": {listedGeneration: journal.RebuildGenerationStep + 4, expectedGeneration: 1, replacedCount: 1},
		"five erased stores":                       {listedGeneration: 16, expectedGeneration: 17, replacedCount: 5, changeMap: replaceSpareStores},
		"one voter that may have the lost writes":  {listedGeneration: 4, expectedGeneration: 1, replacedCount: 1},
		"five voters that may serve":               {listedGeneration: 16, expectedGeneration: 1, replacedCount: 5},
		"one voter with a closed store": {listedGeneration: 4, expectedGeneration: 1, replacedCount: 1, changeMap: func(clusterMap *topology.Map) {
			clusterMap.Nodes[9].StoreId = 0
		}},
		"lost split": {listedGeneration: 2, expectedGeneration: 1, changeMap: func(clusterMap *topology.Map) {
			clusterMap.Shards[0].EndKey = []byte("m")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, withFiveSpares, func(t *testing.T, c *testCluster) {
				shard := c.installLostEntry(test.listedGeneration, test.replacedCount, test.changeMap)
				require.Equal(t, test.expectedGeneration, shard.Generation)
				require.Equal(t, c.Map.Shards[0].Voters, shard.Voters)
				c.requireValue(1, "key", "value")
			})
		})
	}
}

func TestFormerLeaderCannotRaiseItsGeneration(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "value")
		time.Sleep(time.Second)
		former := c.WaitForLeader(1)
		c.isolate(former)
		clusterMap := c.Map.CloneVT()
		clusterMap.Version++
		clusterMap.Shards[0].Generation = 100
		former.View.Update(clusterMap)
		time.Sleep(10 * time.Second)
		require.NotSame(t, former, c.WaitForLeader(1))
		require.False(t, slices.ContainsFunc(c.Nodes[:9], func(node *node) bool { return node.Store.Replica(1).Shard().Generation != 1 }))
	})
}

func TestDecommissionOfALostVoterThatIsDownCorrectsTheMap(t *testing.T) {
	runCluster(t, withFiveSpares, func(t *testing.T, c *testCluster) {
		require.EqualValues(t, 1, c.installLostEntry(4, 1, func(clusterMap *topology.Map) { clusterMap.Nodes[9].Draining = true }).Generation)
		for _, node := range c.Nodes {
			node.View.SetLiveness(&topology.Liveness{DownMilliseconds: map[uint32]int64{c.Map.Nodes[9].Id: 3000}})
		}
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 5, c.getLeaderReplica(1).Shard().Generation)
	})
}
