package client

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// A one-way lookup is hedged after lookupHedgeFactor times the mean latency plus lookupHedgeMargin, at most followerTimeout.
const (
	lookupHedgeFactor = 3
	lookupHedgeMargin = 4 * time.Millisecond
)

// oneWayLookups sends the lookups that any node may answer, and matches the answers to them. Silence does not show which
// node is at fault, so it causes no failure, but an ordinary call to the same voter. It is safe for concurrent use.
type oneWayLookups struct {
	transport  *rpc.Transport
	latency    flow.MovingMean
	hedgeCount prometheus.Counter

	mutex sync.Mutex // Guards the fields below.
	// lastID starts at random, so that a delivery for an earlier process at this address answers nothing (I5).
	lastID uint64
	// pending has one entry for each batch in flight.
	pending map[uint64]pendingLookup
}

type pendingLookup struct {
	sentAt     time.Time
	hedgeTimer *time.Timer
	done       func(*metadata.LookupResponse, error)
}

func newOneWayLookups(transport *rpc.Transport, registerer prometheus.Registerer) *oneWayLookups {
	o := &oneWayLookups{
		transport: transport, lastID: rand.Uint64() >> 1, pending: map[uint64]pendingLookup{},
		hedgeCount: metadata.NewCoherenceCounter(registerer, "hedged_lookups_total", "One-way lookups that this gateway repeated as calls."),
	}
	if failpoint.IsEnabled("reuse-delivery-ids") {
		o.lastID = 0
	}
	metadata.DeliverLookupMethod.HandleInline(transport, o.serveDelivery)
	return o
}

func (o *oneWayLookups) close() { metadata.DeliverLookupMethod.RemoveHandler(o.transport) }

// isForwardable reports whether request asks voter for exactly one block, of which the gateway has cached no version.
func isForwardable(request *metadata.LookupRequest, voter *topology.Node) bool {
	return len(request.Items) == 1 && request.Items[0].RangeLength != 0 && request.Items[0].CachedVersion == 0 &&
		voter.GetProtocolVersion() >= metadata.ForwardingVersion
}

func (o *oneWayLookups) getHedgeDelay() time.Duration {
	return min(lookupHedgeFactor*o.latency.Get()+lookupHedgeMargin, followerTimeout)
}

// startCall is LookupMethod.Go, except that it retains request, and that timeout starts with the hedge.
func (o *oneWayLookups) startCall(address string, request *metadata.LookupRequest, timeout time.Duration, done func(*metadata.LookupResponse, error)) {
	var isSent sync.WaitGroup
	isSent.Add(1)
	defer isSent.Done()
	o.mutex.Lock()
	o.lastID++
	id := o.lastID
	timer := time.AfterFunc(o.getHedgeDelay(), func() {
		isSent.Wait()
		o.sendHedge(id, address, request, timeout)
	})
	o.pending[id] = pendingLookup{sentAt: time.Now(), hedgeTimer: timer, done: done}
	o.mutex.Unlock()
	request.DeliveryId = id
	if metadata.OneWayLookupMethod.Send(o.transport, address, request) != nil && timer.Stop() {
		timer.Reset(0)
	}
}

// sendHedge makes the voter fetch the block, so it also learns whether the replica is slow.
func (o *oneWayLookups) sendHedge(id uint64, address string, request *metadata.LookupRequest, timeout time.Duration) {
	o.hedgeCount.Inc()
	request.DeliveryId = 0
	metadata.LookupMethod.Go(o.transport, address, request, timeout, func(response *metadata.LookupResponse, err error) {
		if lookup, isFound := o.takeLookup(id); isFound {
			lookup.done(response, err)
		}
	})
}

func (o *oneWayLookups) serveDelivery(_ rpc.Peer, delivery *metadata.LookupDelivery, _ func(*rpc.Empty, error)) {
	switch lookup, isFound := o.takeLookup(delivery.Id); {
	case !isFound:
	case delivery.Response == nil:
		lookup.done(nil, &rpc.RemoteError{Message: delivery.Error})
	default:
		// Hedges give no samples, so lost messages do not raise the hedge delay.
		o.latency.AddSample(min(time.Since(lookup.sentAt), o.getHedgeDelay()), 16)
		lookup.done(delivery.Response, nil)
	}
}

// takeLookup finds the lookup only for its first answer.
func (o *oneWayLookups) takeLookup(id uint64) (lookup pendingLookup, isFound bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if lookup, isFound = o.pending[id]; isFound {
		lookup.hedgeTimer.Stop()
		delete(o.pending, id)
	}
	return lookup, isFound
}
