package coherence

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
)

const queueStartTime = clock.Instant(time.Hour)

func TestI5ReadSharesOnlyAnUnsentValidation(t *testing.T) {
	var queue Queue[string]
	validation := Validation[string]{Key: manifestKey, Hash: manifestHash}
	first, _, action := queue.Add(validation, queueStartTime)
	require.Same(t, first, action.Send)

	second, _, action := queue.Add(validation, queueStartTime)
	require.NotSame(t, first, second)
	require.Zero(t, action)
	third, index, _ := queue.Add(validation, queueStartTime)
	require.Same(t, second, third)
	require.Zero(t, index)

	require.Same(t, second, queue.Finish(queueStartTime).Send)
	require.Len(t, second.Validations, 1)
}

func TestRequestsArePipelinedUpToALimit(t *testing.T) {
	var queue Queue[string]
	now := queueStartTime
	for range maximumInFlightCount {
		require.NotNil(t, queue.AddRenewal(now).Send)
		now = now.Add(pipelineInterval)
	}
	for hash := range uint64(MaximumBatchSize) {
		_, _, action := queue.Add(Validation[string]{Hash: hash}, now)
		require.Equal(t, hash == MaximumBatchSize-1, action.Send != nil)
	}
}

func TestHotKeyRequestsDoNotGrowWithReaders(t *testing.T) {
	countRequests := func(readCount int) (requestCount int) {
		var queue Queue[string]
		var flushTime clock.Instant
		cache := newStringCache()
		entry := storeHotEntry(t, cache, queueStartTime)
		perform := func(action Action[string], now clock.Instant) {
			if action.FlushDelay > 0 {
				flushTime = now.Add(action.FlushDelay)
			}
			if action.Send != nil {
				requestCount++
				entry = storeVersion(t, cache, time.Duration(now).String(), now)
				require.Zero(t, queue.Finish(now))
			}
		}
		for read := range readCount {
			now := queueStartTime.Add(time.Second * time.Duration(read) / time.Duration(readCount))
			if dueTime := flushTime; dueTime != 0 && dueTime <= now {
				flushTime = 0
				perform(queue.Flush(dueTime), dueTime)
			}
			_, _, action := queue.Add(Validation[string]{Key: manifestKey, Hash: manifestHash, Cached: entry}, now)
			perform(action, now)
		}
		return requestCount
	}
	expected := int(time.Second / HotKeyInterval)
	require.Equal(t, expected, countRequests(1_000))
	require.Equal(t, expected, countRequests(100_000))
}

func TestColdKeyIsNotDelayedByPacing(t *testing.T) {
	var queue Queue[string]
	hot := Validation[string]{Key: manifestKey, Hash: manifestHash, Cached: storeHotEntry(t, newStringCache(), queueStartTime)}
	queue.Add(hot, queueStartTime)
	queue.Finish(queueStartTime)
	_, _, action := queue.Add(hot, queueStartTime)
	require.Equal(t, Action[string]{FlushDelay: HotKeyInterval}, action)
	_, _, action = queue.Add(Validation[string]{Hash: otherHash}, queueStartTime)
	require.Len(t, action.Send.Validations, 2)
}

func TestQueueingDelayLengthensBatchesAndDistanceDoesNot(t *testing.T) {
	const distance, queueingDelay = 10 * time.Millisecond, 20 * time.Millisecond
	var queue Queue[string]
	now := queueStartTime
	measureInterval := func(roundTrips ...time.Duration) time.Duration {
		for _, roundTrip := range roundTrips {
			queue.RecordRoundTrip(roundTrip)
		}
		start := now
		require.NotNil(t, queue.AddRenewal(now).Send, "an idle queue sends at once")
		for queue.AddRenewal(now).Send == nil {
			now = now.Add(pipelineInterval)
		}
		queue.Finish(now)
		queue.Finish(now)
		return now.Sub(start)
	}
	require.Equal(t, pipelineInterval, measureInterval(distance, distance))
	require.Equal(t, pipelineInterval, measureInterval(time.Second), "after one stall")
	require.InEpsilon(t, queueingDelay, measureInterval(slices.Repeat([]time.Duration{distance + queueingDelay}, 30)...), 0.1)
	require.Equal(t, pipelineInterval, measureInterval(slices.Repeat([]time.Duration{distance}, 30)...))
}

func TestReadWaitsForABatchOnlyIfOtherReadsWouldJoinIt(t *testing.T) {
	const queueingDelay = 10 * time.Millisecond
	isHeld := func(gap time.Duration) bool {
		var queue Queue[string]
		for _, roundTrip := range append([]time.Duration{1}, slices.Repeat([]time.Duration{queueingDelay}, 30)...) {
			queue.RecordRoundTrip(roundTrip)
		}
		now := queueStartTime
		for range 100 {
			now = now.Add(gap)
			queue.Add(Validation[string]{}, now)
			queue.Finish(now)
		}
		queue.Add(Validation[string]{}, now.Add(gap))
		_, _, action := queue.Add(Validation[string]{}, now.Add(gap))
		return action.Send == nil
	}
	require.True(t, isHeld(queueingDelay/4))
	require.False(t, isHeld(queueingDelay))
}

func TestPacedQueueHoldsNoReadUntilItsOwnLimitOfRequests(t *testing.T) {
	var queue Queue[string]
	now := queueStartTime
	countSentRequests := func() (sentCount int) {
		for {
			now = now.Add(2 * pipelineInterval)
			if queue.AddRenewal(now).Send == nil {
				return sentCount
			}
			sentCount++
		}
	}
	for _, roundTrip := range append([]time.Duration{1}, slices.Repeat([]time.Duration{maximumPipelineInterval}, 30)...) {
		queue.RecordRoundTrip(roundTrip)
	}
	require.Equal(t, 1, countSentRequests())
	queue.RecordPacedReply()
	require.Equal(t, maximumPacedInFlightCount-1, countSentRequests())
	queue.RecordRoundTrip(1)
	for range maximumPacedInFlightCount - maximumInFlightCount {
		require.Nil(t, queue.Finish(now).Send)
	}
	require.NotNil(t, queue.Finish(now).Send)
}
