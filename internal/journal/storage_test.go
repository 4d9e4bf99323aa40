package journal_test

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// shortLog makes a replica that misses a megabyte need a snapshot.
var shortLog = journaltest.Config{Configure: func(_ *node, config *journal.Config) {
	config.SegmentBytes, config.RetainedLogBytes = 128<<10, 256<<10
}}

func (c *testCluster) getFollower() *node { return c.listOthers(c.WaitForLeader(1))[0] }

// restartCleanly closes the store first, which flushes its tables.
func (c *testCluster) restartCleanly(node *node) {
	require.NoError(c.test, node.Store.Close())
	c.Restart(node)
}

func TestFollowerCatchesUpFromTheLogOnDisk(t *testing.T) {
	registry := prometheus.NewRegistry()
	config := journaltest.Config{Configure: func(node *node, config *journal.Config) {
		if node.Name == "a1" {
			config.Registerer = registry
		}
	}}
	runCluster(t, config, func(t *testing.T, c *testCluster) {
		c.Crash(c.Nodes[0])
		c.putMany(1, "key", 3000, 1000)
		time.Sleep(time.Minute)
		c.Restart(c.Nodes[0])
		c.requireConvergence(1)
		counters := sumCounters(t, registry)
		require.Contains(t, counters, "tyto_journal_installed_snapshots_total")
		require.Zero(t, counters["tyto_journal_installed_snapshots_total"])

		time.Sleep(time.Minute)
		for _, node := range c.Nodes {
			require.Len(t, c.listFiles(node, "log", ".log"), 1)
		}
	})
}

func TestFollowerBehindTheLogGetsASnapshotUnderLoad(t *testing.T) {
	runCluster(t, shortLog, func(t *testing.T, c *testCluster) {
		follower := c.getFollower()
		c.put(1, "key", "old")
		c.Crash(follower)
		c.put(1, "key", "new")
		c.putMany(1, "key", 600, 10_000)
		time.Sleep(5 * time.Second)
		require.LessOrEqual(t, len(c.listFiles(c.WaitForLeader(1), "log", ".log")), 2)
		c.Restart(follower)
		follower.Disk.SetDelay(10 * time.Millisecond)
		for range 200 {
			c.putMany(1, "load", 5, 100)
			time.Sleep(20 * time.Millisecond)
		}
		c.requireConvergence(1)
		c.Restart(follower)
		c.requireConvergence(1)
	})
}

func TestShardWithoutMajorityDoesNotPinTheLog(t *testing.T) {
	config := shortLog
	config.SplitKeys, config.SpareNodeCount = [][]byte{{'m'}}, 1
	runCluster(t, config, func(t *testing.T, c *testCluster) {
		c.replaceVoter(1, c.Nodes[0].StoreID, c.Nodes[9].StoreID)
		subject := c.Nodes[1]
		require.NoError(t, c.getLeaderReplica(1).TransferLeadership(t.Context(), subject.StoreID))
		replica := c.getLeaderReplica(1)
		down := []*node{c.Nodes[2], c.Nodes[3], c.Nodes[4], c.Nodes[5], c.Nodes[9]}
		for _, node := range down {
			c.Crash(node)
		}
		_, err := propose(replica, "key=uncommitted")
		require.ErrorIs(t, err, journal.ErrOutcomeUnknown)
		expected := replica.Status().LastIndex
		c.putMany(2, "z", 2000, 1000)
		time.Sleep(5 * time.Second)
		require.LessOrEqual(t, len(c.listFiles(subject, "log", ".log")), 3)
		c.Restart(subject)
		require.Equal(t, expected, subject.Store.Replica(1).Status().LastIndex)
	})
}

