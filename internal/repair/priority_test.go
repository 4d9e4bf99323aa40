package repair

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

func TestUrgentCopyStopsMostCopiesOfSaferExtents(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.stops[f.leader]()
		c, cancelled := f.services[f.leader].coordinator, map[extent.ID]bool{}
		beginCopy := func(id extent.ID, copyCount int) {
			c.running[id] = runningTask{restoredBytes: uint64(id), cancel: func() { cancelled[id] = true }}
			c.beginCopy(id, copyCount)
		}
		saferLimit := extent.ID(c.getTaskLimit() / saferShareDivisor)
		for id := range saferLimit + 2 {
			beginCopy(id+1, 3)
		}
		c.failures[100] = failure{}
		beginCopy(100, 1)
		require.Empty(t, cancelled, "an extent whose repair keeps failing is not urgent")
		delete(c.running, 100)

		beginCopy(101, 2)
		require.Equal(t, map[extent.ID]bool{1: true, 2: true}, cancelled, "the copies with the most progress continue")

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		var tasks sync.WaitGroup
		defer tasks.Wait()
		c.queue = []candidate{{id: 102, copyCount: 2}, {id: 103, copyCount: 3}}
		c.startTasks(ctx, &tasks)
		require.Equal(t, []candidate{{id: 103, copyCount: 3}}, c.queue)
		c.endCopy(101)
		c.startTasks(ctx, &tasks)
		require.Empty(t, c.queue)
	})
}
