package access

import (
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
)

const (
	// LeaseDuration is below the documented 5 s for a revocation by more than clock.MaxDrift.
	LeaseDuration = 4500 * time.Millisecond
	// UnknownKeyLeaseDuration applies to an ID that the map lacks. The creation of a key outlasts it.
	UnknownKeyLeaseDuration = time.Second
)

// Lease bounds the age of the access keys in a node's view, by the node's own clock. It is safe for concurrent use.
type Lease struct {
	clock clock.Clock
	last  atomic.Pointer[renewal]
}

type renewal struct {
	// requested is 0 until the first renewal.
	requested clock.Instant
	replaced  chan struct{}
}

func (r *renewal) isWithin(duration time.Duration, now clock.Instant) bool {
	return r.requested != 0 && now.Sub(r.requested) < duration
}

// NewLease returns an expired lease.
func NewLease(source clock.Clock) *Lease {
	lease := &Lease{clock: source}
	lease.last.Store(&renewal{replaced: make(chan struct{})})
	return lease
}

// Renew records that the view has every change of the keys that succeeded before requested.
func (l *Lease) Renew(requested clock.Instant) {
	next := &renewal{requested: requested, replaced: make(chan struct{})}
	for previous := l.last.Load(); previous.requested < requested; previous = l.last.Load() {
		if l.last.CompareAndSwap(previous, next) {
			close(previous.replaced)
		}
	}
}

// GetLastRenewal returns the highest argument of Renew, or 0.
func (l *Lease) GetLastRenewal() clock.Instant { return l.last.Load().requested }

// IsValid reports whether the node may accept the keys in its view.
func (l *Lease) IsValid() bool { return l.last.Load().isWithin(LeaseDuration, l.clock.Now()) }
