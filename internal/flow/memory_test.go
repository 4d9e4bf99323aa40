package flow

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharesFitTheMemoryLimit(t *testing.T) {
	for _, cacheBytes := range []int64{MinCacheBytes, DefaultCacheBytes, 64 << 30} {
		for limit := int64(2 << 30); limit < 200<<30; limit += limit / 3 {
			budget := NewMemory(limit, cacheBytes).GetBudget()
			if budget.Shares[ShareSmallWrites] > 8<<20 {
				require.LessOrEqual(t, budget.GetCacheBytes()+budget.getBufferBytes()+baseBytes, limit*9/10+MinCacheBytes)
			}
			require.Less(t, budget.GetCacheBytes()+budget.getBufferBytes()+baseBytes, limit+limit/50)
			if limit > 2*cacheBytes+(2<<30) {
				require.Equal(t, cacheBytes, budget.GetCacheBytes())
				require.Equal(t, (*Memory)(nil).GetBudget().getBufferBytes(), budget.getBufferBytes())
			}
		}
	}
	smallest := NewMemory(MinMemoryLimit, DefaultCacheBytes).GetBudget()
	require.EqualValues(t, 12<<20, smallest.Shares[ShareLargeWrites])
	require.Less(t, smallest.GetCacheBytes(), int64(MinMemoryLimit/4))
}

func TestMemoryIsExhaustedUntilItsUseFalls(t *testing.T) {
	memory := NewMemory(1000<<20, MinCacheBytes)
	for _, step := range []struct {
		mebibytes   uint64
		isExhausted bool
	}{{890, false}, {910, true}, {860, true}, {840, false}, {890, false}} {
		memory.ObserveUsage(step.mebibytes << 20)
		require.Equal(t, step.isExhausted, memory.IsExhausted(), "at %d MiB", step.mebibytes)
	}
}
