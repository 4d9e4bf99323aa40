package journal_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

func TestOldMembershipStaysFencedAfterARollbackOfOneZone(t *testing.T) {
	t.Parallel()
	t.Run("default", func(t *testing.T) { checkFencesAfterRollback(t, false) })
	// The fenced voter answers no poll, so two voters are silent, and by default that alone prevents an election.
	t.Run("outwaitsZone", func(t *testing.T) { checkFencesAfterRollback(t, true) })
}

func checkFencesAfterRollback(t *testing.T, outwaitsZone bool) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "value")
		lost, survivors, _ := c.restartBareMajority()
		snapshots := c.cloneZoneDisks('a')
		require.NoError(t, lost.FenceSurvivors(t.Context(), survivors[0].Transport, survivors[0].View))
		c.restoreDisks(snapshots)
		c.outwaitsZone = outwaitsZone
		c.restartEach(c.Nodes)
		c.Crash(c.Nodes[1]) // The others cannot know whether this survivor has rebuilt the shard.
		time.Sleep(absenceTimeout)
		require.True(t, journal.IsRebuiltSince(lost.Shard, c.getLeaderReplica(1).Shard()), "the old membership serves")
		c.requireValue(1, "key", "value")
	})
}

func TestShardServesAfterARollbackHasRemovedTheFencesOfARebuild(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.crashZones("a") // So the origin is in zone b.
		snapshots := c.cloneZoneDisks('a')
		c.put(1, "key", "version 1")
		lost, survivors, absent := c.restartBareMajority()
		origin := c.getOrigin(lost)
		origin.Store.StallSnapshots()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = lost.Rebuild(ctx, survivors[0].Transport, survivors[0].View)
		require.Len(t, origin.Store.Replica(1).Shard().Voters, 5)
		c.isolate(c.listZoneNodes('b')[:2]...)
		c.restoreDisks(snapshots)
		c.outwaitsZone = true
		c.restartZones("a")
		c.restartEach(absent)
		c.putSecondVersion()
		c.Network.Heal()
		time.Sleep(10 * time.Second)
		c.Restart(c.WaitForLeader(1))
		time.Sleep(50 * time.Second)
		c.requireValue(1, "key", "version 2")
	})
}
