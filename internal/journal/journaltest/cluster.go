// Package journaltest runs journal stores in memory, for tests. It works inside testing/synctest,
// where the stores' restart wait costs no real time.
package journaltest

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	voterCount  = topology.ZoneCount * topology.VotersPerZone
	waitTimeout = 30 * time.Second
)

// Config describes a cluster.
type Config struct {
	// SplitKeys divide the key space among shards 1, 2, ..., whose voters are the first nine nodes.
	SplitKeys [][]byte
	// SpareNodeCount is the number of further nodes, which have a store and no replica.
	SpareNodeCount int
	// NewApplication is called at each start of a node, before its store opens.
	NewApplication func(*Node) journal.Application
	// OnOpen, if not nil, is called at each start of a node, after its store has opened.
	OnOpen func(*Node)
	// OnStop, if not nil, is called after a node's store and transport have closed.
	OnStop func(*Node)
	// Configure, if not nil, may change the configuration of each store.
	Configure func(*Node, *journal.Config)
}

// Node is one process. Name is also its host and its address, and its zone is the first letter.
type Node struct {
	ID      topology.NodeID
	StoreID topology.StoreID
	Name    string
	Disk    *disk.Disk
	// MarkerDisk is the machine's memory, which Kill keeps and Crash empties.
	MarkerDisk *disk.Disk
	Clock      *clock.Simulated
	View       *topology.View
	Transport  *rpc.Transport
	// Store is nil while the node is down.
	Store *journal.Store
	host  *rpc.MemoryHost
}

// Cluster is used by one goroutine. It stops when the test ends.
type Cluster struct {
	// Nodes are a1, b1, c1, a2, b2 and so on. The ID of each is its index plus one.
	Nodes   []*Node
	Network *rpc.MemoryNetwork
	Map     *topology.Map
	test    testing.TB
	config  Config
}

// Start starts the nodes, without waiting for leaders.
func Start(test testing.TB, config Config) *Cluster {
	c := &Cluster{
		Network: rpc.NewMemoryNetwork(), test: test, config: config,
		Map: &topology.Map{FormatVersion: topology.MapFormatVersion, Version: 1, Epoch: 1},
	}
	var voters []topology.StoreID
	for index := range voterCount + config.SpareNodeCount {
		zone := string(rune('a' + index%topology.ZoneCount))
		node := &Node{
			ID: topology.NodeID(index + 1), Name: fmt.Sprint(zone, index/topology.ZoneCount+1),
			Disk: disk.NewMemory(), MarkerDisk: disk.NewMemory(), Clock: clock.NewSimulated(),
		}
		node.StoreID = topology.MakeStoreID(node.ID, topology.NewStoreNonce())
		c.Nodes, voters = append(c.Nodes, node), append(voters, node.StoreID)
		c.Map.Nodes = append(c.Map.Nodes, &topology.Node{
			Id: node.ID, Name: node.Name, Zone: zone, Address: node.Name, StoreId: node.StoreID, ProtocolVersion: topology.ProtocolVersion,
		})
	}
	for index := range len(config.SplitKeys) + 1 {
		shard := &topology.Shard{Id: topology.ShardID(index + 1), Generation: 1, Voters: voters[:voterCount:voterCount]}
		if index > 0 {
			shard.StartKey = config.SplitKeys[index-1]
		}
		if index < len(config.SplitKeys) {
			shard.EndKey = config.SplitKeys[index]
		}
		c.Map.Shards, c.Map.LastShardId = append(c.Map.Shards, shard), shard.Id
	}
	test.Cleanup(func() {
		for _, node := range c.Nodes {
			if node.host != nil {
				node.host.Crash()
				c.stopProcess(node, node.Disk)
			}
		}
	})
	for _, node := range c.Nodes {
		node.View = topology.NewView(node.ID, c.Map)
		c.Restart(node)
	}
	return c
}

// NewTransport returns a started transport on a new host, which is closed when the test ends.
func (c *Cluster) NewTransport(name string) *rpc.Transport {
	transport := c.startTransport(name, c.Network.Host(name))
	c.test.Cleanup(transport.Close)
	return transport
}

