// Package extenttest runs the extent layer of a nine-node cluster on a memory network and memory
// disks, with an extent table in memory. It is meant for use inside testing/synctest.
package extenttest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/reader"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	defaultZoneSize = 3
	disksPerNode    = 2
)

// Cluster has the nodes a1 to c3, whose names are also their addresses.
type Cluster struct {
	Network *rpc.MemoryNetwork
	Table   *Table
	Nodes   []*Node
	// IsDeletionSuspended makes every store refuse deletions.
	IsDeletionSuspended atomic.Bool
	// RowHint is the result of every reader.Config.FindRowHint for its extent.
	RowHint atomic.Pointer[extent.Row]

	t          testing.TB
	clusterMap *topology.Map
}

// Node is one process. Start replaces every field but Name, Disks and Throttle.
type Node struct {
	Name  string
	Disks map[topology.DiskID]*disk.Disk
	// Throttle, which may be nil, limits the Store of the next Start.
	Throttle  *flow.Throttle
	View      *topology.View
	Clock     *clock.Simulated
	Transport *rpc.Transport
	Store     *store.Store
	Client    *extent.Client
	// Registry has the metrics of Store.
	Registry *prometheus.Registry
	// Writer is nil until the node first writes.
	Writer *writer.Writer
	// lastWriter is the last value of Writer that was not nil, for other goroutines.
	lastWriter atomic.Pointer[writer.Writer]
	// Reader has no cache.
	Reader *reader.Reader

	cluster *Cluster
	id      topology.NodeID
	host    *rpc.MemoryHost // Nil while the node is down.

	mutex  sync.Mutex
	damage []topology.DiskID
}

// Object is a byte sequence that a Node wrote.
type Object struct {
	Owner    extent.Owner
	Data     []byte
	Segments []*extent.Segment
}

// GetExtent returns the extent of the object's first segment.
func (o *Object) GetExtent() extent.ID { return extent.ID(o.Segments[0].ExtentId) }

// NewObject returns an object of random bytes that is not written yet.
func NewObject(size int) *Object {
	object := &Object{Owner: extent.Owner{BucketID: 7, WriteID: extent.NewWriteID()}, Data: make([]byte, size)}
	object.Owner.Key = "objects/" + object.Owner.WriteID.String()
	var seed [32]byte
	copy(seed[:], object.Owner.WriteID[:])
	_, _ = rand.NewChaCha8(seed).Read(object.Data)
	return object
}

// Start returns a running cluster, which stops when the test ends.
func Start(t testing.TB) *Cluster { return StartWithZoneSize(t, defaultZoneSize) }

// StartWithZoneSize is Start with nodesPerZone nodes in each zone.
func StartWithZoneSize(t testing.TB, nodesPerZone int) *Cluster {
	c := &Cluster{Network: rpc.NewMemoryNetwork(), Table: &Table{}, t: t, clusterMap: &topology.Map{Version: 1, Epoch: 1}}
	for index := range topology.ZoneCount * nodesPerZone {
		zone := string(rune('a' + index/nodesPerZone))
		node := &Node{Name: fmt.Sprint(zone, 1+index%nodesPerZone), Disks: make(map[topology.DiskID]*disk.Disk), cluster: c, id: topology.NodeID(index + 1)}
		entry := &topology.Node{Id: node.id, Name: node.Name, Zone: zone, Address: node.Name, ProtocolVersion: topology.ProtocolVersion}
		for range disksPerNode {
			c.clusterMap.LastDiskId++
			entry.Disks = append(entry.Disks, &topology.Disk{Id: c.clusterMap.LastDiskId})
			node.Disks[c.clusterMap.LastDiskId] = disk.NewMemory()
		}
		c.Nodes, c.clusterMap.Nodes = append(c.Nodes, node), append(c.clusterMap.Nodes, entry)
	}
	for _, node := range c.Nodes {
		node.Start()
	}
	t.Cleanup(func() {
		for _, node := range c.Nodes {
			node.Kill()
		}
	})
	return c
}

