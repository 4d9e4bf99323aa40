package journal_test

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

var stallSnapshotCount = flag.Int("stall-snapshots", 0, "snapshots that TestSnapshotStallOnARealDisk installs; 0 skips it")

// TestSnapshotStallOnARealDisk prints the figures of journal/decisions/pauses-of-shard-changes.md.
func TestSnapshotStallOnARealDisk(t *testing.T) {
	if *stallSnapshotCount == 0 {
		t.Skip("needs -stall-snapshots")
	}
	const spareIndex = 9
	config := journaltest.Config{SpareNodeCount: 1, Configure: func(node *node, config *journal.Config) {
		if node.ID == spareIndex+1 {
			config.Disk, config.MemtableBytes = openRealDisk(t), 0
		}
	}}
	for index := range *stallSnapshotCount {
		config.SplitKeys = append(config.SplitKeys, fmt.Appendf(nil, "k%04d", index))
	}
	c := startCluster(t, config)
	for _, shard := range c.Map.Shards[1:] {
		c.putMany(shard.Id, string(shard.StartKey), 2000, 200)
	}
	spare := c.Nodes[spareIndex]
	c.replaceVoter(1, c.Nodes[0].StoreID, spare.StoreID)
	var longestWrite atomic.Int64
	var isDone atomic.Bool
	var writer sync.WaitGroup
	// Nine replicas of 330 PUTs a second write about 3,000 rows.
	writer.Go(func() {
		for ; !isDone.Load(); time.Sleep(3 * time.Millisecond) {
			start := time.Now()
			for range 10 {
				assert.NoError(t, spare.Store.SetUnreplicated(append([]byte("a"), makeRandomBytes(40)...), makeRandomBytes(200)))
			}
			longestWrite.Store(max(longestWrite.Load(), int64(time.Since(start))))
		}
	})
	var stalls []time.Duration
	for _, shard := range c.Map.Shards[1:] {
		time.Sleep(300 * time.Millisecond)
		longestWrite.Store(0)
		c.replaceVoter(shard.Id, c.Nodes[0].StoreID, spare.StoreID)
		stalls = append(stalls, time.Duration(longestWrite.Load()))
	}
	isDone.Store(true)
	writer.Wait()
	slices.Sort(stalls)
	t.Logf("longest write during a move: median %v, maximum %v", stalls[len(stalls)/2], stalls[len(stalls)-1])
}

func openRealDisk(t testing.TB) *disk.Disk {
	realDisk, err := disk.Open(t.TempDir())
	require.NoError(t, err)
	return realDisk
}

func TestSnapshotOfANewReplicaFlushesNoOtherShard(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 1, SplitKeys: [][]byte{[]byte("m"), []byte("t")}}, func(t *testing.T, c *testCluster) {
		oldStore, spare := c.Nodes[0].StoreID, c.Nodes[9]
		c.putMany(2, "n", 100, 100)
		for shard, key := range map[uint64]string{1: "a", 3: "z"} {
			c.replaceVoter(shard, oldStore, spare.StoreID)
			c.put(shard, key, "value")
			c.requireConvergence(shard)
		}
		flushCount := spare.Store.CountFlushes()
		c.replaceVoter(2, oldStore, spare.StoreID)
		require.Equal(t, flushCount, spare.Store.CountFlushes())

		c.Restart(spare)
		for _, shard := range c.Map.Shards {
			c.requireConvergence(shard.Id)
		}
	})
}

func TestSnapshotDeletesTheRowsOfASpanInWhichItHasNone(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 1}, func(t *testing.T, c *testCluster) {
		spare := c.Nodes[9]
		require.NoError(t, spare.Store.SetUnreplicated([]byte("orphan"), []byte("value")))
		c.replaceVoter(1, c.Nodes[0].StoreID, spare.StoreID)
		c.requireConvergence(1)
	})
}
