package journal_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

var withNineSpares = journaltest.Config{SpareNodeCount: 9}

func (c *testCluster) cloneDisks(nodes []*node) map[*node]*disk.Disk {
	time.Sleep(time.Second)
	snapshots := make(map[*node]*disk.Disk)
	for _, node := range nodes {
		snapshots[node] = node.Disk.Clone()
	}
	return snapshots
}

// moveVoters replaces the first count of the initial voters of shard with spare nodes.
func (c *testCluster) moveVoters(shard topology.ShardID, count int) {
	for index := range count {
		c.replaceVoter(shard, c.Nodes[index].StoreID, c.Nodes[9+index].StoreID)
	}
}

// removeInitialNodesFromMaps takes effect at the next start of each of nodes.
func (c *testCluster) removeInitialNodesFromMaps(nodes []*node) {
	clusterMap := c.Map.CloneVT()
	clusterMap.Nodes = clusterMap.Nodes[9:]
	for _, node := range nodes {
		node.View = topology.NewView(node.ID, clusterMap)
	}
}

// historyChecker writes through every leader, and requires that each has all the writes that any has acknowledged.
type historyChecker struct {
	*testCluster
	acknowledgedKeys []string
}

func (h *historyChecker) checkLeadersFor(duration time.Duration) {
	h.test.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		for _, node := range h.Nodes {
			if node.Store == nil {
				continue
			}
			for _, replica := range node.Store.ListLedReplicas() {
				h.checkLeader(node, replica)
			}
		}
	}
}

func (h *historyChecker) checkLeader(node *node, replica *journal.Replica) {
	h.test.Helper()
	for _, prefix := range []string{"a", "z"} {
		if !replica.Shard().Contains([]byte(prefix)) {
			continue
		}
		index := slices.IndexFunc(h.acknowledgedKeys, func(key string) bool { return key[:1] == prefix })
		if index >= 0 {
			key := h.acknowledgedKeys[index]
			value, err := read(replica, journal.ReadQuorum, key)
			require.True(h.test, err != nil || value == "new", "%s leads shard %d without key %s", node.Name, replica.ShardID(), key)
			continue
		}
		key := fmt.Sprint(prefix, time.Now().UnixMilli())
		if _, err := propose(replica, key+"=new"); err == nil {
			h.acknowledgedKeys = append(h.acknowledgedKeys, key)
		}
	}
}

// laterHistory is what happens between the snapshots of the initial nodes and those of the spare nodes.
type laterHistory struct {
	// prepare, if not nil, precedes the first snapshots.
	prepare, run func(*testCluster)
	// shard has the key "z" at the end, and movedCount of its voters are spare nodes.
	shard      topology.ShardID
	movedCount int
}

var laterHistories = map[string]laterHistory{
	"fiveMoves": {shard: 1, movedCount: 5, run: func(c *testCluster) { c.moveVoters(1, 5) }},
	"sixMoves":  {shard: 1, movedCount: 6, run: func(c *testCluster) { c.moveVoters(1, 6) }},
	"nineMoves": {shard: 1, movedCount: 9, run: func(c *testCluster) { c.moveVoters(1, 9) }},
	"reboot": {shard: 1, movedCount: 9, run: func(c *testCluster) {
		c.restartEach(c.Nodes)
		c.moveVoters(1, 9)
	}},
	"split": {shard: 2, movedCount: 9, run: func(c *testCluster) {
		c.split(1, "m", 2)
		c.moveVoters(2, 9)
	}},
	"merge": {shard: 1, movedCount: 9, prepare: func(c *testCluster) { c.split(1, "m", 2) }, run: func(c *testCluster) {
		c.moveVoters(1, 9)
		c.publishDirectory()
		c.merge(1, 2)
	}},
}

// restoreAcross leaves all nodes down. Their cluster maps list no change, so only the journals can tell the histories apart.
func (c *testCluster) restoreAcross(history laterHistory) *historyChecker {
	if history.prepare != nil {
		history.prepare(c)
	}
	earlier := c.cloneDisks(c.Nodes[:9])
	history.run(c)
	c.put(history.shard, "z", "later")
	later := c.cloneDisks(c.Nodes[9:])
	c.restoreDisks(earlier)
	c.restoreDisks(later)
	for _, node := range c.Nodes {
		node.View = topology.NewView(node.ID, c.Map)
	}
	return &historyChecker{testCluster: c}
}

func TestLaterVotersOfARestoreKeepTheirDataOnceTheEarlierOnesServe(t *testing.T) {
	t.Parallel()
	for name, history := range laterHistories {
		t.Run(name, func(t *testing.T) {
			runCluster(t, withNineSpares, func(t *testing.T, c *testCluster) {
				checker := c.restoreAcross(history)
				c.restartEach(c.Nodes[:9])
				checker.checkLeadersFor(2 * recoveryWait)
				require.Len(t, checker.acknowledgedKeys, 2)

				// The later voters start behind a partition, and the nodes then meet before and after a reboot.
				c.isolate(c.Nodes[9:]...)
				c.restartEach(c.Nodes[9:])
				checker.checkLeadersFor(absenceTimeout + 2*recoveryWait)
				c.Network.Heal()
				checker.checkLeadersFor(3 * recoveryWait)
				c.restartEach(c.Nodes)
				checker.checkLeadersFor(4 * recoveryWait)
				require.Contains(t, c.Nodes[:9], c.WaitForLeader(1))
				require.Empty(t, c.findLostShards(c.Nodes[9]), "a rebuild would replace the serving history")
				for _, holder := range c.Nodes[9 : 9+history.movedCount] {
					require.Equal(t, []topology.ShardID{history.shard}, holder.Store.ListDivergedShards(), holder.Name)
					require.Equal(t, "later", c.dump(holder.Store.Replica(history.shard))["z"], holder.Name)
				}
			})
		})
	}
}

