package journal

import (
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// recovery enforces I3. A disk can come back rolled back, and cannot tell by itself, so no new group
// trusts its log or its vote. It waits until nothing that the store said before its start can still
// be counted, and then asks the other voters what it may have promised.
type recovery struct {
	// isComplete allows the replica to handle Raft messages.
	isComplete bool
	// isFirstReplica is set if a snapshot created the group and the store has no trace of an earlier one.
	isFirstReplica bool
	// nonce identifies the reports that answer this group's polls.
	nonce int64
	// reports holds each store's latest report.
	reports map[topology.StoreID]*Message
	// floor is at least as current as every committed entry that the replica may have acknowledged.
	floor position
	// verified is the highest index at which the log has matched the leader of verified.term.
	verified position
	// newest is the state with the highest generation that another replica has reported, or nil.
	newest *ShardState
	// lastSender is the last store that claimed to lead. It may be absent from an old membership.
	lastSender topology.StoreID
}

func newRecovery() recovery {
	return recovery{nonce: rand.Int64(), reports: make(map[topology.StoreID]*Message)}
}

func (r *recovery) isCurrentEnough(last position) bool { return comparePositions(last, r.floor) >= 0 }

// isCommittedAfterStart is false for every entry that was committed before the store started. A shard
// that a later entry splits off cannot have existed on this store, so its replica has nothing to
// recover. That lets it serve with five voters, where a poll would never end.
func (r *recovery) isCommittedAfterStart(committed position) bool {
	return r.isComplete && comparePositions(committed, r.floor) > 0
}

func (r *recovery) noteVerified(matched position) {
	if comparePositions(matched, r.verified) > 0 {
		r.verified = matched
	}
}

// getVerifiedIndex limits the commit index of a heartbeat. The leader derives that index from earlier
// acknowledgments, but a rollback can have removed those entries or restored ones they overwrote.
func (r *recovery) getVerifiedIndex(term uint64) uint64 {
	if r.verified.term != term {
		return 0
	}
	return r.verified.index
}

func (s *Store) getRecoveryStart() clock.Instant {
	if failpoint.IsEnabled("poll-without-waiting") {
		return s.openedAt
	}
	return s.openedAt.Add(clock.Lengthen(s.config.Timing.RecoveryWait))
}

// getNewestState returns the newest membership that the replica knows.
func (g *group) getNewestState() *ShardState {
	if g.recovery.newest.GetShard().GetGeneration() > g.state.Shard.Generation {
		return g.recovery.newest
	}
	return g.state
}

// findInDirectory returns the cluster map's descriptor of the shard if it is newer than any other.
func (g *group) findInDirectory() *topology.Shard {
	listed := g.store.config.View.Snapshot().FindShard(g.state.Shard.StartKey)
	if listed.GetId() != g.id || listed.Generation <= g.getNewestState().Shard.Generation {
		return nil
	}
	return listed
}

// isNewerThanStart reports whether a replica that missed the split that created its shard can skip
// recovery, for the same reason as one that applied the split. A shard is newer than each of its ancestors,
// so the split that created any of them serves as well.
func (g *group) isNewerThanStart() bool {
	return g.recovery.isFirstReplica && slices.ContainsFunc(g.state.listOrigins(), g.store.isSplitAfterStart)
}

func (s *Store) isSplitAfterStart(origin *SplitOrigin) bool {
	split := position{origin.Term, origin.Index}
	if floor, wasRemoved := s.removedFloors[origin.ParentId]; wasRemoved && comparePositions(split, floor) > 0 {
		return true
	}
	parent := s.groups[origin.ParentId]
	return parent != nil && parent.recovery.isCommittedAfterStart(split)
}

// maxAncestorOrigins is the number of generations of splits that a store can miss and still skip recovery, besides the last.
const maxAncestorOrigins = 16

// listOrigins returns the splits that created the shard and its ancestors, the latest first.
func (s *ShardState) listOrigins() []*SplitOrigin {
	if s.GetOrigin() == nil {
		return nil
	}
	return slices.Concat([]*SplitOrigin{s.Origin}, s.AncestorOrigins)
}

func (g *group) advanceRecovery() {
	if g.isNewerThanStart() {
		g.recovery.isComplete = true
		g.postponeElection()
	} else if start := g.store.getRecoveryStart(); g.store.now < start {
		g.advanceAt(start)
	} else {
		g.sendPolls()
	}
}

func (g *group) tickRecovery() {
	if g.recovery.isComplete && !g.recovery.isCurrentEnough(g.log.getLast()) {
		g.sendPolls() // More reports can lower the floor.
	}
	// A member hears from its leader. The wait also outlasts any count of this replica's answers, in
	// case the store is added again.
	if g.store.now.Sub(g.election.lastHeard) > 2*g.getTiming().RecoveryWait && !g.isMember() {
		g.startRemoval(g.getNewestState().Shard.Generation)
	}
}

func (g *group) isMember() bool { return g.getNewestState().isMember(g.store.ID()) }

func (g *group) sendPolls() {
	state := g.getNewestState()
	targets := slices.Concat(state.Shard.Voters, state.OutgoingVoters, g.findInDirectory().GetVoters())
	if g.recovery.lastSender != 0 {
		targets = append(targets, g.recovery.lastSender)
	}
	slices.Sort(targets)
	for _, target := range slices.Compact(targets) {
		g.sendPoll(target)
	}
}

func (g *group) sendPoll(to topology.StoreID) {
	g.store.send(to, &Message{ShardId: g.id, Kind: Kind_KIND_POLL, Round: g.recovery.nonce})
}

func (g *group) handlePoll(from topology.StoreID, poll *Message) {
	if !g.isMember() {
		return
	}
	last := g.log.getLast()
	g.store.send(from, &Message{
		ShardId: g.id, Kind: Kind_KIND_REPORT, Round: poll.Round,
		Term: g.log.term, LogTerm: last.term, Index: last.index, State: g.state,
	})
	// The sender may have been created since this replica's last poll, as after a split.
	if !g.recovery.isComplete && g.recovery.reports[from] == nil && g.store.now >= g.store.getRecoveryStart() &&
		g.getNewestState().isVoter(from) {
		g.sendPoll(from)
	}
}

func (g *group) handleReport(from topology.StoreID, report *Message) {
	recovery := &g.recovery
	if report.Round != recovery.nonce || report.State.GetShard() == nil {
		return
	}
	if report.State.Shard.Generation > g.getNewestState().Shard.Generation {
		recovery.newest = report.State.CloneVT()
	}
	g.adoptCommit(from, report.State)
	state := g.getNewestState()
	if !state.isVoter(from) {
		return
	}
	recovery.reports[from] = &Message{Term: report.Term, LogTerm: report.LogTerm, Index: report.Index}
	var floor position
	for _, voters := range [][]topology.StoreID{state.Shard.Voters, state.OutgoingVoters} {
		partialFloor, isKnown := recovery.computeFloor(voters, g.store.ID())
		if !isKnown {
			return
		}
		if comparePositions(partialFloor, floor) > 0 {
			floor = partialFloor
		}
	}
	if !recovery.isComplete {
		recovery.floor = floor
		g.completeRecovery()
	} else if !recovery.isCurrentEnough(floor) {
		recovery.floor = floor
	}
}

// adoptCommit commits the log up to the applied position of a newer membership, if the log has that
// entry. Without a leader, nothing else tells a learner that it is a voter. It would never campaign,
// and if its log is the longest it would refuse a vote that the others need.
func (g *group) adoptCommit(from topology.StoreID, reported *ShardState) {
	slot := g.log.getSlot(reported.AppliedIndex)
	if !g.recovery.isComplete || g.leader != 0 || reported.Shard.Generation <= g.state.Shard.Generation ||
		reported.AppliedIndex <= g.log.commit || slot == nil || slot.term != reported.AppliedTerm {
		return
	}
	// The library takes a commit index only from a leader. The response names no round, so it supports no lease.
	heartbeat := &Message{RaftType: int32(raftpb.MsgHeartbeat), Term: g.log.term, Commit: reported.AppliedIndex}
	_ = g.node.Step(heartbeat.convertToRaft(from, g.store.ID()))
	_ = g.node.ForgetLeader()
	g.processReady(heartbeat)
}

// computeFloor returns the fifth-lowest report of nine voters. Any five of the others include one
// that holds each entry that a majority held, even if this replica was in that majority. The highest
// report would be safe too, but no candidate may reach it once its owner has died.
func (r *recovery) computeFloor(voters []topology.StoreID, self topology.StoreID) (position, bool) {
	var positions []position
	otherCount := 0
	for _, voter := range voters {
		if voter == self {
			continue
		}
		otherCount++
		if report := r.reports[voter]; report != nil {
			positions = append(positions, position{report.LogTerm, report.Index})
		}
	}
	requiredCount := min(otherCount, len(voters)-len(voters)/2)
	if failpoint.IsEnabled("recover-with-four-reports") {
		requiredCount = min(otherCount, len(voters)/2)
	}
	if requiredCount == 0 || len(positions) < requiredCount {
		return position{}, requiredCount == 0
	}
	slices.SortFunc(positions, comparePositions)
	return positions[requiredCount-1], true
}

// completeRecovery adopts the highest reported term. The replica may have voted in it, so it spends
// that vote on itself, which is not a candidate.
func (g *group) completeRecovery() {
	term, self := g.log.term, g.store.ID()
	for _, report := range g.recovery.reports {
		term = max(term, report.Term)
	}
	_ = g.node.Step(&raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: &self, To: &self, Term: &term, LogTerm: new(uint64(math.MaxUint64)),
	})
	g.processReady(nil)
	g.recovery.isComplete = true
	g.scheduleFirstCampaign()
}

func (g *group) scheduleFirstCampaign() {
	delay := g.getTiming().getStagger() + g.getRankDelay()
	if g.store.now.Sub(g.store.getRecoveryStart()) < g.getTiming().ElectionTimeout {
		delay += g.getRankDelay() // Nodes that start together finish waiting at slightly different times.
	}
	g.scheduleCampaign(delay)
}
