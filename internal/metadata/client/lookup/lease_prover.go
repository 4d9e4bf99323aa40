package lookup

import (
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/witness"
)

// neverExpires is the expiry of an answer that needs no clock.
const neverExpires clock.Instant = math.MaxInt64

// leaseProver decides whether the lease behind an answer was valid when the read arrived, by clocks in
// two zones (I14). It is safe for concurrent use.
type leaseProver struct {
	view *topology.View
	// clock is the source of every Instant in this file.
	clock        *witness.Clock
	trustsClocks bool
	// refusesLeases makes every read ask for a quorum, whatever the mode of the shard's leader.
	refusesLeases bool
	// peers maps a topology.NodeID to its *witness.Peer.
	peers sync.Map
}

// LeaseProverConfig configures NewLeaseProver. Registerer may be nil.
type LeaseProverConfig struct {
	Transport *rpc.Transport
	View      *topology.View
	Clock     clock.Clock
	Coherence coherence.Mode
	// TrustsClocks turns I14 off.
	TrustsClocks bool
	Registerer   prometheus.Registerer
}

// NewLeaseProver returns the Prover that accepts quorum reads and, if the mode needs clocks, verified leases.
func NewLeaseProver(config LeaseProverConfig) Prover {
	return &leaseProver{
		view: config.View, trustsClocks: config.TrustsClocks || failpoint.IsEnabled("trust-local-clock"),
		refusesLeases: !config.Coherence.NeedsClocks() && !failpoint.IsEnabled("accept-lease-in-quorum-mode"),
		clock:         witness.NewClock(witness.Config{Transport: config.Transport, View: config.View, Local: config.Clock, Registerer: config.Registerer}),
	}
}

func (p *leaseProver) Now() clock.Instant { return p.clock.Now() }

func (p *leaseProver) AcceptsLeases() bool { return !p.refusesLeases }

func (p *leaseProver) isEnabled() bool { return !p.refusesLeases && !p.trustsClocks }

func (p *leaseProver) getPeer(node topology.NodeID) *witness.Peer {
	peer, isFound := p.peers.Load(node)
	if !isFound {
		peer, _ = p.peers.LoadOrStore(node, new(witness.Peer))
	}
	return peer.(*witness.Peer)
}

func (p *leaseProver) NeedsQuorum(node topology.NodeID, sendTime clock.Instant) bool {
	return p.refusesLeases || p.isEnabled() && !p.getPeer(node).IsKnown(sendTime)
}

func (p *leaseProver) ConvertProof(proof *metadata.LeaseProof, sendTime clock.Instant) coherence.AnswerLease {
	if proof.GetArrival() == nil || !p.isEnabled() {
		return coherence.AnswerLease{Expiry: neverExpires, IsQuorum: true}
	}
	start := p.getPeer(proof.Arrival.NodeId).ConvertTime(clock.Instant(proof.Start), proof.Arrival, sendTime)
	if start > p.clock.Now() {
		start = 0 // This clock has stopped, or the server's has jumped.
	}
	if proof.IsQuorum {
		start = max(start, sendTime)
	}
	return coherence.AnswerLease{
		Expiry: start.Add(time.Duration(proof.DurationNanoseconds)), IsQuorum: proof.IsQuorum, IsWitnessed: isInOtherZone(p.view, proof.Arrival.NodeId),
	}
}

func (p *leaseProver) RequestConfirmation(node topology.NodeID) *witness.Confirmation {
	if !p.isEnabled() || isInOtherZone(p.view, node) {
		return nil
	}
	return p.clock.RequestConfirmation()
}
