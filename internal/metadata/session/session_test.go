package session

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWatermarkIsTheLowestUnfinishedNumber(t *testing.T) {
	const count = 1000
	session := New(0)
	_, isReserved := session.Begin(count)
	require.True(t, isReserved)
	isFinished, expected := make([]bool, count+1), 0
	for _, sequence := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
		session.Finish(uint64(sequence), 1)
		for isFinished[sequence] = true; isFinished[expected]; {
			expected++
		}
		require.EqualValues(t, expected, session.GetWatermark())
	}
}

func TestUnfinishedNumberBoundsTheWindow(t *testing.T) {
	session := New(0)
	session.Begin(MaxWindow)
	session.Finish(1, MaxWindow-1)
	_, isReserved := session.Begin(1)
	require.False(t, isReserved)
	session.Finish(0, 1)
	first, isReserved := session.Begin(1)
	require.True(t, isReserved)
	require.EqualValues(t, MaxWindow, first)
}

// reloadTable returns the table that a restart builds from the flushed rows.
func reloadTable(t *testing.T, table *Table, rows map[uint64]*Row) *Table {
	require.NoError(t, table.Flush(func(id uint64, row *Row) error {
		if rows[id] = row.CloneVT(); row == nil {
			delete(rows, id)
		}
		return nil
	}))
	reloaded := NewTable(table.capacity, table.Floor())
	for id, row := range rows {
		reloaded.Load(id, row.CloneVT())
	}
	return reloaded
}

func requireOutcome(t *testing.T, entry *Entry, sequence uint64, expected int32) {
	t.Helper()
	actual, found := entry.Find(sequence)
	require.True(t, found)
	require.Equal(t, expected, actual)
}

func TestOutcomesLastUntilTheWatermarkPasses(t *testing.T) {
	rows, table := map[uint64]*Row{}, NewTable(4, 0)
	entry := table.Open(1, 0, 0)
	entry.Record(3, 0)
	entry.Record(70, 5)
	entry.Record(200, 0)

	table = reloadTable(t, table, rows)
	entry = table.Open(1, 0, 70)
	require.False(t, entry.IsInWindow(3))
	requireOutcome(t, entry, 70, 5)
	requireOutcome(t, entry, 200, 0)
	_, found := entry.Find(71)
	require.False(t, found)
	require.False(t, table.Open(1, 0, 0).IsInWindow(3), "a delayed batch must not lower the watermark")

	table.Open(1, 0, 1000)
	reloadTable(t, table, rows)
	require.Empty(t, rows[1].Applied)
	require.Empty(t, rows[1].Outcomes)
}

func TestEvictedSessionIsRefused(t *testing.T) {
	rows, table := map[uint64]*Row{}, NewTable(2, 0)
	for _, id := range []uint64{1, 2, 1, 3} {
		require.NotNil(t, table.Open(id, 0, 0))
		table = reloadTable(t, table, rows)
	}
	require.Len(t, rows, 2)
	require.Nil(t, table.Open(2, 0, 0))
	require.NotNil(t, table.Open(1, 0, 0))
	require.NotNil(t, table.Open(4, table.Floor(), 0))
}

func TestMergeKeepsTheOutcomesOfBothShards(t *testing.T) {
	left, right := NewTable(4, 0), NewTable(4, 0)
	left.Open(1, 0, 0).Record(100, 2)
	right.Open(1, 0, 64).Record(101, 3)
	right.Open(2, 0, 0).Record(0, 0)
	left.Merge(right)
	left = reloadTable(t, left, map[uint64]*Row{})
	requireOutcome(t, left.Open(1, 0, 0), 100, 2)
	requireOutcome(t, left.Open(1, 0, 0), 101, 3)
	requireOutcome(t, left.Open(2, 0, 0), 0, 0)
}

