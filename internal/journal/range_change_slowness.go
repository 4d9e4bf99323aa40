package journal

import (
	"cmp"

	"github.com/tyto-store/tyto/internal/clock"
)

// rangeChangeTimes compares a leader's disk with those of a majority, by the entry of a split or a merge. Applying that
// takes many disk operations in series, and a store that only serves reads has no sync latency for checkSlowness.
type rangeChangeTimes struct {
	change entryTimes
	// latest is change, or the last empty entry that was proposed to repeat the comparison.
	latest *entryTimes
}

type entryTimes struct {
	index uint64
	// syncTime is that of the leader's own log. It and commitTime are 0 until then.
	appendTime, syncTime, commitTime clock.Instant
}

// trackRangeChange must follow the proposal of a range change.
func (g *group) trackRangeChange() {
	g.leadership.rangeChange = &rangeChangeTimes{}
	g.trackLastEntry(&g.leadership.rangeChange.change)
}

// trackLastEntry starts to time the last entry of the leader's log.
func (g *group) trackLastEntry(times *entryTimes) {
	times.index, times.appendTime = g.log.getLast().index, g.store.now
	g.leadership.rangeChange.latest = times
	g.store.logQueue.runAfterSync(func() { times.syncTime = g.store.now })
}

func (g *group) recordRangeChangeCommit() {
	if times := g.leadership.rangeChange; times != nil && times.latest.commitTime == 0 && g.log.commit >= times.latest.index {
		times.latest.commitTime = g.store.now
	}
}

// probeDiskDuringRangeChange times an empty entry after each StallTimeout in which a range change is not applied,
// because the disk may have turned slow since the sync of the latest entry.
func (g *group) probeDiskDuringRangeChange() {
	if !g.isRangeChangeOverdue() {
		return
	}
	if latest := g.leadership.rangeChange.latest; latest.syncTime != 0 && g.store.now.Sub(latest.commitTime) >= g.getTiming().StallTimeout {
		g.proposeEntries([]byte(nil))
		g.trackLastEntry(&entryTimes{})
	}
}

// isRangeChangeOverdue reports whether the leader has been applying a range change for StallTimeout, and has committed the latest entry.
func (g *group) isRangeChangeOverdue() bool {
	times := g.leadership.rangeChange
	return times != nil && times.latest.commitTime != 0 && g.state.AppliedIndex < times.change.index &&
		g.store.now.Sub(times.change.commitTime) >= g.getTiming().StallTimeout
}

// isRangeChangeSlow reports whether a range change is overdue, and the leader needed over slowFactor times as long
// as a majority, plus HeartbeatInterval, to sync the latest entry.
func (g *group) isRangeChangeSlow() bool {
	if !g.isRangeChangeOverdue() {
		return false
	}
	times := g.leadership.rangeChange
	latest := times.latest
	limit := slowFactor*latest.commitTime.Sub(latest.appendTime) + g.getTiming().HeartbeatInterval
	if latest != &times.change {
		limit *= 2 // Of many probes, some wait for an earlier group commit only on the leader.
	}
	return cmp.Or(latest.syncTime, g.store.now).Sub(latest.appendTime) > limit
}
