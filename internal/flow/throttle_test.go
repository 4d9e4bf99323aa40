package flow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
)

// runLink offers unlimited background traffic for duration, and returns its rate in the second half.
// getLatency gives the foreground latency at a background rate, or 0 for no foreground load.
func runLink(throttle *Throttle, duration time.Duration, getLatency func(rate float64) time.Duration) (meanRate float64) {
	const tick = 10 * time.Millisecond
	var nextAt time.Time
	for elapsed := time.Duration(0); elapsed < duration; elapsed += tick {
		movedBytes := 0
		for nextAt.Before(time.Now().Add(tick)) {
			size := throttle.GetTransferSize()
			nextAt = time.Now().Add(throttle.reserve(DirectionOut, size))
			movedBytes += size
		}
		if latency := getLatency(float64(movedBytes) / tick.Seconds()); latency > 0 {
			throttle.Observe(SignalFetch, latency)
		}
		if elapsed >= duration/2 {
			meanRate += float64(movedBytes) / (duration / 2).Seconds()
		}
		time.Sleep(tick)
	}
	return meanRate
}

func TestThrottleFollowsForegroundLatency(t *testing.T) {
	const idleRate = 100 << 20
	queueAbove := func(limit float64) func(float64) time.Duration {
		return func(rate float64) time.Duration {
			if rate > limit {
				return 20 * time.Millisecond
			}
			return 5 * time.Millisecond
		}
	}
	synctest.Test(t, func(t *testing.T) {
		throttle := NewThrottle(clock.NewSimulated(), nil)
		require.Greater(t, runLink(throttle, 10*time.Second, func(float64) time.Duration { return 0 }), float64(10*idleRate), "without foreground load")

		actual := runLink(throttle, time.Minute, queueAbove(idleRate))
		require.InDelta(t, 0.8*idleRate, actual, 0.2*idleRate, "with idle capacity")

		actual = runLink(throttle, time.Minute, queueAbove(0))
		require.InDelta(t, minBackgroundRate, actual, 0.2*minBackgroundRate, "without idle capacity")
	})
}

func TestReclamationKeepsPaceWithClientWrites(t *testing.T) {
	const writeRate = 20 << 20
	synctest.Test(t, func(t *testing.T) {
		throttle := NewThrottle(clock.NewSimulated(), nil)
		previousTime := time.Now()
		writeToSaturatedDisk := func(backgroundRate float64) time.Duration {
			throttle.AddClientBytes(int(writeRate * time.Since(previousTime).Seconds()))
			previousTime = time.Now()
			if backgroundRate > 0 {
				return 20 * time.Millisecond
			}
			return 5 * time.Millisecond
		}

		throttle.BeginReclamation()
		require.InEpsilon(t, reclaimRateFactor*writeRate, runLink(throttle, time.Minute, writeToSaturatedDisk), 0.1, "during a reclamation")
		throttle.EndReclamation()
		throttle.BeginEncoding()
		require.InEpsilon(t, encodeRateFactor*writeRate, runLink(throttle, time.Minute, writeToSaturatedDisk), 0.1, "during an encoding")
		throttle.EndEncoding()
		require.InEpsilon(t, minBackgroundRate, runLink(throttle, time.Minute, writeToSaturatedDisk), 0.2, "after it")
	})
}
