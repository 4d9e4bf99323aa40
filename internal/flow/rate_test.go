package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateMeterFollowsASteadyRateAndDecays(t *testing.T) {
	var meter RateMeter
	now := time.Unix(1, 0)
	for range 1000 {
		now = now.Add(4 * time.Millisecond)
		meter.AddEvents(2, now)
	}
	require.InEpsilon(t, 500, meter.AddEvents(0, now), 0.01)
	require.InEpsilon(t, 500, meter.AddEvents(0, now.Add(-time.Second)), 0.01, "an earlier time changes nothing")
	require.Less(t, meter.AddEvents(0, now.Add(10*rateTimeConstant)), 1.0)
}
