package compaction

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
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
	t.Parallel()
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

func TestNewExtentsDoNotPostponeTheNextMeasurementOfAnOldOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		table := garbageTable{entries: make(map[extent.ID]garbageEntry)}
		table.recordEstimate(1, 0)
		table.recordMeasurement(1, 0, 0)
		time.Sleep(time.Second)
		table.keepEntry(1)
		table.dropEntriesBefore(time.Now())
		table.recordEstimate(2, 0)
		id, _, _ := table.chooseExtent(minDeadShare)
		require.EqualValues(t, 1, id)
	})
}

// runMeasurements returns the extents that measureContinuously tries within duration. Each attempt fails.
// The extents have the IDs 1 to len(estimates), and are queued in that order.
func (f *fixture) runMeasurements(duration time.Duration, estimates ...float64) []extent.ID {
	config, table := f.getConfig(0), &unavailableTable{}
	config.Metadata = table
	service := NewService(config)
	for index, estimate := range estimates {
		service.garbage.dropEntriesBefore(time.Unix(int64(index), 0))
		service.garbage.recordEstimate(extent.ID(index+1), estimate)
	}
	time.AfterFunc(duration+testInterval/2, service.cancel)
	service.measureContinuously()
	return table.requestedIDs
}

type unavailableTable struct {
	Metadata
	requestedIDs []extent.ID
}

func (u *unavailableTable) GetExtent(_ context.Context, id extent.ID) (*extent.Row, error) {
	u.requestedIDs = append(u.requestedIDs, id)
	return nil, extent.ErrUnavailable
}

func TestRoutineMeasurementsAlternateWithPrioritizedOnes(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		ids := f.runMeasurements(2*testInterval, 0, 0.3, 0.4, 0.5)
		require.Equal(t, []extent.ID{4, 1}, ids)
	})
}

func TestExtentKeepsItsPriorityAfterAFailedMeasurement(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		ids := f.runMeasurements(4*testInterval, 0, 0, 0, 0.5)
		require.Equal(t, []extent.ID{4, 1, 2, 4}, ids)
	})
}

func TestUnchangedEstimateIsRepeatedAtDoublingIntervalsUpToTheLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const maxReuseTime, changeSecond = 8 * time.Second, 20
		table := garbageTable{entries: make(map[extent.ID]garbageEntry)}
		var sampledSeconds []int
		for second := range 30 {
			if _, isReusable := table.findReusableEstimate(1, maxReuseTime); !isReusable {
				table.recordSampling(1, float64(second/changeSecond))
				sampledSeconds = append(sampledSeconds, second)
			}
			time.Sleep(time.Second)
		}
		require.Equal(t, []int{0, 1, 2, 4, 8, 16, 24, 25, 26, 28}, sampledSeconds)
	})
}
