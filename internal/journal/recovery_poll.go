package journal

import (
	"math"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// pollsPerTick is the number of replicas of a store that may poll in every heartbeat interval.
const pollsPerTick = 64

func (g *group) sendPolls() {
	state := g.getNewestState()
	targets := slices.Concat(state.Shard.Voters, state.OutgoingVoters, g.findInDirectory().GetVoters(), g.formerVoters)
	targets = append(targets, g.listPossibleRivalStores()...)
	if g.recovery.lastSender != 0 {
		targets = append(targets, g.recovery.lastSender)
	}
	slices.Sort(targets)
	poll := g.makePoll()
	for _, target := range slices.Compact(targets) {
		g.store.send(target, poll)
	}
	g.recovery.lastPoll = g.store.now
}

// repeatPolls is sendPolls with a rate that falls with the number of replicas. The interval stays below
// RecoveryWait, after which an answer no longer counts towards the absence timeout.
func (g *group) repeatPolls() {
	timing := g.getTiming()
	interval := min(timing.RecoveryWait/2, time.Duration(len(g.store.groups)/pollsPerTick)*timing.HeartbeatInterval)
	if g.recovery.lastPoll == 0 || g.store.now.Sub(g.recovery.lastPoll) >= interval {
		g.sendPolls()
	}
}

// refreshPolls polls the voters, unless the replica has done so lately or is passive.
func (g *group) refreshPolls() {
	if g.recovery.isComplete && g.store.now.Sub(g.recovery.lastPoll) >= g.getTiming().RecoveryWait {
		g.sendPolls()
	}
}

// sendPoll does nothing while the replica is passive.
func (g *group) sendPoll(to topology.StoreID) {
	if g.recovery.isComplete || g.store.now >= g.store.getRecoveryStart() {
		g.store.send(to, g.makePoll())
	}
}

// makePoll describes the sender too, for a receiver that does not know it as a voter or cannot reach it.
func (g *group) makePoll() *Message {
	poll := g.describeReplica(Kind_KIND_POLL, g.recovery.nonce)
	poll.IsRelayRequested = !g.isRestored() && g.store.now.Sub(g.store.getRecoveryStart()) > g.getTiming().RecoveryWait
	poll.IsRivalCheck = !g.recovery.isComplete
	g.extendPoll(poll)
	return poll
}

func (g *group) describeReplica(kind Kind, nonce int64) *Message {
	last, relayed := g.getPromisedPosition(), g.recovery.evidence.findHighestObservedLog(g.getFloorQuery())
	return &Message{
		ShardId: g.id, Kind: kind, Round: nonce, Term: g.log.term, LogTerm: last.term, Index: last.index, State: g.state,
		IsRestored: g.isRestored(), RelayedTerm: relayed.term, RelayedIndex: relayed.index,
		BootId: g.boots.own, BootIds: g.boots.others,
		IsIntact: g.recovery.canConfirmMarkers(), IsRolledBack: g.isRolledBack(),
	}
}

// describeMissing answers a heartbeat or a poll for a shard that needs a snapshot on this store.
func (s *Store) describeMissing(request *Message) *Message {
	missing := &Message{ShardId: request.ShardId, Kind: Kind_KIND_MISSING}
	if request.Kind == Kind_KIND_POLL && s.groups[request.ShardId] == nil {
		missing.Round, missing.RemovalGeneration = request.Round, s.tombstones[request.ShardId]
		missing.IsRolledBack = s.marker.marks[request.ShardId].GetIsRolledBack()
		s.addRivals(request, missing)
	}
	return missing
}

// handleEnvelopeWhileOpening keeps recovering replicas waiting for a store that is slow to open. It is
// silent at first, so that a store that fails to open again and again delays nobody.
func (s *Store) handleEnvelopeWhileOpening(_ rpc.Peer, envelope *Envelope, _ func(*rpc.Empty, error)) {
	if envelope.ToStore != s.ID() || s.ctx.Err() != nil || s.config.Clock.Now() < s.getRecoveryStart() {
		return
	}
	response := &Envelope{FromStore: s.ID(), ToStore: envelope.FromStore}
	for _, message := range envelope.Messages {
		if message.Kind == Kind_KIND_POLL {
			response.Messages = append(response.Messages, &Message{ShardId: message.ShardId, Kind: Kind_KIND_OPENING})
		}
	}
	if address := s.getAddress(response.ToStore); address != "" && len(response.Messages) > 0 {
		_ = deliverMethod.Send(s.config.Transport, address, response) // Polls are repeated.
	}
}

func (g *group) handlePoll(from topology.StoreID, poll *Message) {
	g.mergeBootIDs(from, poll)
	if poll.State.GetShard() != nil && !failpoint.IsEnabled("recovery-ignores-polls") {
		g.recordDescription(from, poll)
	}
	report := g.describeReplica(Kind_KIND_REPORT, poll.Round)
	g.store.addRivals(poll, report) // It stops the replicas that the sender has absorbed, even without an answer.
	if !g.isMember() {
		return
	}
	g.store.send(from, report)
	if poll.IsRelayRequested {
		g.refreshPolls()
	}
	// The sender may have been created since this replica's last poll, as after a split.
	if _, hasAnswered := g.recovery.evidence.answers[from]; !hasAnswered && !g.recovery.isComplete && g.getNewestState().isVoter(from) {
		g.sendPoll(from)
	}
}

// recordDescription takes note of a poll or a report, and returns false if its sender has another history.
func (g *group) recordDescription(from topology.StoreID, description *Message) bool {
	evidence, state := &g.recovery.evidence, description.State
	// Generations rise along one history, so such a state is of another rebuild, even if it contradicts no entry.
	isOtherRebuild := state.isTentative() && state.AppliedIndex <= g.state.AppliedIndex && state.Shard.Generation > g.state.Shard.Generation
	if !g.compareHistory(from, state) || isOtherRebuild || !g.acceptRivalHistory(state) {
		delete(evidence.observations, from)
		return false
	}
	if state.Shard.Generation > g.getNewestState().Shard.Generation {
		g.recovery.newest = state.CloneVT()
	}
	evidence.committed = findHighestPosition(evidence.committed, state.getApplied())
	evidence.observations[from] = observedLogPosition{
		last: position{description.LogTerm, description.Index}, relayed: position{description.RelayedTerm, description.RelayedIndex}, time: g.store.now,
	}
	return true
}

func (g *group) handleReport(from topology.StoreID, report *Message) {
	if report.Round != g.recovery.nonce || report.State.GetShard() == nil {
		return
	}
	if !g.recordDescription(from, report) {
		g.recordAnswer(from, pollAnswer{})
		return
	}
	// A new boot ID of this replica changes the nonce.
	if !g.acceptBootIDs(from, report) || report.Round != g.recovery.nonce {
		return
	}
	g.adoptCommit(from, report.State)
	if g.getNewestState().isVoter(from) {
		g.recovery.evidence.highestTerm = max(g.recovery.evidence.highestTerm, report.Term)
	}
	g.recordAnswer(from, pollAnswer{
		last: position{report.LogTerm, report.Index}, hasReplica: true,
		isRestored: report.IsRestored, isIntact: report.IsIntact, isRolledBack: report.IsRolledBack,
	})
}

// recordMissing takes note of a store without a replica. A tombstone from a generation that this replica
// does not know means that it has missed or lost committed entries.
func (g *group) recordMissing(from topology.StoreID, missing *Message) {
	if missing.Round != g.recovery.nonce {
		return
	}
	evidence := &g.recovery.evidence
	delete(evidence.observations, from)
	g.formerVoters = slices.DeleteFunc(g.formerVoters, func(voter topology.StoreID) bool { return voter == from })
	switch generation := missing.RemovalGeneration; {
	case failpoint.IsEnabled("recovery-ignores-tombstones"):
	case generation == math.MaxUint64:
		evidence.observations[from] = observedLogPosition{last: unreachablePosition, time: g.store.now} // The shard was merged.
	case generation > g.getNewestState().Shard.Generation:
		delete(evidence.answers, from) // The store's successor is a silent voter until it polls this replica.
		return
	}
	g.recordAnswer(from, pollAnswer{isRolledBack: missing.IsRolledBack})
}

func (g *group) recordAnswer(from topology.StoreID, answer pollAnswer) {
	if query := g.getFloorQuery(); query.state.isVoter(from) {
		g.recovery.evidence.recordAnswer(query, from, answer)
		g.updateFloor()
		g.checkBootAnnouncement()
	}
}
