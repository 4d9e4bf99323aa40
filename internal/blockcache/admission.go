package blockcache

import (
	"github.com/tyto-store/tyto/internal/extent"
)

// The misses of recent blocks are counted in a table without chaining, so a block's count lasts until another block takes its entry.
// An entry has a fingerprint above the count.
const (
	missCountBits = 8
	maxMissCount  = 1<<missCountBits - 1
	// minMissEntries keeps the counts of a very small cache from displacing one another at once.
	minMissEntries = 1024
)

// CountMiss records that a read has left a block out of the cache, and returns how often that has happened recently. The table
// has about as many entries as the cache has full blocks. Concurrent calls may count as one, and a nil Cache returns 0.
func (c *Cache) CountMiss(writeID extent.WriteID, blockIndex int64) int {
	if c == nil {
		return 0
	}
	hash := extent.GetBlockSeed(writeID, blockIndex)
	entry := &c.misses[int(hash)%len(c.misses)]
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
