package journal_test

import (
	"testing"
	"time"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// These tests show the cases of journal/decisions/undetectable-rollbacks.md.

// One store returns to a snapshot of its disk and its machine's memory, while the other holders of a write are down.
func TestLimitSnapshotWithTheMarkerHidesAWrite(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		restored, holders, lagging := c.Nodes[0], c.Nodes[1:5], c.Nodes[5:]
		c.moveLeaderToNode(1, holders[0])
		c.put(1, "key", "version 1")
		time.Sleep(time.Second)
		diskCopy, markerCopy := restored.Disk.Clone(), restored.MarkerDisk.Clone()
		c.killEach(lagging)
		c.put(1, "key", "version 2")
		c.killEach(c.Nodes[:5])
		restored.Disk, restored.MarkerDisk = diskCopy, markerCopy
		c.Restart(restored)
		c.restartEach(lagging)
		c.requireValue(1, "key", "version 1")
	})
}

// Eight stores run with other markers and time out the ninth. Four then return to the disks and markers from before that run.
func TestLimitFourStoresRestoredWithTheirMarkersHideAWrite(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		c.put(1, "key", "version 1")
		time.Sleep(time.Second)
		c.killEach(c.Nodes)
		moved, restored := c.Nodes[:8], c.Nodes[:4]
		copies, markers := cloneNodeDisks(restored), make(map[*node]*disk.Disk)
		for _, node := range moved {
			markers[node], node.MarkerDisk = node.MarkerDisk, disk.NewMemory()
		}
		c.restartEach(moved)
		time.Sleep(absenceTimeout)
		c.put(1, "key", "version 2")
		c.killEach(moved)
		for _, node := range restored {
			node.MarkerDisk = markers[node]
		}
		c.Restart(c.Nodes[8])
		c.restartFromCopies(restored, copies)
		c.requireValue(1, "key", "version 1")
	})
}
