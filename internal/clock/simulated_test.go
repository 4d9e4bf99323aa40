package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaseEndsBeforeWaitAtWorstDrift(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holder, waiter := NewSimulated(), NewSimulated()
		holder.SetDrift(-MaxDrift)
		waiter.SetDrift(MaxDrift)
		expiry, waitEnd := holder.Now().Add(SubtractDriftMargin(time.Second)), waiter.Now().Add(AddDriftMargin(time.Second))
		for waiter.Now() <= waitEnd {
			time.Sleep(time.Millisecond)
		}
		require.GreaterOrEqual(t, holder.Now(), expiry)
	})
}

func TestWallStepLeavesMonotonicClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simulated := NewSimulated()
		expected, wall := simulated.Now(), simulated.Wall()
		simulated.StepWall(-time.Hour)
		require.Equal(t, expected, simulated.Now())
		require.Equal(t, -time.Hour, simulated.Wall().Sub(wall))
	})
}
