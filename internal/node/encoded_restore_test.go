package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/compaction"
	"github.com/tyto-store/tyto/internal/extent/writer"
)

func (c *testCluster) waitUntilEncoded() {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := admin.GetStatus(c.t.Context(), c.nodes["c3"])
		if err == nil && (!status.Healthy || status.Redundancy.EncodedBytes == 0 || len(c.countReplicasByExtent()) > 0) {
			return fmt.Errorf("problems: %q, %+v, replicas: %v", status.Problems, status.Redundancy, c.countReplicasByExtent())
		}
		return err
	})
}

// The journals or the data disks are from before an extent was merged and encoded, and the others from after the deletion of
// all replicas. With older journals, the object is only in fragments that have no row and that no record names.
func TestI19RestoreAcrossAnEncodingKeepsTheObject(t *testing.T) {
	t.Parallel()
	for _, hasOlderJournals := range []bool{false, true} {
		t.Run(fmt.Sprint("older_journals=", hasOlderJournals), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				expected := strings.Repeat("x", 60_000)
				require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
				require.NoError(t, cluster.putObject("a1", "bucket", "key", expected))
				require.NoError(t, cluster.scrubAllNodes()) // Closes the extent.

				older := cluster.stopNodes(nineNodes)
				for index := range older {
					older[index].EncodeAfter, older[index].Tune = time.Second, shortenEncodingDelays
				}
				cluster.startNodes(older)
				cluster.waitUntilEncoded()

				newer := cluster.stopNodes(nineNodes)
				for index := range newer {
					if hasOlderJournals {
						newer[index].JournalDisk = older[index].JournalDisk
					} else {
						newer[index].Disks = older[index].Disks
					}
				}
				cluster.startNodes(newer)
				cluster.runFor(5 * time.Second)
				cluster.waitUntil(func() error {
					if actual := cluster.getContentOrError("c3", "bucket", "key"); actual != expected {
						return fmt.Errorf("the object is unreadable: %.200s", actual)
					}
					return nil
				})
				cluster.waitUntilEncoded()
				require.True(t, expected == cluster.getContentOrError("b2", "bucket", "key"), "the object is unreadable after its second encoding")
			})
		})
	}
}

func shortenEncodingDelays(componentConfig any) {
	switch config := componentConfig.(type) {
	case *compaction.Config:
		config.Interval = 2 * time.Second
	case *writer.Config:
		config.MaxExtentAge = 2 * time.Second
	}
}
