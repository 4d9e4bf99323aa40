package session

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestRefusalsOfAbandonedSessionsTakeLittleMemory(t *testing.T) {
	const sessionCount, maxBytesPerRefusal = 64, 2
	initialBytes := measureLiveHeap()
	table := NewTable(sessionCount, 0)
	for id := range uint64(sessionCount) {
		entry := table.Open(id, 0, 0)
		for sequence := range uint64(MaxWindow) {
			entry.Record(sequence, 6+int32(sequence%2))
		}
	}
	require.Less(t, measureLiveHeap()-initialBytes, int64(sessionCount*MaxWindow*maxBytesPerRefusal))
	table = reloadTable(t, table, map[uint64]*Row{})
	require.Less(t, measureLiveHeap()-initialBytes, int64(sessionCount*MaxWindow*maxBytesPerRefusal), "after a restart")
	entry := table.Open(sessionCount-1, 0, 100)
	for sequence := uint64(100); sequence < MaxWindow; sequence++ {
		requireOutcome(t, entry, sequence, 6+int32(sequence%2))
	}
}
