package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/rpc"
)

// testCluster is a set of nodes in memory, under virtual time.
type testCluster struct {
	coherence coherence.Mode
	t         *testing.T
	network   *rpc.MemoryNetwork
	configs   map[string]Config
	nodes     map[string]*Node
}

var nineNodes = strings.Fields("a1 a2 a3 b1 b2 b3 c1 c2 c3")

// runWithNetwork runs test with a cluster that has no nodes yet.
func runWithNetwork(t *testing.T, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &testCluster{t: t, network: rpc.NewMemoryNetwork(), configs: map[string]Config{}, nodes: map[string]*Node{}}
		defer func() {
			var closings sync.WaitGroup
			for _, running := range cluster.nodes {
				closings.Go(running.Close)
			}
			closings.Wait()
			time.Sleep(time.Minute)
		}()
		test(t, cluster)
	})
}

func runWithCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	runWithClusterInMode(t, coherence.ModeQuorum, test)
}

func runWithClusterInMode(t *testing.T, mode coherence.Mode, test func(*testing.T, *testCluster)) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		cluster.coherence = mode
		for _, name := range nineNodes {
			cluster.startNode(cluster.newConfig(name))
		}
		cluster.waitUntilHealthy()
		test(t, cluster)
	})
}

func (c *testCluster) getObjects(name string) *object.Service {
	objects, err := c.nodes[name].GetObjects()
	require.NoError(c.t, err)
	return objects
}

func (c *testCluster) newConfig(name string) Config {
	return Config{
		Name: name, Zone: name[:1], ListenAddress: name, Join: []string{"a1", "b1", "c1"}, Token: "token",
		Disks: []*disk.Disk{disk.NewMemory(), disk.NewMemory()}, JournalDisk: disk.NewMemory(), MarkerDisk: disk.NewMemory(), CacheBytes: 8 << 20, Coherence: c.coherence,
	}
}

func (c *testCluster) tryStartNode(config Config) (*Node, error) {
	config.Network, config.Clock = c.network.Host(config.ListenAddress), clock.NewSimulated()
	return Start(config)
}

func (c *testCluster) startNode(config Config) *Node {
	started, err := c.tryStartNode(config)
	require.NoError(c.t, err)
	c.configs[config.ListenAddress], c.nodes[config.ListenAddress] = config, started
	return started
}

// stopNode returns the configuration with which the node would restart.
func (c *testCluster) stopNode(name string) Config {
	c.nodes[name].Close()
	delete(c.nodes, name)
	return cloneDisks(c.configs[name])
}

func cloneDisks(config Config) Config {
	config.Disks, config.JournalDisk = []*disk.Disk{config.Disks[0].Clone(), config.Disks[1].Clone()}, config.JournalDisk.Clone()
	return config
}

func (c *testCluster) waitUntil(check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(3 * time.Minute)
	for err := check(); err != nil; err = check() {
		require.True(c.t, time.Now().Before(deadline), "timeout: %v", err)
		c.runFor(500 * time.Millisecond)
	}
}

// runFor is time.Sleep, but restarts the nodes that require it, as 'tyto server' does.
func (c *testCluster) runFor(duration time.Duration) {
	const interval = 250 * time.Millisecond
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(min(interval, time.Until(deadline))) {
		for name, stopped := range c.nodes {
			if errors.Is(stopped.Err(), ErrRestartRequired) {
				restarted, err := stopped.Restart(stopped.config)
				require.NoError(c.t, err, name)
				c.nodes[name] = restarted
			}
		}
	}
}

func (c *testCluster) waitUntilHealthy() (status *admin.Status) {
	c.t.Helper()
	c.runFor(3 * time.Second)
	c.waitUntil(func() (err error) {
		if status, err = admin.GetStatus(context.Background(), c.nodes["c3"]); err == nil && !status.Healthy {
			err = fmt.Errorf("not healthy: %q", status.Problems)
		}
		return err
	})
	return status
}

func (c *testCluster) readObject(name, bucket, key string) (object.GetOutput, []byte) {
	output, err := c.getObjects(name).GetObject(c.t.Context(), object.GetInput{Bucket: bucket, Key: key})
	require.NoError(c.t, err, key)
	if output.Body == nil {
		return output, output.Data
	}
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	require.NoError(c.t, err, key)
	return output, body
}

var zoneA, zoneB, zoneC = nineNodes[0:3], nineNodes[3:6], nineNodes[6:9]

func (c *testCluster) stopNodes(names []string) (configs []Config) {
	for _, name := range names {
		configs = append(configs, c.stopNode(name))
	}
	return configs
}

// startNodes starts each node on a copy of its disks, so configs can serve again as snapshots.
func (c *testCluster) startNodes(configs []Config) {
	for _, config := range configs {
		c.startNode(cloneDisks(config))
	}
}

func (c *testCluster) addGateway(name string) {
	config := c.newConfig(name)
	config.Disks, config.JournalDisk = nil, nil
	c.addNode(config)
}

func (c *testCluster) getClock(name string) *clock.Simulated {
	return c.nodes[name].config.Clock.(*clock.Simulated)
}

// getContentOrError returns the body of a small object, or the text of the error.
func (c *testCluster) getContentOrError(name, bucket, key string) string {
	objects, err := c.nodes[name].GetObjects()
	if err != nil {
		return "error: " + err.Error()
	}
	output, err := objects.GetObject(c.t.Context(), object.GetInput{Bucket: bucket, Key: key})
	if err != nil {
		return "error: " + err.Error()
	}
	return string(output.Data)
}
