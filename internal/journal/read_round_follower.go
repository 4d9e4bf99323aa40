package journal

import (
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// followedLeader exists while the replica would acknowledge a heartbeat of store in term, with bootID and no boot ID
// that is new to the leader (I3). It lets the connection's reader answer a read round without the store's mutex.
type followedLeader struct {
	store        topology.StoreID
	term, bootID uint64
}

// publishFollowedLeader takes the response to a heartbeat from leader, which has passed every check of a Raft message.
func (g *group) publishFollowedLeader(leader topology.StoreID, response *Message) {
	if g.replica == nil || response.Round == 0 || leader != g.leader || len(response.BootIds) > 0 && !failpoint.IsEnabled("read-round-hides-boot-ids") {
		return
	}
	followed := followedLeader{store: leader, term: response.Term, bootID: response.BootId}
	if current := g.followedLeader.Load(); current == nil || *current != followed {
		g.followedLeader.Store(new(followed))
	}
}

// withdrawFollowedLeader must precede every message and every reply that depends on a new term or vote, a fence, a
// supersession or a new boot ID.
func (g *group) withdrawFollowedLeader() {
	if !failpoint.IsEnabled("confirm-former-leader") {
		g.followedLeader.Store(nil)
	}
}

// stopFollowing ends all that the replica does for a leader without the store's mutex.
func (g *group) stopFollowing() {
	g.withdrawFollowedLeader()
	g.dropReadLease()
}

func (s *Store) handleReadRound(_ rpc.Peer, request *ReadRoundRequest, reply func(*ReadRoundResponse, error)) {
	response := &ReadRoundResponse{IsConfirmed: make([]bool, len(request.Items))}
	if request.ToStore == s.ID() && s.ctx.Err() == nil && !s.config.View.IsSuperseded() {
		for index, item := range request.Items {
			if replica := s.Replica(item.ShardId); replica != nil {
				followed := replica.group.followedLeader.Load()
				response.IsConfirmed[index] = followed != nil && *followed == followedLeader{request.FromStore, item.Term, item.BootId}
			}
		}
	}
	reply(response, nil)
}