func TestFollowerWithLostWritesIsRebuilt(t *testing.T) {
	t.Parallel()
	removeAll := func(directory string) func(*testCluster, *node, *disk.Disk) {
		return func(c *testCluster, node *node, _ *disk.Disk) {
			require.NoError(c.test, node.Disk.FS().RemoveAll(node.Disk.Join("journal", directory)))
		}
	}
	losses := map[string]func(c *testCluster, node *node, earlier *disk.Disk){
		"rolled back":   func(_ *testCluster, node *node, earlier *disk.Disk) { node.Disk = earlier },
		"empty":         func(_ *testCluster, node *node, _ *disk.Disk) { node.Disk = disk.NewMemory() },
		"without log":   removeAll("log"),
		"without state": removeAll("state"),
		"shortened log": func(c *testCluster, node *node, _ *disk.Disk) {
			paths := c.listFiles(node, "log", ".log")
			file, err := node.Disk.OpenFile(paths[len(paths)-1], disk.ReadWrite)
			require.NoError(c.test, err)
			require.NoError(c.test, file.Truncate(5000))
			require.NoError(c.test, file.Close())
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				follower := c.getFollower()
				c.put(1, "key", "old")
				earlier := follower.Disk.Clone()
				c.putMany(1, "key", 300, 10)
				c.requireConvergence(1)
				c.Crash(follower)
				lose(c, follower, earlier)
				c.Restart(follower)
				c.requireConvergence(1)
			})
		})
	}
}

func TestI3RolledBackVoterElectsNoLeaderWithoutACommittedEntry(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		leader := c.WaitForLeader(1)
		followers := c.listOthers(leader)
		rolledBack, behind := followers[0], followers[4:]
		c.requireConvergence(1)
		earlier := rolledBack.Disk.Clone()
		c.isolate(behind...)
		c.put(1, "key", "acknowledged")
		// followers[1] keeps the entry and reaches only rolledBack, which would complete a majority of the rest.
		for _, node := range []*node{leader, rolledBack, followers[2], followers[3]} {
			c.Crash(node)
		}
		for _, node := range behind {
			c.Network.SetBlocked(node.Name, rolledBack.Name, false)
			c.Network.SetBlocked(rolledBack.Name, node.Name, false)
		}
		rolledBack.Disk = earlier
		c.Restart(rolledBack)
		time.Sleep(10 * time.Second)
		require.Nil(t, c.FindLeader(1))
		c.Network.Heal()
		c.requireValue(1, "key", "acknowledged")
	})
}

func TestDamageIsFoundByScrubAndByOpen(t *testing.T) {
	t.Parallel()
	flipBit := func(offset int64) func(*disk.Disk, string) error {
		return func(target *disk.Disk, path string) error { return target.FlipBits(path, offset) }
	}
	remove := func(target *disk.Disk, path string) error { return target.FS().Remove(path) }
	truncate := func(target *disk.Disk, path string) error { return target.WriteFileAtomic(path, []byte("short")) }
	cases := map[string]struct {
		directory, suffix string
		damage            func(*disk.Disk, string) error
		isFoundByOpen     bool
	}{
		"flipped log":     {"log", ".log", flipBit(disk.Alignment + 21), true},
		"truncated log":   {"log", ".log", truncate, true},
		"deleted log":     {"log", ".log", remove, false},
		"flipped table":   {"state", ".sst", flipBit(20), true},
		"truncated table": {"state", ".sst", truncate, true},
		"deleted table":   {"state", ".sst", remove, true},
	}
	config := journaltest.Config{Configure: func(_ *node, config *journal.Config) { config.Timing.ScrubInterval = 10 * time.Second }}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			runCluster(t, config, func(t *testing.T, c *testCluster) {
				subject := c.getFollower()
				c.Crash(c.listOthers(subject, c.WaitForLeader(1))[0]) // Keeps the log from being reclaimed.
				c.putMany(1, "key", 300, 100)
				c.restartCleanly(subject)
				time.Sleep(2 * recoveryWait)
				c.put(1, "key", "starts a second segment")
				require.NoError(t, subject.Store.Scrub(t.Context()))
				require.NoError(t, testCase.damage(subject.Disk, c.listFiles(subject, testCase.directory, testCase.suffix)[0]))
				c.WaitUntil("the store fails", func() bool { return subject.Store.Err() != nil })
				require.ErrorIs(t, subject.Store.Err(), journal.ErrCorrupt)
				<-subject.Store.Failed()
				c.put(1, "key", "value")
				if testCase.isFoundByOpen {
					require.NoError(t, subject.Store.Close())
					require.ErrorIs(t, c.reopenOnSameDisk(subject), journal.ErrCorrupt)
				}
			})
		})
	}
}

