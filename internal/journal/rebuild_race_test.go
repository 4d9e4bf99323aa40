package journal_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// restartBareMajority leaves five rebooted voters of shard 1. Zone c and one more voter are absent.
func (c *testCluster) restartBareMajority() (lost journal.LostShard, survivors, absent []*node) {
	survivors = c.listOthers(c.listZoneNodes('c')...)[:5]
	absent = c.listOthers(survivors...)[:4]
	for _, node := range c.Nodes[:9] {
		c.Crash(node)
	}
	c.restartEach(survivors)
	shards := c.findLostShards(survivors[0])
	require.Len(c.test, shards, 1)
	require.True(c.test, shards[0].HasMajority)
	return shards[0], survivors, absent
}

func (c *testCluster) restartEach(nodes []*node) {
	for _, node := range nodes {
		c.Restart(node)
	}
}

func (c *testCluster) getOrigin(lost journal.LostShard) *node {
	return c.Nodes[topology.GetStoreNode(lost.Survivors[0])-1]
}

// writeToAllLeaders writes new keys to each replica that leads shard 1, and returns the acknowledged ones.
func (c *testCluster) writeToAllLeaders(duration time.Duration) (acknowledged []string) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(min(duration, 100*time.Millisecond)) {
		for _, node := range c.Nodes {
			if node.Store == nil {
				continue
			}
			if replica := node.Store.Replica(1); replica != nil && replica.Status().IsServing {
				key := fmt.Sprint(node.Name, "-", time.Now().UnixMicro())
				if _, err := propose(replica, key+"=value"); err == nil {
					acknowledged = append(acknowledged, key)
				}
			}
		}
	}
	return acknowledged
}

func (c *testCluster) requireAcknowledgedKeys(keys []string) {
	c.test.Helper()
	require.NotEmpty(c.test, keys)
	for _, key := range keys {
		c.requireValue(1, key, "value")
	}
}

// One snapshot takes 3 s, as for a shard of 384 MiB at the default rate.
func TestZoneThatReturnsDuringARebuildLosesNoWrite(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 4 * time.Second, 30 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				c.putMany(1, "fill", 384, 64<<10)
				time.Sleep(time.Second)
				lost, survivors, _ := c.restartBareMajority()
				for _, node := range survivors {
					node.Store.SetSnapshotRate(8 << 20)
				}
				result := make(chan error, 1)
				go func() { result <- lost.Rebuild(t.Context(), survivors[0].Transport, survivors[0].View) }()
				time.Sleep(delay)
				c.restartEach(c.listZoneNodes('c'))
				acknowledged := c.writeToAllLeaders(25 * time.Second)
				require.NoError(t, <-result)
				c.requireAcknowledgedKeys(acknowledged)
			})
		})
	}
}

func TestRebuildIsRefusedIfTheShardHasGainedALeader(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		lost, survivors, absent := c.restartBareMajority()
		c.restartEach(absent)
		c.put(1, "key", "value")
		require.ErrorContains(t, lost.Rebuild(t.Context(), survivors[0].Transport, survivors[0].View), "has a leader")
		c.put(1, "key", "new")
		c.requireConvergence(1)
	})
}

func TestRebuildChoosesItsOriginAfterTheFence(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		lost, survivors, absent := c.restartBareMajority()
		c.Network.Partition(listNames([]*node{survivors[0], c.getOrigin(lost)}), listNames(c.listOthers(survivors[0], c.getOrigin(lost))))
		c.restartEach(absent)
		c.put(1, "key", "value")
		require.NoError(t, lost.Rebuild(t.Context(), c.NewTransport("admin"), survivors[0].View))
		c.Network.Heal()
		time.Sleep(journal.LostShardDelay)
		c.requireValue(1, "key", "value")
		// The first read may reach a leader that the rebuilt shard has not yet replaced.
		time.Sleep(30 * time.Second)
		c.requireValue(1, "key", "value")
	})
}

func TestFencedVotersFinishARebuildWhoseCallerHasDied(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "value")
		lost, survivors, _ := c.restartBareMajority()
		require.NoError(t, lost.FenceSurvivors(t.Context(), survivors[0].Transport, survivors[0].View))
		c.restartEach(c.Nodes)
		require.Empty(t, c.writeToAllLeaders(10*time.Second), "the fences must outlast a loss of power")
		require.True(t, c.findLostShards(survivors[0])[0].IsInterrupted)
		c.requireValue(1, "key", "value")
		require.Len(t, c.getLeaderReplica(1).Shard().Voters, 9)
		c.requireConvergence(1)
	})
}

