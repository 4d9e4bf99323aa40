package lookup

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
	"github.com/tyto-store/tyto/internal/xp"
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
	*Reader
	leader        *routing.Leader
	leaderBatcher *lookupBatcher

	mutex    sync.Mutex // Guards batchers, and serializes changes of roster.
	batchers map[topology.NodeID]*lookupBatcher
	// roster is never nil.
	roster atomic.Pointer[knownRoster]
}

// knownRoster is immutable.
type knownRoster struct {
	nodes []topology.NodeID
	// nearest has the batcher to this node if it is a member, and otherwise those to the members in its zone.
	nearest []*lookupBatcher
}

func (r *Reader) findTargets(routingKey []byte) *readTargets {
	leader := r.router.Find(routingKey)
	return leader.GetAttachment(func() any {
		targets := &readTargets{Reader: r, leader: leader, batchers: map[topology.NodeID]*lookupBatcher{}}
		targets.leaderBatcher = targets.getBatcherLocked(leader.Node)
		targets.roster.Store(&knownRoster{})
		return targets
	}).(*readTargets)
}

func (t *readTargets) getBatcherLocked(node topology.NodeID) *lookupBatcher {
	if t.batchers[node] == nil {
		t.batchers[node] = &lookupBatcher{readTargets: t, node: node, stalls: stallDetector{latency: &t.followerLatency}}
	}
	return t.batchers[node]
}

// observeRoster takes the roster in a reply.
func (t *readTargets) observeRoster(nodes []topology.NodeID) {
	if slices.Equal(nodes, t.roster.Load().nodes) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	roster, self := &knownRoster{nodes: nodes}, t.view.SelfID()
	for _, node := range nodes {
		if node == self || !slices.Contains(nodes, self) && !isInOtherZone(t.view, node) {
			roster.nearest = append(roster.nearest, t.getBatcherLocked(node))
		}
	}
	t.roster.Store(roster)
}

// chooseBatcher uses rendezvous hashing, so a key keeps its node, and that node's cache, through splits and
// changes of other voters.
func (t *readTargets) chooseBatcher(hash uint64, now clock.Instant, prefersFollower bool) *lookupBatcher {
	if xp.Has('L') {
		return t.leaderBatcher
	}
	best, bestScore := t.leaderBatcher, uint64(0)
	for _, batcher := range t.roster.Load().nearest {
		if int64(now) < batcher.avoidedUntil.Load() || prefersFollower && batcher.isLeader() {
			continue
		}
		if score := scoreNode(hash, batcher.node); score > bestScore {
			best, bestScore = batcher, score
		}
	}
	return best
}

// scoreNode is the weight of node in rendezvous hashing.
func scoreNode(hash uint64, node topology.NodeID) uint64 {
	high, low := bits.Mul64(hash^uint64(node)*0x9e3779b97f4a7c15, 0xd6e8feb86659fd93)
	return (high ^ low) * 0x9e3779b97f4a7c15
}

// isRefusedLease reports whether a follower has answered under a lease although the gateway needs a quorum, as those
// of protocol version 3 do.
func (t *readTargets) isRefusedLease(proof *metadata.LeaseProof) bool {
	return !t.prover.AcceptsLeases() && !proof.GetIsQuorum()
}

// readAtFollower returns nil if the leader must answer request.
func (t *readTargets) readAtFollower(ctx context.Context, request *metadata.ReadRequest, read *arrival) *metadata.ReadResponse {
	batcher := t.chooseBatcher(rand.Uint64(), read.time, false)
	if batcher == t.leaderBatcher {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, followerTimeout)
	defer cancel()
	t.prepareProof(read, batcher.node)
	request.NeedsQuorum, request.AllowsFollower = !t.prover.AcceptsLeases(), true
	response, err := metadata.ReadMethod.Call(ctx, t.transport, t.view.GetAddress(batcher.node), request)
	if request.AllowsFollower = false; err != nil || response.Status.NeedsOtherLeader() || t.isRefusedLease(response.Proof) {
		t.router.Observe(response.GetHint())
		batcher.avoid(t.prover.Now())
		return nil
	}
	if t.observeRoster(response.Proof.GetRoster()); !t.isCurrent(t.prover.ConvertProof(response.Proof, read.time), read) {
		return nil
	}
	return response
}
