package witness

import (
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
)

// unknownLoss exceeds every lease duration and maxSampleAge, so adding it to a Clock ends all leases.
const unknownLoss = time.Minute

// convertDuration returns the least time that passes on a running clock while duration passes on another.
func convertDuration(duration time.Duration) time.Duration {
	return clock.SubtractDriftMargin(clock.SubtractDriftMargin(duration))
}

// estimate is a lower bound of a witness's clock: it read at least remoteTime when the local clock read localTime.
type estimate struct {
	bootID                uint64
	localTime, remoteTime clock.Instant
	// checkTime is the local time at which the last answered probe was sent. A later stop of the witness
	// invalidates the bound unnoticed, and would then hide an equal stop of the local clock.
	checkTime clock.Instant
}

func (e *estimate) getRemoteTime(localTime clock.Instant) clock.Instant {
	return e.remoteTime.Add(convertDuration(localTime.Sub(e.localTime)))
}

// update takes the answer to a probe that was sent after the previous update. It returns how far the
// witness is ahead of the estimate, which includes any time that the local clock has lost.
func (e *estimate) update(reading *Reading, sendTime, now clock.Instant) (loss time.Duration) {
	remoteTime := clock.Instant(reading.Time)
	isOutdated := sendTime.Sub(e.checkTime) > maxSampleAge && !failpoint.IsEnabled("trust-outdated-estimate")
	if loss = remoteTime.Sub(e.getRemoteTime(now)); isOutdated || reading.BootId != e.bootID || remoteTime < e.getRemoteTime(sendTime) {
		// The witness is new, or its own clock may have stopped, so it says nothing about the past.
		if loss = unknownLoss; failpoint.IsEnabled("trust-new-witness") {
			loss = 0
		}
	}
	if loss >= 0 {
		*e = estimate{bootID: reading.BootId, localTime: now, remoteTime: remoteTime}
	}
	e.checkTime = sendTime
	return max(0, loss)
}
