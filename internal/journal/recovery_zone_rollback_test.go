package journal_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

// No disk is rolled back. One bit flips in the log of each node of zone a.
func TestCorruptLastFrameInOneZoneLosesNoWrite(t *testing.T) {
	t.Parallel()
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

const absenceTimeout = 15 * time.Second

func (c *testCluster) crashZones(zones string) {
	for _, zone := range []byte(zones) {
		for _, node := range c.listZoneNodes(zone) {
			c.Crash(node)
		}
	}
}

func (c *testCluster) restartZones(zones string) {
	for _, zone := range []byte(zones) {
		for _, node := range c.listZoneNodes(zone) {
			c.Restart(node)
		}
	}
}

// commitOnlyOnZoneB runs change while zone c is down, and then stops zone a and rolls it back. Zone b keeps running.
func (c *testCluster) commitOnlyOnZoneB(change func()) {
	c.put(1, "key", "version 1")
	time.Sleep(time.Second)
	snapshots := c.cloneZoneDisks('a')
	c.crashZones("c")
	time.Sleep(2 * time.Second)
	change()
	c.restoreDisks(snapshots)
}

func (c *testCluster) cloneZoneDisks(zone byte) map[*node]*disk.Disk {
	snapshots := make(map[*node]*disk.Disk)
	for _, node := range c.listZoneNodes(zone) {
		snapshots[node] = node.Disk.Clone()
	}
	return snapshots
}

// restoreDisks leaves the nodes down.
func (c *testCluster) restoreDisks(snapshots map[*node]*disk.Disk) {
	for node, snapshot := range snapshots {
		c.Crash(node)
		node.Disk = snapshot
	}
}

func (c *testCluster) putSecondVersion() {
	c.put(1, "key", "version 2")
	time.Sleep(time.Second)
}

func (c *testCluster) moveLeaderToNode(shard topology.ShardID, target *node) {
	c.WaitUntil("the target leads", func() bool {
		return c.getLeaderReplica(shard).TransferLeadership(c.test.Context(), target.StoreID) == nil && c.WaitForLeader(shard) == target
	})
}

// putSecondVersionUnapplied leaves zone b without the commit index.
func (c *testCluster) putSecondVersionUnapplied() {
	c.moveLeaderToNode(1, c.Nodes[0])
	hasApplied := func(follower *node) bool {
		return follower.Store.Replica(1).Status().AppliedIndex >= c.Nodes[0].Store.Replica(1).Status().AppliedIndex
	}
	for range 5 {
		c.put(1, "key", "version 2")
		if !slices.ContainsFunc(c.listZoneNodes('b'), hasApplied) {
			return
		}
		// Another message has carried the commit index. The old value returns, so that a loss of the next write shows.
		c.put(1, "key", "version 1")
		time.Sleep(time.Millisecond)
	}
	require.Fail(c.test, "zone b has applied each of 5 writes at once")
}

func (c *testCluster) blockZoneTraffic(from, to byte) {
	for _, sender := range c.listZoneNodes(from) {
		for _, receiver := range c.listZoneNodes(to) {
			c.Network.SetBlocked(sender.Name, receiver.Name, true)
		}
	}
}

func TestRolledBackZoneLosesNoWriteThatAReachableVoterHolds(t *testing.T) {
	t.Parallel()
	for name, returnZones := range map[string]func(*testCluster){
		"holders run": func(c *testCluster) { c.restartZones("ac") },
		"one holder is left": func(c *testCluster) {
			holders := c.listZoneNodes('b')
			slices.SortFunc(holders, func(first, second *node) int {
				return cmp.Compare(first.Store.Replica(1).Status().LastIndex, second.Store.Replica(1).Status().LastIndex)
			})
			c.Crash(holders[0])
			c.Crash(holders[1])
			c.restartZones("ac")
			if !c.outwaitsZone {
				c.requireNoLeader(1) // Nothing proves that the two absent voters have no later write.
				c.Restart(holders[0])
			}
		},
		"holders start later": func(c *testCluster) {
			c.crashZones("b")
			c.restartZones("a")
			time.Sleep(2 * absenceTimeout)
			c.restartZones("c")
			time.Sleep(absenceTimeout - time.Second)
			c.restartZones("b")
		},
		"holders open slowly": func(c *testCluster) {
			c.crashZones("b")
			c.restartZones("ac")
			var starts sync.WaitGroup
			for _, holder := range c.listZoneNodes('b') {
				holder.Disk.Stall()
				time.AfterFunc(absenceTimeout+10*time.Second, holder.Disk.Resume)
				starts.Go(func() { assert.NoError(c.test, c.TryRestart(holder)) })
			}
			starts.Wait()
		},
		"holders reach only the lagging zone": func(c *testCluster) {
			c.blockZoneTraffic('a', 'b')
			c.blockZoneTraffic('b', 'a')
			c.restartZones("ac")
		},
		"holders receive nothing": func(c *testCluster) {
			c.restartZones("ac")
			time.Sleep(recoveryWait - 100*time.Millisecond) // A connection needs both directions to be established.
			c.blockZoneTraffic('a', 'b')
			c.blockZoneTraffic('c', 'b')
			time.Sleep(absenceTimeout + 3*time.Second)
			c.Network.Heal()
		},
	} {
		// With outwaitsZone, only the rules of the absence timeout protect the write.
		for _, outwaitsZone := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, outwaitsZone=%v", name, outwaitsZone), func(t *testing.T) {
				runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
					c.outwaitsZone = outwaitsZone
					c.commitOnlyOnZoneB(c.putSecondVersionUnapplied)
					returnZones(c)
					c.requireValue(1, "key", "version 2")
				})
			})
		}
	}
}

