package lookup

import (
	"errors"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/witness"
)

var errLeaseUnverified = errors.New("the lease of the answer could not be verified")

// Prover supplies the evidence that an answer was current when its read arrived. It is safe for concurrent use.
type Prover interface {
	// Now is the source of every Instant in this package.
	Now() clock.Instant
	// AcceptsLeases is false if only a quorum read may answer.
	AcceptsLeases() bool
	// NeedsQuorum reports whether a lease of node is refused, or could probably not be verified.
	NeedsQuorum(node topology.NodeID, sendTime clock.Instant) bool
	// ConvertProof takes the proof in the reply to a request that was sent at sendTime.
	ConvertProof(proof *metadata.LeaseProof, sendTime clock.Instant) coherence.AnswerLease
	// RequestConfirmation starts the clock probe that an answer of node needs. It returns nil if that needs none.
	RequestConfirmation(node topology.NodeID) *witness.Confirmation
}

// arrival is the start of one read. It is not passed to the Prover, which would move it to the heap.
type arrival struct {
	time clock.Instant
	// confirmation is nil until the read needs one.
	confirmation *witness.Confirmation
}

// prepareProof starts the confirmation that an answer of node will need, so that it runs beside the request.
func (r *Reader) prepareProof(read *arrival, node topology.NodeID) {
	if read.confirmation == nil {
		read.confirmation = r.prover.RequestConfirmation(node)
	}
}

// confirmTime returns a time that is not before the arrival of read, even if the local clock has stopped.
func (r *Reader) confirmTime(read *arrival) clock.Instant {
	if r.prepareProof(read, r.view.SelfID()); read.confirmation == nil {
		return read.time
	}
	return read.confirmation.Wait()
}

// isCurrent reports whether a reply under lease may answer read. If not, the read needs a quorum.
func (r *Reader) isCurrent(lease coherence.AnswerLease, read *arrival) bool {
	if failpoint.IsEnabled("trust-leader-clock") {
		return true
	}
	return lease.IsQuorum || read.time < lease.Expiry && (lease.IsWitnessed || r.confirmTime(read) < lease.Expiry)
}

func isInOtherZone(view *topology.View, id topology.NodeID) bool {
	node := view.Snapshot().FindNode(id)
	return node != nil && node.Zone != view.Self().GetZone()
}
