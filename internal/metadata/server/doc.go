// Package server handles the metadata calls for the shard replicas of one node. It proposes commands after
// it has revoked the key leases on them, and answers reads as a leader or as a follower with a read lease.
package server
