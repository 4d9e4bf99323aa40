// Package fifocache is the eviction policy of the caches that every GET uses: those of blocks and of records.
//
// A new entry waits in a probation queue, and moves to the main queue only if it is read there, so a scan evicts no entry
// that is in use. The main queue gives an entry one more pass for each recent read. A read therefore changes no list, and
// entries that were popular long ago leave within a few passes (journal/decisions/block-cache.md).
package fifocache

import (
	"hash/maphash"
	"math/bits"
)

const (
	// A partition has at least minPartitionBytes, unless it is the only one.
	minPartitionBytes = 8 << 20
	maxPartitionCount = 64
)

// Options configures a Cache.
type Options[Value any] struct {
	// CapacityBytes bounds the sum of GetSize over all entries.
	CapacityBytes int64
	// GetSize returns the memory of an entry, which is at least 1.
	GetSize func(Value) int
	// OnRemoval, unless nil, receives each value that is replaced, removed, evicted or too large, before any other call
	// can observe that. It must not use the cache.
	OnRemoval func(Value)
}

// Cache is safe for concurrent use. It owns no goroutine, and allocates no object for an entry.
type Cache[Key comparable, Value any] struct {
	seed maphash.Seed
	// The length of partitions is a power of two.
	partitions []partition[Key, Value]
}

// New returns an empty cache.
func New[Key comparable, Value any](options Options[Value]) *Cache[Key, Value] {
	count := 1 << (bits.Len64(uint64(min(max(options.CapacityBytes/minPartitionBytes, 1), maxPartitionCount))) - 1)
	if options.OnRemoval == nil {
		options.OnRemoval = func(Value) {}
	}
	options.CapacityBytes /= int64(count)
	c := &Cache[Key, Value]{seed: maphash.MakeSeed(), partitions: make([]partition[Key, Value], count)}
	for index := range c.partitions {
		c.partitions[index].initialize(options)
	}
	return c
}

// lockPartition returns the partition and the hash of key.
func (c *Cache[Key, Value]) lockPartition(key Key) (*partition[Key, Value], uint64) {
	hash := maphash.Comparable(c.seed, key)
	p := &c.partitions[hash&uint64(len(c.partitions)-1)]
	p.mutex.Lock()
	return p, hash
}

// Get returns the value of key, and counts a read.
func (c *Cache[Key, Value]) Get(key Key) (value Value, isFound bool) {
	p, hash := c.lockPartition(key)
	defer p.mutex.Unlock()
	e := p.findEntry(hash)
	if e == nil || e.key != key {
		return value, false
	}
	p.countRead(e)
	return e.value, true
}

// Set adds value, or replaces the value of key, which then keeps its reads and its position.
func (c *Cache[Key, Value]) Set(key Key, value Value) {
	p, hash := c.lockPartition(key)
	defer p.mutex.Unlock()
	p.storeEntry(hash, key, value)
}

// Remove drops the value of key, if any.
func (c *Cache[Key, Value]) Remove(key Key) {
	p, hash := c.lockPartition(key)
	defer p.mutex.Unlock()
	if e := p.findEntry(hash); e != nil && e.key == key {
		p.removeEntry(p.indexes[hash])
	}
}
