package descriptors

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharesNeverExceedTheLimit(t *testing.T) {
	for _, limit := range []uint64{1024, 4096, 65536, math.MaxUint64} {
		for _, diskCount := range []int{0, 1, 16} {
			budget, err := NewBudget(limit, diskCount)
			require.NoError(t, err)
			require.Positive(t, budget.GetS3Connections(9))
			fixed := budget.JournalFiles + diskCount*budget.ExtentFilesPerDisk + budget.RPCHandshakes + budget.AdminConnections
			for nodeCount := 9; budget.GetS3Connections(nodeCount) > 0; nodeCount *= 2 {
				require.Less(t, uint64(fixed+nodeCount*peerConnectionCount+budget.GetS3Connections(nodeCount)), limit)
			}
		}
	}
	_, err := NewBudget(1024, 17)
	require.ErrorContains(t, err, "expected at least 1088")
}

type fakeConnection struct{ isClosed bool }

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestNewConnectionEvictsTheOldestUnauthenticatedOne(t *testing.T) {
	capacity := 3
	pool := NewPool(func() int { return capacity })
	var connections [7]fakeConnection
	established, oldest, newer := pool.Admit(&connections[0]), pool.Admit(&connections[1]), pool.Admit(&connections[2])
	require.True(t, established.MarkAuthenticated())

	newest := pool.Admit(&connections[3])
	require.Equal(t, [7]fakeConnection{1: {true}}, connections)
	require.False(t, oldest.MarkAuthenticated())
	oldest.Release()

	require.True(t, newer.MarkAuthenticated() && newest.MarkAuthenticated())
	require.Nil(t, pool.Admit(&connections[4]))
	newer.Release()
	require.NotNil(t, pool.Admit(&connections[5]))

	capacity = 1
	require.Nil(t, pool.Admit(&connections[6]))
	require.Equal(t, [7]fakeConnection{1: {true}, 4: {true}, 5: {true}, 6: {true}}, connections)
}