func TestLaterVotersOfARestoreWaitForTheEarlierOnes(t *testing.T) {
	t.Parallel()
	for name, history := range laterHistories {
		t.Run(name, func(t *testing.T) {
			runCluster(t, withNineSpares, func(t *testing.T, c *testCluster) {
				checker := c.restoreAcross(history)
				c.restartEach(c.Nodes[9:])
				checker.checkLeadersFor(absenceTimeout + 2*recoveryWait)
				require.Empty(t, checker.acknowledgedKeys)
				lostShards := c.findLostShards(c.Nodes[9])
				index := slices.IndexFunc(lostShards, func(lost journal.LostShard) bool { return lost.Shard.Id == history.shard })
				require.Len(t, lostShards[index].AbsentVoters, 9)
				require.True(t, lostShards[index].MayLoseWrites)
				c.restartEach(c.Nodes[:9])
				checker.checkLeadersFor(5 * recoveryWait)
				require.Len(t, checker.acknowledgedKeys, 2)
				if name != "split" { // No store has the parent's split, so the parent keeps all keys.
					c.requireValue(history.shard, "z", "later")
				}
			})
		})
	}
}

// Both histories replace all nine voters, so no tombstone has a generation that the later voters do not know.
func TestLaterVotersOfARestoreFindAHistoryThatHasLeftTheFormerVoters(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 18}, func(t *testing.T, c *testCluster) {
		checker, laterVoters := c.restoreAcross(laterHistories["nineMoves"]), c.Nodes[9:18]
		c.restartEach(c.listOthers(laterVoters...))
		checker.checkLeadersFor(2 * recoveryWait)
		require.Len(t, checker.acknowledgedKeys, 2)
		for index, former := range c.Nodes[:9] {
			c.replaceVoter(1, former.StoreID, c.Nodes[18+index].StoreID)
		}
		time.Sleep(3 * recoveryWait)
		c.restartEach(c.Nodes[:18])
		checker.checkLeadersFor(3 * recoveryWait)
		for _, holder := range laterVoters {
			require.Equal(t, []topology.ShardID{1}, holder.Store.ListDivergedShards(), holder.Name)
		}
	})
}

func TestRebootNeedsNoFormerVotersOfAZoneAndOneMoreNode(t *testing.T) {
	runCluster(t, withNineSpares, func(t *testing.T, c *testCluster) {
		c.moveVoters(1, 9)
		c.put(1, "key", "value")
		time.Sleep(3 * recoveryWait)
		c.crashEach(c.Nodes)
		c.restartEach(c.listOthers(c.Nodes[0], c.Nodes[3], c.Nodes[6], c.Nodes[1]))
		c.requirePromptValue(1, "key", "value")
	})
}

// Each group is in the state of a complete cluster, of before the growth or of after the decommissions.
func TestLimitRestoredNodesThatTheMapHasRemovedServeBesideTheOthers(t *testing.T) {
	runCluster(t, withNineSpares, func(t *testing.T, c *testCluster) {
		c.restoreAcross(laterHistories["nineMoves"])
		c.removeInitialNodesFromMaps(c.Nodes[9:])
		c.restartEach(c.Nodes)
		time.Sleep(3 * recoveryWait)
		leaders := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *node) bool { return len(node.Store.ListLedReplicas()) == 0 })
		require.Len(t, leaders, 2)
	})
}

// Each node has the snapshot of a random instant, and starts after a random delay.
func TestSeededRestoresOfDifferentInstantsServeOneHistory(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCluster(t, withNineSpares, func(t *testing.T, c *testCluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				instants, shard := []map[*node]*disk.Disk{c.cloneDisks(c.Nodes)}, topology.ShardID(1)
				splitIndex := random.IntN(18)
				for index := range 9 - random.IntN(1+random.IntN(9)) {
					if index == splitIndex {
						c.split(1, "m", 2)
						shard = 2
					}
					c.replaceVoter(shard, c.Nodes[index].StoreID, c.Nodes[9+index].StoreID)
					c.put(shard, "z", fmt.Sprint(index))
					instants = append(instants, c.cloneDisks(c.Nodes))
				}
				for index, restored := range c.Nodes {
					// The former voters mostly have the first instant, and the others the last.
					instant := instants[index/9*(len(instants)-1)]
					if random.IntN(18) < int(seed%4) {
						instant = instants[random.IntN(len(instants))]
					}
					c.restoreDisks(map[*node]*disk.Disk{restored: instant[restored]})
				}
				checker, order := &historyChecker{testCluster: c}, slices.Clone(c.Nodes)
				if random.IntN(2) == 0 {
					slices.Reverse(order)
				}
				for index, started := range order {
					c.Restart(started)
					if random.IntN(9) == 0 || index == 8 {
						checker.checkLeadersFor(time.Duration(random.IntN(20)) * time.Second)
					}
					time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
				}
				checker.checkLeadersFor(absenceTimeout + 5*recoveryWait)
				t.Log("acknowledged keys:", len(checker.acknowledgedKeys))
			})
		})
	}
}