// UpdateMap changes the cluster map on every node.
func (c *Cluster) UpdateMap(update func(*topology.Snapshot)) {
	c.clusterMap = c.clusterMap.CloneVT()
	c.clusterMap.Version++
	update(topology.NewSnapshot(c.clusterMap))
	for _, node := range c.Nodes {
		if node.View != nil {
			node.View.Update(c.clusterMap)
		}
	}
}

// SetDiskState changes the state of disks in the cluster map.
func (c *Cluster) SetDiskState(state topology.DiskState, ids ...topology.DiskID) {
	c.UpdateMap(func(snapshot *topology.Snapshot) {
		for _, id := range ids {
			entry, _ := snapshot.FindDisk(id)
			entry.State = state
		}
	})
}

// GetZone returns the nodes of the zone "a", "b" or "c".
func (c *Cluster) GetZone(zone string) []*Node {
	nodesPerZone := len(c.Nodes) / topology.ZoneCount
	return c.Nodes[int(zone[0]-'a')*nodesPerZone:][:nodesPerZone]
}

// GetOwner returns the node that has the disk.
func (c *Cluster) GetOwner(id topology.DiskID) *Node { return c.Nodes[(id-1)/disksPerNode] }

// GetDisk returns the disk with the given ID.
func (c *Cluster) GetDisk(id topology.DiskID) *disk.Disk { return c.GetOwner(id).Disks[id] }

// GetPath returns the path of a replica on its disk.
func (c *Cluster) GetPath(diskID topology.DiskID, id extent.ID) string {
	return c.GetDisk(diskID).Join(store.DirectoryName, id.String())
}

// ReadReplica returns the file of a replica, or nil if it cannot be read.
func (c *Cluster) ReadReplica(diskID topology.DiskID, id extent.ID) []byte {
	data, _ := c.GetDisk(diskID).ReadFile(c.GetPath(diskID, id))
	return data
}

// TruncateReplica shortens the file of a replica.
func (c *Cluster) TruncateReplica(diskID topology.DiskID, id extent.ID, length int64) {
	file, err := c.GetDisk(diskID).OpenFile(c.GetPath(diskID, id), disk.ReadWrite)
	require.NoError(c.t, err)
	require.NoError(c.t, errors.Join(file.Truncate(length), file.Sync(), file.Close()))
}

// GetRow returns the row of an extent, which must exist.
func (c *Cluster) GetRow(id extent.ID) *extent.Row {
	c.t.Helper()
	row, err := c.Table.GetExtent(c.t.Context(), id)
	require.NoError(c.t, err)
	return row
}

// WaitUntil fails the test unless condition holds within timeout.
func (c *Cluster) WaitUntil(timeout time.Duration, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(100 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "the condition does not hold after %v", timeout)
	}
}

// Start runs a new process on the node's disks.
func (n *Node) Start() {
	c := n.cluster
	c.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.FindNode(n.id).Incarnation++ })
	n.host, n.View, n.Clock = c.Network.Host(n.Name), topology.NewView(n.id, c.clusterMap), clock.NewSimulated()
	var err error
	n.Registry = prometheus.NewRegistry()
	n.Transport, err = rpc.NewTransport(rpc.Config{Network: n.host, ListenAddress: n.Name, Token: "extenttest", Registerer: n.Registry})
	require.NoError(c.t, err)
	n.Store = store.New(store.Config{
		Registerer: n.Registry, Transport: n.Transport, View: n.View, Table: c.Table, RecentBytes: -1, Throttle: n.Throttle,
		IsDeletionSuspended: c.IsDeletionSuspended.Load,
	})
	for id, device := range n.Disks {
		if device.Err() == nil {
			require.NoError(c.t, n.Store.AddDisk(id, device))
		}
	}
	n.Client = extent.NewClient(n.Transport, n.View)
	n.Reader = reader.New(reader.Config{Transport: n.Transport, View: n.View, Table: c.Table, FindRowHint: c.findRowHint, OnCorruption: func(_ extent.ID, id topology.DiskID) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.damage = append(n.damage, id)
	}})
	n.Transport.Start()
}

