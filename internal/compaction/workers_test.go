package compaction

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestLeadersTogetherRequestAnEncodingForEveryNode(t *testing.T) {
	t.Parallel()
	for nodeCount, expectedCount := range map[int]int{9: minRequestedEncodings, 120: 60} {
		synctest.Test(t, func(t *testing.T) {
			middle := keys.GetInitialSplits()[1]
			clusterMap := &topology.Map{Shards: []*topology.Shard{{Id: 1, EndKey: middle}, {Id: 2, StartKey: middle}}}
			for id := uint32(1); id <= uint32(nodeCount); id++ {
				clusterMap.Nodes = append(clusterMap.Nodes, &topology.Node{Id: id, Disks: []*topology.Disk{{Id: id}}})
			}
			service, limiter := &Service{config: Config{View: topology.NewView(1, clusterMap)}}, newRequestLimiter(minRequestedEncodings)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			admittedCount := 0
			for range nodeCount {
				if _, err := limiter.acquireSlot(ctx, service.countWorkersPerShard()); err == nil {
					admittedCount++
				}
			}
			require.Equal(t, expectedCount, admittedCount)
		})
	}
}

func TestRequestGoesToTheWorkerWithTheFewest(t *testing.T) {
	t.Parallel()
	loads := workerLoads{requestCounts: make(map[string]int)}
	for range 6 {
		loads.beginRequest([]string{"a", "b", "c"})
	}
	require.Equal(t, map[string]int{"a": 2, "b": 2, "c": 2}, loads.requestCounts)
	loads.endRequest("b")
	require.Equal(t, "b", loads.beginRequest([]string{"a", "b", "c"}))
}

func TestBusyLeaderRewritesOnlyWhatWouldTakeTwiceItsSize(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		service := NewService(f.getConfig(0))
		row := &extent.Row{Length: maxRecentBytes + 1, ClosedTime: service.config.Clock.Wall().Unix()}
		// The code is 8+7.
		requireLimits := func(expectedLength int64, expectedRewrites ...bool) {
			t.Helper()
			require.Equal(t, expectedLength, service.getMinEncodedLength())
			for index, paddingShare := range []float64{0.02, 0.05, 0.06} {
				sample := &extent.Sample{Frames: []*extent.SampledFrame{{Weight: uint64((1 - paddingShare) * float64(row.Length))}}}
				require.Equal(t, expectedRewrites[index], service.hasExcessPadding(row, sample), fmt.Sprint(paddingShare))
			}
		}
		runPass := func() {
			service.beginColdPass(false)
			service.countRecentBytes(row)
		}
		requireLimits(defaultMinEncodedLength, false, true, true)
		runPass()
		requireLimits(defaultMinEncodedLength/busyLengthDivisor, false, false, true)
		row.ClosedTime -= int64(2 * recentPeriod.Seconds())
		runPass()
		runPass()
		requireLimits(defaultMinEncodedLength, false, true, true)
	})
}

func TestLongColdExtentNeedsMoreThanAMarginalEstimate(t *testing.T) {
	t.Parallel()
	service := &Service{garbage: garbageTable{entries: make(map[extent.ID]garbageEntry)}}
	row := &extent.Row{Id: 1, Length: defaultMinEncodedLength - 1, LayoutKind: extent.LayoutKind_LAYOUT_KIND_ENCODED}
	row.Encoding = &extent.Encoding{Set: extent.NewFragmentSet(row, 3)}
	require.True(t, service.hasColdGarbage(row, 0.25))
	row.Length, row.Encoding.Set.Length = defaultMinEncodedLength, defaultMinEncodedLength
	require.False(t, service.hasColdGarbage(row, 0.25))
	require.True(t, service.hasColdGarbage(row, 0.4))
	service.garbage.recordEstimate(1, 0.25)
	service.garbage.recordMeasurement(1, 0.25, 0.21)
	require.True(t, service.hasColdGarbage(row, 0.25))
}
