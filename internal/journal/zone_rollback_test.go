package journal_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// No disk is rolled back. One bit flips in the log of each node of zone a.
func TestCorruptLastFrameInOneZoneLosesNoWrite(t *testing.T) {
	for _, zones := range []string{"abc", "bca", "cab"} {
		t.Run(zones, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				corruptZone, laggingZone := c.listZoneNodes(zones[0]), c.listZoneNodes(zones[2])
				c.put(1, "key", "version 1")
				time.Sleep(time.Second)
				for _, node := range laggingZone {
					c.Crash(node)
				}
				time.Sleep(2 * time.Second)
				c.put(1, "key", "version 2")
				time.Sleep(time.Second)
				for _, node := range c.Nodes {
					c.Crash(node)
				}
				for _, node := range corruptZone {
					segments := c.listFiles(node, "log", ".log")
					content, err := node.Disk.ReadFile(segments[len(segments)-1])
					require.NoError(t, err)
					require.NoError(t, node.Disk.FlipBits(segments[len(segments)-1], int64(bytes.LastIndex(content, []byte("version 2")))))
				}
				for _, node := range c.Nodes {
					c.Restart(node)
				}
				c.requireValue(1, "key", "version 2")
			})
		})
	}
}
