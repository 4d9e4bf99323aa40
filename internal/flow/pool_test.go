package flow

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestPoolEnforcesAndExportsItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expectedCapacity = 16 << 20
		memory, registry := NewMemory(MinMemoryLimit, DefaultCacheBytes), prometheus.NewRegistry()
		pool := memory.OpenPool(ShareLargeDecodes, registry)
		readGauges := func() (values []float64) {
			families, err := registry.Gather()
			require.NoError(t, err)
			for _, family := range families {
				values = append(values, family.Metric[0].GetGauge().GetValue())
			}
			return values
		}

		require.True(t, pool.TryAcquire(expectedCapacity-1))
		require.False(t, pool.TryAcquire(2))
		require.ErrorIs(t, pool.AcquireWithin(t.Context(), 2, time.Second), context.DeadlineExceeded)
		require.Equal(t, []float64{expectedCapacity, expectedCapacity - 1}, readGauges())

		time.AfterFunc(time.Second, func() { pool.Release(expectedCapacity - 1) })
		require.NoError(t, pool.AcquireWithin(t.Context(), 2, time.Minute))
		require.Equal(t, []float64{expectedCapacity, 2}, readGauges())

		require.Panics(t, func() { memory.OpenPool(ShareLargeDecodes, registry) }, "a second pool would double the share")
	})
}
