package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// requireAbsorbedAfterZoneBReturns lets zone b answer the probes of the frozen shard 2 before shard 1 can absorb it.
func (c *testCluster) requireAbsorbedAfterZoneBReturns(expected string) {
	c.crashZones("b")
	c.Network.Heal()
	// Zone b does not know of the divergence while it is passive.
	for range 4 {
		c.restartZones("b")
		time.Sleep(recoveryWait)
	}
	for _, node := range c.listZoneNodes('c')[:3] {
		require.True(c.test, node.Store.HasGroup(2), node.Name)
	}
	c.application.revokeLeases.Store(nil)
	c.WaitUntil("shard 1 absorbs shard 2", func() bool { return c.getLeaderReplica(1).Shard().Contains([]byte("right")) })
	c.requireValue(1, "right", expected)
}

func TestMergeInADivergedHistoryDeletesNoShardThatFrozeLater(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 8}, func(t *testing.T, c *testCluster) {
		c.splitFirstShard("m", 2)
		c.recoverWithoutZoneB(func() {
			require.NoError(t, c.getLeaderReplica(2).Merge(t.Context(), journal.MaxMergeBytes))
			time.Sleep(time.Second)
		})
		c.put(2, "right", "version 3")
		zoneB := c.listZoneNodes('b')
		for index, old := range zoneB[:3] {
			c.replaceVoter(2, old.StoreID, zoneB[3+index].StoreID)
		}
		time.Sleep(time.Second)
		c.freezeSecondShard()
		c.requireAbsorbedAfterZoneBReturns("version 3")
	})
}

func TestMergeInADivergedHistoryDeletesNoShardThatIsFrozenInBoth(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		c.splitFirstShard("m", 2)
		c.put(2, "right", "version 1")
		c.freezeSecondShard()
		c.recoverWithoutZoneB(func() {
			refuseRevocation := c.application.revokeLeases.Swap(nil)
			time.Sleep(time.Second)
			c.application.revokeLeases.Store(refuseRevocation)
		})
		time.Sleep(time.Second)
		c.requireAbsorbedAfterZoneBReturns("version 1")
	})
}
