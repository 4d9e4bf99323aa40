package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLakeOn120MachinesSpreadsQuicklyAndAvoidsStolenCPU(t *testing.T) {
	t.Parallel()
	m := newLakeModel(t, 1)
	m.requestRate = 100_000
	m.runFor(25 * time.Second)
	m.requestRate = 445_000
	for partition := range 3 {
		m.setPartition(partition + 1)
		m.runFor(25 * time.Second)
	}

	m.setPartition(4)
	counts := m.runFor(8 * time.Second)
	t.Logf("8 s into a partition: %+v, %+v", counts, m.measureBalance())
	require.Less(t, m.measureBalance().maxLeaderLoad, 5.5, "1.4 times the split load")
	require.Less(t, counts.splits, 18)
	require.Less(t, counts.hotVoterMoves, 40)
	m.runFor(22 * time.Second)

	const seconds = 120
	var splitCount, moveCount int
	var slowLeaderShare float64
	for range seconds {
		counts = m.runFor(time.Second)
		splitCount, moveCount = splitCount+counts.splits, moveCount+counts.countMoves()
		slowLeaderShare += m.measureBalance().slowLeaderShare / seconds
	}
	t.Logf("constant load: %d splits, %d moves, %.3f of the load on slow leaders", splitCount, moveCount, slowLeaderShare)
	require.Less(t, splitCount, 4)
	require.LessOrEqual(t, moveCount, seconds)
	require.Less(t, slowLeaderShare, 0.025)

	m.requestRate = 900_000
	require.Less(t, m.runFor(20*time.Second).splits, 6, "in an overload")
}
