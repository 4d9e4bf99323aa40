package journal

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

// The voters of a new shard open it at different times. Campaigns in the order of rank would reach too few of them, or collide.
// So the split names one candidate, and a store keeps its vote request until it has opened the shard. To Raft that is a
// delay of the network. See journal/decisions/pauses-of-shard-changes.md.

const (
	// firstCandidateTickCount is how long the other voters wait for that request.
	firstCandidateTickCount  = 2
	maxEarlyVoteRequestCount = 256
)

type earlyVoteRequest struct {
	from        topology.StoreID
	message     *Message
	arrivalTime clock.Instant
}

// listFirstCandidates returns the successors, without those whose appends are deferred unless no other is left.
func (g *group) listFirstCandidates() []FollowerStatus {
	successors := g.listSuccessors(0)
	isDeferring := func(f FollowerStatus) bool { return g.leadership.getFollower(f.Store).isDeferring }
	if immediate := slices.DeleteFunc(slices.Clone(successors), isDeferring); len(immediate) > 0 {
		return immediate
	}
	return successors
}

// startFirstElection follows the opening of a recovered replica in initialTerm.
func (g *group) startFirstElection() {
	if g.election.successor == 0 {
		g.scheduleFirstCampaign()
		return
	}
	g.electSuccessor(g.getTiming().getTicks(firstCandidateTickCount))
	requests := &g.store.earlyVoteRequests
	if index := slices.IndexFunc(*requests, func(request earlyVoteRequest) bool { return request.message.ShardId == g.id }); index >= 0 {
		request := (*requests)[index]
		*requests = slices.Delete(*requests, index, index+1)
		g.handleMessage(request.from, request.message)
	}
}

// keepEarlyVoteRequest returns false unless message asks for the first vote of a shard that the store has not opened.
func (s *Store) keepEarlyVoteRequest(from topology.StoreID, message *Message) bool {
	if !message.isRaft(raftpb.MsgVote) || message.Term != initialTerm+1 || len(s.earlyVoteRequests) >= maxEarlyVoteRequestCount {
		return false
	}
	if g := s.groups[message.ShardId]; g != nil && g.node != nil {
		return false
	}
	s.earlyVoteRequests = append(s.earlyVoteRequests, earlyVoteRequest{from, message.CloneVT(), s.now})
	return true
}

func (s *Store) expireEarlyVoteRequests() {
	s.earlyVoteRequests = slices.DeleteFunc(s.earlyVoteRequests, func(request earlyVoteRequest) bool {
		return s.now.Sub(request.arrivalTime) > s.config.Timing.ElectionTimeout
	})
}
