package rpc

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// redialInterval is the least time between a failed dial and the next one to the same peer and class.
const redialInterval = 50 * time.Millisecond

// Peer identifies the sender of a request.
type Peer struct {
	// Address is the address that the sender advertises.
	Address string
	// ConnectionID differs for every connection that the process accepts, also across restarts.
	ConnectionID uint64
}

// peer holds the outgoing connections to one address.
type peer struct {
	transport     *Transport
	address       string
	clients       [classCount]atomic.Pointer[client]
	isUnreachable atomic.Bool
	// lastProbe is measured from Transport.startTime.
	lastProbe atomic.Int64
	// transferredBytes is what the next TakeTransferredBytes returns.
	transferredBytes atomic.Uint64

	// mutex guards failedDials and changes of clients.
	mutex       sync.Mutex
	failedDials [classCount]failedDial
}

type failedDial struct {
	time time.Time
	err  error
}

func (p *peer) getClient(class Class) (*client, error) {
	if existing := p.clients[class].Load(); existing != nil {
		return existing, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if existing := p.clients[class].Load(); existing != nil {
		return existing, nil
	}
	if failure := p.failedDials[class]; failure.err != nil && time.Since(failure.time) < redialInterval {
		return nil, failure.err
	}
	created := newClient(p.transport, p, class)
	if p.address == p.transport.address {
		local := newServer(p.transport, class)
		local.peer.Address = p.address
		created.loopback, local.loopback = &local.connection, &created.connection
		if !p.transport.addConnection(&local.connection, local.runWriter) {
			return nil, wrapNotSent(ErrClosed)
		}
	}
	if !p.transport.addConnection(&created.connection, created.run) {
		return nil, wrapNotSent(ErrClosed)
	}
	p.clients[class].Store(created)
	return created, nil
}

func (p *peer) removeClient(closed *client, cause error, wasEstablished bool) {
	p.mutex.Lock()
	p.clients[closed.class].CompareAndSwap(closed, nil)
	if !wasEstablished {
		p.failedDials[closed.class] = failedDial{time.Now(), wrapNotSent(cause)}
	}
	p.mutex.Unlock()
	if errors.Is(cause, errIdle) || errors.Is(cause, ErrClosed) || closed.class == ClassJoin {
		return
	}
	p.transport.metrics.connectionFailures.Inc()
	if !p.isUnreachable.Swap(true) {
		p.transport.logger.Debug("connection failed", "peer", p.address, "class", closed.class, "error", cause)
	}
}

func (p *peer) setReachable(isReachable bool) {
	// The load keeps the cache line shared on the path of every response.
	if p.isUnreachable.Load() == isReachable {
		p.isUnreachable.Store(!isReachable)
	}
}

// probe seeks evidence that an unreachable peer is back, since its callers may all be avoiding it.
func (p *peer) probe() {
	now, last := int64(time.Since(p.transport.startTime)), p.lastProbe.Load()
	if now-last < int64(redialInterval) || !p.lastProbe.CompareAndSwap(last, now) {
		return
	}
	if control, err := p.getClient(ClassControl); err == nil {
		control.sendSignal(frameHeader{kind: kindPing})
	}
}
