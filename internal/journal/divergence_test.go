package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

// recoverWithoutZoneB loses the entries of change, which only the absent zone b holds, as protocol version 2 does.
func (c *testCluster) recoverWithoutZoneB(change func()) {
	c.outwaitsZone = true
	c.commitOnlyOnZoneB(change)
	c.isolate(c.listZoneNodes('b')[:3]...)
	c.restartZones("ac")
	time.Sleep(absenceTimeout)
	c.requireValue(1, "key", "version 1")
}

// requireDivergedZoneB checks that the first three nodes of zone b report shard 1 and keep "version 2" in keyShard.
func (c *testCluster) requireDivergedZoneB(keyShard topology.ShardID) {
	c.Network.Heal()
	time.Sleep(15 * time.Second)
	diverged := c.listZoneNodes('b')[:3]
	for _, node := range diverged {
		require.NoError(c.test, node.Store.Err())
		require.Equal(c.test, []topology.ShardID{1}, node.Store.ListDivergedShards(), node.Name)
		require.NotNil(c.test, node.Store.Replica(keyShard), node.Name)
		require.Equal(c.test, "version 2", c.dump(node.Store.Replica(keyShard))["key"], node.Name)
	}
	for _, node := range c.listOthers(diverged...) {
		require.NoError(c.test, node.Store.Err())
		require.Empty(c.test, node.Store.ListDivergedShards(), node.Name)
	}
	c.put(1, "other", "value")
}

func TestDivergedZoneKeepsItsDataAndReportsIt(t *testing.T) {
	t.Parallel()
	for name, continueHistory := range map[string]func(*testCluster){
		"idle":      func(*testCluster) {},
		"appends":   func(c *testCluster) { c.putMany(1, "fill", 1000, 10) },
		"snapshots": func(c *testCluster) { c.putMany(1, "fill", 1000, 2<<10); time.Sleep(5 * time.Second) },
		"replacement": func(c *testCluster) {
			c.replaceVoter(1, c.Nodes[1].StoreID, c.Nodes[10].StoreID)
			c.publishDirectory()
		},
	} {
		for _, restartedZones := range []string{"", "b", "abc"} {
			t.Run(name+"/restarted="+restartedZones, func(t *testing.T) {
				config := shortLog
				config.SpareNodeCount = 2
				runCluster(t, config, func(_ *testing.T, c *testCluster) {
					c.moveLeaderToNode(1, c.Nodes[2]) // So the lost entry has a term that zones a and c do not know.
					c.recoverWithoutZoneB(c.putSecondVersion)
					continueHistory(c)
					c.restartZones(restartedZones)
					c.requireDivergedZoneB(1)
				})
			})
		}
	}
}

func TestDivergedZoneKeepsAShardThatOnlyItsHistoryHas(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 1}, func(t *testing.T, c *testCluster) {
		c.recoverWithoutZoneB(func() {
			require.NoError(t, c.getLeaderReplica(1).Split(t.Context(), []byte("g"), 2))
			c.put(2, "key", "version 2")
			time.Sleep(time.Second)
		})
		// The higher generation of shard 1 makes the directory look like the result of a merge.
		c.replaceVoter(1, c.Nodes[0].StoreID, c.Nodes[9].StoreID)
		c.publishDirectory()
		c.requireDivergedZoneB(2)
	})
}

func TestShardDoesNotMergeWhileAnAbsentVoterMayHaveDiverged(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		require.NoError(t, c.getLeaderReplica(1).Split(t.Context(), []byte("m"), 2))
		c.recoverWithoutZoneB(func() {})
		require.ErrorIs(t, c.getLeaderReplica(2).Merge(t.Context(), journal.MaxMergeBytes), journal.ErrBusy)
		c.Network.Heal()
		c.WaitUntil("the shard merges", func() bool { return c.getLeaderReplica(2).Merge(t.Context(), journal.MaxMergeBytes) == nil })
	})
}

func TestReplicaAcknowledgesNoEntryOfAnotherHistory(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		const laterTerm = 5000
		s.report(1, 1, 1, 1, 1, 1)
		s.send(0, makeMessage(raftpb.MsgApp, &message{Term: 2, LogTerm: 1, Index: 1, Commit: 2, Entries: []*journal.Entry{makeEntry(2, 2, "key=value")}}))
		s.send(1, makeMessage(raftpb.MsgHeartbeat, &message{Term: laterTerm}))
		s.send(1, makeMessage(raftpb.MsgApp, &message{Term: laterTerm, LogTerm: 1, Index: 1}))
		require.Equal(t, uint64(1), s.waitFor(1, matchType(raftpb.MsgAppResp)).Index)
		s.send(1, makeMessage(raftpb.MsgApp, &message{Term: laterTerm, LogTerm: 1, Index: 1, Entries: []*journal.Entry{makeEntry(laterTerm, 2, "key=other")}}))
		require.Nil(t, s.take(1, matchType(raftpb.MsgAppResp)))
		s.send(1, makeMessage(raftpb.MsgHeartbeat, &message{Term: laterTerm}))
		require.NotNil(t, s.take(1, isPoll), "the other side is not told of the divergence")
	})
}
