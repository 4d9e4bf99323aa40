package descriptors

import (
	"container/list"
	"io"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// Pool bounds the connections of one port. At its capacity, a new connection evicts the oldest one that has
// not authenticated, so connections without credentials cannot exclude those with credentials. It is safe
// for concurrent use.
type Pool struct {
	getCapacity func() int

	// mutex guards the fields below, and element and isReleased of every Slot.
	mutex     sync.Mutex
	slotCount int
	// unauthenticated holds *Slot, oldest first.
	unauthenticated list.List
}

// Slot is one connection's part of a Pool.
type Slot struct {
	pool            *Pool
	connection      io.Closer
	isAuthenticated atomic.Bool
	element         *list.Element
	isReleased      bool
}

// NewPool returns a pool that calls getCapacity for each new connection. Nil selects DefaultLimit.
func NewPool(getCapacity func() int) *Pool {
	if getCapacity == nil || failpoint.IsEnabled("admit-every-connection") {
		getCapacity = func() int { return DefaultLimit }
	}
	return &Pool{getCapacity: getCapacity}
}

// GetCapacity returns the number of connections that the pool allows now.
func (p *Pool) GetCapacity() int { return p.getCapacity() }

// Admit returns a slot for connection. If authenticated connections hold all slots, it closes connection and
// returns nil. An evicted connection is closed before Admit returns, so an accept loop that calls it exceeds
// the capacity by one descriptor at most.
func (p *Pool) Admit(connection io.Closer) *Slot {
	capacity, admitted := p.getCapacity(), &Slot{pool: p, connection: connection}
	var evicted []io.Closer
	p.mutex.Lock()
	admitted.element = p.unauthenticated.PushBack(admitted)
	for p.slotCount++; p.slotCount > capacity && admitted != nil; {
		oldest := p.unauthenticated.Front().Value.(*Slot)
		if failpoint.IsEnabled("keep-unauthenticated-connections") {
			oldest = admitted
		}
		oldest.releaseLocked()
		if evicted = append(evicted, oldest.connection); oldest == admitted {
			admitted = nil
		}
	}
	p.mutex.Unlock()
	for _, closer := range evicted {
		_ = closer.Close() // Its owner may have closed it already.
	}
	return admitted
}

// MarkAuthenticated exempts the connection from eviction. It returns false if the connection has already
// been evicted. The caller must then abandon the request, because Admit may be waiting for the descriptor.
func (s *Slot) MarkAuthenticated() bool {
	if s.isAuthenticated.Load() {
		return true
	}
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.pool.unauthenticated.Remove(s.element)
	s.isAuthenticated.Store(!s.isReleased)
	return !s.isReleased
}

// Release frees the slot and leaves the connection open. It may be called again.
func (s *Slot) Release() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.releaseLocked()
}

func (s *Slot) releaseLocked() {
	if !s.isReleased {
		s.isReleased = true
		s.pool.slotCount--
		s.pool.unauthenticated.Remove(s.element) // Does nothing after MarkAuthenticated.
	}
}
