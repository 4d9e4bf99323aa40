package journal_test

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/knownissue"
)

// All nine restored voters answer, so the shard has no term gap, and the two histories use the same terms.
func TestKnownIssueSnapshotReplacesAVoterThatJoinedAfterTheBackup(t *testing.T) {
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
		c.replaceVoter(1, replaced.StoreID, later.StoreID)
		time.Sleep(time.Second)
		var violation error
		if c.dump(later.Store.Replica(1))["key"] != "lost" {
			violation = errors.New("the only replica with the acknowledged write was replaced")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
