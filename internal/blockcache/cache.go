// Package blockcache holds the object bytes that a node keeps in memory. They are immutable, so they need no coherence.
package blockcache

import (
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/fifocache"
)

// cacheEntryOverhead approximates the memory of an entry and its slot in the table.
const cacheEntryOverhead = 160

// Cache holds verified blocks by write ID and block index, so moving a frame invalidates nothing.
// A scan evicts no hot block. It is safe for concurrent use, and a nil Cache holds nothing.
type Cache struct {
	blocks              *fifocache.Cache[blockKey, []byte]
	misses, shortMisses missTable
}

type blockKey struct {
	writeID    extent.WriteID
	blockIndex int64
}

// New returns a cache that uses about capacity bytes.
func New(capacity int64) *Cache {
	return &Cache{
		misses: newMissTable(capacity / extent.BlockSize), shortMisses: newMissTable(capacity / typicalShortBlockSize),
		blocks: fifocache.New[blockKey](fifocache.Options[[]byte]{CapacityBytes: capacity, GetSize: func(block []byte) int { return cap(block) + cacheEntryOverhead }}),
	}
}

// Get returns a block, which must not be modified. It does not allocate.
func (c *Cache) Get(writeID extent.WriteID, blockIndex int64) ([]byte, bool) {
	if c == nil {
		return nil, false
	}
	return c.blocks.Get(blockKey{writeID, blockIndex})
}

// Put adds a whole, verified block, or a slice under GetSliceIndex. The cache keeps data, which must not be modified afterwards
// and should not be a small part of a large array.
func (c *Cache) Put(writeID extent.WriteID, blockIndex int64, data []byte) {
	if c != nil {
		c.blocks.Set(blockKey{writeID, blockIndex}, data)
	}
}
