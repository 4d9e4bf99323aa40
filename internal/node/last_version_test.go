package node

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

// putIntoClosedExtent returns the extent of the object, which has no other frame.
func (c *testCluster) putIntoClosedExtent(key, content string) extent.ID {
	previous := c.countReplicasByExtent()
	require.NoError(c.t, c.putObject("a1", "bucket", key, content))
	require.NoError(c.t, c.scrubAllNodes())
	added := slices.DeleteFunc(slices.Collect(maps.Keys(c.countReplicasByExtent())), func(id extent.ID) bool { return previous[id] > 0 })
	require.Len(c.t, added, 1)
	return added[0]
}

// The journals have an overwrite whose bytes the data disks lack. The former version is left to compaction if they
// still have its row, and otherwise to the orphan check.
func TestRestoreWithNewerJournalsKeepsTheFormerVersionOfALostObject(t *testing.T) {
	t.Parallel()
	for name, hasRow := range map[string]bool{"compaction": true, "orphan check": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				content := strings.Repeat("x", 20_000)
				require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
				former, garbage := cluster.putIntoClosedExtent("key", content), cluster.putIntoClosedExtent("other", content)
				backups := cluster.stopNodes(nineNodes)
				cluster.startNodes(backups)
				cluster.waitUntilHealthy()
				require.NoError(t, cluster.putObject("a1", "bucket", "key", content+"y"))
				require.NoError(t, cluster.putObject("a1", "bucket", "other", ""))
				if !hasRow {
					cluster.waitUntilReclaimed(former)
				}
				for index, config := range cluster.stopNodes(nineNodes) {
					backups[index].JournalDisk = config.JournalDisk
				}
				cluster.startNodes(backups)
				time.Sleep(5 * time.Second)
				cluster.waitUntilReclaimed(garbage)
				time.Sleep(35 * time.Second) // Covers another pass of compaction and of the orphan check.
				require.Equal(t, 5, cluster.countReplicasByExtent()[former])

				require.NoError(t, cluster.putObject("a1", "bucket", "key", ""))
				cluster.waitUntilReclaimed(former)
			})
		})
	}
}
