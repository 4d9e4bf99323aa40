package journal_test

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// All nine restored voters answer, so no recovery times out.
func TestVoterThatJoinedAfterTheBackupKeepsItsReplica(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "old")
		time.Sleep(time.Second)
		backup := c.cloneZoneDisks('a')
		maps.Copy(backup, c.cloneZoneDisks('b'))
		maps.Copy(backup, c.cloneZoneDisks('c'))
		replaced, later := c.Nodes[0], c.Nodes[9]
		c.replaceVoter(1, replaced.StoreID, later.StoreID)
		c.put(1, "key", "lost")
		time.Sleep(time.Second)
		require.Equal(t, "lost", c.dump(later.Store.Replica(1))["key"])

		c.Crash(later)
		c.restartFromCopies(c.Nodes[:9], backup)
		c.requireValue(1, "key", "old")
		// The restored history passes the term, the index and the generation of the lost one.
		for range 20 {
			c.put(1, "other", "value")
		}
		c.replaceVoter(1, c.Nodes[1].StoreID, c.Nodes[10].StoreID)
		c.replaceVoter(1, c.Nodes[2].StoreID, c.Nodes[11].StoreID)
		// A leader that has started from a snapshot has no log entry to compare.
		c.moveLeaderToNode(1, c.Nodes[10])
		c.Restart(later)
		ctx, cancel := context.WithTimeout(t.Context(), 3*recoveryWait)
		defer cancel()
		require.Error(t, c.getLeaderReplica(1).ReplaceVoter(ctx, replaced.StoreID, later.StoreID))
		time.Sleep(3 * recoveryWait)
		require.NotNil(t, later.Store.Replica(1), "the only replica with the acknowledged write was removed")
		c.requireDivergedValue([]*node{later}, "lost")
		c.requireValue(1, "key", "old")
	})
}

func TestOnlyARebootOfAMajorityAddsOneTermGap(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		const maxTermIncrease = 1<<15 + 1<<11 + 10
		requireGapCount := func(expected int) {
			time.Sleep(2 * recoveryWait)
			c.put(1, "key", "value")
			require.Len(t, c.WaitForLeader(1).Store.GetLineages(nil)[1].TermGaps, expected)
		}
		requireGapCount(0)
		c.killEach(c.Nodes)
		c.restartEach(c.Nodes)
		requireGapCount(0)
		c.crashEach(c.Nodes[:4])
		c.restartEach(c.Nodes[:4])
		requireGapCount(0)
		for index, rebootedCount := range []int{5, 9} {
			previousTerm := c.getLeaderReplica(1).Status().Term
			c.crashEach(c.Nodes[:rebootedCount])
			for _, node := range c.Nodes[:rebootedCount] {
				c.Restart(node)
				time.Sleep(3 * time.Millisecond)
			}
			requireGapCount(index + 1)
			require.Less(t, c.getLeaderReplica(1).Status().Term, previousTerm+maxTermIncrease)
		}
	})
}
