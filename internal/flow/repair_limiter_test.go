package flow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
)

// runLimiter offers unlimited traffic to a new limiter for a minute, and returns its rate in the second half. Every 2 ms,
// getLatency gives a foreground latency after the bytes that have just moved.
func runLimiter(isRepair bool, getLatency func(movedBytes int) time.Duration) (meanRate float64) {
	const duration, tick = time.Minute, 2 * time.Millisecond
	throttle := NewThrottle(clock.NewSimulated(), nil)
	reserve := throttle.reserve
	if isRepair {
		reserve = throttle.repair.reserve
	}
	nextAt, nextSize := time.Now(), 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += tick {
		movedBytes := 0
		for !nextAt.After(time.Now()) {
			movedBytes += nextSize
			nextSize = throttle.GetLimiter(isRepair).GetTransferSize()
			nextAt = time.Now().Add(reserve(DirectionIn, nextSize))
		}
		latency := getLatency(movedBytes)
		signal := LatencySignal(elapsed/tick) % signalCount
		time.AfterFunc(latency, func() { throttle.Observe(signal, latency) })
		if elapsed >= duration/2 {
			meanRate += float64(movedBytes) / (duration / 2).Seconds()
		}
		time.Sleep(tick)
	}
	return meanRate
}

func TestRepairKeepsItsRateWhileStallsHoldOtherWorkAtTheFloor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The node stalls for 100 ms twice a second, whatever repair does. The probes happen to miss the stalls.
		getLatency := func(int) time.Duration {
			const period, stall = 500 * time.Millisecond, 100 * time.Millisecond
			if remaining := period - time.Duration(time.Now().UnixNano())%period; remaining < stall {
				return 10*time.Millisecond + remaining
			}
			return 10 * time.Millisecond
		}
		require.Less(t, runLimiter(false, getLatency), requiredRepairRate/5, "other background work")
		require.InEpsilon(t, 0.9*guaranteedRepairRate, runLimiter(true, getLatency), 0.05, "repair")
	})
}

func TestRepairYieldsToASlowerLink(t *testing.T) {
	t.Parallel()
	for _, linkRate := range []float64{12e6, 24e6} {
		synctest.Test(t, func(t *testing.T) {
			var queueEnd time.Time
			var maxDelay time.Duration
			startedAt := time.Now()
			actual := runLimiter(true, func(movedBytes int) time.Duration {
				delay := max(time.Until(queueEnd), 0)
				delay += time.Duration(float64(movedBytes) / linkRate * float64(time.Second))
				if queueEnd = time.Now().Add(delay); time.Since(startedAt) > 10*time.Second {
					maxDelay = max(maxDelay, delay)
				}
				return 3*time.Millisecond + delay
			})
			require.Greater(t, actual, 0.5*linkRate)
			require.Less(t, maxDelay, 60*time.Millisecond, "on a link of %v bytes/s", linkRate)
		})
	}
}
