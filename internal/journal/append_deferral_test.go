package journal_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// runWithCounters passes a function that returns the sum of tyto_journal_NAME_total over all nodes.
func runWithCounters(t *testing.T, body func(t *testing.T, c *testCluster, sumCounter func(name string) float64)) {
	var registries []*prometheus.Registry
	runCluster(t, journaltest.Config{Configure: func(_ *node, config *journal.Config) {
		registries = append(registries, prometheus.NewRegistry())
		config.Registerer = registries[len(registries)-1]
	}}, func(t *testing.T, c *testCluster) {
		body(t, c, func(name string) (sum float64) {
			for _, registry := range registries {
				sum += sumCounters(t, registry)["tyto_journal_"+name+"_total"]
			}
			return sum
		})
	})
}

// proposeAtRate proposes at Poisson arrivals of rate per second, and returns the latencies in ascending order.
func (c *testCluster) proposeAtRate(shard topology.ShardID, rate float64, duration time.Duration) (latencies []time.Duration) {
	random, replica := rand.New(rand.NewPCG(1, 2)), c.getLeaderReplica(shard)
	var mutex sync.Mutex
	var proposals sync.WaitGroup
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second))) {
		proposals.Go(func() {
			startedAt := time.Now()
			_, err := propose(replica, fmt.Sprint("key=", startedAt.UnixNano()))
			assert.NoError(c.test, err)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(startedAt))
		})
	}
	proposals.Wait()
	slices.Sort(latencies)
	return latencies
}

// listImmediateFollowers commits one entry, and returns the followers that have it 2 ms later.
func (c *testCluster) listImmediateFollowers() []*node {
	leader := c.WaitForLeader(1)
	for {
		c.put(1, "probe", "value")
		time.Sleep(2 * time.Millisecond)
		lastIndex := leader.Store.Replica(1).Status().LastIndex
		followers := slices.DeleteFunc(c.listOthers(leader), func(follower *node) bool { return follower.Store.Replica(1).Status().LastIndex < lastIndex })
		if len(followers) < len(c.Nodes)-1 { // Otherwise a tick has come between.
			return followers
		}
	}
}

func TestBusyLeaderDefersAppendsToThreeFollowers(t *testing.T) {
	runWithCounters(t, func(t *testing.T, c *testCluster, sumCounter func(string) float64) {
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 300 * time.Microsecond})
		c.proposeAtRate(1, 300, 300*time.Millisecond)
		entryCount, envelopeCount := sumCounter("proposed_entries"), sumCounter("sent_envelopes")
		c.proposeAtRate(1, 300, time.Second)
		require.Less(t, (sumCounter("sent_envelopes")-envelopeCount)/(sumCounter("proposed_entries")-entryCount), 13.0)
		require.Len(t, c.listImmediateFollowers(), 5)

		time.Sleep(101 * time.Millisecond)
		expected := c.getLeaderReplica(1).Status().LastIndex
		for _, voter := range c.Nodes {
			require.Equal(t, expected, voter.Store.Replica(1).Status().LastIndex)
		}
	})
}

func TestLateCommitReplacesTheFollowersThatItWaitsFor(t *testing.T) {
	runWithCounters(t, func(t *testing.T, c *testCluster, sumCounter func(string) float64) {
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 300 * time.Microsecond})
		c.proposeAtRate(1, 300, 300*time.Millisecond)
		c.isolate(c.listImmediateFollowers()[:3]...)
		require.Less(t, slices.Max(c.proposeAtRate(1, 300, 500*time.Millisecond)), 10*time.Millisecond)
		require.LessOrEqual(t, sumCounter("late_commits"), 1.0)
	})
}

func TestTransferToAFollowerWithDeferredAppendsDoesNotWaitForATick(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 300 * time.Microsecond})
		c.proposeAtRate(1, 300, 300*time.Millisecond)
		leader := c.WaitForLeader(1)
		successor := c.listOthers(append(c.listImmediateFollowers(), leader)...)[0]
		startedAt := time.Now()
		require.NoError(t, leader.Store.Replica(1).TransferLeadership(t.Context(), successor.StoreID))
		require.Less(t, time.Since(startedAt), 2*time.Millisecond)
		require.Equal(t, successor, c.WaitForLeader(1))
	})
}
