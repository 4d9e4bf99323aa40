package flow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
)

func TestEncodingIsPacedOnlyWhileClientsAreServedAndKeepsUpWithThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const threadCount, stepCount, stepBytes = 4, 1000, 64 << 10
		throttle := NewThrottle(clock.NewSimulated(), nil)
		pacer := NewEncodingPacer(throttle, threadCount)
		measureRate := func(writeRate float64, hasClients bool) float64 {
			startTime := time.Now()
			for range stepCount {
				if throttle.writeRate = writeRate; hasClients {
					throttle.foregroundAt = time.Now()
				}
				require.NoError(t, pacer.Wait(t.Context(), stepBytes))
			}
			return stepCount * stepBytes / time.Since(startTime).Seconds()
		}
		require.Greater(t, measureRate(0, false), 1e12)
		require.InEpsilon(t, threadCount*encodedBytesPerThread, measureRate(0, true), 0.02)
		const clientRate = 60e6
		require.Greater(t, measureRate(5*clientRate, true), 2*clientRate)
	})
}
