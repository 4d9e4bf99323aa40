package extent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheKeepsHotBlocksThroughAScan(t *testing.T) {
	const capacity, hotCount, scanCount = 1 << 20, 100, 5000
	cache, hot, scanned, block := NewCache(capacity), NewWriteID(), NewWriteID(), make([]byte, 4096)
	for index := range int64(hotCount) {
		cache.Put(hot, index, block)
		cache.Get(hot, index)
	}
	for index := range int64(scanCount) {
		cache.Put(scanned, index, block)
	}
	for index := range int64(hotCount) {
		_, found := cache.Get(hot, index)
		require.True(t, found, "block %d", index)
	}
	require.LessOrEqual(t, len(cache.shards[0].entries)*len(block), capacity)
	_, found := cache.Get(scanned, scanCount-1)
	require.True(t, found, "a new block is admitted")
}

func TestReadCachedDoesNotAllocate(t *testing.T) {
	cache, writeID := NewCache(1<<20), NewWriteID()
	reader := NewReader(ReaderConfig{Cache: cache})
	cache.Put(writeID, 1, []byte("0123456789"))
	var actual []byte
	require.Zero(t, testing.AllocsPerRun(100, func() { actual, _ = reader.ReadCached(writeID, BlockSize+2, 3) }))
	require.Equal(t, "234", string(actual))
	_, found := reader.ReadCached(writeID, BlockSize+8, 3)
	require.False(t, found)
}
