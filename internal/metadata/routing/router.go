// Package routing finds the leader of the shard that owns a key. It starts from the cluster map's
// shard directory and corrects it with the hints in replies. When a leader stops answering, it asks
// the other voters for the successor and cancels the calls that still wait for the old leader.
//
// Nothing here affects safety: each replica checks its own range and leadership.
package routing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var callBackoff = flow.Backoff{Min: 2 * time.Millisecond, Max: 100 * time.Millisecond}

const (
	// AttemptTimeout bounds the first attempt of a call, in case a message is lost while the leader
	// stays. It doubles with each attempt that reaches it.
	AttemptTimeout = 1500 * time.Millisecond
)

// LocateMethod asks a node for its Hint about the shard of a key.
var LocateMethod = rpc.NewMethod[LocateRequest, Hint](0x0300, rpc.ClassMetadata).WithRetiredCallers()

// ErrClosed is the cause of the calls that Close ends.
var ErrClosed = errors.New("router is closed")

// Router is safe for concurrent use.
type Router struct {
	transport *rpc.Transport
	view      *topology.View
	ctx       context.Context
	cancel    context.CancelFunc
	// mutex serializes changes of table and of each route's shard and leader.
	mutex sync.Mutex
	table atomic.Pointer[routeTable]
}

// routeTable is immutable. Its routes are sorted and cover the whole key space.
type routeTable struct {
	// snapshot is the latest map whose directory the routes include.
	snapshot *topology.Snapshot
	routes   []*Route
}

// New returns a router for the shards of view.
func New(transport *rpc.Transport, view *topology.View) *Router {
	router := &Router{transport: transport, view: view}
	router.ctx, router.cancel = context.WithCancel(context.Background())
	router.Reset()
	return router
}

// Reset forgets the generations and terms that the router has seen, which a restored cluster may not have reached.
func (r *Router) Reset() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resetLocked()
}

func (r *Router) resetLocked() {
	if previous := r.table.Swap(&routeTable{routes: []*Route{r.newRoute(keys.Span{}, &topology.Shard{}, 0)}}); previous != nil {
		for _, route := range previous.routes {
			route.leader.Load().cancel()
		}
	}
}

// Close ends all calls.
func (r *Router) Close() { r.cancel() }

// IsClosed reports whether Close has been called.
func (r *Router) IsClosed() bool { return r.ctx.Err() != nil }

// Find returns the presumed leader for key without blocking.
func (r *Router) Find(key []byte) *Leader {
	table := r.table.Load()
	if table.snapshot != r.view.Snapshot() {
		table = r.loadDirectory()
	}
	return table.routes[findIndex(table.routes, key)].leader.Load()
}

func findIndex(routes []*Route, key []byte) int {
	return sort.Search(len(routes), func(index int) bool { return bytes.Compare(routes[index].Span.Start, key) > 0 }) - 1
}

func (r *Router) loadDirectory() *routeTable {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	table, snapshot := r.table.Load(), r.view.Snapshot()
	if previous := table.snapshot; previous != nil && !snapshot.IncludesVersion(previous.Version, previous.GetNonce()) {
		// The routes may have generations that a rollback has lost.
		r.resetLocked()
		table = r.table.Load()
	}
	if table.snapshot != snapshot {
		var knownShards []*topology.Shard
		if table.snapshot != nil {
			knownShards = table.snapshot.Shards
		}
		table = &routeTable{snapshot, slices.Clone(table.routes)}
		for _, shard := range snapshot.Shards {
			// Consecutive maps share the descriptors that have not changed, and requests wait for this loop.
			for len(knownShards) > 0 && knownShards[0] != shard && bytes.Compare(knownShards[0].StartKey, shard.StartKey) <= 0 {
				knownShards = knownShards[1:]
			}
			if len(knownShards) > 0 && knownShards[0] == shard {
				knownShards = knownShards[1:]
				continue
			}
			first, end, replacements := r.addShardLocked(table.routes, shard)
			table.routes = slices.Replace(table.routes, first, end, replacements...)
		}
		r.table.Store(table)
	}
	return table
}

