package journal

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// election holds a replica's deadlines while it does not lead, and what a candidate learns about
// earlier leases. Voters campaign in the order of their rank, one stagger apart, so split votes are rare.
type election struct {
	// lastContact is when the replica last led or accepted a leader's message, or when the store started.
	lastContact clock.Instant
	// lastLeaseContact omits keepalives and leaseless leaders. No lease that relies on this replica began later (I4).
	lastLeaseContact clock.Instant
	// keepaliveTime is when the last keepalive arrived, or 0. isQuiescent is true while the deadlines await the next one.
	keepaliveTime clock.Instant
	isQuiescent   bool
	// isUrgent is true if the shard was active under its last leader, or a request waits for it.
	isUrgent bool
	// lastMessageTime is like lastContact, but also counts the messages that were dropped.
	lastMessageTime clock.Instant
	// Until leaderDeadline the replica refuses to vote against its leader.
	leaderDeadline   clock.Instant
	campaignDeadline clock.Instant
	// renewedAt is when campaignDeadline was last set.
	renewedAt clock.Instant
	// margin is the part of both deadlines that pacing.timeoutMargin has added.
	margin       time.Duration
	failedCount  int
	lastCampaign clock.Instant

	// hasMinorityPreVote is true once the current campaign needs no further pre-vote of a second zone.
	hasMinorityPreVote bool
	// candidateSince is when the current candidacy began.
	candidateSince clock.Instant
	// grantedVotes have voted for it, and hasStaleVote is true once one of them has restarted (I3).
	grantedVotes []topology.StoreID
	hasStaleVote bool
	// earlierLeasesEnd is when the leases end that the votes received so far may have supported.
	earlierLeasesEnd clock.Instant

	// resignedTerm is the last term whose leader announced that it stepped down.
	resignedTerm uint64
	// leaselessTerm is a term such that no lease of it or an earlier term is valid.
	leaselessTerm uint64
	successor     topology.StoreID
	slowHandover  slowHandover
}

// extendDeadlines adds the part of pause that followed renewedAt. A queued message or a timer can precede the first tick.
func (e *election) extendDeadlines(now clock.Instant, pause time.Duration) {
	pause = min(pause, now.Sub(e.renewedAt))
	e.leaderDeadline, e.campaignDeadline = e.leaderDeadline.Add(pause), e.campaignDeadline.Add(pause)
}

func (g *group) setCampaignDeadline(deadline clock.Instant) {
	g.election.campaignDeadline, g.election.renewedAt, g.election.isQuiescent = deadline, g.store.now, false
	g.election.margin = 0
}

// reduceMargin lets the deadlines follow a margin that has fallen since the leader's last message.
func (e *election) reduceMargin(margin time.Duration) {
	excess := max(0, e.margin-margin)
	e.leaderDeadline, e.campaignDeadline, e.margin = e.leaderDeadline.Add(-excess), e.campaignDeadline.Add(-excess), e.margin-excess
}

// computeRank orders the voters differently for each shard, which spreads the leaders.
func computeRank(shard topology.ShardID, voters []topology.StoreID, voter topology.StoreID) uint64 {
	return (uint64(max(0, slices.Index(voters, voter))) + shard*4) % uint64(len(voters))
}

func (g *group) getRank(voter topology.StoreID) uint64 {
	return computeRank(g.id, g.state.Shard.Voters, voter)
}

func (g *group) getRankDelay() time.Duration {
	return time.Duration(g.getRank(g.store.ID())) * g.getTiming().getStagger()
}

func (g *group) postponeElection() { g.setElectionTimeout(g.store.getElectionTimeout()) }

// setElectionTimeout takes a timeout that includes pacing.timeoutMargin.
func (g *group) setElectionTimeout(timeout time.Duration) {
	timing, now := g.getTiming(), g.store.now
	// The margin covers voters that received the last heartbeat later than the candidate did.
	g.election.leaderDeadline = now.Add(timeout - 3*timing.HeartbeatInterval/2)
	g.setCampaignDeadline(now.Add(timeout + g.getRankDelay()))
	g.election.margin = g.store.pacing.timeoutMargin
}

func (g *group) scheduleCampaign(delay time.Duration) {
	g.setCampaignDeadline(g.store.now.Add(delay))
	g.advanceAt(g.election.campaignDeadline)
}

// getRetryDelay grows with each failed candidacy, because votes on slow disks need time.
func (g *group) getRetryDelay() time.Duration {
	timing := g.getTiming()
	delay := min(timing.RecoveryWait/2, 2*timing.HeartbeatInterval<<min(g.election.failedCount, 8))
	return delay + rand.N(delay+g.store.pacing.timeoutMargin)
}

func (g *group) advanceElection() {
	if g.store.now < g.election.campaignDeadline {
		g.advanceAt(g.election.campaignDeadline)
		return
	}
	if g.id != topology.RootShardID && !g.store.pacing.tryStart(g.election.isUrgent) {
		return // Each tick tries again.
	}
	g.election.lastCampaign = g.store.now
	g.scheduleCampaign(g.getRetryDelay())
	g.repeatPolls() // The reports tell a replica that it was removed.
	_ = g.node.ForgetLeader()
	// A stalled replica leaves the election to the others for as long as they may need.
	isYielding := g.isStalled() && g.store.now.Sub(g.election.lastContact) < 2*g.getTiming().RecoveryWait
	if g.mayCampaign() && !isYielding {
		g.election.hasMinorityPreVote = false
		clear(g.deferredResponses)
		_ = g.node.Campaign()
	}
	g.processReady(nil)
}

