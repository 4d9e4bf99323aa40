package journal

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// A read round shows that no later leader had been elected when a read arrived (Q1). Unlike a round of heartbeats, it
// takes the store's mutex on no node, and extends no lease. Heartbeats confirm the reads that it cannot.

const (
	readProbeTimeout = 400 * time.Millisecond
	// heartbeatRoundTimeout exceeds the time after which a leader without a majority resigns.
	heartbeatRoundTimeout = 2 * time.Second
)

var readRoundMethod = rpc.NewMethod[ReadRoundRequest, ReadRoundResponse](0x0120, rpc.ClassControl)

// readConfirmer runs the calls and the timer of a store's roundSchedule. It is safe for concurrent use.
type readConfirmer struct {
	store *Store
	// heartbeatWaiterCount is the number of goroutines of ConfirmLeadership.
	heartbeatWaiterCount atomic.Int64
	// mutex guards the fields below and every readQuorum. It may be taken under the store's mutex.
	mutex    sync.Mutex
	schedule roundSchedule
	// timer fires at timerDeadline, unless that is the zero time.
	timer         *time.Timer
	timerDeadline time.Time
}

// ConfirmLeadership calls done with nil once a majority has followed the replica in term after the call, and otherwise
// with *NotLeaderError, ErrOverloaded or a timeout. It never blocks. done runs once, on any goroutine, and must not block.
func (r *Replica) ConfirmLeadership(term uint64, done func(error)) {
	finish := func(isConfirmed bool) {
		if isConfirmed {
			done(nil)
			return
		}
		count := &r.group.store.confirmer.heartbeatWaiterCount
		if count.Add(1) > maxRoundWaiters {
			count.Add(-1)
			done(ErrOverloaded)
			return
		}
		go func() {
			defer count.Add(-1)
			ctx, cancel := context.WithTimeout(context.Background(), heartbeatRoundTimeout)
			defer cancel()
			done(r.confirmByHeartbeats(ctx, term))
		}()
	}
	if !r.joinReadRound(term, finish) {
		finish(false)
	}
}

// joinReadRound returns false, and never calls done, if only heartbeats can confirm term.
func (r *Replica) joinReadRound(term uint64, done func(isConfirmed bool)) (isJoined bool) {
	c, quorum := &r.group.store.confirmer, r.readQuorum.Load()
	if quorum == nil || quorum.term != term {
		return false
	}
	var actions roundActions
	c.mutex.Lock()
	now := time.Now()
	isJoined = c.schedule.addWaiter(quorum, done, now)
	c.advanceAndUnlock(now, &actions)
	return isJoined
}

// confirmByHeartbeats returns nil once a majority has acknowledged a heartbeat of term that was sent after the call.
func (r *Replica) confirmByHeartbeats(ctx context.Context, term uint64) error {
	var requiredRound clock.Instant
	err := r.updateLeader(term, func(*leadership) error {
		requiredRound = r.group.requestRound()
		return nil
	})
	if err != nil {
		return err
	}
	_, err = r.waitForLease(ctx, term, func(current *lease) bool { return current.round >= requiredRound })
	return err
}

// advanceAndUnlock sends the round that is due, sets the timer, and completes the waiters in actions.
func (c *readConfirmer) advanceAndUnlock(now time.Time, actions *roundActions) {
	c.schedule.advance(now, actions)
	if deadline := c.schedule.getDeadline(); !deadline.IsZero() && (c.timerDeadline.IsZero() || deadline.Before(c.timerDeadline)) {
		if c.timerDeadline = deadline; c.timer == nil {
			c.timer = time.AfterFunc(deadline.Sub(now), c.handleTimer)
		} else {
			c.timer.Reset(deadline.Sub(now))
		}
	}
	c.mutex.Unlock()
	if len(actions.confirmed)+len(actions.probes) > 0 {
		c.store.config.Transport.BatchWrites(func() {
			for _, waiter := range actions.confirmed {
				waiter.done(true)
			}
			for _, probe := range actions.probes {
				c.sendProbe(probe)
			}
		})
	}
	failWaiters(actions.failed)
}

func (c *readConfirmer) handleTimer() {
	var actions roundActions
	c.mutex.Lock()
	c.timerDeadline = time.Time{}
	c.advanceAndUnlock(time.Now(), &actions)
}

func (c *readConfirmer) sendProbe(probe *roundProbe) {
	store := c.store
	request := &ReadRoundRequest{FromStore: store.ID(), ToStore: probe.peer.store, Items: make([]*ReadRoundItem, len(probe.items))}
	for index, item := range probe.items {
		request.Items[index] = &ReadRoundItem{ShardId: item.quorum.shard, Term: item.quorum.term, BootId: item.voter.bootID}
	}
	store.metrics.readProbes.Inc()
	readRoundMethod.Go(store.config.Transport, store.getAddress(request.ToStore), request, readProbeTimeout, func(response *ReadRoundResponse, _ error) {
		if store.ctx.Err() != nil || store.config.View.IsSuperseded() {
			response = nil // As handleEnvelope drops the response to a heartbeat.
		}
		var actions roundActions
		c.mutex.Lock()
		now := time.Now()
		c.schedule.finishProbe(probe, response, now, &actions)
		c.advanceAndUnlock(now, &actions)
	})
}

func failWaiters(waiters []roundWaiter) {
	for _, waiter := range waiters {
		waiter.done(false)
	}
}

// publishReadQuorum keeps the replica's readQuorum equal to the applied voters of a leader. A joint configuration and a
// shard that needs a second zone have none.
func (g *group) publishReadQuorum() {
	l, voters := g.leadership, g.state.Shard.Voters
	if l == nil || g.state.isJoint() || g.state.mayCommitInOneZone() || !slices.Contains(voters, g.store.ID()) {
		g.closeReadQuorum()
		return
	}
	if quorum := g.replica.readQuorum.Load(); quorum != nil && quorum.term == l.term && slices.Equal(voters, g.replica.quorumVoters) {
		return
	}
	if g.closeReadQuorum(); !g.store.config.View.Snapshot().Supports(topology.FeatureReadRounds) {
		return
	}
	bootIDs := make(map[topology.StoreID]uint64, len(voters))
	for _, voter := range voters {
		if voter != g.store.ID() {
			bootIDs[voter] = g.boots.others[voter]
		}
	}
	c := &g.store.confirmer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	g.replica.quorumVoters = voters
	g.replica.readQuorum.Store(c.schedule.newQuorum(g.id, l.term, bootIDs))
}

// closeReadQuorum discards the acknowledgments that have confirmed nothing yet. The next publishLease opens another quorum.
func (g *group) closeReadQuorum() {
	if g.replica == nil || g.replica.readQuorum.Load() == nil {
		return
	}
	c := &g.store.confirmer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if waiters := c.schedule.closeQuorum(g.replica.readQuorum.Swap(nil)); len(waiters) > 0 {
		go failWaiters(waiters)
	}
}
