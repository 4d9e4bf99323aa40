package journal_test

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// loseLastWriteOfVoter has holder and four others acknowledge "version 2". holder crashes before it learns of the commit,
// the four are rolled back, and all but holder reboot and time it out.
func (c *testCluster) loseLastWriteOfVoter(holder *node) {
	c.moveLeaderToNode(1, c.Nodes[1])
	c.put(1, "key", "version 1")
	time.Sleep(time.Second)
	rolledBack := c.Nodes[1:5]
	backup := cloneNodeDisks(rolledBack)
	c.crashEach(c.Nodes[5:9])
	c.put(1, "key", "version 2")
	c.Crash(holder)
	c.restoreDisks(backup)
	c.restartEach(c.Nodes[1:9])
	time.Sleep(absenceTimeout)
	c.requireValue(1, "key", "version 1")
}

func TestLimitTimedOutVoterSavesTheEntriesThatItGivesUp(t *testing.T) {
	t.Parallel()
	for name, continueHistory := range map[string]func(*testCluster){
		"append": func(*testCluster) {},
		"snapshot": func(c *testCluster) {
			c.replaceVoter(1, c.Nodes[1].StoreID, c.Nodes[10].StoreID)
			c.moveLeaderToNode(1, c.Nodes[10])
		},
		"removal": func(c *testCluster) { c.replaceVoter(1, c.Nodes[0].StoreID, c.Nodes[9].StoreID) },
	} {
		t.Run(name, func(t *testing.T) {
			var registry *prometheus.Registry
			configure := func(_ *node, config *journal.Config) {
				if registry != nil {
					config.Registerer = registry
				}
			}
			runCluster(t, journaltest.Config{SpareNodeCount: 2, Configure: configure}, func(t *testing.T, c *testCluster) {
				holder := c.Nodes[0]
				c.loseLastWriteOfVoter(holder)
				continueHistory(c)
				registry = prometheus.NewRegistry()
				c.Restart(holder)
				time.Sleep(5 * recoveryWait)
				c.requireConvergence(1)
				require.Equal(t, name != "removal", holder.Store.HasGroup(1))
				require.Equal(t, name == "snapshot", sumCounters(t, registry)["tyto_journal_installed_snapshots_total"] > 0)

				paths := c.listFiles(holder, "discarded", "")
				require.Len(t, paths, 1)
				content, err := holder.Disk.ReadChecksummedFile(paths[0])
				require.NoError(t, err)
				record := &journal.LogRecord{}
				require.NoError(t, record.UnmarshalVT(content))
				require.Len(t, record.Entries, 1)
				require.Contains(t, string(record.Entries[0].Data), "key=version 2")

				require.Equal(t, 1.0, holder.Store.GetDiscardedFileCount())
				c.Crash(holder)
				registry = nil
				c.Restart(holder)
				time.Sleep(2 * recoveryWait)
				require.Equal(t, 1.0, holder.Store.GetDiscardedFileCount(), "after a restart")
			})
		})
	}
}
