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

// rebuildOnFiveVoters rebuilds shard 1 on zone c, b2 and b3, and commits "version 1".
func (c *testCluster) rebuildOnFiveVoters() (zone, minority []*node) {
	c.crashEach(c.Nodes)
	zone, minority = c.listZoneNodes('c'), c.listZoneNodes('b')[1:]
	c.restartEach(slices.Concat(zone, minority))
	time.Sleep(2 * journal.LostShardDelay)
	c.rebuildOnlyLostShard()
	c.put(1, "key", "version 1")
	c.requireConvergence(1)
	time.Sleep(time.Second)
	return zone, minority
}

// commitInOneZone rebuilds shard 1 on b2, b3 and zone c, commits "version 2" in zone c alone, and leaves only
// b2 and b3 running. rollBack restores the disks of zone c to "version 1".
func (c *testCluster) commitInOneZone() (rollBack func(isRebooted bool)) {
	zone, minority := c.rebuildOnFiveVoters()
	var copies []*disk.Disk
	for _, voter := range zone {
		copies = append(copies, voter.Disk.Clone())
	}
	c.hideZones(zone)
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

// hideZones makes nodes count only a majority until their restart, as protocol version 2 does.
func (c *testCluster) hideZones(nodes []*node) {
	for _, node := range nodes {
		clusterMap := node.View.Snapshot().CloneVT()
		clusterMap.Version++
		for _, listed := range clusterMap.Nodes {
			listed.Zone = "c"
		}
		node.View.Update(clusterMap)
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
	t.Parallel()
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

func TestRebuiltShardHasNoLeaderWithoutItsSecondZone(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		zone, minority := c.rebuildOnFiveVoters()
		c.moveLeaderToNode(1, zone[0])
		c.killEach([]*node{zone[1], minority[0]})
		c.putMany(1, "fill", 1000, 10)
		c.restartEach(zone[1:2])
		time.Sleep(2 * recoveryWait)
		c.killEach(minority[1:])
		_, err := propose(zone[0].Store.Replica(1), "other=value")
		require.ErrorIs(t, err, journal.ErrOutcomeUnknown)

		lost := c.findLostShards(zone[0])
		require.Len(t, lost, 1)
		require.False(t, lost[0].MayLoseWrites)
		c.restartEach(minority[:1])
		c.put(1, "key", "version 2")
	})
}

func TestRebuiltShardCommitsOnlyAfterItsSecondZoneHasAnswered(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		const outage = 300 * time.Millisecond // Shorter than the leader's lease.
		zone, minority := c.rebuildOnFiveVoters()
		c.moveLeaderToNode(1, zone[0])
		c.isolate(minority...)
		start := time.Now()
		time.AfterFunc(outage, c.Network.Heal)
		c.put(1, "key", "version 2")
		require.GreaterOrEqual(t, time.Since(start), outage)
	})
}

// After the rollback no log has an entry after the rebuild, as if the shard had never elected a leader.
func TestZoneRolledBackToARebuildLosesNoAcknowledgedWrite(t *testing.T) {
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
		_, err := propose(voters[slices.IndexFunc(zone, isLeader)].Store.Replica(1), "key=version 2")
		require.Error(t, err, "zone b alone acknowledged a write")
		c.restoreDisks(copies)
		c.restartEach(voters)
		c.requireValue(1, "key", "version 1")
	})
}

func TestRebuiltShardRenewsNoLeaseWithoutItsSecondZone(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		zone, minority := c.rebuildOnFiveVoters()
		c.moveLeaderToNode(1, zone[0])
		c.requireValue(1, "key", "version 1")
		c.isolate(minority...)
		time.Sleep(leaseDuration + 10*time.Millisecond)
		_, err := read(zone[0].Store.Replica(1), journal.ReadLease, "key")
		require.Error(t, err)
	})
}
