package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneOutlierMarksARecoveredDiskOnlyBeforeItsRequiredSuccesses(t *testing.T) {
	for timelyCount, isExpectedSlow := range map[int]bool{recoverySuccessCount - 1: true, recoverySuccessCount: false} {
		synctest.Test(t, func(t *testing.T) {
			const disk, lagPenalty = 1, 20 * time.Second
			tracker := NewTracker(nil, nil)
			isSlow := func() bool { return time.Now().Before(tracker.getHealth(disk).expiries[Slow]) }
			for range 3 {
				tracker.AddWaitTime(disk, MaxWaitSample, lagPenalty)
			}
			require.True(t, isSlow())
			time.Sleep(lagPenalty)
			for range timelyCount {
				tracker.AddWaitTime(disk, -time.Millisecond/32, lagPenalty)
				tracker.RecordLag(disk, LagNone, lagPenalty)
			}
			require.False(t, isSlow())
			tracker.AddWaitTime(disk, MaxWaitSample, lagPenalty)
			require.Equal(t, isExpectedSlow, isSlow(), "after %d timely responses", timelyCount)
		})
	}
}

func TestDiskThatHasNeverAnsweredIsNotProbed(t *testing.T) {
	require.False(t, NewReadLatencies().StartProbe(1, time.Now()))
}
