package journal

import (
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

// A rebuild can leave so few voters that one zone holds a majority. A commit, a lease and a pre-vote then also
// need a minority voter, which is one of another zone. The library counts only majorities, so it gets the
// majority zone's responses after that of a minority voter. See journal/bugs/rebuilt-shard-commits-in-one-zone.md.

// listMinorityVoters returns the voters outside the zone that holds a majority, or nothing if no zone does.
func (g *group) listMinorityVoters() []topology.StoreID {
	if !g.state.mayCommitInOneZone() {
		return nil
	}
	clusterMap, voters := g.store.config.View.Snapshot(), g.state.listVoters()
	for _, voter := range voters {
		if isInZone := matchZoneOf(clusterMap, voter); g.state.hasMajority(isInZone) {
			return slices.DeleteFunc(voters, isInZone)
		}
	}
	return nil
}

// matchZoneOf returns a predicate that accepts the stores in the zone of store.
func matchZoneOf(clusterMap *topology.Snapshot, store topology.StoreID) func(topology.StoreID) bool {
	zone := clusterMap.FindNode(topology.GetStoreNode(store)).GetZone()
	return func(other topology.StoreID) bool {
		return clusterMap.FindNode(topology.GetStoreNode(other)).GetZone() == zone
	}
}

// HasSecondZone is false if a rebuild has left all voters in one zone. Such a shard commits without a
// second zone, or it could add no voter, so the application must refuse the writes of its clients. It takes no lock.
func (r *Replica) HasSecondZone() bool {
	voters := r.Shard().Voters
	return len(voters) > topology.VotersPerZone ||
		len(slices.DeleteFunc(slices.Clone(voters), matchZoneOf(r.group.store.config.View.Snapshot(), voters[0]))) > 0
}

// findMinorityRound returns the newest round that a minority voter has acknowledged. It is unlimited if there is no such voter.
func (g *group) findMinorityRound() (newest clock.Instant) {
	minority := g.listMinorityVoters()
	if len(minority) == 0 || slices.Contains(minority, g.store.ID()) {
		return math.MaxInt64
	}
	for _, voter := range minority {
		newest = max(newest, g.leadership.getFollower(voter).acknowledgedRound)
	}
	return newest
}

// findMinorityIndex returns the highest index that is committed, or durable on one of minority.
func (g *group) findMinorityIndex(minority []topology.StoreID) uint64 {
	index := g.log.commit
	g.node.WithProgress(func(store uint64, _ raft.ProgressType, progress tracker.Progress) {
		if slices.Contains(minority, store) {
			index = max(index, progress.Match)
		}
	})
	return index
}

// limitResponse returns the part of message that the library may count now, or nil. If that is not all of it,
// message is added to deferredResponses.
func (g *group) limitResponse(from topology.StoreID, message *Message) *Message {
	isPreVote := message.isRaft(raftpb.MsgPreVoteResp) && g.role == raft.StatePreCandidate
	isAcknowledgment := message.isRaft(raftpb.MsgAppResp) && g.leadership != nil && message.Term == g.log.term
	if message.Reject || !isPreVote && !isAcknowledgment {
		return message
	}
	minority := g.listMinorityVoters()
	if len(minority) == 0 || slices.Contains(minority, from) {
		g.election.hasMinorityPreVote = g.election.hasMinorityPreVote || isPreVote
		return message
	}
	if isPreVote && g.election.hasMinorityPreVote {
		return message
	}
	var limited *Message
	if isAcknowledgment {
		index := g.findMinorityIndex(minority)
		if message.Index <= index {
			return message
		}
		limited = message.CloneVT()
		limited.Index = index
	}
	// A reordered acknowledgment must not replace a later one.
	if earlier := g.deferredResponses[from]; earlier.GetTerm() != message.Term || earlier.GetIndex() <= message.Index {
		g.deferredResponses[from] = message.CloneVT()
	}
	return limited
}

// replayDeferredResponses follows each accepted Raft message. The responses pass the checks of age and boot ID again (I3).
func (g *group) replayDeferredResponses(from topology.StoreID) {
	if len(g.deferredResponses) == 0 {
		return
	}
	if minority := g.listMinorityVoters(); len(minority) > 0 && !slices.Contains(minority, from) {
		return
	}
	responses := maps.Clone(g.deferredResponses)
	clear(g.deferredResponses)
	for _, store := range slices.Sorted(maps.Keys(responses)) {
		g.handleRaftMessage(store, responses[store])
	}
}
