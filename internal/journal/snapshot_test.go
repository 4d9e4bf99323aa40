package journal_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
)

var snapshotBytes = flag.Int("snapshot-bytes", 128<<20, "size of the shard in TestLargeSnapshotIsPacedInBoundedMemory")

// measureLiveHeap first waits until the bubble is idle: the garbage that a running compaction allocates during a collection counts as live.
func measureLiveHeap() int64 {
	synctest.Wait()
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The test is not parallel, because it measures the heap of the process. Its time is virtual.
func TestLargeSnapshotIsPacedInBoundedMemory(t *testing.T) {
	const valueBytes, bytesPerSecond, maxHeapGrowth = 1 << 10, 128 << 20, 64 << 20
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		c := startCluster(t, journaltest.Config{SpareNodeCount: 3, Configure: func(node *node, config *journal.Config) {
			var err error
			config.Disk, err = disk.Open(filepath.Join(directory, node.Name))
			require.NoError(t, err)
			config.MemtableBytes = 8 << 20
		}})
		leader, replaced := c.WaitForLeader(1), c.getFollower()
		learner, expectedCount := c.Nodes[9+(replaced.ID-1)%3], *snapshotBytes/valueBytes
		for index := range expectedCount {
			require.NoError(t, leader.Store.SetUnreplicated(fmt.Appendf(nil, "key%09d", index), makeRandomBytes(valueBytes)))
		}

		start, heapBefore, heapGrowth := time.Now(), measureLiveHeap(), int64(0)
		result := make(chan error, 1)
		go func() { result <- leader.Store.Replica(1).ReplaceVoter(t.Context(), replaced.StoreID, learner.StoreID) }()
		for len(result) == 0 {
			c.put(1, "concurrent", "write")
			heapGrowth = max(heapGrowth, measureLiveHeap()-heapBefore)
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, <-result)
		t.Logf("%d bytes took %v, and the heap grew by %d bytes", *snapshotBytes, time.Since(start), heapGrowth)
		require.Less(t, heapGrowth, int64(maxHeapGrowth))
		require.Greater(t, time.Since(start).Seconds(), 0.8*float64(*snapshotBytes)/bytesPerSecond)

		iterator, err := learner.Store.Replica(1).NewUnprovenReader().NewIterator(0, []byte("key"), nil)
		require.NoError(t, err)
		actualCount := 0
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			actualCount++
		}
		require.NoError(t, iterator.Close())
		require.Equal(t, expectedCount, actualCount)
	})
}

func TestSnapshotDoesNotOverlapAShardThatAQueuedSplitCreates(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.put(1, "z", "value")
		time.Sleep(time.Second)
		subject, sender := c.Nodes[8], c.Nodes[7]
		require.NotContains(t, listNames([]*node{subject, sender}), c.WaitForLeader(1).Name)

		// The subject commits the split without applying it, and hears nothing of the merge.
		resume := make(chan struct{})
		beforeApply := func(replica *journal.Replica) {
			if replica == subject.Store.Replica(1) {
				<-resume
			}
		}
		c.application.beforeApply.Store(&beforeApply)
		c.put(1, "a", "value")
		c.split(1, "m", 2)
		for _, other := range c.listOthers(subject, sender) {
			c.Network.SetConditions(other.Name, subject.Name, rpc.Conditions{Loss: 1})
		}
		require.NotEqual(t, sender.Name, c.WaitForLeader(2).Name)
		c.merge(1, 2)
		time.Sleep(time.Second)
		go func() { _ = sender.Store.SendSnapshot(t.Context(), 1, subject.StoreID) }()
		time.Sleep(time.Second)
		close(resume)
		time.Sleep(time.Second)

		c.Network.Heal()
		c.publishDirectory()
		c.WaitUntil("the absorbed shard is removed", func() bool { return subject.Store.Replica(2) == nil })
		time.Sleep(time.Second)
		c.requireConvergence(1)
	})
}
