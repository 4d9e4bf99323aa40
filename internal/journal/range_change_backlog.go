package journal

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
)

// A replica cannot serve before it has applied the committed splits and merges, which takes seconds on a slow disk.
// Meanwhile it campaigns last and is no successor. If it has become the leader anyway, it resigns.

const (
	// lateTickCount is the number of ticks after which a backlog counts.
	lateTickCount = 3
	// resignationTickCount leaves the followers the time to report a backlog that began with that of the leader.
	resignationTickCount = 2*lateTickCount + 1
)

// rangeChangeBacklog is the committed range changes that the worker has not applied.
type rangeChangeBacklog struct {
	// lastIndex is the entry of the last one, and startTime is when the replica last had none.
	lastIndex uint64
	startTime clock.Instant
}

func changesRange(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 && (entry.Data[0] == splitEntry || entry.Data[0] == mergeEntry)
}

// trackBacklog takes each entry that is queued for the worker.
func (g *group) trackBacklog(entry *raftpb.Entry) {
	if !changesRange(entry) {
		return
	}
	if g.state.AppliedIndex >= g.backlog.lastIndex {
		g.backlog.startTime = g.store.now
	}
	g.backlog.lastIndex = entry.GetIndex()
}

func (g *group) hasBacklogFor(tickCount int) bool {
	return g.state.AppliedIndex < g.backlog.lastIndex && g.store.now.Sub(g.backlog.startTime) >= g.getTiming().getTicks(tickCount) &&
		!failpoint.IsEnabled("lead-with-range-change-backlog")
}

// isStalled reports whether the replica could not serve soon after an election.
func (g *group) isStalled() bool { return g.store.isDiskStalled || g.hasBacklogFor(lateTickCount) }

// hasInheritedBacklog leaves the leader's own range changes to isRangeChangeSlow.
func (g *group) hasInheritedBacklog() bool {
	return g.backlog.lastIndex < g.leadership.firstIndex && g.hasBacklogFor(resignationTickCount)
}
