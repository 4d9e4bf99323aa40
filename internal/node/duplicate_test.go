package node

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/rpc"
)

// copyNode returns the configuration of a copy of the node's disks that listens at "copy-" and its name.
func (c *testCluster) copyNode(name string) Config {
	config := c.stopNode(name)
	c.addNode(cloneDisks(config))
	config.ListenAddress = "copy-" + name
	return config
}

func requireRefusal(t *testing.T, refused *Node, expected string) {
	t.Helper()
	select {
	case <-refused.Done():
	case <-time.After(30 * time.Second):
	}
	var refusal *control.RefusalError
	require.ErrorAs(t, refused.Err(), &refusal)
	require.ErrorContains(t, refusal, expected)
}

func (c *testCluster) requireRegistered(expected *Node) {
	c.t.Helper()
	c.waitUntilHealthy()
	require.NoError(c.t, expected.Err())
	require.Equal(c.t, expected.incarnation, c.getView("c3").Snapshot().FindNodeByName(expected.identity.name).Incarnation)
}

func TestCopyOfARunningNodeIsRefusedBeforeItServes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.copyNode("b2")
		for _, config.AdvertiseAddress = range []string{"copy-b2", "b2"} {
			copied := cluster.startNode(cloneDisks(config))
			requireRefusal(t, copied, "in use by the running node at b2")
			require.Nil(t, copied.services.Load())
			cluster.stopNode("copy-b2")
		}
		cluster.requireRegistered(cluster.nodes["b2"])

		// The node moves, and then its former machine starts again.
		former := cluster.stopNode("b2")
		config = cloneDisks(former)
		config.ListenAddress = "moved"
		cluster.startNode(config)
		time.Sleep(5 * time.Second)
		cluster.requireRegistered(cluster.nodes["moved"])
		requireRefusal(t, cluster.startNode(former), "in use by the running node at moved")
		require.Nil(t, cluster.nodes["b2"].services.Load())
	})
}

func TestControllerRefusesACopyThatCannotReachItsOriginal(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.copyNode("b2")
		cluster.waitUntilHealthy()
		cluster.network.Partition([]string{"copy-b2"}, []string{"b2"})
		if cluster.getControllerName() == "b2" {
			cluster.nodes["b2"].services.Load().agent.HandOverLeadership(t.Context())
		}
		requireRefusal(t, cluster.startNode(config), "in use by the running node at b2")
		cluster.stopNode("copy-b2")
		cluster.requireRegistered(cluster.nodes["b2"])
	})
}

func TestRestoredClusterDoesNotJoinItsOriginal(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		configs := cluster.stopNodes(nineNodes)
		cluster.startNodes(configs[3:]) // Only the join addresses distinguish a copy of zone a from a move.
		time.Sleep(10 * time.Second)
		for _, config := range configs {
			config.ListenAddress, config.Join = "copy-"+config.Name, []string{"copy-a1", "copy-b1", "copy-c1"}
			cluster.startNode(config)
		}
		for _, name := range nineNodes {
			expected := "in use by the running node"
			if name[0] == 'a' {
				expected = "knows none of the --join addresses"
			}
			requireRefusal(t, cluster.nodes["copy-"+name], expected)
			require.Nil(t, cluster.nodes["copy-"+name].services.Load())
		}
	})
}

func TestGatewayTakesOverItsNameOnlyFromAStoppedProcess(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.newGatewayConfig("g1")
		cluster.addNode(config)
		config.ListenAddress = "duplicate"
		requireRefusal(t, cluster.startNode(config), "in use by the running node at g1")
		cluster.requireRegistered(cluster.nodes["g1"])

		cluster.nodes["g1"].Close()
		config.ListenAddress = "moved"
		moved := cluster.startNode(config)
		time.Sleep(5 * time.Second)
		cluster.requireRegistered(moved)
	})
}

func TestGatewayJoinsThroughASingleSeedOnlyOfItsOwnCluster(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.startOtherCluster()
		time.Sleep(10 * time.Second)
		seeds := cluster.stopNodes([]string{"a1", "b1", "c1"})
		moved := cluster.stopNode("other-b2")
		moved.ListenAddress = "b1"
		cluster.startNode(moved)
		time.Sleep(10 * time.Second)

		gateway := cluster.startNode(cluster.newGatewayConfig("g1"))
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, gateway.CheckReady(), errNotJoined)
		cluster.stopNode("b1")
		cluster.startNode(seeds[0])
		cluster.waitUntil(gateway.CheckReady)
		require.Equal(t, cluster.getView("c3").Snapshot().ClusterId, cluster.getView("g1").Snapshot().ClusterId)
	})
}

