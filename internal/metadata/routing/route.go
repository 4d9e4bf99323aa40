package routing

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// A route whose calls wait without a success asks other voters who leads: every probeInterval while
	// a new leader is likely, and otherwise every slowProbeInterval. Frequent probes of a leader that is
	// only slow would add to the overload; see journal/decisions/leader-discovery.md.
	probeInterval     = 40 * time.Millisecond
	slowProbeInterval = 5 * probeInterval
	// With the journal's default timing, an election ends between these times after a leader's last reply.
	minElectionDelay, maxElectionDelay = 600 * time.Millisecond, time.Second
	// probesPerInterval is small because every gateway probes every shard of a failed node at once.
	probesPerInterval = 2
	probeTimeout      = time.Second

	// A route that has served no waiting call for outageDelay, which is longer than a failover, holds
	// only maxCallsInOutage. More would fill the gateway's admission slots and memory, which requests
	// to other shards need.
	outageDelay      = 2 * time.Second
	maxCallsInOutage = 64
	// At a high request rate, outageDelay is too late. The same limit applies at once while maxStalledCalls wait
	// on routes that served nothing in their last probeInterval. That is 13/16 of a gateway's admission slots for
	// reads or for writes: a lower value would refuse requests that a failover can hold.
	maxStalledCalls = 13312
)

// Route is a span of keys that the router believes one shard owns. A split or merge replaces it.
type Route struct {
	Span keys.Span

	router *Router
	shard  atomic.Pointer[topology.Shard]
	leader atomic.Pointer[Leader]
	// term is that of the latest hint that named a leader, or 0. Router.mutex guards it.
	term uint64

	attachment

	waitingCalls atomic.Int64
	hasSucceeded atomic.Bool
	// hasFailed is true if the last call that ended was not served, so that the presumed leader is not merely slow.
	hasFailed    atomic.Bool
	isTimerArmed atomic.Bool
	probeCursor  atomic.Uint32
	// stalledIntervals counts the consecutive probe intervals in which calls waited and none succeeded.
	stalledIntervals atomic.Int64
	// otherStalledCalls is the number of calls on other stalled routes at the last check of this one.
	otherStalledCalls atomic.Int64
}

// Leader is the node that a route presumes to lead its shard.
type Leader struct {
	Route *Route
	Node  topology.NodeID

	// proxy, if not 0, is the voter that has forwarded the calls since proxySince.
	proxy      topology.NodeID
	proxySince time.Time
	// isProbed is set once a failed connection to Node has caused a probe ahead of the route's timer.
	isProbed atomic.Bool

	ctx    context.Context
	cancel context.CancelFunc
	attachment
}

// attachment holds state that lives as long as a Route or a Leader.
type attachment struct {
	once  sync.Once
	value any
}

// newRoute presumes that the controller's hint leads, or else fallback, or else any voter.
func (r *Router) newRoute(span keys.Span, shard *topology.Shard, fallback topology.NodeID) *Route {
	route := &Route{Span: span, router: r}
	route.shard.Store(shard)
	route.probeCursor.Store(rand.Uint32())
	node := r.view.GetLeaderHint(shard.Id)
	if node == 0 {
		node = fallback
	}
	if !hasVoterOn(shard, node) && len(shard.Voters) > 0 {
		node = topology.GetStoreNode(shard.Voters[rand.IntN(len(shard.Voters))])
	}
	route.setLeaderLocked(node)
	return route
}

func hasVoterOn(shard *topology.Shard, node topology.NodeID) bool {
	return slices.ContainsFunc(shard.Voters, func(store topology.StoreID) bool { return topology.GetStoreNode(store) == node })
}

func (r *Route) narrowTo(span keys.Span) *Route {
	return r.router.newRoute(span, r.shard.Load(), r.leader.Load().Node)
}

// Shard returns the latest descriptor. Just after a split it may be that of the parent.
func (r *Route) Shard() *topology.Shard { return r.shard.Load() }

// GetAttachment returns the caller's state for this Route or Leader, which the first call creates.
func (a *attachment) GetAttachment(create func() any) any {
	a.once.Do(func() { a.value = create() })
	return a.value
}

func (r *Route) setShardLocked(shard *topology.Shard) {
	r.shard.Store(shard)
	// A shard that was rebuilt from one survivor can continue in a lower term.
	r.term = 0
}

func (r *Route) observeLeaderLocked(node topology.NodeID, term uint64) {
	if node == 0 || term <= r.term {
		return
	}
	r.term = term
	if node != r.leader.Load().Node {
		r.setLeaderLocked(node)
	}
}

func (r *Route) setLeaderLocked(node topology.NodeID) {
	r.replaceLeaderLocked(&Leader{Route: r, Node: node})
}

func (r *Route) replaceLeaderLocked(leader *Leader) {
	leader.ctx, leader.cancel = context.WithCancel(r.router.ctx)
	if previous := r.leader.Swap(leader); previous != nil {
		previous.cancel()
	}
}

// IsRefusingCalls reports whether a new request should fail at once, instead of waiting for the leader.
func (r *Route) IsRefusingCalls() bool {
	stalledIntervals, waitingCalls := r.stalledIntervals.Load(), r.waitingCalls.Load()
	return stalledIntervals > 0 && waitingCalls >= maxCallsInOutage &&
		(stalledIntervals >= int64(outageDelay/probeInterval) || waitingCalls+r.otherStalledCalls.Load() >= maxStalledCalls)
}

// BeginCall registers a call that waits for the leader. EndCall or EndSharedCall must follow.
func (r *Route) BeginCall() {
	r.waitingCalls.Add(1)
	r.armTimer()
}

