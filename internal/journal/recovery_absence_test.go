package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAbsentVoterIsOutwaitedOnceForAParentAndItsChild(t *testing.T) {
	runCluster(t, shortLog, func(t *testing.T, c *testCluster) {
		leader := c.WaitForLeader(1)
		absent := c.listOthers(leader)[0]
		for _, lagging := range c.listOthers(absent, leader)[:3] {
			c.Crash(lagging)
		}
		c.split(1, "m", 2)
		c.put(2, "z", "value")
		c.putMany(1, "a", 1000, 1000)
		time.Sleep(5 * time.Second)
		for _, node := range c.Nodes {
			c.Crash(node)
		}
		for _, node := range c.listOthers(absent) {
			c.Restart(node)
		}
		c.WaitForLeader(1)
		start := time.Now()
		c.requireValue(2, "z", "value")
		require.Less(t, time.Since(start), 8*time.Second)
	})
}
