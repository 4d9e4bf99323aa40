package journal

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// leadership is the state of a leader during one term. A round is one broadcast of heartbeats, named
// by its send time.
type leadership struct {
	term uint64
	// The leader serves once serveAfter has passed and it has applied firstIndex (I4).
	serveAfter clock.Instant
	firstIndex uint64

	sentRound clock.Instant
	// maxRoundLead is the most that a round was named ahead of the clock, to keep the names distinct.
	maxRoundLead time.Duration
	// confirmedRound is the newest round that a majority has acknowledged. The lease starts there.
	confirmedRound   clock.Instant
	isRoundRequested bool
	// quorumDeadline is when the leader resigns unless another round is confirmed.
	quorumDeadline clock.Instant
	followers      map[topology.StoreID]*follower
	// uncommitted holds the append time of each uncommitted entry of this term, oldest first.
	uncommitted []appendTime
	// recentCommit is the commit index at the last tick, and earlierCommit at the one before.
	recentCommit, earlierCommit uint64

	proposals  proposalQueue
	roster     roster
	quiescence quiescence
	deferral   appendDeferral
	// suspension is the transfer or split in progress, or nil.
	suspension *suspension
	// rangeChange is the last split, freeze or merge that this leader proposed, or nil.
	rangeChange *rangeChangeTimes
	// readEpoch changes whenever reads are suspended.
	readEpoch        uint64
	isChangingVoters bool
	// blockedLearner has refused a snapshot with errSnapshotBlocked since the last ReplaceVoter started, or is 0.
	blockedLearner topology.StoreID
	// changeIndex is the last membership change that this leader proposed.
	changeIndex     uint64
	learnerDeadline clock.Instant
	isHandingOver   bool
	// slowTicks rises in each tick in which the store is slower than the followers, and falls in others.
	slowTicks int
	// healthyTicks counts the ticks since the last slow one.
	healthyTicks int
	// isHandingOverAsSlow is true once that has started a handover.
	isHandingOverAsSlow bool
}

type appendTime struct {
	index uint64
	time  clock.Instant
}

type follower struct {
	rosterMember
	deferringFollower
	acknowledgedRound clock.Instant
	// liveUntil counts from the arrival of a response, so that a leader with slow links still has successors.
	liveUntil clock.Instant
	// keepaliveTime is when the follower last accepted a keepalive.
	keepaliveTime clock.Instant
	isStalled     bool
	latencies     *StoreLatencies // May be nil.
	// hasLostEntries is true if the follower's log is shorter than the library has recorded.
	hasLostEntries bool
	// bootIDsDigest identifies the last boot IDs that the follower has sent.
	bootIDsDigest uint64
}

func (g *group) startLeadership() {
	now := g.store.now
	l := &leadership{
		term: g.log.term, serveAfter: g.election.earlierLeasesEnd, firstIndex: g.log.getLast().index,
		quorumDeadline: now.Add(clock.AddDriftMargin(g.getTiming().LeaseDuration) + g.store.pacing.timeoutMargin),
		quiescence:     quiescence{activeSince: now},
		followers:      make(map[topology.StoreID]*follower),
	}
	if g.election.leaselessTerm == l.term-1 {
		l.serveAfter = now
	}
	g.leadership = l
	g.store.metrics.elections.Inc()
	g.logger.Info("became leader", "term", l.term, "lease_wait", max(0, l.serveAfter.Sub(now)))
	l.isRoundRequested = true
	g.advanceAt(now)
}

func (g *group) endLeadership() {
	l := g.leadership
	g.leadership = nil
	g.wakeForRelease()
	if g.election.lastContact, g.election.lastMessageTime = g.store.now, g.store.now; g.grantsLeases() {
		g.election.lastLeaseContact = g.store.now
	}
	g.postponeElection()
	g.publishLease()
	l.proposals.failQueued(&NotLeaderError{Leader: topology.GetStoreNode(g.election.successor)})
	l.proposals.failPending()
}

func (l *leadership) getFollower(store topology.StoreID) *follower {
	if l.followers[store] == nil {
		l.followers[store] = &follower{}
	}
	return l.followers[store]
}

func (l *leadership) noteAppended(entries []*raftpb.Entry, now clock.Instant) {
	if len(entries) > 0 {
		l.uncommitted = append(l.uncommitted, appendTime{entries[len(entries)-1].GetIndex(), now})
	}
}

// listUncommitted drops the committed entries from leadership.uncommitted and returns the rest.
func (g *group) listUncommitted() []appendTime {
	l := g.leadership
	for len(l.uncommitted) > 0 && l.uncommitted[0].index <= g.log.commit {
		l.deferral.recordCommitLatency(g.store.now.Sub(l.uncommitted[0].time))
		l.uncommitted = l.uncommitted[1:]
	}
	return l.uncommitted
}