// EndCall reports whether the leader served the call.
func (r *Route) EndCall(isServed bool) {
	if isServed && !r.hasSucceeded.Load() {
		r.hasSucceeded.Store(true)
	}
	if r.hasFailed.Load() == isServed {
		r.hasFailed.Store(!isServed)
	}
	r.waitingCalls.Add(-1)
	if !isServed {
		r.probeIfLeaderIsUnreachable()
	}
}

// probeIfLeaderIsUnreachable does not wait for the timer, because a leader that has stopped usually has a successor already.
func (r *Route) probeIfLeaderIsUnreachable() {
	leader := r.leader.Load()
	if !leader.isProbed.Load() && !r.router.transport.IsReachable(leader.GetCallAddress()) && !leader.isProbed.Swap(true) {
		r.probeVoters()
	}
}

// EndSharedCall is EndCall for a caller that has waited for another call, which reports the outcome.
func (r *Route) EndSharedCall() { r.waitingCalls.Add(-1) }

// armTimer keeps one timer running while calls wait, so that no call needs its own to notice a
// silent leader, and an idle route costs nothing.
func (r *Route) armTimer() {
	if !r.isTimerArmed.Load() && r.isTimerArmed.CompareAndSwap(false, true) {
		r.hasSucceeded.Store(false)
		time.AfterFunc(probeInterval, r.checkProgress)
	}
}

func (r *Route) checkProgress() {
	hasSucceeded := r.hasSucceeded.Load()
	if hasSucceeded || r.waitingCalls.Load() == 0 {
		r.stalledIntervals.Store(0)
	} else {
		r.otherStalledCalls.Store(r.countOtherStalledCalls())
		r.stalledIntervals.Add(1)
	}
	r.dropUnneededProxy()
	r.isTimerArmed.Store(false)
	if r.waitingCalls.Load() == 0 || r.router.ctx.Err() != nil {
		return
	}
	r.armTimer()
	if !hasSucceeded && r.isProbeDue() {
		r.probeVoters()
	}
}

// countOtherStalledCalls skips the scan, and returns 0, for a route with too few calls to refuse any.
func (r *Route) countOtherStalledCalls() (count int64) {
	if r.waitingCalls.Load() < maxCallsInOutage {
		return 0
	}
	for _, route := range r.router.table.Load().routes {
		if route != r && route.stalledIntervals.Load() > 0 {
			count += route.waitingCalls.Load()
		}
	}
	return count
}

func (r *Route) isProbeDue() bool {
	stalledFor := time.Duration(r.stalledIntervals.Load()) * probeInterval
	return stalledFor%slowProbeInterval == 0 || minElectionDelay <= stalledFor && stalledFor <= maxElectionDelay ||
		stalledFor < outageDelay && (r.hasFailed.Load() || !r.router.transport.IsReachable(r.leader.Load().GetAddress()))
}

func (r *Route) probeVoters() {
	voters := r.shard.Load().Voters
	// A lost zone has three consecutive voters, which would take up whole intervals.
	for visitedCount, probeCount := 0, 0; visitedCount < len(voters) && probeCount < probesPerInterval; visitedCount++ {
		node := topology.GetStoreNode(voters[r.probeCursor.Add(1)%uint32(len(voters))])
		if r.router.transport.IsReachable(r.router.view.GetAddress(node)) {
			r.probeNode(node)
			probeCount++
		}
	}
	// A rebuild from a diverged replica can keep none of the listed voters. No new map then lists the root shard,
	// or a shard whose generation is below that of another rebuild.
	isStalled := r.stalledIntervals.Load() > int64(maxElectionDelay/probeInterval)
	if nodes := r.router.view.Snapshot().Nodes; isStalled && len(nodes) > 0 {
		if node := nodes[rand.IntN(len(nodes))].Id; !hasVoterOn(r.Shard(), node) {
			r.probeNode(node)
		}
	}
}

func (r *Route) probeNode(node topology.NodeID) {
	LocateMethod.Go(r.router.transport, r.router.view.GetAddress(node), &LocateRequest{Key: r.Span.Start}, probeTimeout, func(hint *Hint, err error) {
		if err != nil {
			return
		}
		// The route's term may be of another rebuild, so in an outage a node's report that it leads takes precedence.
		if hint.Leader == node && node != r.leader.Load().Node && r.stalledIntervals.Load() >= int64(outageDelay/probeInterval) {
			r.router.mutex.Lock()
			r.term = 0
			r.router.mutex.Unlock()
		}
		r.router.Observe(hint)
		r.considerProxy(node, hint)
	})
}

// GetAddress returns the leader's RPC address, or "" if the cluster map does not list it yet.
func (l *Leader) GetAddress() string { return l.Route.router.view.GetAddress(l.Node) }

// Replaced returns a channel that is closed when the router has another leader for these keys.
func (l *Leader) Replaced() <-chan struct{} { return l.ctx.Done() }

func (l *Leader) runAttempt(ctx context.Context, timeout time.Duration, attempt func(context.Context, *Leader) error) (isTimedOut bool, err error) {
	attemptCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	err = attempt(attemptCtx, l)
	return errors.Is(attemptCtx.Err(), context.DeadlineExceeded), err
}

func (l *Leader) waitForChange(ctx context.Context, timeout time.Duration) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-l.ctx.Done():
	case <-ctx.Done():
	case <-timer.C:
	}
}

// IsReplaced reports whether the channel of Replaced is closed.
func (l *Leader) IsReplaced() bool { return l.ctx.Err() != nil }