func TestRolledBackZoneThatForgotVoterReplacementsLosesNoWrite(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 8}, func(_ *testing.T, c *testCluster) {
		zoneB := c.listZoneNodes('b')
		c.commitOnlyOnZoneB(func() {
			for index, old := range zoneB[:3] {
				c.replaceVoter(1, old.StoreID, zoneB[3+index].StoreID)
				c.WaitUntil("the old replica is removed", func() bool { return old.Store.Replica(1) == nil })
			}
			c.putSecondVersion()
		})
		c.isolate(zoneB[3:]...)
		c.restartZones("ac")
		time.Sleep(absenceTimeout / 2)
		c.Network.Heal()
		c.requireValue(1, "key", "version 2")
		c.requireConvergence(1)
	})
}

func TestRolledBackZoneThatForgotASplitLosesNoWrite(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.commitOnlyOnZoneB(func() {
			require.NoError(t, c.getLeaderReplica(1).Split(t.Context(), []byte("g"), 2))
			c.put(2, "key", "version 2")
		})
		c.restartZones("ac")
		require.False(t, c.getLeaderReplica(1).Shard().Contains([]byte("key")))
		time.Sleep(recoveryWait)
		c.requireValue(2, "key", "version 2")
		c.requireConvergence(2)
	})
}

func TestI3ReplicaDoesNotVoteInAShardThatAnotherVoterHasMerged(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.answerPollsFor(2*absenceTimeout, func(peer int) *message {
			if peer < 5 {
				return s.makeReport(1)
			}
			return &message{Kind: journal.Kind_KIND_MISSING, RemovalGeneration: math.MaxUint64}
		})
		require.False(t, s.isVoteGranted(s.getStatus().Term+1, 1))
	})
}

func TestI3MergeTombstonePersistsAfterTheSilenceOfItsVoter(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.answerPollsFor(2*recoveryWait, func(peer int) *message {
			if peer == silentPeer {
				return &message{Kind: journal.Kind_KIND_MISSING, RemovalGeneration: math.MaxUint64}
			}
			return s.makeReport(1)
		})
		s.answerPollsFor(2*absenceTimeout, answerFromSevenPeers(s.makeReport(1)))
		require.False(t, s.isVoteGranted(s.getStatus().Term+1, 1))
	})
}

func TestRolledBackZoneThatForgotAMergeLosesNoWrite(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		require.NoError(t, c.getLeaderReplica(1).Split(t.Context(), []byte("m"), 2))
		c.put(2, "right", "version 1")
		c.commitOnlyOnZoneB(func() {
			require.NoError(t, c.getLeaderReplica(2).Merge(t.Context(), journal.MaxMergeBytes))
			time.Sleep(time.Second)
			c.put(1, "right", "version 2")
		})
		c.restartZones("abc")
		for range 1000 {
			require.Nil(t, c.FindLeader(2))
			time.Sleep(5 * time.Millisecond)
		}
		c.requireValue(1, "right", "version 2")
	})
}

// The replicas of the absorbed shard have their answers before the holders of the merge send their first poll.
func TestHoldersOfAMergeThatAZoneForgotRecoverIfTheyStartLast(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		require.NoError(t, c.getLeaderReplica(1).Split(t.Context(), []byte("m"), 2))
		c.put(2, "right", "version 1")
		c.commitOnlyOnZoneB(func() {
			require.NoError(t, c.getLeaderReplica(2).Merge(t.Context(), journal.MaxMergeBytes))
			time.Sleep(time.Second)
			c.put(1, "right", "version 2")
		})
		c.crashZones("b")
		c.restartZones("ac")
		time.Sleep(2 * recoveryWait)
		c.restartZones("b")
		c.requireValue(1, "right", "version 2")
		c.requireConvergence(1)
	})
}

