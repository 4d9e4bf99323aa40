package topology

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// Contains reports whether key is in the shard's range.
func (s *Shard) Contains(key []byte) bool {
	return bytes.Compare(key, s.StartKey) >= 0 && (len(s.EndKey) == 0 || bytes.Compare(key, s.EndKey) < 0)
}

// FindNodeByName returns the node with the given name, or nil. The map may be nil.
func (m *Map) FindNodeByName(name string) *Node {
	for _, node := range m.GetNodes() {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// Snapshot is an indexed Map. Neither it nor anything that it returns may be modified.
type Snapshot struct {
	*Map
	// Zones are the sorted names of the zones that have data disks.
	Zones []string
	// RevivedAccessKeys are the revoked IDs that AccessKeys lists, as after a restore. FindAccessKey omits them.
	RevivedAccessKeys []string

	nodes      map[NodeID]*Node
	disks      map[DiskID]diskLocation
	accessKeys map[string]*AccessKey
	replaced   chan struct{}
	// meanAvailableBytes is over the active disks whose space is known, or 0.
	meanAvailableBytes uint64
	medianTotalBytes   uint64
	protocolVersion    uint32
}

type diskLocation struct {
	disk *Disk
	node *Node
}

// NewSnapshot indexes clusterMap, which must not be modified afterwards.
func NewSnapshot(clusterMap *Map) *Snapshot {
	snapshot := &Snapshot{
		Map:        clusterMap,
		nodes:      make(map[NodeID]*Node, len(clusterMap.Nodes)),
		disks:      make(map[DiskID]diskLocation),
		accessKeys: make(map[string]*AccessKey, len(clusterMap.AccessKeys)),
		replaced:   make(chan struct{}),
	}
	var availableBytes, diskCount uint64
	for _, node := range clusterMap.Nodes {
		snapshot.nodes[node.Id] = node
		for _, disk := range node.Disks {
			snapshot.disks[disk.Id] = diskLocation{disk, node}
			if disk.State == DiskState_DISK_STATE_ACTIVE && disk.AvailableBytes > 0 {
				availableBytes, diskCount = availableBytes+disk.AvailableBytes, diskCount+1
			}
		}
		if len(node.Disks) > 0 && !slices.Contains(snapshot.Zones, node.Zone) {
			snapshot.Zones = append(snapshot.Zones, node.Zone)
		}
	}
	snapshot.meanAvailableBytes = availableBytes / max(1, diskCount)
	snapshot.medianTotalBytes = computeMedianTotalBytes(clusterMap)
	snapshot.protocolVersion = clusterMap.computeProtocolVersion()
	slices.Sort(snapshot.Zones)
	for _, key := range clusterMap.AccessKeys {
		snapshot.accessKeys[key.Id] = key
	}
	for _, id := range clusterMap.RevokedAccessKeys {
		if snapshot.accessKeys[id] != nil {
			snapshot.RevivedAccessKeys = append(snapshot.RevivedAccessKeys, id)
			delete(snapshot.accessKeys, id)
		}
	}
	return snapshot
}

// FindNode returns the node with the given ID, or nil. The getters of a nil Node return zero values.
func (s *Snapshot) FindNode(id NodeID) *Node { return s.nodes[id] }

// FindDisk returns the disk with the given ID and its node, or two nils.
func (s *Snapshot) FindDisk(id DiskID) (*Disk, *Node) {
	location := s.disks[id]
	return location.disk, location.node
}

// FindAccessKey returns the access key with the given ID.
func (s *Snapshot) FindAccessKey(id string) (*AccessKey, bool) {
	key, found := s.accessKeys[id]
	return key, found
}

// FindShard returns the last shard of the directory that starts at or before key, or nil.
func (s *Snapshot) FindShard(key []byte) *Shard {
	index := sort.Search(len(s.Shards), func(index int) bool {
		return bytes.Compare(s.Shards[index].StartKey, key) > 0
	})
	if index == 0 {
		return nil
	}
	return s.Shards[index-1]
}

// Replaced returns a channel that is closed when the View has a newer snapshot.
func (s *Snapshot) Replaced() <-chan struct{} { return s.replaced }

// View is one node's latest knowledge of the cluster. It is safe for concurrent use, and reading
// it takes no lock.
type View struct {
	self         NodeID
	updateMutex  sync.Mutex
	snapshot     atomic.Pointer[Snapshot]
	liveness     atomic.Pointer[Liveness]
	incarnation  atomic.Pointer[ClusterIncarnation]
	isSuperseded atomic.Bool
	// revocationFloor is the highest floor of any shard that the node has seen.
	revocationFloor atomic.Uint64
	// announcedAddresses is nil unless some addresses in the map are outdated.
	announcedAddresses atomic.Pointer[map[NodeID]string]

	// paginationMutex guards paged, the last result of Paginate.
	paginationMutex sync.Mutex
	paged           *PagedMap
}

// IsRetired reports whether node id was removed from the cluster, or every node has completed an upgrade from protocolVersion.
// A node that is newer than the map is not retired.
func (v *View) IsRetired(id NodeID, protocolVersion uint32) bool {
	snapshot := v.Snapshot()
	isRemoved := id != 0 && id <= snapshot.LastNodeId && snapshot.FindNode(id) == nil
	return isRemoved || protocolVersion < snapshot.protocolVersion
}

// NewView returns the view of node self, which clusterMap must list.
func NewView(self NodeID, clusterMap *Map) *View {
	view := &View{self: self}
	view.snapshot.Store(NewSnapshot(clusterMap))
	return view
}

// SelfID returns the ID of the local node.
func (v *View) SelfID() NodeID { return v.self }

// Self returns the local node.
func (v *View) Self() *Node { return v.Snapshot().FindNode(v.self) }

// Snapshot returns the latest map.
func (v *View) Snapshot() *Snapshot { return v.snapshot.Load() }

// GetAddress returns the RPC address of node, or "" if it is unknown. Unlike the map, it follows an
// address change while the root shard has no leader.
func (v *View) GetAddress(node NodeID) string {
	if announced := v.announcedAddresses.Load(); announced != nil {
		if address, found := (*announced)[node]; found {
			return address
		}
	}
	return v.Snapshot().FindNode(node).GetAddress()
}

// SetAnnouncedAddresses replaces the addresses that GetAddress prefers to the map's. addresses must not
// be modified afterwards.
func (v *View) SetAnnouncedAddresses(addresses map[NodeID]string) {
	if len(addresses) == 0 {
		v.announcedAddresses.Store(nil)
	} else {
		v.announcedAddresses.Store(&addresses)
	}
}

// Update installs clusterMap if it is newer than the current map, and reports whether it was. A key that the current
// map lists as revoked stays so.
func (v *View) Update(clusterMap *Map) bool {
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	previous := v.Snapshot()
	if !clusterMap.IsNewerThan(previous.Map) {
		return false
	}
	v.snapshot.Store(NewSnapshot(clusterMap).addRevokedKeys(previous.RevokedAccessKeys))
	close(previous.replaced)
	return true
}

// SetLiveness installs the controller's latest observation, which must not be modified afterwards.
func (v *View) SetLiveness(liveness *Liveness) { v.liveness.Store(liveness) }

// GetDowntime returns how long the controller has not heard from node, or 0 if it considers the
// node up. Detection takes seconds and needs the root shard, so request paths must not rely on it.
func (v *View) GetDowntime(node NodeID) time.Duration {
	return time.Duration(v.liveness.Load().GetDownMilliseconds()[node]) * time.Millisecond
}

// GetStolenCPUShare returns the share of node's demand for CPU that its hypervisor is expected to withhold in the
// next seconds. It is 0 below 0.15, if it is unknown, and if all nodes share one machine.
func (v *View) GetStolenCPUShare(node NodeID) float64 {
	return float64(v.liveness.Load().GetStolenCpuPercents()[node]) / 100
}

// GetLeaderHint returns the node that last reported leading shard, or 0.
func (v *View) GetLeaderHint(shard ShardID) NodeID { return v.liveness.Load().GetLeaders()[shard] }
