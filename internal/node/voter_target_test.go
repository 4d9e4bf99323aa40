package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/topology"
)

// addUnreachableNode starts a node that sends heartbeats, and whose advertised address has no listener.
func (c *testCluster) addUnreachableNode(name string) *topology.Node {
	config := c.newConfig(name)
	config.AdvertiseAddress = "closed"
	return c.addNode(config)
}

func TestLostVotersMoveToAReachableNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addUnreachableNode("c4")
		cluster.addNode(cluster.newConfig("c5"))
		cluster.stopNode("c2")
		cluster.waitUntil(func() error {
			status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
			if err != nil {
				return err
			}
			if slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.LiveVoters < 9 }) ||
				!strings.Contains(fmt.Sprint(status.Problems), "node c4 is up, but") {
				return fmt.Errorf("problems: %q", status.Problems)
			}
			return nil
		})
	})
}

func TestDrainRemovesALearnerBeforeItsNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		added := cluster.addUnreachableNode("c4")
		hasLearner := func() bool {
			return slices.ContainsFunc(cluster.getView("a1").Snapshot().Shards, func(shard *topology.Shard) bool { return len(shard.Learners) > 0 })
		}
		cluster.waitUntil(func() error {
			if !hasLearner() {
				return errors.New("no shard has a learner")
			}
			return nil
		})
		clusterMap, learnerCount := cluster.getView("a1").Snapshot().Map, 0
		for _, shard := range clusterMap.Shards {
			learnerCount += len(shard.Learners)
		}
		require.Equal(t, learnerCount, control.CountVoters(clusterMap, added.Id))
		cluster.changeMap("a1", &control.ChangeRequest{Change: &control.ChangeRequest_DrainNode{DrainNode: added.Id}})
		time.Sleep(3 * time.Second)
		require.False(t, hasLearner())
		require.Zero(t, control.CountVoters(cluster.getView("a1").Snapshot().Map, added.Id))
	})
}
