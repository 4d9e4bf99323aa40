package journal

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

// A commit needs four of the eight followers. So a busy leader sends each entry at once only to immediateFollowerCount of
// them. The others get the entries of a whole tick in one append, or at once if a commit is late. To Raft that is
// a delay of the network, so safety does not depend on it (journal/decisions/small-writes.md).

const (
	// immediateFollowerCount leaves one spare, so that one slow follower delays no commit.
	immediateFollowerCount = 5
	// minBusyEntries is the number of commits in one tick from which a leader defers appends. If commits queue, one suffices.
	minBusyEntries = 4
	// A commit is late after 5/4 of the mean commit latency, plus lateCommitMargin.
	lateCommitMargin = time.Millisecond
	// These bound a deferred append, far below the library's limits on what is in flight.
	maxDeferredEntries = maxInflightCount / 4
	maxDeferredBytes   = 256 << 10
)

// appendDeferral is the part of leadership that concerns deferred appends.
type appendDeferral struct {
	// isActive is true if some follower isDeferring.
	isActive                            bool
	meanCommitLatency, minCommitLatency time.Duration
	// hedgedIndex is the last entry that has been sent to every follower because a commit was late.
	hedgedIndex uint64
	// roundDeadline is not 0 while the round of the last tick waits to share the envelopes of the next entry.
	roundDeadline clock.Instant
}

// deferringFollower is the part of follower that concerns deferred appends.
type deferringFollower struct {
	isDeferring bool
	// deferredAppend is the merged appends that have not been sent, or nil.
	deferredAppend *Message
	deferredBytes  int
	// One append at a time is timed. It ends with timedIndex, which is otherwise 0, and was sent at timedSince.
	timedIndex        uint64
	timedSince        clock.Instant
	meanAppendLatency time.Duration
}

func (f *deferringFollower) recordSentMessage(message *Message, now clock.Instant) {
	if f.timedIndex == 0 && len(message.Entries) > 0 {
		f.timedIndex, f.timedSince = message.Index+uint64(len(message.Entries)), now
	}
}

func (f *deferringFollower) recordAcknowledgment(index uint64, now clock.Instant) {
	if f.timedIndex == 0 || index < f.timedIndex {
		return
	}
	latency := now.Sub(f.timedSince)
	f.timedIndex, f.meanAppendLatency = 0, cmp.Or(f.meanAppendLatency, latency)
	flow.UpdateMean(&f.meanAppendLatency, latency, 8)
}

// estimateAppendLatency is at least the age of the timed append.
func (f *deferringFollower) estimateAppendLatency(now clock.Instant) time.Duration {
	if f.timedIndex == 0 {
		return f.meanAppendLatency
	}
	return max(f.meanAppendLatency, now.Sub(f.timedSince))
}

// tickAppendDeferral follows the update of recentCommit.
func (g *group) tickAppendDeferral() {
	l := g.leadership
	minEntryCount := uint64(minBusyEntries)
	if g.getMaxBatchDelay() > g.getTiming().MaxBatchDelay {
		minEntryCount = 1
	}
	isBusy := l.recentCommit >= l.earlierCommit+minEntryCount && l.earlierCommit >= l.firstIndex
	if isBusy || l.deferral.isActive {
		g.selectDeferringFollowers(isBusy)
	}
	// A lease or a waiting read needs its round at once.
	if l.deferral.isActive && !g.grantsLeases() && !l.isRoundRequested && l.deferral.roundDeadline == 0 && g.isHeartbeatDue() {
		l.deferral.roundDeadline = g.store.now.Add(maxCongestionDelay)
		g.advanceAt(l.deferral.roundDeadline)
	} else {
		g.sendDeferredAppends()
	}
}

// sendDeferredRound sends the deferred appends and the heartbeats that tickAppendDeferral has postponed, if any.
func (g *group) sendDeferredRound() {
	if deferral := &g.leadership.deferral; deferral.roundDeadline != 0 {
		deferral.roundDeadline = 0
		g.sendDeferredAppends()
		g.sendRound()
	}
}

func (g *group) advanceDeferredRound() {
	if deadline := g.leadership.deferral.roundDeadline; g.store.now < deadline {
		g.advanceAt(deadline)
	} else {
		g.sendDeferredRound()
	}
}

// deferHeartbeatResponse reports whether it has taken response, which then shares an envelope with the acknowledgment of the
// entries that came with heartbeat. The next tick sends it at the latest, so that a follower with a stalled disk stays live.
func (g *group) deferHeartbeatResponse(to topology.StoreID, heartbeat, response *Message) bool {
	queue := &g.store.logQueue
	if !heartbeat.IsLeaseless || len(queue.records) == 0 || queue.records[len(queue.records)-1].ShardId != g.id ||
		g.isStalled() || g.sendHeartbeatResponse != nil {
		return false
	}
	g.sendHeartbeatResponse = func() { g.store.send(to, response) }
	queue.runAfterSync(g.sendDeferredHeartbeatResponse)
	return true
}

