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
// be counted, and then asks the other voters what it may have promised, or whether its marker is current.
type recovery struct {
	// isComplete allows the replica to handle Raft messages.
	isComplete bool
	// isIntact is true until the recovery completes, if the replica was restored and its disk matches the marker.
	isIntact bool
	// isDowngradeRefused is false if the marker dates from an incomplete upgrade. An older build may then have run
	// on many stores without a trace, so that their outdated markers agree.
	isDowngradeRefused bool
	// isRolledBack is true if the marker has shown that the store lost a promise.
	isRolledBack bool
	// isFirstReplica is set if the store has no trace of an earlier replica of the shard that has recovered.
	isFirstReplica bool
	// nonce identifies the reports that answer this group's polls.
	nonce int64
	// evidence is what the floor is computed from.
	evidence recoveryReports
	// rivals is reset whenever a snapshot or a rebuild replaces the state.
	rivals rivalCheck
	// earlyReports are the answers to a poll from before the group existed, until they are handled.
	earlyReports map[topology.StoreID]*Message
	// lastPoll is when the replica last polled all voters, or 0.
	lastPoll clock.Instant
	// floor is at least as current as every committed entry that the replica may have acknowledged.
	floor position
	// isProvisional is true while floor rests on a timeout and no leader has verified the log. A voter
	// that returns meanwhile raises the floor.
	isProvisional bool
	// verified is the highest index at which the log has matched the leader of verified.term.
	verified position
	// newest is the state with the highest generation that another replica has reported, or nil.
	newest *ShardState
	// lastSender is the last store that claimed to lead. It may be absent from an old membership.
	lastSender topology.StoreID
}

func newRecovery() recovery {
	return recovery{nonce: rand.Int64(), evidence: newRecoveryReports()}
}

func (r *recovery) isCurrentEnough(last position) bool { return comparePositions(last, r.floor) >= 0 }

// canConfirmMarkers reports whether the replica counts as restored in the confirmation of another voter's marker.
func (r *recovery) canConfirmMarkers() bool {
	return r.isIntact && (r.isDowngradeRefused || failpoint.IsEnabled("marker-ignores-downgrade"))
}

// isRestored reports whether the log holds every committed entry that the replica ever acknowledged.
func (g *group) isRestored() bool {
	return g.recovery.isComplete && !g.recovery.isProvisional && g.recovery.isCurrentEnough(g.log.getLast())
}

// isRolledBack is true from the detection of a rollback until the replica is restored.
func (g *group) isRolledBack() bool { return g.recovery.isRolledBack && !g.isRestored() }

// persistRollback logs a change of isRolledBack, because a reboot deletes the marker.
func (g *group) persistRollback() {
	if g.log.isRolledBack != g.isRolledBack() {
		g.enqueueRecord(nil, false)
	}
}

// discardMarker follows the news of a later boot than the marker's: the store has run elsewhere or without the marker.
func (g *group) discardMarker() {
	g.logger.Warn("the marker is outdated, because another voter knows a later start of this store")
	g.recovery.isIntact, g.isMarkedRestored = false, false
	// The new boot ID is recorded in this update, and must not appear with the former mark.
	if mark := g.store.marker.marks[g.id]; mark != nil {
		mark.IsRestored = false
	}
	g.enqueueMark()
}

// isCommittedAfterStart is false for every committed entry that the store may have held before its start. A shard
// that a later entry splits off cannot have existed on this store, so its replica has nothing to
// recover. That lets it serve with five voters, where a poll would never end.
func (r *recovery) isCommittedAfterStart(committed position) bool {
	return r.isComplete && comparePositions(committed, r.floor) > 0
}

