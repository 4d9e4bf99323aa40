package journal

import (
	"cmp"

	"github.com/tyto-store/tyto/internal/clock"
)

// rangeChangeTimes compares a leader's disk with those of a majority, by the entry of a split or a merge. Applying that
// takes many disk operations in series, and a store that only serves reads has no sync latency for checkSlowness.
type rangeChangeTimes struct {
	index uint64
	// syncTime is that of the leader's own log. It and commitTime are 0 until then.
	appendTime, syncTime, commitTime clock.Instant
}

// trackRangeChange starts to time the last entry of the leader's log.
func (g *group) trackRangeChange() {
	times := &rangeChangeTimes{index: g.log.getLast().index, appendTime: g.store.now}
	g.leadership.rangeChange = times
	g.store.logQueue.runAfterSync(func() { times.syncTime = g.store.now })
}

func (g *group) recordRangeChangeCommit() {
	if times := g.leadership.rangeChange; times != nil && times.commitTime == 0 && g.log.commit >= times.index {
		times.commitTime = g.store.now
	}
}

// isRangeChangeSlow reports whether the leader has been applying a range change for StallTimeout, and needed over
// slowFactor times as long as a majority, plus HeartbeatInterval, to sync its entry.
func (g *group) isRangeChangeSlow() bool {
	times, now, timing := g.leadership.rangeChange, g.store.now, g.getTiming()
	if times == nil || times.commitTime == 0 || g.state.AppliedIndex >= times.index || now.Sub(times.commitTime) < timing.StallTimeout {
		return false
	}
	syncLatency, commitLatency := cmp.Or(times.syncTime, now).Sub(times.appendTime), times.commitTime.Sub(times.appendTime)
	return syncLatency > slowFactor*commitLatency+timing.HeartbeatInterval
}
