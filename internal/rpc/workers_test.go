package rpc

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkersRunConcurrentlyAndAreReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = maxIdleWorkers + 10
		transport := startMemoryTransport(t, NewMemoryNetwork(), "a")
		var finishedCount atomic.Int32
		sleep := func() {
			time.Sleep(time.Second)
			finishedCount.Add(1)
		}
		for range taskCount {
			transport.RunOnWorker(sleep)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.EqualValues(t, taskCount, finishedCount.Load())
		require.Len(t, transport.workers.idle, maxIdleWorkers)

		transport.RunOnWorker(sleep)
		require.Len(t, transport.workers.idle, maxIdleWorkers-1)
		transport.Close()
		require.EqualValues(t, taskCount+1, finishedCount.Load())

		transport.RunOnWorker(sleep)
		time.Sleep(2 * time.Second)
		require.EqualValues(t, taskCount+2, finishedCount.Load())
	})
}
