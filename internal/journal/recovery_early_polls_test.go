package journal_test

import (
	"testing"
	"time"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// replaceZoneBWithZoneC restarts zone c, which recovers shard 1. Zone b fails before zone c has applied a command.
func (c *testCluster) replaceZoneBWithZoneC() {
	resume := make(chan struct{})
	defer close(resume)
	c.application.beforeApply.Store(new(func(*journal.Replica) { <-resume }))
	c.restartZones("c")
	time.Sleep(2 * recoveryWait)
	c.crashZones("b")
}

func TestRebootedZoneServesAMissedSplitWithoutASecondZone(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		c.crashZones("c")
		c.put(1, "key", "value")
		c.split(1, "m", 2)
		c.split(2, "t", 3)
		c.put(2, "n", "value")
		c.put(3, "z", "value")
		time.Sleep(time.Second)
		c.replaceZoneBWithZoneC()
		c.requirePromptValue(1, "key", "value")
		c.requirePromptValue(2, "n", "value")
		c.requirePromptValue(3, "z", "value")
	})
}

// Only zones b and c had the write, and zone c is rolled back to before the split.
func TestI3EarlyReportsGiveTheFloorOfAMissedSplit(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		snapshots := c.cloneZoneDisks('c')
		c.put(1, "key", "value")
		c.split(1, "m", 2)
		c.put(2, "z", "old")
		time.Sleep(time.Second)
		zoneA := c.listZoneNodes('a')
		c.isolate(zoneA...)
		time.Sleep(2 * time.Second)
		c.put(2, "z", "new")
		time.Sleep(time.Second)
		c.restoreDisks(snapshots)
		c.Network.Heal()
		c.Network.Partition(listNames(zoneA), listNames(c.listZoneNodes('b')))
		c.replaceZoneBWithZoneC()
		c.requireNoLeader(2)
		c.Network.Heal()
		c.restartZones("b")
		c.requireValue(2, "z", "new")
	})
}