func TestMergeRefusesASessionThatEitherShardEvicted(t *testing.T) {
	for _, isEvictedOnTheLeft := range []bool{false, true} {
		left, right := NewTable(1, 0), NewTable(1, 0)
		left.Open(1, 0, 0)
		right.Open(1, 0, 0)
		right.Open(2, 1, 0)
		if isEvictedOnTheLeft {
			left, right = right, left
		}
		left.Merge(right)
		require.Nil(t, left.Open(1, 0, 0))
	}
}

func TestPoolReusesSessionsWhoseWindowWasFull(t *testing.T) {
	const writeSize, concurrentWriteCount = 1000, 256
	type write struct {
		session *Session
		first   uint64
	}
	var pool Pool
	var writes []write
	sessions := map[*Session]bool{}
	for range 20 * concurrentWriteCount {
		if len(writes) == concurrentWriteCount {
			writes[0].session.Finish(writes[0].first, writeSize)
			writes = writes[1:]
		}
		session, first := pool.Begin(writeSize, 0, nil)
		sessions[session], writes = true, append(writes, write{session, first})
	}
	require.Len(t, sessions, concurrentWriteCount/(MaxWindow/writeSize))
}

func TestPoolReplacesAnExpiredSession(t *testing.T) {
	var pool Pool
	expired, _ := pool.Begin(1, 0, nil)
	replacement, _ := pool.Begin(1, 5, expired)
	require.NotEqual(t, expired.ID, replacement.ID)
	require.EqualValues(t, 5, replacement.Floor)
	next, _ := pool.Begin(MaxWindow, 5, nil)
	require.NotContains(t, []*Session{expired, replacement}, next)
}

// The clients write at random, and their clocks differ by up to 20 s. One jumps ten minutes ahead. The route of the shard
// is replaced ten times in some seconds, and the shard is then merged with an older part of itself.
func TestSessionInUseIsNeverRefused(t *testing.T) {
	const capacity, clientCount, stepMilliseconds = 256, 150, 500
	random, table, pools := rand.New(rand.NewPCG(3, 4)), NewTable(capacity, 0), make([]Pool, clientCount)
	rows, sibling := map[uint64]*Row{}, NewTable(capacity, 0)
	for step := range uint64(6000) {
		if step%2000 >= 100 && step%2000 < 110 {
			clear(pools)
		}
		if step%500 == 0 {
			table.Merge(sibling)
			table = reloadTable(t, table, rows)
			sibling = reloadTable(t, table, rows)
		}
		for range 60 {
			client := random.Uint64N(clientCount)
			now := MinTimeFloor + step*stepMilliseconds + client*20_000/clientCount
			if client == 0 && step > 1000 {
				now += 600_000
			}
			session, first := pools[client].Begin(1, now, nil)
			require.NotNil(t, table.Open(session.ID, session.Floor, first), "step %d, client %d", step, client)
			if client%2 == 0 {
				require.NotNil(t, sibling.Open(session.ID, session.Floor, first), "step %d, client %d", step, client)
			}
			session.Finish(first, 1)
		}
	}
	require.Greater(t, table.Floor(), uint64(MinTimeFloor))
	require.Less(t, len(table.entries), 5*clientCount)
}

func TestYoungSessionsAreBoundedAndEvictedAlikeAfterARestart(t *testing.T) {
	const capacity = 16
	rows, running, restarted := map[uint64]*Row{}, NewTable(capacity, 0), NewTable(capacity, 0)
	random := rand.New(rand.NewPCG(5, 6))
	for id := range uint64(3000) {
		floor := MinTimeFloor + id*id/4 + random.Uint64N(50_000)
		require.Equal(t, running.Open(id, floor, 0) == nil, restarted.Open(id, floor, 0) == nil)
		if id%7 == 0 {
			restarted = reloadTable(t, restarted, rows)
		}
		require.Equal(t, running.Floor(), restarted.Floor())
		require.Len(t, restarted.entries, len(running.entries))
		require.LessOrEqual(t, len(running.entries), capacity*capacityFactor)
	}
	require.Nil(t, running.Open(0, MinTimeFloor, 0))
}