func (r *recovery) noteVerified(matched position) {
	if comparePositions(matched, r.verified) > 0 {
		r.verified, r.isProvisional = matched, false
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
	return s.openedAt.Add(clock.AddDriftMargin(s.config.Timing.RecoveryWait))
}

// getNewestState returns the newest membership that the replica knows.
func (g *group) getNewestState() *ShardState {
	if g.recovery.newest.GetShard().GetGeneration() > g.state.Shard.Generation {
		return g.recovery.newest
	}
	return g.state
}

// findListedShard returns the cluster map's owner of the shard's start key, which never changes. The result may be nil.
func (g *group) findListedShard() *topology.Shard {
	if snapshot := g.store.config.View.Snapshot(); snapshot != g.searchedMap {
		g.searchedMap, g.listedShard = snapshot, snapshot.FindShard(g.state.Shard.StartKey)
	}
	return g.listedShard
}

// findInDirectory returns the cluster map's descriptor of the shard if it is newer than any other.
func (g *group) findInDirectory() *topology.Shard {
	listed := g.findListedShard()
	if listed.GetId() != g.id || listed.Generation <= g.getNewestState().Shard.Generation {
		return nil
	}
	return listed
}

// isNewerThanStart reports whether a replica that missed the split that created its shard can skip
// recovery, for the same reason as one that applied the split. A shard is newer than each of its ancestors,
// so the split that created any of them serves as well.
func (g *group) isNewerThanStart() bool {
	return g.recovery.isFirstReplica && (slices.ContainsFunc(g.state.listOrigins(), g.store.isSplitAfterStart) || g.store.isSplitFromOwnedRange(g.state.Shard))
}

// recordOwnedRange precedes a snapshot or a removal, after which the replica may no longer cover its keys.
func (g *group) recordOwnedRange() {
	isRecovered := g.recovery.isComplete && g.recovery.isCurrentEnough(g.state.getApplied())
	if isRecovered && !g.state.IsFrozen && g.store.ownedRanges[g.id] == nil {
		g.store.ownedRanges[g.id] = g.state.Shard
	}
}

// isSplitFromOwnedRange needs no origins, of which a state keeps only the latest. A shard owns its start key for
// life, so it is newer than the store's start if another shard has owned that key since, in an earlier generation.
func (s *Store) isSplitFromOwnedRange(shard *topology.Shard) bool {
	for _, owned := range s.ownedRanges {
		if owned.Id != shard.Id && owned.Contains(shard.StartKey) && owned.Generation < shard.Generation {
			return true
		}
	}
	return false
}

func (s *Store) isSplitAfterStart(origin *SplitOrigin) bool {
	split := position{origin.Term, origin.Index}
	if floor, wasRemoved := s.removedFloors[origin.ParentId]; wasRemoved && comparePositions(split, floor) > 0 {
		return true
	}
	parent := s.groups[origin.ParentId]
	return parent != nil && parent.recovery.isCommittedAfterStart(split)
}

// maxAncestorOrigins is the number of splits that a state lists besides the last.
const maxAncestorOrigins = 16

// listOrigins returns the splits that created the shard and its ancestors, the latest first.
func (s *ShardState) listOrigins() []*SplitOrigin {
	if s.GetOrigin() == nil {
		return nil
	}
	return slices.Concat([]*SplitOrigin{s.Origin}, s.AncestorOrigins)
}

// skipRecovery activates the store's first replica of a shard.
func (g *group) skipRecovery() {
	if g.recovery.isComplete = true; g.recovery.lastPoll == 0 {
		g.boots.own = firstBootID
	}
}

func (g *group) advanceRecovery() {
	if g.isNewerThanStart() {
		g.skipRecovery()
		g.postponeElection()
	} else if start := g.store.getRecoveryStart(); g.store.now < start {
		g.advanceAt(start)
	} else if g.recovery.isIntact && g.isSoleVoter() {
		g.updateFloor() // No report would trigger it.
	} else {
		g.handleEarlyReports()
		g.repeatPolls()
	}
}

// isSoleVoter reports whether the replica is the only voter of the newest membership that it or the directory knows.
func (g *group) isSoleVoter() bool {
	return slices.Equal(g.getNewestState().listVoters(), []topology.StoreID{g.store.ID()}) && g.findInDirectory() == nil
}

func (g *group) tickRecovery() {
	if g.recovery.isComplete && (!g.isRestored() || g.boots.isUnannounced) {
		g.repeatPolls() // More reports can lower the floor.
	}
	// A member hears from its leader. The wait also outlasts any count of this replica's answers, in
	// case the store is added again.
	if g.store.now.Sub(g.election.lastMessageTime) > 2*g.getTiming().RecoveryWait && !g.isMember() && !g.hasEntriesToApply() {
		// The entries that were applied since the report, as after a restart, can show that it is of another history.
		if newest := g.getNewestState(); newest != g.state && g.contradictsState(newest) {
			g.recovery.newest = nil
		} else if g.saveEntriesInGaps(newest.TermGaps) {
			g.startRemoval(newest.Shard.Generation)
		}
	}
}

func (g *group) isMember() bool { return g.getNewestState().isMember(g.store.ID()) }

// updateFloor completes the recovery once the evidence gives a floor. Later evidence can lower it, and
// can raise only a provisional one.
func (g *group) updateFloor() {
	if g.isRestored() {
		return
	}
	recovery := &g.recovery
	floor, basis := recovery.evidence.computeFloor(g.getFloorQuery())
	if recovery.isIntact && recovery.evidence.confirmsMarker(g.getFloorQuery()) {
		floor, basis = recovery.floor, basisProof // The marker's floor.
	}
	if recovery.isProvisional && !failpoint.IsEnabled("floor-ignores-late-voter") {
		recovery.floor = findHighestPosition(recovery.floor, floor)
	}
	if basis == basisNone || recovery.isComplete && comparePositions(floor, recovery.floor) > 0 || !g.areRivalsExcluded() {
		return
	}
	// The replica could never vote, but once recovered it would count as a rival of the shard that has absorbed it.
	if !recovery.isComplete && floor == unreachablePosition && !g.state.IsFrozen {
		return
	}
	// Forgetting the log of a voter that has fallen silent starts a new history, as a timeout of the first floor does.
	isLogForgotten := basis == basisTimeout && floor != recovery.floor && g.isLeaderless() && !failpoint.IsEnabled("floor-falls-without-term-gap")
	recovery.floor, recovery.isProvisional = floor, basis == basisTimeout && recovery.verified == position{}
	if !recovery.isComplete || isLogForgotten {
		g.completeRecovery(basis)
	}
}

func (g *group) isLeaderless() bool {
	return g.leadership == nil && g.getLeaderSilence(0) > g.getTiming().ElectionTimeout
}

func (g *group) getFloorQuery() floorQuery {
	return floorQuery{
		state: g.getNewestState(), self: g.store.ID(), now: g.store.now, timing: g.getTiming(), absenceTimes: g.store.absenceTimes,
		isRolledBack: g.recovery.isRolledBack, maxUnresponsiveVoters: g.store.config.MaxUnresponsiveVoters,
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

// completeRecovery adopts the highest reported term. The replica may have voted in it, so it spends
// that vote on itself, which is not a candidate.
func (g *group) completeRecovery(basis floorBasis) {
	term, self := max(g.log.term, g.recovery.evidence.highestTerm), g.store.ID()
	if basis == basisTimeout {
		query := g.getFloorQuery()
		unresponsiveVoters := g.recovery.evidence.listUnresponsiveVoters(query)
		g.logger.Warn("recovering without the voters that do not answer", "stores", unresponsiveVoters)
		for _, voter := range unresponsiveVoters {
			if query.needsFullWait(voter) {
				g.store.absenceTimes[voter] = g.store.now
			}
		}
		if g.isLeaderless() {
			_ = g.node.ForgetLeader() // Otherwise the library ignores the new term.
			term = addTermGap(term)
		}
	} else if g.needsRollbackTermGap(term) {
		_ = g.node.ForgetLeader()
		term = addTermGap(term)
	}
	_ = g.node.Step(&raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: &self, To: &self, Term: &term, LogTerm: new(uint64(math.MaxUint64)),
	})
	g.processReady(nil)
	g.recovery.isComplete, g.recovery.isIntact = true, false
	g.scheduleFirstCampaign()
}

// needsRollbackTermGap reports whether a recovery that has reached term must start a new history, although every voter
// has answered. Unless a majority is known to have lost nothing, all holders of an entry may have been rolled back,
// and a later voter or a delayed request may still know that entry. See journal/decisions/rollback-term-gaps.md.
func (g *group) needsRollbackTermGap(term uint64) bool {
	recovery, last := &g.recovery, findHighestPosition(g.recovery.floor, g.log.getLast())
	isLossExcluded := g.getNewestState().hasMajority(g.hasLostNothing)
	// The first voter's gap serves all of them, before and after the election. The first entry after a rebuild has a history ID anyway.
	isNewHistory := term >= last.term+minTermGap || last == getRebuildStart(last.index/rebuildIndexStep) ||
		!g.isLeaderless() && recovery.evidence.answers[recovery.lastSender].last.term >= g.log.term+minTermGap
	return !isLossExcluded && !isNewHistory && term > initialTerm && !failpoint.IsEnabled("rollback-without-term-gap")
}

// hasLostNothing reports whether voter is known to be restored, or to match its marker.
func (g *group) hasLostNothing(voter topology.StoreID) bool {
	answer := g.recovery.evidence.answers[voter]
	return answer.isRestored || answer.isIntact || voter == g.store.ID() && g.recovery.isIntact
}

func (g *group) scheduleFirstCampaign() {
	if g.election.keepaliveTime == g.election.lastMessageTime && !g.isLeaderless() && g.election.keepaliveTime != 0 {
		g.awaitKeepalive() // The leader resumes its heartbeats at its own pace.
		return
	}
	delay := g.getTiming().getStagger() + g.getRankDelay()
	if g.store.now.Sub(g.store.getRecoveryStart()) < g.getTiming().ElectionTimeout {
		delay += g.getRankDelay() // Nodes that start together finish waiting at slightly different times.
	}
	g.scheduleCampaign(delay)
}
