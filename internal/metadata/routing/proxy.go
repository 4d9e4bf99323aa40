package routing

import (
	"time"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// proxyTimeout is the silence after which a route tries another proxy.
const proxyTimeout = 10 * probeInterval

// IsForwarded reports whether the calls to GetCallAddress go through another voter. They must then carry nothing
// that the leader ties to its caller, such as a lease session.
func (l *Leader) IsForwarded() bool { return l.proxy != 0 }

// GetCallAddress is GetAddress for lookups, reads and commits, which a voter forwards if only it reaches the leader.
func (l *Leader) GetCallAddress() string {
	if !l.IsForwarded() {
		return l.GetAddress()
	}
	return rpc.GetForwardedAddress(l.Route.router.view.GetAddress(l.proxy), l.GetAddress())
}

// considerProxy follows the hint of voter, while the route's calls are stalled.
func (r *Route) considerProxy(voter topology.NodeID, hint *Hint) {
	leader, stalledIntervals := r.leader.Load(), r.stalledIntervals.Load()
	// The calls to the root shard include the heartbeats, which must show the controller who reaches it.
	if !hint.CanForward || hint.Leader != leader.Node || voter == leader.Node || voter == leader.proxy || stalledIntervals == 0 ||
		r.Shard().Id == topology.RootShardID || r.router.transport.IsReachable(leader.GetAddress()) {
		return
	}
	if !leader.IsForwarded() || min(time.Since(leader.proxySince), time.Duration(stalledIntervals)*probeInterval) >= proxyTimeout {
		r.replaceProxy(leader, voter)
	}
}

// dropUnneededProxy returns to direct calls once the leader answers the transport's probes.
func (r *Route) dropUnneededProxy() {
	if leader := r.leader.Load(); leader.IsForwarded() && r.router.transport.IsReachable(leader.GetAddress()) {
		r.replaceProxy(leader, 0)
	}
}

func (r *Route) replaceProxy(leader *Leader, proxy topology.NodeID) {
	r.router.mutex.Lock()
	defer r.router.mutex.Unlock()
	if r.leader.Load() == leader && !leader.IsReplaced() {
		r.replaceLeaderLocked(&Leader{Route: r, Node: leader.Node, proxy: proxy, proxySince: time.Now()})
	}
}
