package journal

import "github.com/tyto-store/tyto/internal/clock"

// ReadMode selects how a leader proves that it still leads.
type ReadMode int

const (
	// ReadLease uses the leader lease, and waits for a majority round only if the lease has lapsed.
	ReadLease ReadMode = iota
	// ReadQuorum waits for a majority round that starts after the call, and relies on no clock.
	ReadQuorum
)

// ReadView is valid only during a read callback. Each Get and each new iterator sees the latest
// applied state, so two of them can see different states.
type ReadView struct {
	Reader
	// Term is the term in which the replica leads.
	Term uint64
	// LeaseExpiry is when the leader lease ends on the store's clock, with the drift margin already
	// subtracted. In ReadQuorum mode it can be in the past.
	LeaseExpiry clock.Instant
}
