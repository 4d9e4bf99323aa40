package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

// The lagging voter is replaced in every ancestor, but not yet in the newest shard, when four other voters are lost.
// After 18 generations, the newest shard no longer lists the split of any shard that the voter had.
func TestReplicaThatMissedManyGenerationsCompletesABareMajority(t *testing.T) {
	t.Parallel()
	for _, generationCount := range []int{17, 18} {
		t.Run(fmt.Sprintf("%d generations", generationCount), func(t *testing.T) {
			runCluster(t, journaltest.Config{SpareNodeCount: 3, Configure: shortLog.Configure}, func(_ *testing.T, c *testCluster) {
				laggingIndex := 0
				if c.WaitForLeader(1) == c.Nodes[0] {
					laggingIndex = 1
				}
				lagging, spare := c.Nodes[laggingIndex], c.Nodes[9+laggingIndex]
				c.isolate(lagging)
				newest := topology.ShardID(generationCount + 1)
				for shard := topology.ShardID(1); shard < newest; shard++ {
					c.split(shard, fmt.Sprintf("k%02d", shard), shard+1)
				}
				for shard := topology.ShardID(1); shard < newest; shard++ {
					c.replaceVoter(shard, lagging.StoreID, spare.StoreID)
				}
				for _, lost := range append(c.listZoneNodes('c')[:3], c.Nodes[1-laggingIndex]) {
					c.Crash(lost)
				}
				c.Network.Heal()
				time.Sleep(30 * time.Second)
				c.put(newest, "z", "new")
			})
		})
	}
}
