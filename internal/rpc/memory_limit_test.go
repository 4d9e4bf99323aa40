package rpc

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/flow"
)

func TestExhaustedMemoryShedsOnlyLargeAndBackgroundRequests(t *testing.T) {
	for class, expectedShedCount := range map[Class]int{ClassControl: 0, ClassData: 0, ClassBulk: 2, ClassBackground: 2} {
		synctest.Test(t, func(t *testing.T) {
			_, a, b := startMemoryPair(t)
			b.memory = flow.NewMemory(flow.MinMemoryLimit, flow.MinCacheBytes)
			b.memory.ObserveUsage(flow.MinMemoryLimit)
			handleUntilCancelled(b)
			results := make(chan error, 3)
			for range cap(results) {
				customMethod.WithClass(class).Go(a, "b", newBlob(""), 0, func(_ *blob, err error) { results <- err })
			}
			synctest.Wait()
			require.Len(t, results, expectedShedCount)
		})
	}
}
