package blockcache

import (
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/extent"
)

// The misses of recent blocks are counted in a table without chaining, so a block's count lasts until another block takes its entry.
// An entry has a fingerprint above the count.
const (
	missCountBits = 8
	maxMissCount  = 1<<missCountBits - 1
	// minMissEntries keeps the counts of a very small cache from displacing one another at once.
	minMissEntries = 1024
	// typicalShortBlockSize sizes the table of CountShortMiss.
	typicalShortBlockSize = 4 << 10
)

// missTable is safe for concurrent use. Concurrent misses of a block may count as one.
type missTable []atomic.Uint32

func newMissTable(entryCount int64) missTable {
	return make(missTable, max(entryCount, minMissEntries))
}

// CountMiss records that a read has left a block out of the cache, and returns how often that has happened recently. The table
// has about as many entries as the cache has full blocks. A nil Cache returns 0.
func (c *Cache) CountMiss(writeID extent.WriteID, blockIndex int64) int {
	if c == nil {
		return 0
	}
	return c.misses.countMiss(writeID, blockIndex)
}

// CountShortMiss is CountMiss for a short block. Its table has about as many entries as the cache has room for such blocks.
func (c *Cache) CountShortMiss(writeID extent.WriteID, blockIndex int64) int {
	if c == nil {
		return 0
	}
	return c.shortMisses.countMiss(writeID, blockIndex)
}

func (t missTable) countMiss(writeID extent.WriteID, blockIndex int64) int {
	hash := extent.GetBlockSeed(writeID, blockIndex)
	entry := &t[int(hash)%len(t)]
	value := extent.MixSeed(uint64(hash), 0, 0) << missCountBits
	if previous := entry.Load(); previous&^maxMissCount == value {
		value = previous
	}
	if value&maxMissCount < maxMissCount {
		value++
	}
	entry.Store(value)
	return int(value & maxMissCount)
}

// GetSliceIndex returns a value for the parameter blockIndex that stands for exactly this range, which has at most
// extent.MaxSliceSize bytes. It is negative, and so differs from the index of every block.
func GetSliceIndex(offset, length int64) int64 { return -(offset*extent.MaxSliceSize + length) }
