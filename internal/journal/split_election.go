package journal

import (
	"cmp"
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

// selectFirstCandidates returns a store for each split: the one of lowest rank in the new shard, among the leader and the
// successors that get its appends at once. No store is selected again before all have been.
func (g *group) selectFirstCandidates(splits []*SplitCommand) (selected []topology.StoreID) {
	eligible := []topology.StoreID{g.store.ID()}
	for _, successor := range g.listSuccessors(0) {
		if !g.leadership.getFollower(successor.Store).isDeferring {
			eligible = append(eligible, successor.Store)
		}
	}
	var remaining []topology.StoreID
	for _, split := range splits {
		if len(remaining) == 0 {
			remaining = slices.Clone(eligible)
		}
		voters := g.state.Shard.Voters
		slices.SortFunc(remaining, func(first, second topology.StoreID) int {
			return cmp.Compare(computeRank(split.ShardId, voters, first), computeRank(split.ShardId, voters, second))
		})
		selected, remaining = append(selected, remaining[0]), remaining[1:]
	}
	return selected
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