func TestOriginalThatReturnsAfterItsCopyCompletesNoSecondMajority(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.copyNode("b2")
		config.MarkerDisk = disk.NewMemory()
		cluster.waitUntilHealthy()
		require.NoError(t, cluster.getObjects("c1").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("c1", "bucket", "key", "old"))
		copySide, originalSide := []string{"a1", "a2", "a3", "b3", "copy-b2"}, []string{"b1", "c1", "c2", "c3"}
		cluster.network.Partition([]string{"b2"}, slices.Concat(copySide, originalSide))
		copied := cluster.startNode(config)
		cluster.waitUntil(copied.CheckReady)
		cluster.requireRegistered(copied)

		cluster.network.Partition(copySide, originalSide)
		cluster.waitUntil(func() error { return cluster.putObject("a1", "bucket", "key", "new") })
		for _, name := range originalSide {
			cluster.network.SetBlocked("b2", name, false)
			cluster.network.SetBlocked(name, "b2", false)
		}
		for range 6 {
			time.Sleep(2 * time.Second)
			require.Contains(t, cluster.getContentOrError("c1", "bucket", "key"), "error: ")
		}

		cluster.network.Heal()
		requireRefusal(t, cluster.nodes["b2"], "in use by the running node at copy-b2")
		cluster.stopNode("b2")
		cluster.requireRegistered(copied)
		require.Equal(t, "new", cluster.getContentOrError("c1", "bucket", "key"))
	})
}

func TestEmptyDiskThatIsGivenTwiceThroughASymlinkIsRefused(t *testing.T) {
	directory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(directory, link))
	cluster := &testCluster{t: t, network: rpc.NewMemoryNetwork()}
	config := cluster.newConfig("a1")
	for index, path := range []string{directory, link} {
		var err error
		config.Disks[index], err = disk.New(path)
		require.NoError(t, err)
	}
	started, err := cluster.tryStartNode(config)
	if err == nil {
		started.Close()
	}
	require.ErrorContains(t, err, "is the same directory as disk "+directory)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestPartialCopyThatLeavesItsIsolationCannotUseAnOriginalNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		configs := cluster.stopNodes(nineNodes)
		for _, config := range configs[:8] {
			config.ListenAddress, config.Join = "copy-"+config.Name, []string{"copy-a1", "copy-b1", "copy-c1"}
			config.MarkerDisk = disk.NewMemory()
			cluster.network.Partition([]string{config.ListenAddress}, nineNodes)
			cluster.startNode(cloneDisks(config))
		}
		cluster.startNodes(configs)
		cluster.waitUntil(cluster.nodes["copy-a1"].CheckReady)
		cluster.waitUntil(func() error { return cluster.putObject("copy-a1", "bucket", "key", "isolated") })
		cluster.network.Heal()
		cluster.stopNodes([]string{"copy-c1", "copy-c2"})
		time.Sleep(10 * time.Second)
		const content = "written by the copy"
		cluster.waitUntil(func() error { return cluster.putObject("copy-a2", "bucket", "key", content) })
		time.Sleep(5 * time.Second)
		hasReplica := func(name string) bool {
			return slices.ContainsFunc(cluster.configs[name].Disks, func(target *disk.Disk) bool { return containsText(target, target.Join("extents"), content) })
		}
		require.True(t, slices.ContainsFunc([]string{"copy-b1", "copy-b2", "copy-b3"}, hasReplica))
		require.False(t, hasReplica("c3"))
		cluster.waitUntilHealthy()
	})
}

// containsText searches the file or the directory tree at path.
func containsText(source *disk.Disk, path, text string) bool {
	if names, err := source.FS().Unwrap().List(path); err == nil && len(names) > 0 {
		return slices.ContainsFunc(names, func(name string) bool { return containsText(source, filepath.Join(path, name), text) })
	}
	content, _ := source.ReadFile(path)
	return bytes.Contains(content, []byte(text))
}

func TestCopyIsDisconnectedWhenItsOriginalReturns(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		copied, err := rpc.NewTransport(rpc.Config{Network: cluster.network.Host("copy"), ListenAddress: "copy", Token: "token"})
		require.NoError(t, err)
		defer copied.Close()
		view := cluster.getView("a1")
		copied.SetIdentity(rpc.Identity{ClusterID: view.Snapshot().ClusterId, NodeID: view.SelfID()})
		// The copy has one of the cluster's seeds, so only an answer of its original can refuse it.
		control.NewJoiner(copied, "a1", view.Snapshot().ClusterId, 1, cluster.configs["a1"].Join[:1])
		copied.Start()
		unservedMethod := rpc.NewMethod[control.ProbeRequest, control.ProbeResponse](0x7fff, rpc.ClassData)
		// The repeated calls keep the connection from becoming idle. ErrNoHandler shows that c3 has received one.
		isCopyAdmitted := func() bool {
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				_, err = unservedMethod.Call(t.Context(), copied, "c3", &control.ProbeRequest{})
			}
			return errors.Is(err, rpc.ErrNoHandler)
		}
		config := cluster.stopNode("a1")
		require.True(t, isCopyAdmitted())
		cluster.startNode(config)
		require.False(t, isCopyAdmitted())

		cluster.network.Partition([]string{"a1"}, []string{"c3"})
		require.True(t, isCopyAdmitted())
		cluster.network.Heal()
		require.False(t, isCopyAdmitted())
	})
}
