package journal_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/test/logdamage"
)

func (c *testCluster) killEach(nodes []*node) {
	for _, node := range nodes {
		c.Kill(node)
	}
}

func (c *testCluster) crashEach(nodes []*node) {
	for _, node := range nodes {
		c.Crash(node)
	}
}

// requireNoLeader outlasts the restart wait, the absence timeout and an election.
func (c *testCluster) requireNoLeader(shard topology.ShardID) {
	c.test.Helper()
	for deadline := time.Now().Add(absenceTimeout + 3*recoveryWait); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		require.True(c.test, c.FindLeader(shard) == nil, "shard %d has a leader", shard)
	}
}

// requirePromptValue allows the restart wait and one election.
func (c *testCluster) requirePromptValue(shard topology.ShardID, key, expected string) {
	c.test.Helper()
	start := time.Now()
	c.requireValue(shard, key, expected)
	require.Less(c.test, time.Since(start), 2*recoveryWait)
}

// commitOnFiveVoters leaves "version 2" on holders only, and kills all nodes. It returns earlier copies of the disks.
func (c *testCluster) commitOnFiveVoters(holders []*node) map[*node]*disk.Disk {
	c.put(1, "key", "version 1")
	time.Sleep(time.Second)
	copies := make(map[*node]*disk.Disk)
	for _, node := range holders {
		copies[node] = node.Disk.Clone()
	}
	c.killEach(c.listOthers(holders...))
	time.Sleep(2 * time.Second)
	c.put(1, "key", "version 2")
	c.killEach(holders)
	return copies
}

func TestShardWaitsForTheOnlyHoldersOfAWrite(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rolledBackCount int
		isRebooted      bool
	}{
		"one rollback":               {rolledBackCount: 1},
		"two rollbacks":              {rolledBackCount: 2},
		"three rollbacks":            {rolledBackCount: 3},
		"four rollbacks":             {rolledBackCount: 4},
		"two rollbacks and reboot":   {rolledBackCount: 2, isRebooted: true},
		"three rollbacks and reboot": {rolledBackCount: 3, isRebooted: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				copies := c.commitOnFiveVoters(c.Nodes[:5])
				absent := c.Nodes[test.rolledBackCount:5]
				if test.isRebooted {
					c.crashEach(c.Nodes)
				}
				for _, node := range c.Nodes[:test.rolledBackCount] {
					node.Disk = copies[node]
				}
				// A second start must not take the first one's marker for proof.
				for range 2 {
					c.killEach(c.Nodes)
					c.restartEach(c.listOthers(absent...))
					c.requireNoLeader(1)
				}
				lost := c.findLostShards(c.Nodes[0])
				require.Len(t, lost, 1)
				require.True(t, lost[0].MayLoseWrites)
				require.Len(t, lost[0].AbsentVoters, len(absent))
				require.Contains(t, lost[0].AbsentVoters, absent[0].StoreID)
				require.Contains(t, lost[0].UnrestoredSurvivors, c.Nodes[0].StoreID)
				if !test.isRebooted {
					require.Len(t, lost[0].RolledBackSurvivors, test.rolledBackCount)
				}
				require.Equal(t, test.isRebooted, lost[0].HasMajority)
				c.restartEach(absent)
				c.requirePromptValue(1, "key", "version 2")
				c.requireConvergence(1)
			})
		})
	}
}

func TestRebootOfAllMachinesOutwaitsOneVoter(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		c.put(1, "key", "value")
		c.crashEach(c.Nodes)
		c.restartEach(c.Nodes[1:])
		c.requireValue(1, "key", "value")
	})
}

func TestMarkerDetectsADamagedLastFrame(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.commitOnFiveVoters(c.Nodes[:5])
		require.NoError(t, logdamage.CorruptLastFrame(c.Nodes[0].Disk, "journal"))
		c.restartEach(c.listOthers(c.Nodes[1:5]...))
		c.requireNoLeader(1)
		c.restartEach(c.Nodes[1:5])
		c.requireValue(1, "key", "version 2")
	})
}

// The store runs on another machine, and then returns to the first one with the disk contents that its marker describes.
func TestOutdatedMarkerIsNoProof(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		moved := c.Nodes[0]
		c.Kill(moved)
		diskCopy, firstMachine := moved.Disk.Clone(), moved.MarkerDisk
		moved.MarkerDisk = disk.NewMemory()
		c.Restart(moved)
		time.Sleep(2 * recoveryWait)
		c.commitOnFiveVoters(c.Nodes[:5])
		moved.Disk, moved.MarkerDisk = diskCopy, firstMachine
		for range 2 {
			c.killEach(c.Nodes)
			c.restartEach(c.listOthers(c.Nodes[1:5]...))
			c.requireNoLeader(1)
		}
		c.restartEach(c.Nodes[1:5])
		c.requireValue(1, "key", "version 2")
	})
}

