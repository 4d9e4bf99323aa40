package journal_test

import (
	"testing"
	"time"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// publishProtocolVersion sets the protocol version of the last node in the map of every node.
func (c *testCluster) publishProtocolVersion(version uint32) {
	clusterMap := c.Nodes[0].View.Snapshot().CloneVT()
	clusterMap.Version++
	clusterMap.Nodes[len(c.Nodes)-1].ProtocolVersion = version
	for _, node := range c.Nodes {
		node.View.Update(clusterMap)
	}
	time.Sleep(time.Second)
}

// All nodes stop during an upgrade, and zones a and b then run on protocol version 2, which keeps no marker. Zone a returns
// to its markers with disks from exactly the moment of that stop, so neither they nor zone c show the later run.
func TestRollbackToTheStateOfOutdatedMarkersHidesNoWrite(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		c.put(1, "key", "version 1")
		c.publishProtocolVersion(2)
		c.killEach(c.Nodes)
		copies, markers := c.cloneZoneDisks('a'), make(map[*node]*disk.Disk)
		for _, node := range c.listOthers(c.listZoneNodes('c')...) {
			markers[node], node.MarkerDisk = node.MarkerDisk, disk.NewMemory()
		}
		c.outwaitsZone = true
		c.restartZones("ab")
		c.putSecondVersion()
		c.killEach(c.Nodes)
		for node, diskCopy := range copies {
			node.Disk, node.MarkerDisk = diskCopy, markers[node]
		}
		c.outwaitsZone = false
		// The end of the upgrade must not validate the markers, neither in that process nor in the next.
		for _, version := range []uint32{2, 3, 3} {
			c.killEach(c.Nodes)
			c.publishProtocolVersion(version)
			c.restartZones("ac")
			c.requireNoLeader(1)
		}
		c.restartZones("b")
		c.requirePromptValue(1, "key", "version 2")
	})
}

func TestFourRestoredVotersConfirmAMarkerDuringAnUpgrade(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		c.put(1, "key", "value")
		c.publishProtocolVersion(2)
		c.killEach(c.Nodes[4:])
		c.Restart(c.Nodes[4])
		time.Sleep(time.Second) // The lease of a leader that still runs expires.
		c.requirePromptValue(1, "key", "value")
	})
}

func TestMarkersOfIdleShardsConfirmEachOtherAfterAnUpgrade(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		c.put(1, "key", "value")
		c.publishProtocolVersion(2)
		c.publishProtocolVersion(3)
		c.killEach(c.Nodes)
		c.restartEach(c.Nodes[:5])
		c.requirePromptValue(1, "key", "value")
	})
}
