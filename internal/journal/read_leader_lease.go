package journal

import (
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

// leaseState is what a read needs to know of its group.
type leaseState struct {
	// term is 0 if the replica does not lead.
	term       uint64
	leaderHint topology.NodeID
	// historyHash is that of GetLeaderHistory.
	historyHash uint64
	// isReadable is true if the leader has satisfied I4 and has not suspended reads.
	isReadable bool
	// isQuorumReadable is isReadable for ReadQuorum.
	isQuorumReadable bool
	readEpoch        uint64
	// round is the newest confirmed round, which gives a lease from start to expiry.
	round, start, expiry clock.Instant
}

// lease is an immutable leaseState, so that reads take no lock.
type lease struct {
	leaseState
	// replaced is closed once the replica has a newer lease.
	replaced chan struct{}
}

func (r *Replica) replaceLease(state leaseState) {
	if previous := r.lease.Load(); previous.leaseState != state {
		r.lease.Store(&lease{state, make(chan struct{})})
		close(previous.replaced)
	}
}

// publishLease follows every change of what leaseState is derived from.
func (g *group) publishLease() {
	if g.replica == nil {
		return
	}
	g.publishReadQuorum()
	state := leaseState{leaderHint: g.getLeaderHint()}
	if l := g.leadership; l != nil {
		state.term, state.readEpoch, state.round = l.term, l.readEpoch, l.confirmedRound
		state.historyHash = g.hashHistory(l.term)
		state.isQuorumReadable = g.isEstablished() && l.confirmedRound != 0 && (l.suspension == nil || l.suspension.allowsQuorumReads)
		state.isReadable = state.isQuorumReadable && l.suspension == nil
		state.start = l.confirmedRound.Add(-l.maxRoundLead)
		state.expiry = state.start.Add(clock.SubtractDriftMargin(g.getTiming().LeaseDuration))
	}
	g.replica.replaceLease(state)
}
