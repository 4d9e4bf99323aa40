// Package metadatatest runs metadata servers on the in-memory cluster of package journaltest.
package metadatatest

import (
	"fmt"
	"testing"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	metadataserver "github.com/tyto-store/tyto/internal/metadata/server"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// Config describes a cluster. Its zero value gives the shards of a new cluster.
type Config struct {
	SplitKeys      [][]byte
	SpareNodeCount int
	Coherence      coherence.Mode
	// These functions, if not nil, may change each configuration.
	ConfigureStore  func(*journaltest.Node, *journal.Config)
	ConfigureServer func(*journaltest.Node, *metadataserver.Config)
	ConfigureClient func(*metadataclient.Config)
}

// Cluster is used by one goroutine. It stops when the test ends.
type Cluster struct {
	*journaltest.Cluster
	// GatewayNodeIndex selects the element of Nodes whose ID the views of new gateways have.
	GatewayNodeIndex int

	test         testing.TB
	config       Config
	servers      map[*journaltest.Node]*metadataserver.Server
	gatewayCount int
}

// Gateway is a client on a host of its own. Name is the host and its address.
type Gateway struct {
	*metadataclient.Client
	Name      string
	Transport *rpc.Transport
	View      *topology.View
	Clock     *clock.Simulated
}

// Start starts the nodes, without waiting for leaders.
func Start(test testing.TB, config Config) *Cluster {
	if config.SplitKeys == nil {
		config.SplitKeys = metadata.InitialSplitKeys()
	}
	servers := make(map[*journaltest.Node]*metadataserver.Server)
	return &Cluster{test: test, config: config, servers: servers, Cluster: journaltest.Start(test, journaltest.Config{
		SplitKeys:      config.SplitKeys,
		SpareNodeCount: config.SpareNodeCount,
		Configure:      config.ConfigureStore,
		NewApplication: func(node *journaltest.Node) journal.Application {
			serverConfig := metadataserver.Config{Transport: node.Transport, View: node.View, Clock: node.Clock, Coherence: config.Coherence}
			if config.ConfigureServer != nil {
				config.ConfigureServer(node, &serverConfig)
			}
			servers[node] = metadataserver.New(serverConfig)
			return servers[node]
		},
		OnOpen: func(node *journaltest.Node) { servers[node].SetStore(node.Store) },
		OnStop: func(node *journaltest.Node) { servers[node].Close() },
	})}
}

// GetServer returns the server of the latest start of node.
func (c *Cluster) GetServer(node *journaltest.Node) *metadataserver.Server { return c.servers[node] }

// AddGateway starts a gateway, whose view has the initial map.
func (c *Cluster) AddGateway() *Gateway {
	c.gatewayCount++
	view := topology.NewView(c.Nodes[c.GatewayNodeIndex].ID, c.Map)
	gateway := &Gateway{Name: fmt.Sprint("gateway", c.gatewayCount), View: view, Clock: clock.NewSimulated()}
	gateway.Transport = c.NewTransport(gateway.Name)
	config := metadataclient.Config{Transport: gateway.Transport, View: gateway.View, Clock: gateway.Clock, Coherence: c.config.Coherence}
	if c.config.ConfigureClient != nil {
		c.config.ConfigureClient(&config)
	}
	gateway.Client = metadataclient.New(config)
	c.test.Cleanup(gateway.Close)
	return gateway
}

// WaitForKeyLeader returns the node that serves key and its replica.
func (c *Cluster) WaitForKeyLeader(key []byte) (leader *journaltest.Node, replica *journal.Replica) {
	c.test.Helper()
	c.WaitUntil(fmt.Sprintf("key %q has a leader", key), func() bool {
		for _, leader = range c.Nodes {
			if leader.Store == nil {
				continue
			}
			for _, replica = range leader.Store.Replicas() {
				if status := replica.Status(); status.IsServing && status.Shard.Contains(key) {
					return true
				}
			}
		}
		return false
	})
	return leader, replica
}
