package compaction

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

// writeSampledExtent returns a closed extent of 200 objects of one size, and their keys by whether its sample has them.
func (f *fixture) writeSampledExtent() (id extent.ID, sampledKeys, otherKeys []string) {
	var writes []*pendingWrite
	for index := range 200 {
		writes = append(writes, f.writeBytes(fmt.Sprintf("key%03d", index), 1000))
	}
	id = writes[0].getExtent()
	for _, write := range writes {
		require.Equal(f.t, id, write.getExtent())
		require.NoError(f.t, f.commitWrite(write))
	}
	f.waitUntilClosed(id)
	for _, frame := range f.extents.GetRow(id).Sample.Frames {
		sampledKeys = append(sampledKeys, string(frame.Key))
	}
	for _, write := range writes {
		if !slices.Contains(sampledKeys, write.key) {
			otherKeys = append(otherKeys, write.key)
		}
	}
	return id, sampledKeys, otherKeys
}

func TestExtentWithAnUnrepresentativeSampleIsReclaimedAtTheThreshold(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		id, _, otherKeys := f.writeSampledExtent()
		for _, key := range otherKeys[:118] {
			f.deleteObject(key)
		}
		f.startCompaction()
		time.Sleep(10 * testInterval)
		require.True(t, f.hasRow(id))

		for _, key := range otherKeys[118:121] {
			f.deleteObject(key)
		}
		time.Sleep(10 * testInterval)
		require.False(t, f.hasRow(id))
		f.requireContent()
	})
}

func TestExtentIsMeasuredFirstWhenItsSampleApproachesTheThreshold(t *testing.T) {
	table := garbageTable{entries: make(map[extent.ID]garbageEntry)}
	requireChoice := func(expected extent.ID, expectsRoutine bool) {
		t.Helper()
		id, _, isRoutine := table.chooseExtent(minDeadShare)
		require.Equal(t, expected, id)
		require.Equal(t, expectsRoutine, isRoutine)
	}
	table.recordEstimate(1, 0.2)
	table.recordEstimate(2, 0.25)
	table.recordEstimate(3, 0.7)
	requireChoice(2, false)
	table.recordMeasurement(2, 0.25, 0.5)
	require.InDelta(t, 0.5, table.recordEstimate(2, 0.3), 0)
	requireChoice(1, true)
	table.recordEstimate(2, 0.32)
	requireChoice(2, false)
	table.dropEntriesBefore(time.Now().Add(time.Hour))
	requireChoice(0, true)
}
