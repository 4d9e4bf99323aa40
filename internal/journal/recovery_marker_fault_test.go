package journal_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

func (c *testCluster) getMarkerPath(node *node) string {
	names, err := node.MarkerDisk.FS().List(node.MarkerDisk.Path())
	require.NoError(c.test, err)
	require.Len(c.test, names, 1)
	return node.MarkerDisk.Join(names[0])
}

// requireWaitForHolders follows commitOnFiveVoters on the first five nodes, and a rollback of the first.
func (c *testCluster) requireWaitForHolders() {
	c.restartEach(c.listOthers(c.Nodes[1:5]...))
	c.requireNoLeader(1)
	c.restartEach(c.Nodes[1:5])
	c.requireValue(1, "key", "version 2")
}

// SIGKILL ends a write to tmpfs between two pages.
func TestMarkerWithATornAppendIsStillProof(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.commitOnFiveVoters(c.Nodes[:5])
		mark := &journal.ReplicaMark{BootIds: make(map[uint64]uint64)}
		for store := range uint64(disk.Alignment) {
			mark.BootIds[store] = 1
		}
		appended, err := (&journal.Marker{Replicas: map[uint64]*journal.ReplicaMark{1: mark}}).MarshalVT()
		require.NoError(t, err)
		markers, path := c.Nodes[0].MarkerDisk, c.getMarkerPath(c.Nodes[0])
		content, err := markers.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, markers.WriteFileAtomic(path, append(content, appended[:disk.Alignment-len(content)%disk.Alignment]...)))
		c.restartEach(c.Nodes[:5])
		c.requirePromptValue(1, "key", "version 2")
	})
}

func TestStoreRunsWithAReadOnlyMarkerDirectoryAndOutdatesItsMarker(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		subject := c.Nodes[0]
		c.Kill(subject)
		diskCopy := subject.Disk.Clone()
		subject.MarkerDisk.MakeReadOnly()
		c.Restart(subject)
		time.Sleep(2 * recoveryWait)
		c.commitOnFiveVoters(c.Nodes[:5])
		subject.Disk = diskCopy
		c.requireWaitForHolders()
	})
}

// A crash during a move leaves two directories with links to one marker. Each later start finds only one of their disks.
func TestMarkerOfTheUnusedCopyOfAMovedStoreIsNoProof(t *testing.T) {
	directory := "journal"
	configure := func(node *node, config *journal.Config) {
		if node.ID == 1 {
			config.Directory = directory
		}
	}
	runCluster(t, journaltest.Config{Configure: configure}, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		subject := c.Nodes[0]
		c.Kill(subject)
		source, destination, path := subject.Disk.Join("journal"), subject.Disk.Join("moved"), c.getMarkerPath(subject)
		_, err := vfs.Clone(subject.Disk.FS(), subject.Disk.FS(), source, destination)
		require.NoError(t, err)
		link := strings.Replace(path, journal.GetMarkerSuffix(source), journal.GetMarkerSuffix(destination), 1)
		require.NoError(t, subject.MarkerDisk.FS().Link(path, link))
		directory = "moved"
		c.Restart(subject)
		time.Sleep(2 * recoveryWait)
		c.commitOnFiveVoters(c.Nodes[:5])
		directory = "journal"
		c.requireWaitForHolders()
	})
}
