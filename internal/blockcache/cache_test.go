package blockcache

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

func TestCacheKeepsHotBlocksThroughAScan(t *testing.T) {
	const capacity, hotCount, scanCount = 16 << 20, 1000, 10_000
	const trialCount, minPassCount = 25, 19
	var cache *Cache
	block := make([]byte, 8192)
	countHits := func(writeID extent.WriteID, blockCount int64) (hitCount int) {
		for index := range blockCount {
			if _, found := cache.Get(writeID, index); found {
				hitCount++
			} else {
				cache.Put(writeID, index, block)
			}
		}
		return hitCount
	}
	var hitCounts []int
	for range trialCount {
		cache = New(capacity)
		hot, scanned := extent.NewWriteID(), extent.NewWriteID()
		countHits(extent.NewWriteID(), scanCount)
		for range 8 {
			countHits(hot, hotCount)
		}
		countHits(scanned, scanCount)
		hitCounts = append(hitCounts, countHits(hot, hotCount))
		require.LessOrEqual(t, countHits(scanned, scanCount)*len(block), capacity)
	}
	// The scan is five times the capacity, so an LRU cache would have no hit. Frequencies are estimates from
	// a randomly seeded sketch, which keeps under 90% in about one trial of 60, so minPassCount trials must keep more.
	slices.Sort(hitCounts)
	require.Greater(t, hitCounts[trialCount-minPassCount], hotCount*9/10)
}