func (g *group) mayCampaign() bool {
	isCurrentEnough := g.recovery.isCurrentEnough(g.log.getLast()) || failpoint.IsEnabled("campaign-below-floor")
	return isCurrentEnough && g.isMember() && !g.needsSnapshot // I3
}

func (g *group) startCandidacy() {
	g.election.candidateSince, g.election.earlierLeasesEnd = g.store.now, 0
	g.election.grantedVotes, g.election.hasStaleVote = nil, false
	g.noteSilence(g.store.now.Sub(g.election.lastLeaseContact))
	g.election.failedCount++
	g.scheduleCampaign(g.getRetryDelay())
	signal(g.wake)
}

// noteSilence records that a voter had no contact with any leader during silence (I4). The majority
// behind any earlier lease includes one of the voters that elect this candidate.
func (g *group) noteSilence(silence time.Duration) {
	remaining := g.getTiming().LeaseDuration - clock.SubtractDriftMargin(silence)
	g.election.earlierLeasesEnd = max(g.election.earlierLeasesEnd, g.store.now.Add(clock.AddDriftMargin(remaining)))
}

// yieldToCandidate gives a candidate that this replica supports the time to win.
func (g *group) yieldToCandidate(responseType raftpb.MessageType) {
	delay := g.getTiming().HeartbeatInterval
	if responseType == raftpb.MsgVoteResp {
		delay = g.getTiming().ElectionTimeout
	}
	g.setCampaignDeadline(max(g.election.campaignDeadline, g.store.now.Add(delay+g.getRankDelay())))
}

func (g *group) acceptLeaderMessage(message *Message) bool {
	if message.Term < g.log.term {
		return true // The response deposes the sender.
	}
	if message.Term <= g.election.resignedTerm {
		return false
	}
	if g.election.lastContact, g.election.isUrgent = g.store.now, true; !message.IsLeaseless && !failpoint.IsEnabled("every-leader-is-leaseless") {
		g.election.lastLeaseContact = g.store.now
	}
	g.postponeElection()
	if message.isRaft(raftpb.MsgHeartbeat) {
		g.replicatedIndex = message.ReplicatedIndex
		g.boots.confirmedTerm, g.boots.confirmedDigest = message.Term, message.BootIdsDigest
	}
	return len(message.Entries) == 0 || g.log.commit == g.state.AppliedIndex ||
		g.log.getBytesAfter(g.state.AppliedIndex) < maxUnappliedBytes
}

func (g *group) acceptVoteRequest(message *Message) bool {
	if g.store.now >= g.election.leaderDeadline {
		_ = g.node.ForgetLeader()
		g.processReady(nil)
	}
	g.handleActivation(false)
	return g.recovery.isCurrentEnough(position{message.LogTerm, message.Index}) || failpoint.IsEnabled("vote-below-floor") // I3
}

func (g *group) acceptVoteResponse(from topology.StoreID, message *Message) bool {
	if g.role != raft.StateCandidate || message.Term != g.log.term || message.Reject {
		return true
	}
	if g.election.hasStaleVote || g.isTooOld(g.election.candidateSince) && !failpoint.IsEnabled("count-old-vote") {
		return false
	}
	g.election.grantedVotes = append(g.election.grantedVotes, from)
	if !failpoint.IsEnabled("ignore-voter-contact") {
		g.noteSilence(time.Duration(message.SilenceNanoseconds))
	}
	return true
}

// isTooOld reports whether a voter may have answered a request sent at start, restarted without
// that answer on its disk, and finished waiting (I3). Boot IDs also detect that, without a clock.
func (g *group) isTooOld(start clock.Instant) bool {
	return g.store.now.Sub(start) >= clock.SubtractDriftMargin(g.getTiming().RecoveryWait)
}

// handleDisconnect starts the elections of the shards whose leader has closed its connection, as a killed process does.
// If only that connection has failed, the other voters refuse the pre-vote, and the leader's next message ends the campaign.
func (s *Store) handleDisconnect(address string) {
	s.update(func() {
		for _, g := range s.groups {
			if l := g.leadership; l != nil {
				for store, f := range l.followers {
					if l.quiescence.isQuiescent && s.getAddress(store) == address {
						f.liveUntil, l.quiescence.followers = 0, nil
					}
				}
			} else if g.node != nil && g.recovery.isComplete && g.leader != 0 && s.getAddress(g.leader) == address {
				g.election.leaderDeadline = s.now
				g.scheduleCampaign(s.config.Timing.getStagger() + g.getRankDelay())
			}
		}
	})
}

// handleResignation starts an election without waiting for the timeout.
func (g *group) handleResignation(from topology.StoreID, message *Message) {
	if !g.recovery.isComplete || message.Term != g.log.term || message.Term <= g.election.resignedTerm {
		return
	}
	g.election.resignedTerm, g.election.successor = message.Term, message.Successor
	if message.HaveLeasesEnded {
		g.election.leaselessTerm = message.Term
	}
	if message.IsSlow {
		g.recordSlowHandover(from)
	}
	g.electSuccessor(g.getTiming().HeartbeatInterval)
}

// electSuccessor makes election.successor campaign at once, without a pre-vote. The other voters wait successorTimeout for it.
func (g *group) electSuccessor(successorTimeout time.Duration) {
	delay := g.getRankDelay()
	if g.election.successor != 0 {
		delay += successorTimeout
	}
	g.scheduleCampaign(delay)
	_ = g.node.ForgetLeader()
	if g.election.successor == g.store.ID() && g.mayCampaign() {
		g.scheduleCampaign(g.getTiming().getStagger()) // In case an unapplied membership change delays it.
		g.stepLocal(raftpb.MsgTimeoutNow)
	}
	g.processReady(nil)
}
