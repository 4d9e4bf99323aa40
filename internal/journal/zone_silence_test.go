package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// isolateZoneExceptFromLeader blocks all links of one other zone, except those to the leader of shard 1.
func (c *testCluster) isolateZoneExceptFromLeader() *node {
	leader := c.WaitForLeader(1)
	zone := 'a' + (leader.Name[0]-'a'+1)%3
	for _, inside := range c.Nodes {
		for _, outside := range c.listOthers(leader) {
			if inside.Name[0] == zone && outside.Name[0] != zone {
				c.Network.SetBlocked(inside.Name, outside.Name, true)
				c.Network.SetBlocked(outside.Name, inside.Name, true)
			}
		}
	}
	require.Zero(c.test, c.writeFor(5*time.Second))
	return leader
}

func TestOnlyConnectedLeaderCanTransferLeadership(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		leader := c.isolateZoneExceptFromLeader()
		require.NoError(t, leader.Store.Replica(1).TransferLeadership(t.Context(), 0))
	})
}

func TestOnlyConnectedLeaderHandsOverWhenItsDiskStalls(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		leader := c.isolateZoneExceptFromLeader()
		leader.Disk.SetDelay(20 * time.Second)
		defer time.Sleep(time.Minute) // The delayed writes end before the store closes.
		defer leader.Disk.SetDelay(0)
		leader.Store.Replica(1).Propose(0, []byte("key=value"), func(any, error) {})
		time.Sleep(15 * time.Second)
		require.NotEqual(t, leader.Name, c.WaitForLeader(1).Name)
	})
}

func TestZoneRestartCausesNoElection(t *testing.T) {
	t.Parallel()
	for seed := range 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				leader := c.WaitForLeader(1)
				first := (int(leader.Name[0]-'a') + 1) % 3
				for index := first; index < 9; index += 3 {
					c.Crash(c.Nodes[index])
				}
				require.Zero(t, c.writeFor(10*time.Second+time.Duration(seed)*170*time.Millisecond))
				for index := first; index < 9; index += 3 {
					c.Restart(c.Nodes[index])
					require.Zero(t, c.writeFor(time.Duration(seed%2)*3*time.Second))
				}
				require.Zero(t, c.writeFor(5*time.Second))
			})
		})
	}
}

// The partitions follow each other within the cooldown of a handover for slowness.
func TestLeaderMovesInEachOfRepeatedPartialPartitions(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		silentZone := 'a' + (c.WaitForLeader(1).Name[0]-'a'+1)%3
		for cycle := range 4 {
			time.Sleep(2 * time.Second)
			leaderZone := c.WaitForLeader(1).Name[0]
			for _, first := range c.Nodes {
				for _, second := range c.Nodes {
					if first.Name[0] == leaderZone && second.Name[0] == silentZone {
						c.Network.SetBlocked(first.Name, second.Name, true)
						c.Network.SetBlocked(second.Name, first.Name, true)
					}
				}
			}
			time.Sleep(5 * time.Second)
			require.NotContains(t, []byte{leaderZone, silentZone}, c.WaitForLeader(1).Name[0], "zone of the leader in cycle %d", cycle)
			c.Network.Heal()
		}
	})
}