func TestRestartOfAllNodesWithAZoneDownRecoversUnattended(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.moveLeaderToNode(1, c.Nodes[1])
		c.put(1, "key", "version 1")
		c.killEach(c.listOthers(c.listZoneNodes('b')...))
		_, err := propose(c.Nodes[1].Store.Replica(1), "key=uncommitted")
		require.ErrorIs(t, err, journal.ErrOutcomeUnknown)
		c.crashZones("b")
		c.restartZones("ac")
		c.requireValue(1, "key", "version 1")
		c.putSecondVersion()
		c.restartZones("b")
		c.requireConvergence(1)
	})
}

// makeReport returns the report of a voter that may have lost entries itself.
func (s *script) makeReport(lastIndex uint64) *message {
	return &message{Kind: journal.Kind_KIND_REPORT, Term: 1, LogTerm: 1, Index: lastIndex, State: &journal.ShardState{Shard: s.Map.Shards[0]}}
}

// answerPollsFor answers each poll with the result of makeAnswer, unless that is nil.
func (s *script) answerPollsFor(duration time.Duration, makeAnswer func(peer int) *message) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
		for peer := range s.peers {
			if poll, answer := s.take(peer, isPoll), makeAnswer(peer); poll != nil && answer != nil {
				answer.Round = poll.Round
				s.send(peer, answer)
			}
		}
	}
}

// silentPeer is the only voter that answerFromSevenPeers omits.
const silentPeer = 6

// answerFromSevenPeers returns a function for answerPollsFor.
func answerFromSevenPeers(answer *message) func(int) *message {
	return func(peer int) *message {
		if peer == silentPeer {
			return nil
		}
		return answer.CloneVT()
	}
}

func TestI3FloorFallsOnlyToTheAppliedEntriesOfADeadVoter(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.answerPollsFor(2*recoveryWait, func(peer int) *message {
			report := s.makeReport(10)
			if peer == silentPeer {
				report.Index, report.State.AppliedTerm, report.State.AppliedIndex = 30, 1, 20
			}
			return report
		})
		require.False(t, s.isVoteGranted(2, 29))
		s.answerPollsFor(absenceTimeout+time.Second, answerFromSevenPeers(s.makeReport(10)))
		require.False(t, s.isVoteGranted(s.getStatus().Term+1, 19))
		require.True(t, s.isVoteGranted(s.getStatus().Term+1, 20))
	})
}

func TestI3FloorIncludesALogThatOnlyAnotherVoterReaches(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		report := s.makeReport(10)
		report.RelayedTerm, report.RelayedIndex = 1, 20
		s.answerPollsFor(absenceTimeout+2*recoveryWait, answerFromSevenPeers(report))
		require.False(t, s.isVoteGranted(s.getStatus().Term+1, 19))
		require.True(t, s.isVoteGranted(s.getStatus().Term+1, 20))
	})
}

func TestI3VoterThatReturnsAfterTheTimeoutRaisesTheFloor(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.answerPollsFor(absenceTimeout+2*recoveryWait, answerFromSevenPeers(s.makeReport(1)))
		require.False(t, s.getStatus().IsRecovering)
		s.answerPollsFor(time.Second, func(peer int) *message {
			if peer == silentPeer {
				return s.makeReport(20)
			}
			return nil
		})
		require.False(t, s.isVoteGranted(s.getStatus().Term+1, 19))
		require.True(t, s.isVoteGranted(s.getStatus().Term+1, 20))
	})
}

func TestI3LastSilentVoterGetsTheWholeTimeout(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.answerPollsFor(2*absenceTimeout, func(peer int) *message {
			if peer >= silentPeer {
				return nil
			}
			return s.makeReport(1)
		})
		s.answerPollsFor(absenceTimeout-time.Second, answerFromSevenPeers(s.makeReport(1)))
		require.True(t, s.getStatus().IsRecovering)
		s.answerPollsFor(2*time.Second, answerFromSevenPeers(s.makeReport(1)))
		require.False(t, s.getStatus().IsRecovering)
	})
}

func TestI3FollowerRelaysTheLogsOfOtherVoters(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		s.report(1, 1, 1, 1, 1, 1)
		s.take(0, isPoll)
		s.WaitUntil("a report relays index 20", func() bool {
			s.send(6, makeMessage(raftpb.MsgHeartbeat, &message{Term: 2}))
			s.send(7, &message{Kind: journal.Kind_KIND_POLL, IsRelayRequested: true})
			report := s.take(7, func(m *message) bool { return m.Kind == journal.Kind_KIND_REPORT })
			s.answerPollsFor(time.Millisecond, answerFromSevenPeers(s.makeReport(20)))
			return report.RelayedIndex == 20
		})
	})
}
