package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// The voters of shard 2 are restored from before its merge, and acknowledge a write. One restarts without its applied
// state, and so without the term gap, while shard 1 confirms the merge.
func TestMergeRemovesNoReplicaWhoseLogIsUnapplied(t *testing.T) {
	var application *suspendingApplication
	configure := func(_ *node, config *journal.Config) {
		if application != nil {
			application.Application, config.Application = config.Application, application
		}
	}
	runCluster(t, journaltest.Config{SpareNodeCount: 9, Configure: configure}, func(t *testing.T, c *testCluster) {
		c.split(1, "m", 2)
		voters := c.Nodes[9:]
		for index, spare := range voters {
			c.replaceVoter(2, c.Nodes[index].StoreID, spare.StoreID)
		}
		time.Sleep(3 * recoveryWait)
		backup := cloneNodeDisks(voters)
		c.merge(1, 2)
		c.removeInitialNodesFromMaps(voters) // Otherwise shard 2 finds its successor on its former voters, and does not recover.
		c.restartFromCopies(voters, backup)
		c.put(2, "right", "revived")
		time.Sleep(time.Second)

		subject := voters[0]
		c.crashEach(voters)
		c.publishDirectory()
		application = &suspendingApplication{}
		c.Restart(subject)
		require.Empty(t, c.dump(subject.Store.Replica(2))["right"], "the applied state survived the crash")
		time.Sleep(3 * recoveryWait)
		application.resumeWorker()
		time.Sleep(3 * recoveryWait)
		require.True(t, subject.Store.HasGroup(2), "the replica was removed")
		require.Equal(t, "revived", c.dump(subject.Store.Replica(2))["right"])
	})
}
