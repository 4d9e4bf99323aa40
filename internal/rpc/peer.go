package rpc

import (
	"errors"
	"slices"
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
	// ConnectionID differs for every connection of the process, also across restarts.
	ConnectionID uint64
}

// peer holds the clients for one address, and their connections.
type peer struct {
	transport     *Transport
	address       string
	clients       [classCount]atomic.Pointer[client]
	isUnreachable atomic.Bool
	// isPaced is set while a shared connection has a write interval.
	isPaced atomic.Bool
	// lastProbe is measured from Transport.startTime.
	lastProbe atomic.Int64
	// transferredBytes is what the next TakeTransferredBytes returns.
	transferredBytes atomic.Uint64

	// mutex guards the fields below and changes of clients.
	mutex       sync.Mutex
	failedDials [classCount]failedDial
	// shared lists the open shared connections, dialed or accepted. Calls use the first, which keeps their order.
	// There are several if the peer has dialed before this end has noticed the loss of a connection.
	shared []*connection
	// dedicated holds the latest dedicated connection of each class.
	dedicated [classCount]*connection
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
	return p.getClientLocked(class)
}

func (p *peer) getJoinConnection() (*connection, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, err := p.getClientLocked(ClassJoin)
	return p.dedicated[ClassJoin], err
}

func (p *peer) getClientLocked(class Class) (*client, error) {
	if existing := p.clients[class].Load(); existing != nil {
		return existing, nil
	}
	isShared := class < sharedClassCount && p.address != p.transport.address
	if isShared && len(p.shared) > 0 {
		p.clients[class].Store(p.shared[0].clients[class])
		return p.shared[0].clients[class], nil
	}
	if failure := p.failedDials[class]; failure.err != nil && time.Since(failure.time) < redialInterval {
		return nil, failure.err
	}
	created := newClient(p, class)
	clients := []*client{created}
	if isShared {
		clients = p.newSharedClients()
		created = clients[class]
	}
	if !p.startDialLocked(class, clients) {
		return nil, wrapNotSent(ErrClosed)
	}
	p.clients[class].Store(created)
	return created, nil
}

func (p *peer) newSharedClients() (clients []*client) {
	for class := range sharedClassCount {
		clients = append(clients, newClient(p, class))
	}
	return clients
}

// startDialLocked opens a connection for clients. It returns false if the transport is closed.
func (p *peer) startDialLocked(class Class, clients []*client) bool {
	c, isShared := newConnection(p.transport), len(clients) > 1
	c.isDialer, c.isShared, c.class, c.peer, c.clients = true, isShared, class, p, clients
	run := c.runDialer
	if p.address == p.transport.address {
		c.loopback, run = newConnection(p.transport), c.runLoopback
		c.loopback.loopback, c.loopback.class, c.loopback.remoteAddress = c, class, p.address
	}
	if !p.transport.addConnection(c, run) {
		return false
	}
	if isShared {
		p.shared = append(p.shared, c)
	} else {
		p.dedicated[class] = c
	}
	return true
}

// addAccepted makes a shared connection available for calls, before the listener sends its hello.
//
// If both ends dial at once, they keep the connection that the lower address has dialed. That end withholds
// its hello until its own dial has ended. So the other end has sent no request, and can move its clients.
func (p *peer) addAccepted(accepted *connection) {
	p.mutex.Lock()
	if p.transport.address < p.address && len(p.shared) > 0 && p.shared[0].isDialer {
		dialed := p.shared[0]
		p.mutex.Unlock()
		_ = dialed.waitForHandshake(accepted.ctx) // After a failure, accepted is the first of p.shared.
		p.mutex.Lock()
	}
	var superseded *connection
	accepted.mutex.Lock()
	if accepted.err == nil {
		accepted.peer, accepted.clients = p, p.newSharedClients()
		if len(p.shared) > 0 && p.shared[0].isDialer {
			dialed := p.shared[0]
			if clients := p.takeClientsLocked(dialed); clients != nil {
				superseded, accepted.clients = dialed, clients
			}
		}
		p.shared = append(p.shared, accepted)
	}
	accepted.mutex.Unlock()
	p.mutex.Unlock()
	if superseded != nil {
		superseded.close(errIdle)
	}
}

// takeClientsLocked removes dialed from p.shared and returns its clients. It returns nil and
// changes nothing if dialed is established or closed.
func (p *peer) takeClientsLocked(dialed *connection) (clients []*client) {
	dialed.mutex.Lock()
	defer dialed.mutex.Unlock()
	if dialed.err == nil && !dialed.isEstablished() {
		clients, dialed.clients = dialed.clients, nil
		p.removeSharedLocked(dialed)
	}
	return clients
}

func (p *peer) removeSharedLocked(removed *connection) {
	p.shared = slices.DeleteFunc(p.shared, func(listed *connection) bool { return listed == removed })
}

func (p *peer) removeConnection(closed *connection, cause error) {
	var used *client
	p.mutex.Lock()
	p.removeSharedLocked(closed)
	for _, removed := range closed.clients {
		if p.clients[removed.class].CompareAndSwap(removed, nil) {
			used = removed
			if closed.isDialer && !closed.isEstablished() {
				p.failedDials[removed.class] = failedDial{time.Now(), wrapNotSent(cause)}
			}
		}
	}
	wasLastShared := closed.isShared && closed.isEstablished() && len(p.shared) == 0
	p.mutex.Unlock()
	isIdle := errors.Is(cause, errIdle) || !closed.isDialer && closed.liveness.isLongIdle.Load()
	if used == nil || used.class == ClassJoin || isIdle || errors.Is(cause, ErrClosed) {
		return
	}
	if handle := p.transport.disconnectHandler.Load(); handle != nil && wasLastShared && !errors.Is(cause, errSilent) {
		go (*handle)(p.address)
	}
	p.transport.metrics.connectionFailures.Inc()
	if !p.isUnreachable.Swap(true) {
		p.transport.logger.Debug("connection failed", "peer", p.address, "class", used.class, "error", cause)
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