func TestMarkerThatCannotBeWrittenIsDeleted(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		c.Nodes[0].MarkerDisk.SetFull(true)
		c.putMany(1, "fill", 1, 10)
		c.Nodes[0].MarkerDisk.SetFull(false)
		c.Nodes[0].Disk = c.commitOnFiveVoters(c.Nodes[:5])[c.Nodes[0]]
		c.restartEach(c.listOthers(c.Nodes[1:5]...))
		c.requireNoLeader(1)
	})
}

func TestFiveIntactVotersServeAfterEachRestart(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		survivors := c.Nodes[:5]
		c.commitOnFiveVoters(survivors)
		for _, restarted := range [][]*node{survivors, survivors[:1], survivors[1:], survivors} {
			c.killEach(restarted)
			c.restartEach(restarted)
			time.Sleep(time.Second) // The lease of a leader that still runs expires.
			c.requirePromptValue(1, "key", "version 2")
			for range 400 { // The marker's file is rewritten meanwhile.
				c.put(1, "other", "value")
			}
		}
	})
}

func TestMarkerLetsAZoneThatMissedSplitsReplaceAnother(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		c.killEach(c.listZoneNodes('c'))
		time.Sleep(2 * time.Second)
		c.split(1, "g", 2)
		time.Sleep(time.Second)
		c.split(2, "m", 3)
		c.put(3, "z", "value")
		c.crashZones("b")
		c.restartZones("c")
		start := time.Now()
		c.requireValue(3, "z", "value")
		require.Less(c.test, time.Since(start), 3*recoveryWait)
	})
}

func TestRestoreOfAllDisksServesOnceAllVotersAnswer(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		for node, diskCopy := range c.commitOnFiveVoters(c.Nodes) {
			node.Disk = diskCopy
		}
		c.restartEach(c.Nodes)
		c.requirePromptValue(1, "key", "version 1")
	})
}

func TestIntactReplicaKeepsTheBootIDsOfOthers(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.report(1, 1, 1, 1, 1, 1)
		time.Sleep(time.Second)
		s.send(7, &message{Kind: journal.Kind_KIND_POLL, BootId: 1000})
		s.Kill(s.subject)
		s.Restart(s.subject)
		s.take(0, isPoll)
		require.Equal(t, uint64(1000), s.waitFor(0, isPoll).BootIds[s.peers[7].StoreID])
	})
}

// The kill comes after two voters have stored the commit of a split, and before they have applied it.
func TestRestartDuringASplitLeavesTheNewShardAvailable(t *testing.T) {
	t.Parallel()
	for name, restartCount := range map[string]int{"one restart": 1, "two restarts": 2, "three restarts": 3} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				c.crashZones("c")
				survivors := c.listOthers(c.listZoneNodes('c')...)
				c.moveLeaderToNode(1, survivors[0])
				time.Sleep(time.Second)
				delayed, resume := survivors[4:], make(chan struct{})
				blocked := []*journal.Replica{delayed[0].Store.Replica(1), delayed[1].Store.Replica(1)}
				c.application.beforeApply.Store(new(func(replica *journal.Replica) {
					if slices.Contains(blocked, replica) {
						<-resume
					}
				}))
				c.put(1, "z", "value")
				c.splitFirstShard("m", 2)
				time.Sleep(time.Second)
				time.AfterFunc(time.Second, func() { close(resume) })
				copies := []*disk.Disk{delayed[0].Disk.Clone(), delayed[1].Disk.Clone()}
				markers := []*disk.Disk{delayed[0].MarkerDisk.Clone(), delayed[1].MarkerDisk.Clone()}
				c.killEach(survivors)
				for index, node := range delayed {
					node.Disk, node.MarkerDisk = copies[index], markers[index]
				}
				for range restartCount {
					c.killEach(survivors)
					c.restartEach(survivors)
					time.Sleep(recoveryWait / 2)
				}
				c.requirePromptValue(2, "z", "value")
			})
		})
	}
}

// All stores stop together and run without their markers, as after a downgrade.
func TestMarkersThatBecameOutdatedTogetherAreNoProof(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		c.killEach(c.Nodes)
		markers := make(map[*node]*disk.Disk)
		for _, node := range c.Nodes {
			markers[node], node.MarkerDisk = node.MarkerDisk, disk.NewMemory()
		}
		c.restartEach(c.Nodes)
		copies := c.commitOnFiveVoters(c.Nodes[:5])
		for node, marker := range markers {
			node.MarkerDisk = marker
		}
		for _, node := range c.Nodes[:3] {
			node.Disk = copies[node]
		}
		c.restartEach(c.listOthers(c.Nodes[3:5]...))
		c.requireNoLeader(1)
		c.restartEach(c.Nodes[3:5])
		c.requireValue(1, "key", "version 2")
	})
}