// Observe corrects the routes with a hint, which may be nil or old.
func (r *Router) Observe(hint *Hint) {
	if hint.GetShard() == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	table := r.table.Load()
	routes := table.routes
	if first, end, replacements := r.addShardLocked(routes, hint.Shard); replacements != nil {
		routes = slices.Concat(routes[:first], replacements, routes[end:])
		r.table.Store(&routeTable{table.snapshot, routes})
	}
	first, end := findOverlap(routes, GetSpan(hint.Shard))
	for _, route := range routes[first:end] {
		if route.shard.Load().Id == hint.Shard.Id {
			route.observeLeaderLocked(hint.Leader, hint.Term)
		}
	}
}

// GetSpan returns the keys that shard owns.
func GetSpan(shard *topology.Shard) keys.Span {
	return keys.Span{Start: shard.StartKey, End: shard.EndKey}
}

func findOverlap(routes []*Route, span keys.Span) (first, end int) {
	first = findIndex(routes, span.Start)
	for end = first; end < len(routes) && span.IsBeforeEnd(routes[end].Span.Start); {
		end++
	}
	return first, end
}

// addShardLocked returns the replacements of routes[first:end], the older descriptors that shard overlaps. The
// rest of a route that shard covers in part keeps the old descriptor: after a split, its voters
// also hold the other half, and their hints describe it.
func (r *Router) addShardLocked(routes []*Route, shard *topology.Shard) (first, end int, replacements []*Route) {
	span := GetSpan(shard)
	first, end = findOverlap(routes, span)
	isCurrent := func(route *Route) bool {
		known := route.shard.Load()
		return known.Id != 0 && known.Generation >= shard.Generation
	}
	if span.IsEmpty() || slices.ContainsFunc(routes[first:end], isCurrent) {
		return 0, 0, nil
	}
	shard = shard.CloneVT() // A hint aliases its whole receive buffer.
	span = GetSpan(shard)
	left, right := routes[first], routes[end-1]
	if left.shard.Load().Id == shard.Id && bytes.Equal(left.Span.Start, span.Start) && bytes.Equal(left.Span.End, span.End) {
		left.setShardLocked(shard)
		return 0, 0, nil
	}
	if !bytes.Equal(left.Span.Start, span.Start) {
		replacements = append(replacements, left.narrowTo(keys.Span{Start: left.Span.Start, End: span.Start}))
	}
	replacements = append(replacements, r.newRoute(span, shard, left.leader.Load().Node))
	if len(span.End) > 0 && right.Span.IsBeforeEnd(span.End) {
		replacements = append(replacements, right.narrowTo(keys.Span{Start: span.End, End: right.Span.End}))
	}
	for _, route := range routes[first:end] {
		route.leader.Load().cancel()
	}
	return first, end, replacements
}

// Call runs attempt against the presumed leader for key until it returns nil or ctx ends. The
// context of an attempt is also cancelled when another leader becomes known.
func (r *Router) Call(ctx context.Context, key []byte, attempt func(context.Context, *Leader) error) error {
	backoff, timeout := callBackoff.Min, AttemptTimeout
	for {
		leader := r.Find(key)
		leader.Route.BeginCall()
		isTimedOut, err := leader.runAttempt(ctx, timeout, attempt)
		if err != nil {
			leader.waitForChange(ctx, backoff)
		}
		leader.Route.EndCall(err == nil)
		switch {
		case err == nil:
			return nil
		case r.ctx.Err() != nil:
			return ErrClosed
		case ctx.Err() != nil:
			return fmt.Errorf("shard %d, last attempt at node %d: %w: %w", leader.Route.Shard().Id, leader.Node, err, ctx.Err())
		case isTimedOut:
			timeout *= 2
		}
		backoff = callBackoff.GetNextDelay(backoff)
	}
}
