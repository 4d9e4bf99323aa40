package client

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/witness"
)

// neverExpires is the expiry of an answer that needs no clock.
const neverExpires clock.Instant = math.MaxInt64

var errLeaseUnverified = errors.New("the lease of the answer could not be verified")

// leaseVerifier decides whether the lease behind an answer was valid when the read arrived, by clocks in
// two zones (I14). It is safe for concurrent use.
type leaseVerifier struct {
	view *topology.View
	// clock is the source of every Instant in this file.
	clock        *witness.Clock
	trustsClocks bool
	// refusesLeases makes every read ask for a quorum, whatever the mode of the shard's leader.
	refusesLeases bool
	// peers maps a topology.NodeID to its *witness.Peer.
	peers   sync.Map
	upgrade atomic.Pointer[upgradeState]
}

type upgradeState struct {
	snapshot  *topology.Snapshot
	isAwaited bool
}

// arrival is the start of one read.
type arrival struct {
	time clock.Instant
	// confirmation is nil until the read needs one.
	confirmation *witness.Confirmation
}

func newLeaseVerifier(config Config) *leaseVerifier {
	return &leaseVerifier{
		view: config.View, trustsClocks: config.TrustsClocks || failpoint.IsEnabled("trust-local-clock"),
		refusesLeases: config.Coherence == coherence.ModeQuorum && !failpoint.IsEnabled("accept-lease-in-quorum-mode"),
		clock:         witness.NewClock(witness.Config{Transport: config.Transport, View: config.View, Local: config.Clock, Registerer: config.Registerer}),
	}
}

func (v *leaseVerifier) isEnabled() bool {
	state := v.upgrade.Load()
	if snapshot := v.view.Snapshot(); state == nil || state.snapshot != snapshot {
		state = &upgradeState{snapshot, witness.AwaitsUpgrade(snapshot, v.view.SelfID())}
		v.upgrade.Store(state)
	}
	return !v.refusesLeases && !v.trustsClocks && !state.isAwaited
}

func (v *leaseVerifier) getPeer(node topology.NodeID) *witness.Peer {
	peer, isFound := v.peers.Load(node)
	if !isFound {
		peer, _ = v.peers.LoadOrStore(node, new(witness.Peer))
	}
	return peer.(*witness.Peer)
}

func (v *leaseVerifier) isInOtherZone(id topology.NodeID) bool {
	node := v.view.Snapshot().FindNode(id)
	return node != nil && node.Zone != v.view.Self().GetZone()
}

// needsQuorum reports whether a lease of node is refused, or could probably not be verified.
func (v *leaseVerifier) needsQuorum(node topology.NodeID, sendTime clock.Instant) bool {
	return v.refusesLeases || v.isEnabled() && !v.getPeer(node).IsKnown(sendTime)
}

// convertProof takes the proof in the reply to a request that was sent at sendTime. The previous release sends none.
func (v *leaseVerifier) convertProof(proof *metadata.LeaseProof, sendTime clock.Instant) coherence.AnswerLease {
	if proof.GetArrival() == nil || !v.isEnabled() {
		return coherence.AnswerLease{Expiry: neverExpires, IsQuorum: true}
	}
	start := v.getPeer(proof.Arrival.NodeId).ConvertTime(clock.Instant(proof.Start), proof.Arrival, sendTime)
	if start > v.clock.Now() {
		start = 0 // This clock has stopped, or the server's has jumped.
	}
	if proof.IsQuorum {
		start = max(start, sendTime)
	}
	return coherence.AnswerLease{
		Expiry: start.Add(time.Duration(proof.DurationNanoseconds)), IsQuorum: proof.IsQuorum, IsWitnessed: v.isInOtherZone(proof.Arrival.NodeId),
	}
}

// prepare starts the confirmation that an answer of node will need, so that it runs beside the request.
func (v *leaseVerifier) prepare(read *arrival, node topology.NodeID) {
	if read.confirmation == nil && v.isEnabled() && !v.isInOtherZone(node) {
		read.confirmation = v.clock.RequestConfirmation()
	}
}

// confirmTime returns a time that is not before the arrival of read, even if the local clock has stopped.
func (v *leaseVerifier) confirmTime(read *arrival) clock.Instant {
	if v.prepare(read, v.view.SelfID()); read.confirmation == nil {
		return read.time
	}
	return read.confirmation.Wait()
}

// isCurrent reports whether a reply under lease may answer read. If not, the read needs a quorum.
func (v *leaseVerifier) isCurrent(lease coherence.AnswerLease, read *arrival) bool {
	if failpoint.IsEnabled("trust-leader-clock") {
		return true
	}
	return lease.IsQuorum || read.time < lease.Expiry && (lease.IsWitnessed || v.confirmTime(read) < lease.Expiry)
}
