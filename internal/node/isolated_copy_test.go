package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/rpc"
)

// startIsolatedCopy starts a copy of every node but c3 with seeds, and returns their addresses once the copy serves.
func (c *testCluster) startIsolatedCopy(seeds []string) (addresses []string) {
	configs := c.stopNodes(nineNodes)
	for _, config := range configs[:8] {
		config.ListenAddress, config.Join, config.MarkerDisk = "copy-"+config.Name, seeds, disk.NewMemory()
		c.network.Partition([]string{config.ListenAddress}, nineNodes)
		c.startNode(cloneDisks(config))
		addresses = append(addresses, config.ListenAddress)
	}
	c.startNodes(configs)
	for _, address := range addresses {
		c.waitUntil(c.nodes[address].CheckReady)
	}
	c.waitUntilHealthy()
	return addresses
}

func (c *testCluster) requireConnectionRefused(caller, receiver string) {
	c.t.Helper()
	unservedMethod := rpc.NewMethod[control.ProbeRequest, control.ProbeResponse](0x7fff, rpc.ClassData)
	for range 10 {
		time.Sleep(500 * time.Millisecond)
		_, err := unservedMethod.Call(c.t.Context(), c.nodes[caller].transport, receiver, &control.ProbeRequest{})
		require.ErrorIs(c.t, err, rpc.ErrNotSent)
		require.NotErrorIs(c.t, err, rpc.ErrNoHandler)
	}
}

func TestCopyThatLeavesItsIsolationDoesNotReplaceAStoppedOriginal(t *testing.T) {
	t.Parallel()
	for _, seeds := range []string{"copy-a1,copy-b1,copy-c1", "copy-a1,b1,c1"} {
		t.Run(seeds, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				// Without a controller of its own, copy-a3 searches for one through c3, which was not copied.
				for _, address := range cluster.startIsolatedCopy(strings.Split(seeds, ",")) {
					if address != "copy-a3" {
						cluster.stopNode(address)
					}
				}
				original := cluster.stopNode("a3")
				cluster.network.Heal()
				time.Sleep(20 * time.Second)
				cluster.requireConnectionRefused("copy-a3", "c3")
				require.Equal(t, "a3", cluster.getView("c3").Snapshot().FindNodeByName("a3").Address)
				cluster.requireRegistered(cluster.startNode(original))
			})
		})
	}
}

func TestNodeThatJoinedAnIsolatedCopyCannotCallTheOriginal(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.newGatewayConfig("g1")
		config.Join = []string{"copy-a1", "copy-b1", "copy-c1"}
		cluster.startIsolatedCopy(config.Join)
		cluster.network.Partition([]string{"g1"}, nineNodes)
		cluster.addNode(config)
		cluster.network.Heal()
		cluster.requireConnectionRefused("g1", "c3")
	})
}

func TestAllAddressesChangeWithJoinListsThatShareOneNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		for _, config := range cluster.stopNodes(nineNodes) {
			config.ListenAddress, config.Join = "new-"+config.Name, []string{"new-b2", "absent-" + config.Name}
			cluster.startNode(config)
		}
		for _, moved := range cluster.nodes {
			cluster.waitUntil(moved.CheckReady)
		}
	})
}

// startAtNewAddresses starts each node at prefix + its name with seeds, and waits until all are ready.
func (c *testCluster) startAtNewAddresses(configs []Config, prefix string, seeds ...string) {
	c.t.Helper()
	for _, config := range configs {
		config.ListenAddress, config.Join = prefix+config.Name, seeds
		c.startNode(config)
	}
	for _, config := range configs {
		c.waitUntil(c.nodes[prefix+config.Name].CheckReady)
	}
}

func TestZoneThatMissedAChangeOfAddressesRejoinsThroughItsSeed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.waitUntilHealthy()
		configs := cluster.stopNodes(nineNodes)
		cluster.startAtNewAddresses(configs[:6], "new-", "new-a1", "new-b1", "c1")
		time.Sleep(10 * time.Second)
		cluster.startAtNewAddresses(configs[6:], "", "a1", "b1", "c1")
		cluster.waitUntilHealthy()
		require.Equal(t, "new-a1", cluster.getView("c3").Snapshot().FindNodeByName("a1").Address)
	})
}

func TestSeedWithAControllerRefusesACopyThatListsIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.startIsolatedCopy([]string{"copy-a1", "copy-b1", "c3"})
		cluster.stopNode("a3")
		time.Sleep(10 * time.Second)
		cluster.network.Heal()
		cluster.addNode(cluster.stopNode("c3"))
		time.Sleep(20 * time.Second)
		cluster.requireConnectionRefused("copy-a3", "c3")
		require.Equal(t, "a3", cluster.getView("c3").Snapshot().FindNodeByName("a3").Address)
	})
}

func TestZoneWithoutAControllerRefusesACopyThatHasReplacedItsSeed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.startIsolatedCopy([]string{"copy-a1", "b1", "c1"})
		cluster.stopNodes(nineNodes[:6])
		cluster.network.Heal()
		time.Sleep(20 * time.Second)
		for _, name := range []string{"c1", "c3"} {
			cluster.requireConnectionRefused("copy-a3", name)
			require.Equal(t, "a3", cluster.getView(name).Snapshot().FindNodeByName("a3").Address)
		}
	})
}

// See journal/decisions/undetectable-rollbacks.md.
func TestLimitCopyWithTheOriginalJoinListCountsAsAMove(t *testing.T) {
	t.Parallel()
	for _, seeds := range []string{"a1,b1,c1", "copy-a3,b1,c1"} {
		t.Run(seeds, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				config := cluster.copyNode("a3")
				config.Join, config.MarkerDisk = strings.Split(seeds, ","), disk.NewMemory()
				original := cluster.stopNode("a3")
				cluster.waitUntil(cluster.startNode(config).CheckReady)
				restarted := cluster.startNode(original)
				requireRefusal(t, restarted, "in use by the running node at copy-a3")
			})
		})
	}
	t.Run("two zones", func(t *testing.T) {
		runWithCluster(t, func(t *testing.T, cluster *testCluster) {
			cluster.waitUntilHealthy()
			configs := cluster.stopNodes(nineNodes)
			original := cloneDisks(configs[2])
			cluster.startAtNewAddresses(configs[:6], "copy-", "copy-a1", "copy-b1", "c1")
			cluster.startAtNewAddresses(configs[6:], "", "a1", "b1", "c1")
			restarted := cluster.startNode(original)
			requireRefusal(t, restarted, "in use by the running node at copy-a3")
		})
	})
}