func TestWriteOutlivesAnOriginThatDiesBeforeItHasSentTheShard(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		// Only the origin and the absent voters hold the write.
		for _, node := range c.listOthers(c.listZoneNodes('c')...)[1:5] {
			c.Crash(node)
		}
		c.put(1, "key", "value")
		lost, survivors, absent := c.restartBareMajority()
		origin := c.getOrigin(lost)
		origin.Store.StallSnapshots()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = lost.Rebuild(ctx, survivors[1].Transport, survivors[1].View)
		require.Len(t, origin.Store.Replica(1).Shard().Voters, 5)
		c.restartEach(absent)
		time.Sleep(15 * time.Second)
		c.Crash(origin)
		time.Sleep(30 * time.Second)
		c.requireValue(1, "key", "value")
	})
}

func TestSecondRebuildNeedsAMajorityOfTheVotersOfTheFirst(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 9}, func(t *testing.T, c *testCluster) {
		lost, survivors, absent := c.restartBareMajority()
		require.Len(t, lost.NewVoters, 9)
		require.NoError(t, lost.FenceSurvivors(t.Context(), survivors[0].Transport, survivors[0].View))
		// These five new voters may serve the rebuilt shard, although eight of the old ones are on the other side.
		c.isolate(append([]*node{c.getOrigin(lost)}, c.Nodes[9:]...)...)
		c.restartEach(absent)
		second := c.findLostShards(absent[0])
		require.Len(t, second[0].Survivors, 8)
		require.True(t, second[0].MayLoseWrites)
		require.False(t, second[0].HasMajority)
	})
}

func TestMajorityThatARebuildExcludedIsReportedAndStops(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		minority, admin := c.listZoneNodes('c'), c.NewTransport("admin")
		c.isolate(minority...)
		time.Sleep(time.Second)
		c.put(1, "key", "value")
		c.rebuildAll(minority[0])
		time.Sleep(journal.LostShardDelay)
		require.Equal(t, []topology.ShardID{1}, journal.SurveyCluster(t.Context(), admin, minority[0].View).ListForkedShards())
		c.publishDirectory()
		time.Sleep(time.Second)
		require.Empty(t, journal.SurveyCluster(t.Context(), admin, minority[0].View).ListForkedShards())
		c.requireAcknowledgedKeys(c.writeToAllLeaders(10 * time.Second))
		c.Network.Heal()
		c.requireAcknowledgedKeys(c.writeToAllLeaders(20 * time.Second))
		for _, node := range c.listOthers(minority...) {
			require.Equal(t, []topology.ShardID{1}, node.Store.ListDivergedShards())
			require.Equal(t, "value", c.dump(node.Store.Replica(1))["key"])
		}
	})
}

func TestSeededFaultsDuringRebuildsLoseNoWrite(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			runCluster(t, journaltest.Config{SpareNodeCount: 3 * random.IntN(3)}, func(_ *testing.T, c *testCluster) { c.raceRebuilds(random) })
		})
	}
}

// raceRebuilds runs commands that die at random, while voters return, restart and are partitioned.
func (c *testCluster) raceRebuilds(random *rand.Rand) {
	acknowledged := c.writeToAllLeaders(time.Second)
	lost, survivors, absent := c.restartBareMajority()
	admin, view := c.NewTransport("admin"), survivors[0].View
	c.Network.SetDefaultConditions(rpc.Conditions{Delay: 20 * time.Millisecond})
	drawDuration := func() time.Duration { return time.Duration(1+random.IntN(100<<random.IntN(8))) * time.Millisecond }
	var commands sync.WaitGroup
	for range 20 {
		switch action := random.IntN(7); action {
		case 0, 1, 2:
			ctx, cancel := context.WithTimeout(c.test.Context(), drawDuration())
			commands.Go(func() {
				defer cancel()
				if action == 0 {
					journal.PlanRecovery(ctx, admin, view, nil).Execute(ctx, func(lost journal.LostShard) bool { return lost.HasMajority })
				} else {
					_ = lost.Rebuild(ctx, admin, view)
				}
			})
		case 3:
			c.restartEach(absent[random.IntN(len(absent)):])
		case 4:
			c.Restart(survivors[random.IntN(len(survivors))])
		case 5:
			c.isolate(slices.DeleteFunc(slices.Clone(c.Nodes), func(*node) bool { return random.IntN(3) > 0 })...)
		case 6:
			c.Network.Heal()
		}
		acknowledged = append(acknowledged, c.writeToAllLeaders(drawDuration())...)
	}
	commands.Wait()
	c.Network.Heal()
	c.restartEach(absent)
	c.requireAcknowledgedKeys(append(acknowledged, c.writeToAllLeaders(time.Minute)...))
	c.requireConvergence(1)
}
