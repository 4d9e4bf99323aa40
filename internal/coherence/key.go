package coherence

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tyto-store/tyto/internal/clock"
)

// AllKeys is the hash in a write or an invalidation that ends every key lease.
const AllKeys = 0

// Key names an object.
type Key struct {
	BucketID, BucketGeneration uint64
	Name                       string
}

// HashKey returns the hash by which leases and invalidations name an object key. It is part of the
// wire protocol. Keys with equal hashes invalidate each other, which is safe.
func HashKey(bucketID uint64, name string) uint64 {
	return max(xxhash.Sum64String(name)^bucketID, AllKeys+1)
}

// Stamp is the point in one Leader's history at which it read a record. The zero value proves nothing.
type Stamp struct {
	// Epoch is random, and identifies the Leader.
	Epoch uint64
	// Time is the Leader's logical time. The record reflects every write that finished by then.
	Time clock.Instant
}
