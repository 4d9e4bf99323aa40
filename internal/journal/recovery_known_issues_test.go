package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/topology"
)

// checkLeaderWithin returns an error if shard has no leader within timeout.
func (c *testCluster) checkLeaderWithin(shard topology.ShardID, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); c.FindLeader(shard) == nil; time.Sleep(100 * time.Millisecond) {
		if !time.Now().Before(deadline) {
			return fmt.Errorf("shard %d has no leader after %v", shard, timeout)
		}
	}
	return nil
}

func TestKnownIssueZoneDownAndTwoRebootsStopAShard(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "old")
		c.crashZones("c")
		c.put(1, "key", "new")
		time.Sleep(time.Minute)
		rebooted := []*node{c.listZoneNodes('a')[0], c.listZoneNodes('b')[0]}
		c.crashEach(rebooted)
		c.restartEach(rebooted)
		time.Sleep(absenceTimeout)
		knownissue.ExpectFailure(t, c.checkLeaderWithin(1, absenceTimeout))

		c.restartZones("c")
		c.requireValue(1, "key", "new")
	})
}

func TestKnownIssueRebootWithEightVotersWaitsAgainForAMissedSplit(t *testing.T) {
	runCluster(t, shortLog, func(t *testing.T, c *testCluster) {
		c.put(1, "a", "value")
		c.crashZones("c")
		c.WaitForLeader(1) // Zone c may have included the leader.
		c.split(1, "m", 2)
		c.put(2, "z", "value")
		c.putMany(1, "a", 1000, 1000)
		time.Sleep(5 * time.Second)
		c.crashZones("ab")
		c.restartEach(c.listOthers(c.listZoneNodes('b')[0]))
		c.WaitForLeader(1)
		knownissue.ExpectFailure(t, c.checkLeaderWithin(2, recoveryWait))
		c.requireValue(2, "z", "value")
	})
}

func TestKnownIssueFiveAbsentFormerVotersStopAShardAfterAReboot(t *testing.T) {
	runCluster(t, withNineSpares, func(t *testing.T, c *testCluster) {
		c.moveVoters(1, 9)
		c.put(1, "key", "value")
		time.Sleep(3 * recoveryWait)
		c.crashEach(c.Nodes)
		runningNodes := c.Nodes[5:]
		c.restartEach(runningNodes)
		time.Sleep(absenceTimeout)
		knownissue.ExpectFailure(t, c.checkLeaderWithin(1, absenceTimeout))

		// A former voter that is not in the cluster map, as after a decommission, does not count.
		c.crashEach(runningNodes)
		c.removeInitialNodesFromMaps(c.Nodes[9:])
		c.restartEach(c.Nodes[9:])
		c.requirePromptValue(1, "key", "value")
	})
}
