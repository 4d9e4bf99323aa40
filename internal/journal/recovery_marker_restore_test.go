package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

func cloneNodeDisks(nodes []*node) map[*node]*disk.Disk {
	time.Sleep(time.Second) // The replicas store their commit indexes.
	copies := make(map[*node]*disk.Disk)
	for _, node := range nodes {
		copies[node] = node.Disk.Clone()
	}
	return copies
}

// restartFromCopies restarts nodes from copies without a reboot.
func (c *testCluster) restartFromCopies(nodes []*node, copies map[*node]*disk.Disk) {
	c.killEach(nodes)
	for _, node := range nodes {
		node.Disk = copies[node].Clone()
	}
	c.restartEach(nodes)
	time.Sleep(2 * recoveryWait)
}

func (c *testCluster) requireRolledBackCount(shard topology.ShardID, expected int) {
	c.test.Helper()
	c.requireNoLeader(shard)
	counts := make(map[topology.ShardID]int)
	for _, lost := range c.findLostShards(c.Nodes[0]) {
		counts[lost.Shard.Id] = len(lost.RolledBackSurvivors)
	}
	require.Equal(c.test, expected, counts[shard])
}

// requireWaitForFifthHolder follows commitOnFiveVoters on the first five nodes, and a rollback of four of them.
func (c *testCluster) requireWaitForFifthHolder() {
	c.test.Helper()
	c.restartEach(c.Nodes[5:])
	c.requireRolledBackCount(1, 4)
	c.Restart(c.Nodes[4])
	c.requireValue(1, "key", "version 2")
}

func TestSecondRestoreKeepsADetectedRollback(t *testing.T) {
	t.Parallel()
	for name, recoversBetweenRestores := range map[string]bool{"without a recovery": false, "after a recovery": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
				restored := c.Nodes[:4]
				olderCopies := cloneNodeDisks(restored)
				for range 3 { // Each restart starts a log segment.
					c.restartFromCopies(restored, cloneNodeDisks(restored))
					c.put(1, "key", "version 1")
				}
				newerCopies := cloneNodeDisks(restored)
				if recoversBetweenRestores {
					c.restartFromCopies(restored, olderCopies)
				}
				c.commitOnFiveVoters(c.Nodes[:5])
				if !recoversBetweenRestores {
					c.restartFromCopies(restored, olderCopies)
				}
				c.restartFromCopies(restored, newerCopies)
				c.requireWaitForFifthHolder()
			})
		})
	}
}

func TestRebootKeepsADetectedRollback(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		c.restartFromCopies(c.Nodes[:4], c.commitOnFiveVoters(c.Nodes[:5]))
		for range 2 {
			c.crashEach(c.Nodes[:4])
			c.restartEach(c.Nodes[:4])
		}
		c.requireWaitForFifthHolder()
		// After that recovery, the shard outwaits one voter again.
		c.requireConvergence(1)
		time.Sleep(time.Second)
		c.crashEach(c.Nodes)
		c.restartEach(c.Nodes[:8])
		c.requireValue(1, "key", "version 2")
	})
}

func TestRestoreWithoutAShardKeepsItsRollback(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		copiesBeforeSplit := cloneNodeDisks(c.Nodes)
		c.split(1, "m", 2)
		c.put(2, "z", "version 1")
		copiesAfterSplit := cloneNodeDisks(c.Nodes)
		c.killEach(c.Nodes[5:])
		time.Sleep(2 * time.Second)
		c.put(2, "z", "version 2")
		// Only the first node keeps its marker.
		c.killEach(c.Nodes)
		c.crashEach(c.Nodes[1:])
		c.restartFromCopies(c.Nodes[:1], copiesBeforeSplit)
		c.restartFromCopies(c.Nodes[1:4], copiesAfterSplit)
		c.restartEach(c.Nodes[5:])
		c.requireNoLeader(2)
		c.restartFromCopies(c.Nodes[:1], copiesAfterSplit)
		c.requireRolledBackCount(2, 1)
		c.Restart(c.Nodes[4])
		c.requireValue(2, "z", "version 2")
	})
}

// The copies of the abandoned history have higher terms than the marker, and no later log segment.
func TestCopyFromAnAbandonedHistoryIsNotIntact(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		c.put(1, "key", "version 1")
		olderCopies := cloneNodeDisks(c.Nodes)
		for _, leader := range c.Nodes {
			c.moveLeaderToNode(1, leader)
		}
		abandonedCopies := cloneNodeDisks(c.Nodes)
		c.crashEach(c.Nodes)
		c.restartFromCopies(c.Nodes, olderCopies)
		c.put(1, "key", "version 2")
		time.Sleep(time.Second)
		c.killEach(c.Nodes)
		c.restartFromCopies(c.Nodes[:5], abandonedCopies)
		c.requireRolledBackCount(1, 5)
	})
}
