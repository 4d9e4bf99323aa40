package journal

import (
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// keepaliveTickCount is the number of ticks between two keepalives to a store. That time must stay below RecoveryWait.
	keepaliveTickCount = 10
	// keepaliveTimeoutTickCount replaces the election timeout of a quiescent shard for which no request waits.
	keepaliveTimeoutTickCount = 35
	// keepaliveValueCount is the number of values for one shard in KeepaliveRequest.Shards.
	keepaliveValueCount = 3
)

var keepaliveMethod = rpc.NewMethod[KeepaliveRequest, KeepaliveResponse](0x0110, rpc.ClassControl)

func (s *Store) getKeepaliveTimeout() time.Duration {
	return s.config.Timing.getTicks(keepaliveTimeoutTickCount) + 2*s.pacing.timeoutMargin
}

// enqueueKeepalives adds the shard to the requests that leave at the end of the tick.
func (g *group) enqueueKeepalives() {
	s := g.store
	g.leadership.quiescence.followers = nil
	for _, voter := range g.state.Shard.Voters {
		if topology.GetStoreNode(voter) != topology.GetStoreNode(s.ID()) {
			s.keepalives[voter] = append(s.keepalives[voter], g.id, g.log.term, g.log.commit)
		}
	}
}

func (s *Store) sendKeepalives() {
	for to, shards := range s.keepalives {
		address := s.getAddress(to)
		if address == "" {
			continue
		}
		s.metrics.keepalives.Inc()
		request := &KeepaliveRequest{FromStore: s.ID(), ToStore: to, Shards: shards}
		keepaliveMethod.Go(s.config.Transport, address, request, s.getKeepaliveTimeout(), func(response *KeepaliveResponse, err error) {
			if err == nil && len(response.States)*keepaliveValueCount == len(shards) {
				s.update(func() { s.handleKeepaliveResponse(request, response) })
			}
		})
	}
	clear(s.keepalives)
}

func (s *Store) handleKeepalive(_ rpc.Peer, request *KeepaliveRequest, reply func(*KeepaliveResponse, error)) {
	response := &KeepaliveResponse{}
	if request.ToStore == s.ID() && !s.config.View.IsSuperseded() {
		s.update(func() {
			delete(s.absenceTimes, request.FromStore)
			response.IsStalled, response.Latencies = s.isDiskStalled, s.latencyMeter.latencies
			for values := request.Shards; len(values) >= keepaliveValueCount; values = values[keepaliveValueCount:] {
				state := FollowerState_FOLLOWER_STATE_REFUSING
				if g := s.groups[values[0]]; g != nil {
					state = g.acceptKeepalive(request.FromStore, position{values[1], values[2]})
					response.IsStalled = response.IsStalled || g.isStalled()
				}
				response.States = append(response.States, byte(state))
			}
		})
	}
	reply(response, nil)
}

// acceptKeepalive postpones the replica's campaign. It changes neither the term nor the log.
func (g *group) acceptKeepalive(from topology.StoreID, last position) FollowerState {
	e, now := &g.election, g.store.now
	if g.node == nil {
		return FollowerState_FOLLOWER_STATE_PASSIVE
	}
	if g.store.isFenced(g.state) || now < g.supersededUntil || g.divergence.peers[from] || g.needsSnapshot ||
		g.leadership != nil || last.term < g.log.term || last.term <= e.resignedTerm {
		return FollowerState_FOLLOWER_STATE_REFUSING
	}
	e.lastMessageTime, e.keepaliveTime, g.recovery.lastSender = now, now, from
	if !g.recovery.isComplete {
		return FollowerState_FOLLOWER_STATE_PASSIVE
	}
	g.awaitKeepalive()
	if g.leader != from || g.log.term != last.term || g.log.commit != last.index || g.log.getLast() != last {
		return FollowerState_FOLLOWER_STATE_BEHIND
	}
	e.lastContact = now
	g.confirmContact()
	return FollowerState_FOLLOWER_STATE_CURRENT
}

func (g *group) awaitKeepalive() {
	g.setElectionTimeout(g.store.getKeepaliveTimeout())
	g.election.isQuiescent, g.election.isUrgent = true, false
}

// getLeaderSilence returns for how long a message from the leader has been overdue, counted from no earlier than start.
func (g *group) getLeaderSilence(start clock.Instant) time.Duration {
	if e := &g.election; e.keepaliveTime != 0 {
		start = max(start, e.keepaliveTime.Add(g.getTiming().getTicks(keepaliveTickCount)))
	}
	return g.store.now.Sub(max(start, g.election.lastMessageTime))
}

func (s *Store) handleKeepaliveResponse(request *KeepaliveRequest, response *KeepaliveResponse) {
	latencies := response.Latencies
	for index, value := range response.States {
		values, state := request.Shards[index*keepaliveValueCount:], FollowerState(value)
		g := s.groups[values[0]]
		if g == nil || g.leadership == nil || g.leadership.term != values[1] || !g.leadership.quiescence.isQuiescent {
			continue
		}
		f := g.leadership.getFollower(request.ToStore)
		if g.isLive(f) != (state == FollowerState_FOLLOWER_STATE_CURRENT) {
			g.leadership.quiescence.followers = nil
		}
		f.isStalled, f.latencies, f.liveUntil = response.IsStalled, latencies, 0
		switch state {
		case FollowerState_FOLLOWER_STATE_CURRENT:
			f.keepaliveTime, f.liveUntil = s.now, s.now.Add(s.config.Timing.getTicks(keepaliveTickCount)+s.getElectionTimeout())
		case FollowerState_FOLLOWER_STATE_BEHIND:
			f.keepaliveTime, g.leadership.quiescence.needsHeartbeats = s.now, true
		case FollowerState_FOLLOWER_STATE_REFUSING:
			g.leadership.quiescence.needsHeartbeats = true
		case FollowerState_FOLLOWER_STATE_PASSIVE:
		}
	}
}