func (c *Cluster) startTransport(name string, host *rpc.MemoryHost) *rpc.Transport {
	transport, err := rpc.NewTransport(rpc.Config{Network: host, ListenAddress: name, Token: "test", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(c.test, err)
	transport.Start()
	return transport
}

// Restart crashes the node if it is up, and starts it on its Disk.
func (c *Cluster) Restart(node *Node) { require.NoError(c.test, c.TryRestart(node)) }

// TryRestart is Restart for a disk that may be damaged. After an error the node is down.
func (c *Cluster) TryRestart(node *Node) error {
	if node.host != nil {
		c.Crash(node)
	}
	node.host = c.Network.Host(node.Name)
	node.Transport = c.startTransport(node.Name, node.host)
	config := journal.Config{
		StoreID: node.StoreID, Disk: node.Disk, MarkerDisk: node.MarkerDisk, Transport: node.Transport, View: node.View, Clock: node.Clock,
		Application: c.config.NewApplication(node), CacheBytes: 4 << 20, MemtableBytes: 2 << 20, SegmentBytes: 1 << 20,
	}
	if c.config.Configure != nil {
		c.config.Configure(node, &config)
	}
	var err error
	if node.Store, err = journal.Open(config); err == nil {
		if c.config.OnOpen != nil {
			c.config.OnOpen(node)
		}
		err = node.Store.Bootstrap(c.Map.Shards)
	}
	if err != nil {
		c.Crash(node)
	}
	return err
}

// Crash stops the node as a loss of power does: it sends nothing more and loses its unsynced writes.
func (c *Cluster) Crash(node *Node) { c.CrashWithTornWrites(node, nil) }

// CrashWithTornWrites is Crash, except that a random part of the unsynced writes survives.
func (c *Cluster) CrashWithTornWrites(node *Node, random *rand.Rand) {
	c.crashProcess(node, func(previous *disk.Disk) *disk.Disk { return previous.CloneAfterPowerLoss(random) })
	node.MarkerDisk = disk.NewMemory()
}

// Kill stops the node as SIGKILL does: it sends nothing more, and keeps its marker and its unsynced writes.
func (c *Cluster) Kill(node *Node) { c.crashProcess(node, (*disk.Disk).Clone) }

func (c *Cluster) crashProcess(node *Node, cloneDisk func(*disk.Disk) *disk.Disk) {
	if node.host == nil {
		return
	}
	node.host.Crash()
	// The process still runs, and the marker must not be newer than the disk.
	previous := node.Disk
	node.MarkerDisk = node.MarkerDisk.Clone()
	node.Disk = cloneDisk(previous)
	c.stopProcess(node, previous)
}

// stopProcess first fails the process's disk, which ends any stall.
func (c *Cluster) stopProcess(node *Node, used *disk.Disk) {
	used.Fail()
	if node.Store != nil {
		require.NoError(c.test, node.Store.Close())
	}
	node.Transport.Close()
	if c.config.OnStop != nil {
		c.config.OnStop(node)
	}
	node.host, node.Store = nil, nil
}

// FindLeader returns the node that serves shard in the highest term, or nil.
func (c *Cluster) FindLeader(shard topology.ShardID) *Node {
	var leader *Node
	var term uint64
	for _, node := range c.Nodes {
		if node.Store == nil {
			continue
		}
		if replica := node.Store.Replica(shard); replica != nil {
			if status := replica.Status(); status.IsServing && status.Term > term {
				leader, term = node, status.Term
			}
		}
	}
	return leader
}

// WaitForLeader returns the node that serves shard, and fails the test if none does in time.
func (c *Cluster) WaitForLeader(shard topology.ShardID) (leader *Node) {
	c.test.Helper()
	c.WaitUntil(fmt.Sprintf("shard %d has a leader", shard), func() bool {
		leader = c.FindLeader(shard)
		return leader != nil
	})
	return leader
}

// WaitUntil polls condition, and fails the test if it is not true in time.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.test.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.test.Fatalf("timeout after %v waiting until %s", waitTimeout, description)
		}
	}
}
