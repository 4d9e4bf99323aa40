package reader

import (
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// journal/decisions/busy-disks.md has the measurements behind these values.
const (
	// A read is hedged after hedgeFactor times the mean latency of reads of its class, plus a margin.
	hedgeFactor       = 4
	smallHedgeMargin  = 4 * time.Millisecond
	bulkHedgeMargin   = 50 * time.Millisecond
	maxHedgeDelay     = 500 * time.Millisecond
	maxBulkHedgeDelay = 1500 * time.Millisecond
	// The first hedge of a small read waits at most earlyHedgeMargin beyond the 90th percentile; see journal/decisions/slow-nodes.md.
	earlyHedgeMargin = time.Millisecond

	// The queue timeout of an attempt that is no hedge is the age of its read divided by this, so older reads are served first.
	soleQueueDivisor = 2
	// maxBusyTime is the age from which a read does not return to a busy disk.
	maxBusyTime = 30 * time.Second
)

func getHedgeDelay(meanLatency time.Duration, isLarge bool) time.Duration {
	if isLarge {
		return min(hedgeFactor*meanLatency+bulkHedgeMargin, maxBulkHedgeDelay)
	}
	return min(hedgeFactor*meanLatency+smallHedgeMargin, maxHedgeDelay)
}

// readAttempts decides which replica one read is sent to, and when. A disk that is busy says so after the attempt's queue
// timeout, without having used the device, and the read moves on. Only a disk that stays silent causes a hedge. So an overload
// does not multiply the reads. It does no I/O, and is not safe for concurrent use.
type readAttempts struct {
	// candidates has the disks that have not been asked, and then those that were busy.
	candidates   []topology.DiskID
	runningCount int
	isLarge      bool
	hedgeDelay   time.Duration
	// tailLatency is the 90th percentile of small reads, or 0 if that is unknown.
	tailLatency time.Duration
	startedAt   time.Time
	// sentAt is the start of the latest attempt.
	sentAt time.Time
	// isBackingOff is set when a disk was busy while another attempt runs.
	isBackingOff bool
}

func (a *readAttempts) isExhausted() bool { return len(a.candidates) == 0 && a.runningCount == 0 }

// startNext returns disk 0 if nothing is to be sent now. Its next call is due at a response, or after hedgeDelay. Durations of 0 mean none.
func (a *readAttempts) startNext(now time.Time) (disk topology.DiskID, queueTimeout, hedgeDelay time.Duration) {
	if a.isBackingOff {
		a.isBackingOff = false
		return 0, 0, max(a.hedgeDelay, now.Sub(a.startedAt)/2)
	} else if len(a.candidates) == 0 {
		return 0, 0, 0
	}
	disk, a.candidates, a.sentAt = a.candidates[0], a.candidates[1:], now
	switch age := now.Sub(a.startedAt); {
	case a.runningCount > 0:
		queueTimeout = max(age/extent.HedgeQueueDivisor, extent.MinQueueTimeout)
	case a.isLarge:
		queueTimeout = max(age/soleQueueDivisor, a.hedgeDelay/2)
	}
	a.runningCount++
	hedgeDelay = max(a.hedgeDelay<<(a.runningCount-1), now.Sub(a.startedAt)/2)
	if a.isLarge {
		hedgeDelay += queueTimeout
	} else if now.Equal(a.startedAt) && a.runningCount == 1 && a.tailLatency > 0 {
		hedgeDelay = min(hedgeDelay, a.tailLatency+earlyHedgeMargin)
	}
	return disk, queueTimeout, hedgeDelay
}

func (a *readAttempts) finishAttempt(disk topology.DiskID, isBusy bool) {
	if a.runningCount--; isBusy && a.sentAt.Sub(a.startedAt) < maxBusyTime {
		a.candidates = append(slices.Clip(a.candidates), disk)
	}
	a.isBackingOff = isBusy && a.runningCount > 0
}
