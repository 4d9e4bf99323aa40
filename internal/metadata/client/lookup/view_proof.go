package lookup

import (
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/views"
)

// viewLease is the lease ID that a leader has returned in one view (package views). It is immutable.
type viewLease struct{ viewNumber, id uint64 }

// getView returns nil if no read should rely on a view now.
func (r *Reader) getView() *views.View {
	if r.views == nil {
		return nil
	}
	return r.views.GetView()
}

// getLeaseID returns 0 unless the leader has returned an ID in view, which may be nil (V2).
func (t *readTargets) getLeaseID(view *views.View) uint64 {
	if lease := t.viewLease.Load(); lease != nil && view != nil && (lease.viewNumber == view.Number || failpoint.IsEnabled("keep-lease-id-across-views")) {
		return lease.id
	}
	return 0
}

// buildClaim returns the claim for a request to the leader, or nil.
func (t *readTargets) buildClaim(needsQuorum bool) *views.Claim {
	view := t.getView()
	switch {
	case view == nil:
		return nil
	case needsQuorum:
		return view.NewClaim(0)
	}
	return view.NewClaim(t.getLeaseID(view))
}

// applyViewProof takes the proof in the reply to a request with claim, which may be nil, and returns lease with
// the view that the answer relies on.
func (t *readTargets) applyViewProof(lease coherence.AnswerLease, claim *views.Claim, proof *metadata.LeaseProof) coherence.AnswerLease {
	switch id := proof.GetViewLeaseId(); {
	case id == 0 || claim == nil:
	case id == claim.LeaseId:
		lease.ViewNumber = claim.ViewNumber
	default:
		if current := t.viewLease.Load(); current == nil || claim.ViewNumber > current.viewNumber || claim.ViewNumber == current.viewNumber && id != current.id {
			t.viewLease.Store(&viewLease{claim.ViewNumber, id})
		}
	}
	return lease
}

// prepareViewProof starts the confirmation that the leader's answer will need, so that it runs beside the request.
func (t *readTargets) prepareViewProof(read *arrival) {
	if t.getLeaseID(t.getView()) != 0 {
		t.requestViewConfirmation(read)
	}
}

func (r *Reader) requestViewConfirmation(read *arrival) *views.Confirmation {
	if read.viewConfirmation == nil {
		read.viewConfirmation = r.views.RequestConfirmation()
	}
	return read.viewConfirmation
}

// confirmView reports whether the view with number has lasted until after the arrival of read (V1).
func (r *Reader) confirmView(read *arrival, number uint64) bool {
	return r.requestViewConfirmation(read).Confirms(number) || failpoint.IsEnabled("trust-unconfirmed-view")
}

// isLeaseCurrent reports whether a key lease that the local clock accepts may answer read.
func (r *Reader) isLeaseCurrent(lease *coherence.Lease, read *arrival) bool {
	if r.views == nil {
		expiry := lease.GetExpiry()
		return r.confirmTime(read) < expiry
	}
	view, number := r.getView(), lease.GetViewNumber()
	return view != nil && view.Number == number && r.confirmView(read, number)
}
