package loss

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSamplerSearchesOnlyForAReportedLossAndThenRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const searchDuration = time.Minute
		var startCount, runningCount atomic.Int32
		sampler := NewSampler(func(ctx context.Context, scope Scope, visit func(Object)) error {
			startCount.Add(1)
			runningCount.Add(1)
			defer runningCount.Add(-1)
			for range MaxSampleSize + 1 {
				visit(Object{})
			}
			select {
			case <-time.After(searchDuration):
			case <-ctx.Done():
			}
			if scope.UnrecoverableExtentCount > 1 {
				return errors.New("no leader")
			}
			return nil
		})
		go sampler.Run(t.Context())
		pollFor := func(duration time.Duration, extentCount uint64) (last *Sample) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(time.Second) {
				last = sampler.GetSample(t.Context(), Scope{UnrecoverableExtentCount: extentCount})
			}
			return last
		}

		require.Nil(t, pollFor(time.Hour, 0))
		require.Zero(t, startCount.Load())
		expected := &Sample{Objects: make([]Object, MaxSampleSize), Count: MaxSampleSize + 1}
		require.Equal(t, expected, pollFor(time.Second, 1), "the first call waits for the objects")
		require.Equal(t, expected, pollFor(searchDuration/2, 1))
		expected.IsComplete = true
		require.Equal(t, expected, pollFor(idleFactor*searchDuration, 1))
		time.Sleep(time.Hour)
		require.EqualValues(t, 1, startCount.Load())

		require.False(t, pollFor(searchDuration/2, 2).IsComplete, "the sample is of an earlier loss")
		require.Equal(t, "no leader", pollFor(searchDuration, 2).Error)
		pollFor(searchDuration/2, 1)
		require.EqualValues(t, 1, runningCount.Load())
		require.Nil(t, pollFor(time.Second, 0))
		require.Zero(t, runningCount.Load())
	})
}