func (g *group) sendDeferredHeartbeatResponse() {
	if send := g.sendHeartbeatResponse; send != nil {
		g.sendHeartbeatResponse = nil
		send()
	}
}

// selectDeferringFollowers prefers those that acknowledge most slowly, and among similar ones those that would campaign last.
func (g *group) selectDeferringFollowers(isBusy bool) {
	l := g.leadership
	var candidates []topology.StoreID
	latencies := make(map[topology.StoreID]time.Duration, len(l.followers))
	for store, progress := range g.getProgress() {
		f := l.getFollower(store)
		if f.isDeferring = false; isBusy && !g.state.isJoint() && !progress.IsLearner && progress.State == tracker.StateReplicate && g.isLive(f) && !f.isStalled {
			candidates, latencies[store] = append(candidates, store), f.estimateAppendLatency(g.store.now)
		}
	}
	l.deferral.isActive = len(candidates) > immediateFollowerCount
	if !l.deferral.isActive {
		return
	}
	similarLatency := slices.Sorted(maps.Values(latencies))[quorumPeerCount-1] * 9 / 8
	slices.SortFunc(candidates, func(first, second topology.StoreID) int {
		return cmp.Or(cmp.Compare(max(latencies[first], similarLatency), max(latencies[second], similarLatency)),
			cmp.Compare(g.getRank(first), g.getRank(second)))
	})
	for _, store := range candidates[immediateFollowerCount:] {
		l.getFollower(store).isDeferring = true
	}
}

// deferAppend reports whether it has taken message. Otherwise it has sent what was deferred for the store before.
func (g *group) deferAppend(to topology.StoreID, message, cause *Message) bool {
	l := g.leadership
	if l == nil || !l.deferral.isActive {
		return false
	}
	f := l.getFollower(to)
	// Every write waits for the holders of read leases (I16), and a handover for its successor.
	isUrgent := !f.isDeferring || !message.isRaft(raftpb.MsgApp) || cause.GetReject() || l.suspension != nil || g.store.now < f.leaseEnd ||
		slices.ContainsFunc(message.Entries, func(entry *Entry) bool { return !holdsCommands(entry.convertToRaft()) })
	if earlier := f.deferredAppend; isUrgent || earlier != nil && earlier.Index+uint64(len(earlier.Entries)) != message.Index {
		g.sendDeferredAppend(to, f)
		return false
	} else if earlier == nil {
		f.deferredAppend = message
	} else {
		earlier.Entries, earlier.Commit = append(earlier.Entries, message.Entries...), message.Commit
	}
	for _, entry := range message.Entries {
		f.deferredBytes += len(entry.Data)
	}
	if len(f.deferredAppend.Entries) >= maxDeferredEntries || f.deferredBytes >= maxDeferredBytes {
		g.sendDeferredAppend(to, f)
	}
	if lateAt, found := g.findLateTime(); found {
		g.advanceAt(max(lateAt, g.store.now))
	}
	return true
}

func (g *group) sendDeferredAppend(to topology.StoreID, f *follower) {
	if f.deferredAppend != nil {
		f.recordSentMessage(f.deferredAppend, g.store.now)
		g.store.send(to, f.deferredAppend)
		f.deferredAppend, f.deferredBytes = nil, 0
	}
}

func (g *group) sendDeferredAppends() {
	for _, voter := range g.state.Shard.Voters {
		if f := g.leadership.followers[voter]; f != nil {
			g.sendDeferredAppend(voter, f)
		}
	}
}

func (d *appendDeferral) recordCommitLatency(latency time.Duration) {
	if d.meanCommitLatency == 0 {
		d.meanCommitLatency, d.minCommitLatency = latency, latency
	}
	d.minCommitLatency = min(d.minCommitLatency, latency)
	flow.UpdateMean(&d.meanCommitLatency, min(latency, 2*d.getLateDelay()), 16)
}

func (d *appendDeferral) getLateDelay() time.Duration {
	return d.meanCommitLatency*5/4 + lateCommitMargin
}

// findLateTime returns when the oldest uncommitted entry that has not been hedged is late.
func (g *group) findLateTime() (lateAt clock.Instant, found bool) {
	deferral := &g.leadership.deferral
	for _, appended := range g.listUncommitted() {
		if deferral.isActive && appended.index > deferral.hedgedIndex {
			return appended.time.Add(deferral.getLateDelay()), true
		}
	}
	return 0, false
}

// hedgeLateCommit sends the deferred appends if a commit is late, and replaces the followers that it waits for.
func (g *group) hedgeLateCommit() {
	l := g.leadership
	lateAt, found := g.findLateTime()
	if !found {
		return
	} else if g.store.now < lateAt {
		g.advanceAt(lateAt)
		return
	}
	l.deferral.hedgedIndex = g.log.getLast().index
	g.store.metrics.lateCommits.Inc()
	g.sendDeferredAppends()
	g.selectDeferringFollowers(true)
}