// ListDamagedDisks returns the disks that the node's reader has reported.
func (n *Node) ListDamagedDisks() []topology.DiskID {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.damage)
}

// Kill ends the process, which leaves its extents open.
func (n *Node) Kill() {
	if n.host == nil {
		return
	}
	n.host.Crash()
	n.host = nil
	for _, device := range n.Disks {
		device.ClearFaults()
	}
	n.Transport.Close()
	if n.Writer != nil {
		wasUnavailable := n.cluster.Table.IsUnavailable.Swap(true)
		n.Writer.Close()
		n.cluster.Table.IsUnavailable.Store(wasUnavailable)
		n.Writer = nil
	}
	n.Store.Close()
}

// CutPower is Kill, and also discards what the node's disks have not synced.
func (n *Node) CutPower() {
	n.Kill()
	for id, device := range n.Disks {
		n.Disks[id] = device.CloneAfterPowerLoss(nil)
	}
}

// StartWriter completes config, starts the node's writer, and waits for its standby extents.
func (n *Node) StartWriter(config writer.Config) *writer.Writer {
	config.Transport, config.View, config.Table, config.Clock = n.Transport, n.View, n.cluster.Table, n.Clock
	config.Incarnation = n.View.Self().Incarnation
	n.Writer = writer.New(config)
	n.lastWriter.Store(n.Writer)
	time.Sleep(100 * time.Millisecond)
	return n.Writer
}

// GetAcknowledgedLengths calls that method of the node's writer, if it has one. It is safe for concurrent use.
func (n *Node) GetAcknowledgedLengths() map[extent.Replica]uint64 {
	if last := n.lastWriter.Load(); last != nil {
		return last.GetAcknowledgedLengths()
	}
	return nil
}

// Write stores size random bytes, and releases them at once.
func (n *Node) Write(size int) *Object {
	t := n.cluster.t
	t.Helper()
	if n.Writer == nil {
		n.StartWriter(writer.Config{})
	}
	object := NewObject(size)
	written, err := n.Writer.WriteBytes(t.Context(), object.Owner, object.Data)
	require.NoError(t, err)
	written.Release()
	object.Segments = written.Segments
	return object
}

// ReadStream returns the bytes of stream up to its end or its first error, and closes it.
func ReadStream(stream *reader.Stream) ([]byte, error) {
	defer stream.Close()
	data := []byte{}
	for {
		chunk, err := stream.Next()
		if errors.Is(err, io.EOF) {
			return data, nil
		} else if err != nil {
			return data, err
		}
		data = append(data, chunk...)
	}
}

// Read returns the whole of object.
func (n *Node) Read(object *Object) ([]byte, error) {
	return ReadStream(n.Reader.Open(n.cluster.t.Context(), object.Owner.WriteID, object.Segments, 0, int64(len(object.Data))))
}

// RequireReadable fails the test unless the node reads the right bytes of every object.
func (n *Node) RequireReadable(objects ...*Object) {
	n.cluster.t.Helper()
	for _, object := range objects {
		actual, err := n.Read(object)
		require.NoError(n.cluster.t, err)
		require.True(n.cluster.t, bytes.Equal(object.Data, actual), "object %s has wrong bytes", object.Owner.Key)
	}
}

// RunCluster passes node a1 as the gateway. Its write replicas are in zones b and c.
func RunCluster(t *testing.T, test func(t *testing.T, cluster *Cluster, gateway *Node)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		cluster := Start(t)
		test(t, cluster, cluster.Nodes[0])
	})
}

// WriteFiveCopies waits until a reader asks the fifth copy like the others.
func WriteFiveCopies(gateway *Node, size int) *Object {
	object := gateway.Write(size)
	time.Sleep(time.Second)
	return object
}

// FlipPayloadBit damages one block of the object's first segment.
func FlipPayloadBit(t *testing.T, cluster *Cluster, object *Object, disk topology.DiskID, blockIndex int) {
	offset := int64(object.Segments[0].Offset) + int64(blockIndex)*extent.BlockSize + 1000
	require.NoError(t, cluster.GetDisk(disk).FlipBits(cluster.GetPath(disk, object.GetExtent()), offset))
}