// isEstablished reports whether the leader has satisfied I4.
func (g *group) isEstablished() bool {
	l := g.leadership
	haveLeasesEnded := g.store.now >= l.serveAfter || failpoint.IsEnabled("serve-during-earlier-lease")
	hasApplied := g.state.AppliedIndex >= l.firstIndex || failpoint.IsEnabled("serve-before-first-entry")
	return haveLeasesEnded && hasApplied && g.replica != nil
}

func (g *group) isLive(f *follower) bool { return g.store.now < f.liveUntil }

// grantsLeases is false if the replica, as leader, relies on no lease and lets nobody else rely on one.
func (g *group) grantsLeases() bool {
	return !g.store.config.IsLeaseless || g.id == topology.RootShardID
}

// checkLeaderDeadlines resigns, and returns false, if an acknowledgment has become too old to count (I3).
func (g *group) checkLeaderDeadlines() bool {
	if uncommitted := g.listUncommitted(); len(uncommitted) > 0 && g.isTooOld(uncommitted[0].time) && !failpoint.IsEnabled("count-old-acknowledgment") {
		g.resign(0, "an entry is not committed in time")
		return false
	}
	return true
}

func (g *group) advanceLeader() {
	l, now := g.leadership, g.store.now
	if !g.checkLeaderDeadlines() {
		return
	}
	if now >= l.quorumDeadline {
		g.resign(0, "no majority answers")
		return
	}
	g.advanceAt(l.quorumDeadline)
	if now < l.serveAfter {
		g.advanceAt(l.serveAfter)
	}
	if l.isRoundRequested && l.confirmedRound == l.sentRound {
		g.sendRound()
	}
	g.publishLease()
	g.hedgeLateCommit()
	g.proposeQueued()
	g.advanceDeferredRound()
	g.signalChange()
}

func (g *group) tickLeader() {
	l := g.leadership
	l.earlierCommit, l.recentCommit = l.recentCommit, g.log.commit
	g.replicatedIndex = g.log.commit
	hasLostEntries, areFollowersCurrent := false, true
	for store, progress := range g.getProgress() {
		f := l.getFollower(store)
		g.replicatedIndex = min(g.replicatedIndex, progress.Match)
		hasLostEntries = hasLostEntries || f.hasLostEntries
		areFollowersCurrent = areFollowersCurrent && (!g.isLive(f) || progress.Match == g.log.getLast().index)
		if !g.isLive(f) && progress.State == tracker.StateReplicate && f.acknowledgedRound != 0 {
			g.node.ReportUnreachable(store) // Stops the stream of appends.
		} else if g.isLive(f) && progress.Next <= g.log.base.index {
			g.startSnapshot(store)
		}
	}
	g.removeAbandonedLearner()
	g.raiseGeneration()
	g.tickAppendDeferral()
	g.tickRoster()
	if g.tryQuiesce(areFollowersCurrent && !hasLostEntries && !g.store.isDiskStalled) {
		return
	}
	if g.isHeartbeatDue() && l.deferral.roundDeadline == 0 {
		g.sendRound()
	}
	l.quiescence.sentRound = l.sentRound
	if (g.isRangeChangeSlow() || g.hasInheritedBacklog()) && g.countHealthySuccessors() > 0 {
		g.store.lastHandover = g.store.now
		g.resign(0, "the disk is too slow for a split or a merge") // A transfer would wait for the suspension.
	} else if hasLostEntries {
		// The library never lowers a follower's match index within a term.
		g.startHandover("a follower has lost entries", true)
	} else if g.store.isDiskStalled {
		g.startHandover("the disk is stalled", false)
	} else if g.checkSlowness() && !l.isHandingOver && g.countHealthySuccessors() > 0 {
		g.startHandover("the store is slower than its followers: "+g.store.latencyMeter.latencies.String(), false)
		l.isHandingOverAsSlow = l.isHandingOver && !g.isLeaderPartitioned()
	}
}

// getProgress returns the library's record of each other replica.
func (g *group) getProgress() map[topology.StoreID]tracker.Progress {
	followers := make(map[topology.StoreID]tracker.Progress, len(g.state.Shard.Voters))
	g.node.WithProgress(func(store uint64, _ raft.ProgressType, progress tracker.Progress) {
		if store != g.store.ID() {
			followers[store] = progress
		}
	})
	return followers
}

func (g *group) sendRound() {
	l := g.leadership
	l.sentRound, l.isRoundRequested = max(g.store.now, l.sentRound+1), false
	l.maxRoundLead = max(l.maxRoundLead, l.sentRound.Sub(g.store.now))
	g.grantReadLeases()
	g.stepLocal(raftpb.MsgBeat)
	g.processReady(nil)
	g.confirmRounds()
}

// requestRound returns a round that is sent after the call. One round is in flight at a time, so
// concurrent callers share the next one.
func (g *group) requestRound() clock.Instant {
	l := g.leadership
	round := l.sentRound + 1
	if l.isRoundRequested = true; l.confirmedRound == l.sentRound {
		g.sendRound()
	}
	return round
}

