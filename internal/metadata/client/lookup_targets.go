package client

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// followerTimeout exceeds maxReleaseWait plus blockFetchTimeout.
	followerTimeout = 400 * time.Millisecond
	// A follower that has refused or failed a read gets none for avoidancePeriod.
	avoidancePeriod = 250 * time.Millisecond
)

// readTargets chooses the node that answers each shared read of one route. It lasts as long as the route's
// presumed leader. The choice affects only speed.
type readTargets struct {
	*lookupClient
	leader     *routing.Leader
	leaderLane *lookupLane

	mutex sync.Mutex // Guards lanes, and serializes changes of roster.
	lanes map[topology.NodeID]*lookupLane
	// roster is never nil.
	roster atomic.Pointer[knownRoster]
}

// knownRoster is immutable.
type knownRoster struct {
	nodes []topology.NodeID
	// nearest has the lane to this node if it is a member, and otherwise those to the members in its zone.
	nearest []*lookupLane
}

func (c *lookupClient) findTargets(routingKey []byte) *readTargets {
	leader := c.client.router.Find(routingKey)
	return leader.GetAttachment(func() any {
		targets := &readTargets{lookupClient: c, leader: leader, lanes: map[topology.NodeID]*lookupLane{}}
		targets.leaderLane = targets.getLaneLocked(leader.Node)
		targets.roster.Store(&knownRoster{})
		return targets
	}).(*readTargets)
}

func (t *readTargets) getLaneLocked(node topology.NodeID) *lookupLane {
	if t.lanes[node] == nil {
		t.lanes[node] = &lookupLane{readTargets: t, node: node}
	}
	return t.lanes[node]
}

// observeRoster takes the roster in a reply.
func (t *readTargets) observeRoster(nodes []topology.NodeID) {
	if t.client.leases.refusesLeases || slices.Equal(nodes, t.roster.Load().nodes) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	roster, self := &knownRoster{nodes: nodes}, t.client.view.SelfID()
	for _, node := range nodes {
		if node == self || !slices.Contains(nodes, self) && !t.client.leases.isInOtherZone(node) {
			roster.nearest = append(roster.nearest, t.getLaneLocked(node))
		}
	}
	t.roster.Store(roster)
}

// chooseLane uses rendezvous hashing, so a key keeps its node, and that node's cache, through splits and
// changes of other voters.
func (t *readTargets) chooseLane(hash uint64, now clock.Instant, prefersFollower bool) *lookupLane {
	best, bestScore := t.leaderLane, uint64(0)
	for _, lane := range t.roster.Load().nearest {
		if int64(now) < lane.avoidedUntil.Load() || prefersFollower && lane.isLeader() {
			continue
		}
		high, low := bits.Mul64(hash^uint64(lane.node)*0x9e3779b97f4a7c15, 0xd6e8feb86659fd93)
		if score := (high ^ low) * 0x9e3779b97f4a7c15; score > bestScore {
			best, bestScore = lane, score
		}
	}
	return best
}

// readAtFollower returns nil if the leader must answer request.
func (t *readTargets) readAtFollower(ctx context.Context, request *metadata.ReadRequest, read *arrival) *metadata.ReadResponse {
	client, lane := t.client, t.chooseLane(rand.Uint64(), read.time, false)
	if lane == t.leaderLane {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, followerTimeout)
	defer cancel()
	client.leases.prepare(read, lane.node)
	request.NeedsQuorum, request.AllowsFollower = false, true
	response, err := metadata.ReadMethod.Call(ctx, client.transport, client.view.GetAddress(lane.node), request)
	if request.AllowsFollower = false; err != nil || response.Status.NeedsOtherLeader() {
		client.router.Observe(response.GetHint())
		lane.avoid(client.leases.clock.Now())
		return nil
	}
	if t.observeRoster(response.Proof.GetRoster()); !client.leases.isCurrent(client.leases.convertProof(response.Proof, read.time), read) {
		return nil
	}
	return response
}
