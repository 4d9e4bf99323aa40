package s3

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallsAddUpToAnOverloadOnlyIfTheirBacklogStays(t *testing.T) {
	const burstLoad, stallCount, stallInterval = 1000, 8, 2 * time.Second
	isEnforcedAfterStalls := func(remainingLoad int64) bool {
		window, now := loadWindow{headroom: 64, minSlowTime: 6 * time.Second}, time.Unix(1000, 0)
		for range stallCount {
			now = now.Add(stallInterval)
			for load := int64(burstLoad); load > remainingLoad; load-- {
				window.load.Store(load)
				window.addSample(latencySample{startedAt: now.Add(-time.Second), endedAt: now, latencyRatio: 2, cost: 1, startLoad: burstLoad})
			}
			if window.isEnforced(now) {
				return true
			}
		}
		return false
	}
	require.False(t, isEnforcedAfterStalls(0))
	require.True(t, isEnforcedAfterStalls(burstLoad/2))
}
