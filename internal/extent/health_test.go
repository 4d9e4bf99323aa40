package extent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneOutlierMarksARecoveredDiskOnlyDuringItsProbation(t *testing.T) {
	for timelyCount, isExpectedSlow := range map[int]bool{probationCount - 1: true, probationCount: false} {
		synctest.Test(t, func(t *testing.T) {
			const disk = 1
			tracker := newHealthTracker(nil)
			isSlow := func() bool { return time.Now().Before(tracker.getHealth(disk).expiries[conditionSlow]) }
			for range 3 {
				tracker.addWaitTime(disk, maxWaitSample, lagPenalty)
			}
			require.True(t, isSlow())
			time.Sleep(lagPenalty)
			for range timelyCount {
				tracker.addWaitTime(disk, -time.Millisecond/toleratedWaitDivisor, lagPenalty)
				tracker.recordPace(disk, lagNone, lagPenalty)
			}
			require.False(t, isSlow())
			tracker.addWaitTime(disk, maxWaitSample, lagPenalty)
			require.Equal(t, isExpectedSlow, isSlow(), "after %d timely responses", timelyCount)
		})
	}
}
