package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// expiryInterval is how often a held write checks whether the leases that block it have expired.
	expiryInterval      = 10 * time.Millisecond
	invalidationTimeout = time.Second
	// termCheckInterval is how soon the state of a finished term is freed.
	termCheckInterval = 10 * time.Second
)

// writeGate holds each write to an object key until no gateway can serve the key from a lease (I7).
type writeGate struct {
	transport *rpc.Transport
	clock     clock.Clock
	getStore  func() *journal.Store
	// ctx ends when the gate is closed.
	ctx   context.Context
	close context.CancelFunc

	// terms is indexed by term and not by Replica, because a split replaces the Replica while the
	// term's writes and leases continue.
	termsMutex sync.RWMutex
	terms      map[termID]*leaderTerm

	invalidationCount, heldCount prometheus.Counter
}

type termID struct {
	shard topology.ShardID
	term  uint64
}

// leaderTerm runs the I/O and the timers of one coherence.Leader.
type leaderTerm struct {
	*coherence.Leader
	gate              *writeGate
	shard             topology.ShardID
	isExpiryScheduled atomic.Bool
}

func newWriteGate(config Config, getStore func() *journal.Store) *writeGate {
	ctx, cancel := context.WithCancel(context.Background())
	return &writeGate{
		ctx:               ctx,
		close:             cancel,
		transport:         config.Transport,
		clock:             config.Clock,
		getStore:          getStore,
		terms:             make(map[termID]*leaderTerm),
		invalidationCount: metadata.NewCoherenceCounter(config.Registerer, "invalidations_total", "Invalidation messages that this node sent as a leader."),
		heldCount:         metadata.NewCoherenceCounter(config.Registerer, "held_batches_total", "Command batches that waited for key leases to end."),
	}
}

// findTerm returns the state of the term in which replica leads, or nil if it does not lead.
func (g *writeGate) findTerm(replica *journal.Replica) *leaderTerm {
	return g.getTerm(termID{replica.ShardID(), replica.LeaderTerm()})
}

// getTerm returns nil if id.term is 0.
func (g *writeGate) getTerm(id termID) *leaderTerm {
	g.termsMutex.RLock()
	term := g.terms[id]
	g.termsMutex.RUnlock()
	if term != nil || id.term == 0 {
		return term
	}
	g.termsMutex.Lock()
	defer g.termsMutex.Unlock()
	if g.terms[id] == nil {
		term = &leaderTerm{Leader: coherence.NewLeader(id.term, g.clock, coherence.DefaultLimits), gate: g, shard: id.shard}
		g.terms[id] = term
		g.watchTerm(id, false)
	}
	return g.terms[id]
}

// watchTerm frees a term's state once the term has ended. A replica is absent for a moment while it
// is reopened, so absence counts only when two checks in a row see it.
func (g *writeGate) watchTerm(id termID, wasAbsent bool) {
	time.AfterFunc(termCheckInterval, func() {
		var replica *journal.Replica
		if store := g.getStore(); store != nil {
			replica = store.Replica(id.shard)
		}
		switch {
		case g.ctx.Err() != nil:
		case replica == nil && wasAbsent, replica != nil && replica.Status().Term > id.term:
			g.termsMutex.Lock()
			defer g.termsMutex.Unlock()
			delete(g.terms, id)
		default:
			g.watchTerm(id, replica == nil)
		}
	})
}

// propose is Replica.Propose for a command that may change the objects with keyHashes. Later
// commands can overtake one that is held, and done can run before propose returns.
func (g *writeGate) propose(replica *journal.Replica, expectedTerm uint64, keyHashes []uint64, command []byte, done func(any, error)) {
	if len(keyHashes) == 0 {
		replica.Propose(expectedTerm, command, done)
		return
	}
	term := g.findTerm(replica)
	if term == nil || term.Term() != expectedTerm {
		done(nil, &journal.NotLeaderError{})
		return
	}
	resume := func() {
		proposedAt := g.clock.Now()
		// Naming the term keeps the command from bypassing the leases of a later one.
		replica.Propose(term.Term(), command, func(result any, err error) {
			if err == nil {
				term.RecordCommitLatency(g.clock.Now().Sub(proposedAt))
			}
			// A command with an unknown outcome may still be applied, so it never finishes.
			if !errors.Is(err, journal.ErrOutcomeUnknown) {
				term.FinishWrite(keyHashes)
			}
			done(result, err)
		})
	}
	invalidations, isReady := term.BeginWrite(keyHashes, resume)
	if isReady {
		resume()
		return
	}
	g.heldCount.Inc()
	term.sendInvalidations(invalidations)
}

// revokeLeases returns once no gateway can use a key lease from replica.
func (g *writeGate) revokeLeases(ctx context.Context, replica *journal.Replica) error {
	term := g.findTerm(replica)
	if term == nil {
		return &journal.NotLeaderError{}
	}
	revoked := make(chan struct{})
	invalidations, isReady := term.RevokeAll(func() { close(revoked) })
	if isReady {
		return nil
	}
	term.sendInvalidations(invalidations)
	select {
	case <-revoked:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sendInvalidations does not retry: the next reply to the gateway repeats a lost invalidation, and
// without such a reply its session lease expires.
func (t *leaderTerm) sendInvalidations(invalidations []coherence.Invalidation) {
	t.gate.invalidationCount.Add(float64(len(invalidations)))
	sentAt := t.gate.clock.Now()
	for _, invalidation := range invalidations {
		request := &metadata.InvalidateRequest{ShardId: t.shard, Update: invalidation.Update}
		metadata.InvalidateMethod.Go(t.gate.transport, invalidation.Address, request, invalidationTimeout, func(state *coherence.SessionState, err error) {
			t.RecordRoundTrip(invalidation, t.gate.clock.Now().Sub(sentAt))
			if err == nil {
				t.Acknowledge(state)
				t.resumeWaiters()
			}
		})
	}
	t.scheduleExpiry()
}

func (t *leaderTerm) scheduleExpiry() {
	if !t.isExpiryScheduled.CompareAndSwap(false, true) {
		return
	}
	time.AfterFunc(expiryInterval, func() {
		t.isExpiryScheduled.Store(false)
		isBlocked := t.Expire()
		t.resumeWaiters()
		if isBlocked && t.gate.ctx.Err() == nil {
			t.scheduleExpiry()
		}
	})
}

func (t *leaderTerm) resumeWaiters() {
	for _, resume := range t.TakeReady() {
		resume()
	}
}
