package workload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPoolAlternatesEndpointsAndReusesTheLastIdleWorker(t *testing.T) {
	t.Parallel()
	pool, workers := newWorkerPool(2, 6), make([]chan instant, 6)
	for index := range workers {
		workers[index] = make(chan instant, 1)
		pool.addIdleWorker(index%2, workers[index])
	}
	for _, expected := range []int{4, 5, 4, 5, 4, 5, 4, 5} {
		require.True(t, pool.dispatchRequest(t.Context(), 1))
		require.Len(t, workers[expected], 1)
		<-workers[expected]
		pool.addIdleWorker(expected%2, workers[expected])
	}
	pool.close()
	_, isOpen := <-workers[0]
	require.False(t, isOpen)
}
