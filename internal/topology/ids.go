// Package topology holds the cluster map, each node's current view of it, and the placement rules.
package topology

import "math/rand/v2"

// The identifiers are aliases, so that they match the fields of protobuf messages. Zero is never valid.
type (
	// NodeID identifies a node for as long as it keeps its name.
	NodeID = uint32
	// DiskID identifies one data disk. A replaced or emptied disk gets a new ID.
	DiskID = uint32
	// ShardID identifies one Raft group.
	ShardID = uint64
	// StoreID identifies one journal store, and is the Raft ID of each of its replicas. The high
	// bits are the NodeID, so a message can be routed to a store that the map does not list yet.
	StoreID = uint64
)

const (
	// RootShardID is the shard that stores the cluster map and the buckets.
	RootShardID ShardID = 1
	// ZoneCount is the number of zones that hold data.
	ZoneCount = 3
	// VotersPerZone is the number of voters that each shard has in each zone (I1).
	VotersPerZone = 3
	// MapFormatVersion is the version of Map that this build reads and writes.
	MapFormatVersion = 1

	storeNonceBits = 40
)

// NewStoreNonce returns the random part of a new StoreID.
func NewStoreNonce() uint64 { return 1 + rand.Uint64N(1<<storeNonceBits-1) }

// MakeStoreID returns the ID of the store with the given nonce on node.
func MakeStoreID(node NodeID, nonce uint64) StoreID { return uint64(node)<<storeNonceBits | nonce }

// GetStoreNode returns the node that holds store.
func GetStoreNode(store StoreID) NodeID { return NodeID(store >> storeNonceBits) }
