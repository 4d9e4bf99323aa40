package node

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/extent"
)

// The journals have the moves of a compaction, and the data disks are from before it.
func TestRestoreWithNewerJournalsKeepsMovedObjects(t *testing.T) {
	t.Parallel()
	for _, newerJournalCount := range []int{1, len(nineNodes)} {
		t.Run(fmt.Sprint(newerJournalCount), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				expected := strings.Repeat("x", 20_000)
				require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
				require.NoError(t, cluster.putObject("a1", "bucket", "kept", expected))
				require.NoError(t, cluster.putObject("a1", "bucket", "replaced", strings.Repeat("y", 60_000)))
				require.NoError(t, cluster.scrubAllNodes()) // Closes the extent.
				cluster.waitUntilHealthy()
				sources := slices.Collect(maps.Keys(cluster.countReplicasByExtent()))
				require.Len(t, sources, 1)

				backups := cluster.stopNodes(nineNodes)
				cluster.startNodes(backups)
				cluster.waitUntilHealthy()
				require.NoError(t, cluster.putObject("a1", "bucket", "replaced", ""))
				cluster.waitUntilReclaimed(sources[0])

				for index, config := range cluster.stopNodes(nineNodes)[:newerJournalCount] {
					backups[index].JournalDisk = config.JournalDisk
				}
				cluster.startNodes(backups)
				time.Sleep(3 * time.Minute) // Covers the orphan check, the record check and a compaction.
				cluster.waitUntilReclaimed(sources[0])
				require.True(t, expected == cluster.getContentOrError("c3", "bucket", "kept"), "the moved object is unreadable")
				cluster.waitUntilHealthy()
			})
		})
	}
}

// The journals have the move of one small object, and lack the deletions that made compaction start.
func TestRestoreWithALostMoveFromAMostlyLiveExtentKeepsTheObject(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		expected := map[string]string{"moved": strings.Repeat("x", 5000), "kept": strings.Repeat("y", 60_000)}
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		for _, key := range []string{"moved", "kept"} {
			require.NoError(t, cluster.putObject("a1", "bucket", key, expected[key]))
		}
		require.NoError(t, cluster.scrubAllNodes()) // Closes the extent.
		cluster.waitUntilHealthy()
		sources := slices.Collect(maps.Keys(cluster.countReplicasByExtent()))
		require.Len(t, sources, 1)

		client := cluster.nodes["c3"].services.Load().metadataClient
		row, err := client.GetExtent(t.Context(), sources[0])
		require.NoError(t, err)
		extents := extent.NewClient(cluster.nodes["c3"].transport, cluster.getView("c3"))
		require.NoError(t, extents.ScanFrames(t.Context(), row, func(frame *extent.Frame) error {
			if frame.Owner.Key != "moved" {
				return nil
			}
			lostCopy := &extent.Segment{ExtentId: row.Id + 1, Length: frame.Length}
			return client.MoveFrames(t.Context(), sources[0], []*extent.Frame{frame}, []*extent.Segment{lostCopy})
		}))
		cluster.startNodes(cluster.stopNodes(nineNodes))
		time.Sleep(5 * time.Second)
		cluster.waitUntilReclaimed(sources[0])
		for key, content := range expected {
			require.True(t, content == cluster.getContentOrError("c3", "bucket", key), "object %q is unreadable", key)
		}
		cluster.waitUntilHealthy()
	})
}

func (c *testCluster) waitUntilReclaimed(id extent.ID) {
	c.t.Helper()
	c.waitUntil(func() error {
		if count := c.countReplicasByExtent()[id]; count > 0 {
			return fmt.Errorf("extent %v has %d replicas", id, count)
		}
		return nil
	})
}

// The journals have a record whose bytes the data disks lack. Its extent has no row, or was open.
func TestStatusIsNeverHealthyAfterARestoreWithAnUnreadableObject(t *testing.T) {
	t.Parallel()
	for _, hasRow := range []bool{false, true} {
		t.Run(fmt.Sprint(hasRow), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
				require.NoError(t, cluster.putObject("a1", "bucket", "key", strings.Repeat("x", 20_000)))
				if !hasRow {
					require.NoError(t, cluster.scrubAllNodes()) // Closes the extent.
					cluster.deleteExtentRows(cluster.countReplicasByExtent())
				}
				var configs []Config
				for _, name := range nineNodes {
					configs = append(configs, cloneDisks(cluster.configs[name]))
				}
				cluster.stopNodes(nineNodes)
				renameDirectories(t, configs, "extents", "saved-extents")
				cluster.startNodes(configs)
				for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
					require.True(t, time.Now().Before(deadline), "the loss is not reported")
					if status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"]); err == nil {
						require.False(t, status.Healthy)
						if status.Redundancy.UnrecoverableExtents > 0 {
							break
						}
					}
				}
			})
		})
	}
}
