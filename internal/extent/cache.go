package extent

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
)

const (
	maxCacheShards    = 32
	minCacheShardSize = 4 << 20
	// cacheEntryOverhead approximates the memory of an entry and its map slot.
	cacheEntryOverhead = 160
	maxCacheFrequency  = 3
	// probationShare is the divisor of the capacity that gives the size of the probation queue.
	probationShare = 4
)

// Cache holds verified blocks by write ID and block index, so moving a frame invalidates nothing.
// It is safe for concurrent use, and a nil Cache holds nothing.
//
// Eviction is S3-FIFO: a block enters the main queue only if it is read again while on probation or
// soon after, so a scan evicts no hot block. journal/block-cache.md compares it with W-TinyLFU.
type Cache struct{ shards []cacheShard }

type cacheKey struct {
	writeID    WriteID
	blockIndex int64
}

func (k cacheKey) hash() uint64 {
	return (binary.LittleEndian.Uint64(k.writeID[:8]) ^ binary.LittleEndian.Uint64(k.writeID[8:]) + uint64(k.blockIndex)) *
		0x9e3779b97f4a7c15 >> 16
}

type cacheEntry struct {
	key       cacheKey
	data      []byte
	frequency atomic.Int32
	next      *cacheEntry
}

type cacheQueue struct {
	head, tail *cacheEntry
	size       int64
}

func (q *cacheQueue) push(entry *cacheEntry) {
	if q.head == nil {
		q.head = entry
	} else {
		q.tail.next = entry
	}
	q.tail = entry
	q.size += int64(cap(entry.data)) + cacheEntryOverhead
}

func (q *cacheQueue) pop() *cacheEntry {
	entry := q.head
	q.head, entry.next = entry.next, nil
	q.size -= int64(cap(entry.data)) + cacheEntryOverhead
	return entry
}

type cacheShard struct {
	mutex           sync.RWMutex // Guards every field.
	capacity        int64
	entries         map[cacheKey]*cacheEntry
	probation, main cacheQueue
	ghosts          []uint64 // Direct-mapped hashes of the keys that recently left probation unread.
}

// NewCache returns a cache that uses at most capacity bytes.
func NewCache(capacity int64) *Cache {
	cache := &Cache{shards: make([]cacheShard, max(1, min(maxCacheShards, capacity/minCacheShardSize)))}
	for index := range cache.shards {
		shard := &cache.shards[index]
		shard.capacity = capacity / int64(len(cache.shards))
		shard.entries = make(map[cacheKey]*cacheEntry)
		shard.ghosts = make([]uint64, 1+max(0, shard.capacity)/(8<<10))
	}
	return cache
}

func (c *Cache) findShard(key cacheKey) *cacheShard {
	return &c.shards[(key.hash()>>32)%uint64(len(c.shards))]
}

// Get returns a block, which must not be modified. It does not allocate.
func (c *Cache) Get(writeID WriteID, blockIndex int64) ([]byte, bool) {
	if c == nil {
		return nil, false
	}
	key := cacheKey{writeID, blockIndex}
	shard := c.findShard(key)
	shard.mutex.RLock()
	entry := shard.entries[key]
	shard.mutex.RUnlock()
	if entry == nil {
		return nil, false
	}
	if frequency := entry.frequency.Load(); frequency < maxCacheFrequency {
		entry.frequency.Store(frequency + 1)
	}
	return entry.data, true
}

// Put adds a whole, verified block. The cache keeps data, which must not be modified afterwards
// and should not be a small part of a large array.
func (c *Cache) Put(writeID WriteID, blockIndex int64, data []byte) {
	if c == nil {
		return
	}
	entry := &cacheEntry{key: cacheKey{writeID, blockIndex}, data: data}
	shard := c.findShard(entry.key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.entries[entry.key] != nil {
		return
	}
	shard.entries[entry.key] = entry
	if hash := entry.key.hash(); *shard.findGhost(hash) == hash {
		shard.main.push(entry)
	} else {
		shard.probation.push(entry)
	}
	for shard.probation.size+shard.main.size > max(0, shard.capacity) {
		shard.evictLocked()
	}
}

func (s *cacheShard) findGhost(hash uint64) *uint64 { return &s.ghosts[hash%uint64(len(s.ghosts))] }

// evictLocked removes one entry, or moves one to the end of the main queue.
func (s *cacheShard) evictLocked() {
	queue := &s.main
	if s.main.head == nil || s.probation.head != nil && s.probation.size > s.capacity/probationShare {
		queue = &s.probation
	}
	entry := queue.pop()
	if frequency := entry.frequency.Load(); frequency > 0 {
		entry.frequency.Store(frequency - 1)
		s.main.push(entry)
		return
	}
	delete(s.entries, entry.key)
	if queue == &s.probation {
		*s.findGhost(entry.key.hash()) = entry.key.hash()
	}
}
