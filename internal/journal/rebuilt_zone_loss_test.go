package journal_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
)

// commitInOneZone rebuilds shard 1 on b2, b3 and zone c, commits "version 2" in zone c alone, and leaves only
// b2 and b3 running. rollBack restores the disks of zone c to "version 1".
func (c *testCluster) commitInOneZone() (rollBack func(isRebooted bool)) {
	c.crashEach(c.Nodes)
	zone, minority := c.listZoneNodes('c'), c.listZoneNodes('b')[1:]
	c.restartEach(slices.Concat(zone, minority))
	time.Sleep(2 * journal.LostShardDelay)
	c.rebuildOnlyLostShard()
	c.put(1, "key", "version 1")
	c.requireConvergence(1)
	time.Sleep(time.Second)
	var copies []*disk.Disk
	for _, voter := range zone {
		copies = append(copies, voter.Disk.Clone())
	}
	c.killEach(minority)
	c.put(1, "key", "version 2")
	c.killEach(zone)
	c.restartEach(minority)
	return func(isRebooted bool) {
		for index, voter := range zone {
			if voter.Disk = copies[index]; isRebooted {
				voter.MarkerDisk = disk.NewMemory()
			}
		}
	}
}

func (c *testCluster) rebuildOnlyLostShard() journal.LostShard {
	admin := c.listZoneNodes('b')[1]
	lost := c.findLostShards(admin)
	require.Len(c.test, lost, 1)
	require.NoError(c.test, lost[0].Rebuild(c.test.Context(), admin.Transport, admin.View))
	return lost[0]
}

func TestLossOfTheMajorityZoneOfARebuiltShardIsReported(t *testing.T) {
	for _, fault := range []string{"loss", "rollback", "rollback and reboot"} {
		t.Run(fault, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				if rollBack := c.commitInOneZone(); fault != "loss" {
					rollBack(fault == "rollback and reboot")
					c.restartZones("c")
				}
				c.restartEach(append(c.listZoneNodes('a'), c.listZoneNodes('b')[0]))
				c.requireNoLeader(1)
				lost := c.rebuildOnlyLostShard()
				require.True(t, lost.MayLoseWrites)
				require.Equal(t, fault == "rollback and reboot", lost.HasMajority)
				c.requireValue(1, "key", "version 1")
			})
		})
	}
}

func TestRebuiltShardServesAfterItsMajorityZoneRestartsWithMarkers(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		c.commitInOneZone()
		c.restartZones("c")
		c.requirePromptValue(1, "key", "version 2")
	})
}

// After the rollback no log has an entry after the rebuild, as if the shard had never elected a leader.
func TestKnownIssueZoneRolledBackToARebuildHidesAWrite(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "version 1")
		c.requireConvergence(1)
		c.crashEach(c.Nodes)
		zone, minority := c.listZoneNodes('b'), c.listZoneNodes('c')[1:]
		voters := slices.Concat(zone, minority)
		c.restartEach(voters)
		time.Sleep(2 * journal.LostShardDelay)
		// The delay lets minority stop between the election and the arrival of the leader's first entry.
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 20 * time.Millisecond})
		c.rebuildOnlyLostShard()
		copies := c.cloneZoneDisks('b')
		isLeader := func(voter *node) bool { return voter.Store.Replica(1).Status().IsLeader }
		isCopyLate := slices.ContainsFunc(voters, isLeader)
		c.WaitUntil("a voter is elected", func() bool { return slices.ContainsFunc(voters, isLeader) })
		if isCopyLate || slices.ContainsFunc(minority, isLeader) {
			t.Log("the race did not occur: a disk keeps the leader's first entry")
			return
		}
		c.killEach(minority)
		c.put(1, "key", "version 2")
		c.restoreDisks(copies)
		c.restartEach(voters)
		c.requireValue(1, "key", "version 1")
	})
}
