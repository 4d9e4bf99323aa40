package journal

import (
	"slices"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// The leader of an unused shard becomes quiescent: it sends no heartbeat, and its replicas tick only once in each
// keepalive interval. The keepalives of keepalive.go maintain its followers' deadlines instead. They confirm no round,
// grant no lease and commit nothing, so quiescence affects only liveness. See journal/decisions/quiescence.md.

const (
	// defaultMaxActiveReplicas is the default of Config.MaxActiveReplicas. Their heartbeats cost about 1% of a core.
	defaultMaxActiveReplicas = 16
	// A leader stays active for usedTickCount ticks after a tick with minAccessCount key accesses, so that it
	// notices its own slowness and its followers notice its failure early. With leases, one access counts.
	usedTickCount  = 10
	minAccessCount = 4
	// resumedTickCount is how long a leader that has resumed its heartbeats waits for the response of a silent follower.
	resumedTickCount = 3
	// activationTickCount is how long a quiescent follower waits for the leader's answer to a doubt. The request that
	// has caused it may have waited for a gateway's probe, and before that for a disk on a failed node.
	activationTickCount = 3
)

// quiescence is the part of leadership that decides whether to send heartbeats.
type quiescence struct {
	isQuiescent bool
	// lastIndex, sentRound and accessCount are as of the last tick.
	lastIndex, accessCount uint64
	sentRound              clock.Instant
	// settledSince is the first of the consecutive ticks in which every live follower had the whole log, or 0.
	settledSince clock.Instant
	// The leader became active at activeSince, and stays so at least until activeUntil.
	activeSince, activeUntil clock.Instant
	// needsHeartbeats is true once a keepalive has found a follower that is not current.
	needsHeartbeats bool
	// majorityTime is when a majority last accepted a keepalive, or 0 if the leader has never been quiescent.
	majorityTime clock.Instant
	// followers is the last result of listReportedFollowers, or nil if that is outdated.
	followers []FollowerStatus
}

func (s *Store) allowsQuiescence() bool {
	return len(s.groups) > s.config.MaxActiveReplicas && s.config.View.Snapshot().Supports(topology.FeatureQuiescence)
}

// mayQuiesce is false for a shard with work that ticks drive, and for the root, whose lease the controller needs.
func (g *group) mayQuiesce() bool {
	l, state := g.leadership, g.state
	return g.id != topology.RootShardID && g.isEstablished() && l.suspension == nil && !l.isChangingVoters && !l.isHandingOver &&
		!state.isJoint() && len(state.Shard.Learners) == 0 && !state.mayCommitInOneZone() &&
		len(g.formerVoters) == 0 && len(g.divergence.peers) == 0 && g.store.now >= l.roster.demandEnd
}

// hasChangedSinceTick reports whether the leader has written or needed a round.
func (g *group) hasChangedSinceTick() bool {
	l := g.leadership
	return l.quiescence.lastIndex != g.log.getLast().index || l.quiescence.sentRound != l.sentRound || l.isRoundRequested || len(l.proposals.queued) > 0
}

// measureUse extends activeUntil if the shard was read or written since the previous call.
func (g *group) measureUse() {
	if g.replica == nil {
		return
	}
	q, count := &g.leadership.quiescence, g.replica.load.countAccesses()
	recentCount := count
	if count >= q.accessCount { // TakeLoad restarts the count.
		recentCount -= q.accessCount
	}
	if q.accessCount = count; recentCount >= minAccessCount || g.grantsLeases() && recentCount+g.replica.sharedReadCount.Load() > 0 {
		g.activateLeader(usedTickCount)
		g.election.isUrgent = true
	} else if recentCount > 0 && g.isSlow(g.store.latencyMeter.latencies) && !failpoint.IsEnabled("keep-slow-leader-quiescent") {
		g.activateLeader(usedTickCount) // Only an active leader hands over.
	}
}

// activateLeader makes the leader send heartbeats in at least the next tickCount ticks.
func (g *group) activateLeader(tickCount int) {
	l, now := g.leadership, g.store.now
	q := &l.quiescence
	q.activeUntil = max(q.activeUntil, now.Add(g.getTiming().getTicks(tickCount)))
	if !q.isQuiescent {
		return
	}
	q.isQuiescent, q.needsHeartbeats, q.settledSince, q.activeSince = false, false, 0, now
	l.quorumDeadline = now.Add(clock.AddDriftMargin(g.getTiming().LeaseDuration) + g.store.pacing.timeoutMargin)
	for _, f := range l.followers {
		f.liveUntil = min(f.liveUntil, now.Add(g.store.getElectionTimeout()))
	}
}

// resumeHeartbeats answers a sign that a voter or a lease needs a heartbeat at once.
func (g *group) resumeHeartbeats(tickCount int) {
	wasQuiescent := g.leadership.quiescence.isQuiescent
	if g.activateLeader(tickCount); wasQuiescent {
		g.sendRound()
	}
}

// renewLease makes a quiescent leader, whose lease has lapsed, send a round.
func (r *Replica) renewLease() {
	_ = r.updateLeader(0, func(*leadership) error { // The caller notices the end of the term.
		r.group.resumeHeartbeats(usedTickCount)
		return nil
	})
}

// updateQuiescence runs in each tick, and reports whether the replica is still quiescent.
func (g *group) updateQuiescence() bool {
	l := g.leadership
	if l == nil {
		// The regular ticks and the timer keep the voters' order of campaigns.
		e := &g.election
		e.isQuiescent = e.isQuiescent && g.store.now.Add(2*g.getTiming().HeartbeatInterval) < e.campaignDeadline
		return e.isQuiescent && g.recovery.isComplete && len(g.applyQueue) == 0
	}
	g.measureUse()
	q := &l.quiescence
	if q.isQuiescent && (g.hasChangedSinceTick() || !g.mayQuiesce()) {
		g.activateLeader(0)
	} else if q.isQuiescent && q.needsHeartbeats && g.store.pacing.tryStart(false) {
		g.activateLeader(resumedTickCount)
	}
	return q.isQuiescent
}

// tryQuiesce runs in each tick of an active leader. areFollowersCurrent is true if every live one has the whole log.
// A round that is confirmed after that has told them the commit index.
func (g *group) tryQuiesce(areFollowersCurrent bool) bool {
	l, now, lastIndex := g.leadership, g.store.now, g.log.getLast().index
	q := &l.quiescence
	if !areFollowersCurrent || g.hasChangedSinceTick() || g.state.AppliedIndex < lastIndex || !g.mayQuiesce() {
		q.lastIndex, q.settledSince = lastIndex, 0
		return false
	}
	if q.settledSince == 0 {
		q.settledSince = now
	}
	if l.confirmedRound < q.settledSince || now < q.activeUntil || g.hasReadLease(0) || !g.store.allowsQuiescence() {
		return false
	}
	q.isQuiescent, q.majorityTime, g.election.isUrgent = true, now, false
	l.quorumDeadline = now.Add(g.store.getKeepaliveTimeout())
	g.enqueueKeepalives()
	return true
}

// tickQuiescentLeader runs once in each keepalive interval.
func (g *group) tickQuiescentLeader() {
	l, voters := g.leadership, g.state.Shard.Voters
	times := make([]clock.Instant, 0, topology.ZoneCount*topology.VotersPerZone)
	for _, voter := range voters {
		if voter == g.store.ID() || failpoint.IsEnabled("quiescent-leader-ignores-majority") {
			times = append(times, g.store.now)
		} else {
			times = append(times, l.getFollower(voter).keepaliveTime)
		}
	}
	slices.Sort(times)
	l.quiescence.majorityTime = max(l.quiescence.majorityTime, times[(len(times)-1)/2])
	l.quorumDeadline = max(l.quorumDeadline, l.quiescence.majorityTime.Add(g.store.getKeepaliveTimeout()))
	g.raiseGeneration()
	g.enqueueKeepalives()
}

// hasKeepaliveMajority replaces the lease as the sign that a leader is in contact with its followers. It proves nothing.
func (g *group) hasKeepaliveMajority() bool {
	majorityTime := g.leadership.quiescence.majorityTime
	return majorityTime != 0 && g.store.now.Sub(majorityTime) < g.store.getKeepaliveTimeout()
}

// CheckLeader tells the replica that a request waits for the shard's leader. If the shard is quiescent, its voters
// then replace a silent leader as soon as those of an active shard would.
func (r *Replica) CheckLeader() {
	g := r.group
	g.store.update(func() {
		if g.node == nil || g.leadership != nil {
			return
		}
		if g.election.isQuiescent {
			for _, voter := range g.state.Shard.Voters {
				g.store.send(voter, &Message{ShardId: g.id, Kind: Kind_KIND_ACTIVATION})
			}
		}
		g.handleActivation(true)
	})
}

// handleActivation follows another voter's doubt about the leader. isUrgent is true if a request waits.
func (g *group) handleActivation(isUrgent bool) {
	if g.leadership != nil {
		g.resumeHeartbeats(resumedTickCount)
		return
	}
	e := &g.election
	if e.isUrgent = e.isUrgent || isUrgent; e.isQuiescent {
		// The doubting voter may not reach the leader.
		g.store.send(g.recovery.lastSender, &Message{ShardId: g.id, Kind: Kind_KIND_ACTIVATION})
		g.setElectionTimeout(g.getTiming().getTicks(activationTickCount) + g.store.pacing.timeoutMargin)
	}
}