func TestOpenRefusesALogWhoseSegmentsAreAllTruncated(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		subject := c.getFollower()
		c.Crash(c.listOthers(subject, c.WaitForLeader(1))[0]) // Keeps the log from being reclaimed.
		c.putMany(1, "key", 300, 100)
		c.restartCleanly(subject)
		time.Sleep(2 * recoveryWait)
		c.put(1, "key", "starts a second segment")
		c.WaitUntil("the log has two segments", func() bool { return len(c.listFiles(subject, "log", ".log")) > 1 })
		require.NoError(t, subject.Store.Close())
		for _, path := range c.listFiles(subject, "log", ".log") {
			require.NoError(t, subject.Disk.WriteFileAtomic(path, []byte("short")))
		}
		require.ErrorIs(t, c.reopenOnSameDisk(subject), journal.ErrCorrupt)
	})
}

func TestScrubFindsDamageInTheLastBlockOfTheManifest(t *testing.T) {
	t.Parallel()
	for name, isInherited := range map[string]bool{"written by this run": false, "inherited": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				subject := c.getFollower()
				c.putMany(1, "key", 3000, 1000)
				if isInherited {
					c.restartCleanly(subject)
				}
				require.NoError(t, subject.Store.Scrub(t.Context()))
				for _, path := range c.listFiles(subject, "state", "") {
					if info, err := subject.Disk.FS().Stat(path); err == nil && strings.Contains(path, "/MANIFEST-") {
						require.NoError(t, subject.Disk.FlipBits(path, info.Size()-1))
					}
				}
				require.ErrorIs(t, subject.Store.Scrub(t.Context()), journal.ErrCorrupt)
			})
		})
	}
}

// reopenOnSameDisk restarts node without dropping its unsynced writes.
func (c *testCluster) reopenOnSameDisk(node *node) error {
	contents := node.Disk.Clone()
	c.Crash(node)
	node.Disk = contents
	return c.TryRestart(node)
}

func TestFullDiskFailsTheStoreAndLosesNothing(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		subject := c.getFollower()
		c.putMany(1, "before", 1500, 1000)
		subject.Disk.SetFull(true)
		c.putMany(1, "after", 1500, 1000)
		<-subject.Store.Failed()
		require.ErrorIs(t, subject.Store.Err(), disk.ErrFull)
		require.NotErrorIs(t, subject.Store.Err(), journal.ErrCorrupt)
		require.NoError(t, subject.Store.Close())
		_, err := journal.Open(journal.Config{
			StoreID: subject.StoreID, Disk: subject.Disk, Transport: subject.Transport, View: subject.View,
			Clock: subject.Clock, Application: c.application,
		})
		require.ErrorIs(t, err, disk.ErrFull)
		require.NoError(t, c.reopenOnSameDisk(subject))
		c.requireConvergence(1)
	})
}

func TestLeaderWithStalledDiskHandsOverAndCloses(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		leader := c.WaitForLeader(1)
		leader.Disk.Stall()
		for start := time.Now(); time.Since(start) < 1500*time.Millisecond; time.Sleep(7 * time.Millisecond) {
			c.put(1, "key", "value")
		}
		require.NotEqual(t, leader.Name, c.WaitForLeader(1).Name)
		require.Error(t, leader.Store.Close())
	})
}

func TestOpenRefusesAnotherStoresDirectory(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.Nodes[0].StoreID++
		require.ErrorContains(t, c.TryRestart(c.Nodes[0]), "store ID")
	})
}

func TestStoreClosesAfterItsDirectoryIsDeleted(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "value")
		leader := c.WaitForLeader(1)
		require.NoError(t, leader.Disk.FS().RemoveAll(leader.Disk.Join("journal")))
		require.NoError(t, leader.Store.Close())
	})
}
