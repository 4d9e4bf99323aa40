package journal

import (
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// Status describes one replica at one moment.
type Status struct {
	// Shard is the applied descriptor. It must not be modified.
	Shard *topology.Shard
	Term  uint64
	// Leader is the store believed to lead, or 0.
	Leader   topology.StoreID
	IsLeader bool
	// IsServing is true on a leader that has satisfied I4 and is in contact with a majority. On the root shard, it holds a valid lease.
	IsServing bool
	// IsRecovering is true until the replica has finished its restart recovery (I3).
	IsRecovering bool
	// IsChangingVoters is true during the joint configuration of a voter replacement.
	IsChangingVoters bool
	AppliedIndex     uint64
	// LastTerm and LastIndex identify the last log entry.
	LastTerm, LastIndex uint64
	// SizeBytes estimates the size of the shard's tables. It is a few seconds old, or up to a minute if the shard is quiescent.
	SizeBytes uint64
	// Followers lists the other voters and the learners. It is set only on the leader, and must not be modified.
	Followers []FollowerStatus
}

// FollowerStatus is the leader's knowledge of one other replica.
type FollowerStatus struct {
	Store     topology.StoreID
	IsLearner bool
	// IsLive is true if the replica has acknowledged a heartbeat within the election timeout, or the last keepalive.
	IsLive bool
	// IsCaughtUp is true if the replica is live and holds the entries committed a moment ago.
	IsCaughtUp bool
	// IsSlow is true if the replica's store is much slower than those of the other followers, or cannot
	// reach a zone that they reach, or if the replica is stalled.
	IsSlow     bool
	MatchIndex uint64
}

// Status returns the state of the replica's Raft group. It takes the store's mutex, so request paths
// use Shard and LeaderTerm instead.
func (r *Replica) Status() Status {
	g := r.group
	status := Status{Shard: r.Shard(), SizeBytes: r.sizeBytes.Load()}
	g.store.update(func() {
		last := g.log.getLast()
		status.Term, status.Leader = g.log.term, g.leader
		status.AppliedIndex, status.LastTerm, status.LastIndex = g.state.AppliedIndex, last.term, last.index
		status.IsRecovering, status.IsChangingVoters = !g.recovery.isComplete, g.state.isJoint()
		if g.leadership != nil && g.replica == r {
			status.IsLeader, status.IsServing = true, g.isServing()
			status.Followers = g.listReportedFollowers()
		}
	})
	return status
}

func (g *group) isServing() bool {
	current := g.replica.lease.Load()
	return current.isReadable && (g.store.now < current.expiry || g.hasKeepaliveMajority())
}

// listReportedFollowers reuses its result between two keepalives.
func (g *group) listReportedFollowers() []FollowerStatus {
	q := &g.leadership.quiescence
	if !q.isQuiescent || q.followers == nil {
		q.followers = g.listFollowers()
	}
	return q.followers
}

func (g *group) listFollowers() []FollowerStatus {
	var followers []FollowerStatus
	progresses := g.getProgress()
	for _, store := range slices.Sorted(maps.Keys(progresses)) {
		progress, f := progresses[store], g.leadership.getFollower(store)
		followers = append(followers, FollowerStatus{
			Store: store, IsLearner: progress.IsLearner, IsLive: g.isLive(f), MatchIndex: progress.Match,
			IsSlow: f.isStalled || g.isSlow(f.latencies) || g.isPartitioned(f.latencies, maxSuccessorSilence),
			IsCaughtUp: g.isLive(f) && !f.hasLostEntries &&
				progress.Match >= max(g.leadership.earlierCommit, g.leadership.firstIndex),
		})
	}
	return followers
}