func (g *group) acceptFollowerResponse(from topology.StoreID, response *Message) bool {
	l := g.leadership
	if from == g.store.ID() || !g.state.isMember(from) {
		return true
	}
	f := l.getFollower(from)
	switch {
	case response.isRaft(raftpb.MsgHeartbeatResp):
		f.acknowledgedRound, f.isStalled = max(f.acknowledgedRound, clock.Instant(response.Round)), response.IsStalled
		f.latencies, f.liveUntil = response.Latencies, g.store.now.Add(g.store.getElectionTimeout())
		g.noteLeaseRequest(&f.rosterMember, response)
		if response.IsUnverified {
			g.sendVerification(from)
		}
		g.confirmRounds()
	case response.isRaft(raftpb.MsgAppResp) && response.Reject:
		f.hasLostEntries = response.Index <= g.getProgress()[from].Match
		return !f.hasLostEntries // The library would repeat the same append without a pause.
	case response.isRaft(raftpb.MsgAppResp):
		f.hasLostEntries, f.receivedIndex = false, max(f.receivedIndex, response.Index)
		f.recordAcknowledgment(response.Index, g.store.now)
		g.wakeForRelease()
	}
	return true
}

// sendVerification makes a restarted follower compare its log with what it acknowledged earlier.
func (g *group) sendVerification(to topology.StoreID) {
	match := g.getProgress()[to].Match
	if term, err := (raftStorage{g}).Term(match); err == nil {
		g.store.send(to, &Message{
			ShardId: g.id, RaftType: int32(raftpb.MsgApp), Term: g.log.term, Index: match, LogTerm: term,
			Commit: g.getAnnouncedCommit(to, g.log.commit), HistoryId: g.findHistoryID(term), IsLeaseless: !g.grantsLeases(),
		})
	}
}

func (g *group) confirmRounds() {
	l := g.leadership
	confirmed := min(g.findMajorityRound(g.state.Shard.Voters), g.findMajorityRound(g.state.OutgoingVoters), g.findMinorityRound())
	if confirmed <= l.confirmedRound {
		return
	}
	l.confirmedRound = confirmed
	l.qualifyLeaseRequests()
	l.quorumDeadline = max(l.quorumDeadline, g.getLeasesEnd().Add(g.store.pacing.timeoutMargin))
	g.publishLease()
	if l.isRoundRequested && confirmed == l.sentRound {
		g.sendRound()
	}
}

func (g *group) findMajorityRound(voters []topology.StoreID) clock.Instant {
	if len(voters) == 0 {
		return math.MaxInt64
	}
	rounds := make([]clock.Instant, 0, topology.ZoneCount*topology.VotersPerZone)
	for _, voter := range voters {
		if voter == g.store.ID() {
			rounds = append(rounds, g.leadership.sentRound)
		} else {
			rounds = append(rounds, g.leadership.getFollower(voter).acknowledgedRound)
		}
	}
	slices.Sort(rounds)
	return rounds[(len(rounds)-1)/2]
}

// getLeasesEnd returns when this leader's lease, and every lease derived from it, has surely ended.
func (g *group) getLeasesEnd() clock.Instant {
	return g.leadership.confirmedRound.Add(clock.AddDriftMargin(g.getTiming().LeaseDuration))
}

// resumeReplication makes the library send what it could not read earlier.
func (g *group) resumeReplication() {
	if g.leadership == nil {
		return
	}
	for store, progress := range g.getProgress() {
		if g.isLive(g.leadership.getFollower(store)) && progress.Next <= g.log.getLast().index {
			_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &store})
		}
	}
	g.processReady(nil)
}

// resign steps down, and tells the voters to elect a leader at once.
func (g *group) resign(successor topology.StoreID, reason string) {
	g.logger.Info("resigning as leader", "term", g.log.term, "reason", reason, "successor", successor)
	g.announceResignation(successor)
	// The first check marks every follower inactive, so the second finds no quorum.
	g.stepLocal(raftpb.MsgCheckQuorum)
	g.stepLocal(raftpb.MsgCheckQuorum)
	if g.node.BasicStatus().RaftState == raft.StateLeader {
		// A sole voter is always a quorum, so only a later term deposes it.
		_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(g.store.ID()), Term: new(g.log.term + 1)})
	}
	g.processReady(nil)
}

// announceResignation must be followed by the end of the leadership within the same update.
func (g *group) announceResignation(successor topology.StoreID) {
	l, now := g.leadership, g.store.now
	isRevoked := l.suspension != nil && l.suspension.areLeasesRevoked
	message := &Message{
		ShardId: g.id, Kind: Kind_KIND_RESIGNATION, Term: l.term, Successor: successor, IsSlow: l.isHandingOverAsSlow,
		HaveLeasesEnded: now >= l.serveAfter && (isRevoked || now >= g.getLeasesEnd()),
	}
	g.sendDeferredAppends()
	g.election.successor = successor
	if message.IsSlow {
		g.recordSlowHandover(0)
	}
	for _, voter := range g.state.Shard.Voters {
		g.store.send(voter, message)
	}
}
