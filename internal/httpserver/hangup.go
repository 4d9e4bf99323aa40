package httpserver

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/socketio"
)

// journal/decisions/abandoned-writes.md has the reasons for these values.
const (
	// A probe sends probeSize bytes, one in each probeInterval. A TCP proxy acknowledges the first whether or not its
	// client has closed, learns of the reset before or with the second, and passes it on before the third.
	probeSize     = 3
	probeInterval = 250 * time.Millisecond
	// acknowledgmentTimeout bounds the wait for the acknowledgment of a probe's last byte.
	acknowledgmentTimeout = time.Second
	// probeValidity lets the commits of one request share a probe.
	probeValidity = 100 * time.Millisecond
)

// Peer tells whether the sender of a request still waits for its response. It is safe for concurrent use.
//
// TCP does not distinguish a close from a half-close, so after a FIN the Peer sends the first bytes of the response:
// a closed socket answers with a reset, and a half-closed one with an acknowledgment. The end of a TLS stream always
// counts as a close, because a client that waits for the answer to its close_notify acknowledges and discards data.
type Peer struct {
	// raw is nil if the connection is not a socket.
	raw syscall.RawConn
	// hasClosed is final.
	hasClosed atomic.Bool
	// mayReadAhead is set on a TLS connection once the body has been read, until the read-ahead buffer is full.
	mayReadAhead atomic.Bool

	// mutex guards the fields below, and serializes the probes with the chunks of the response.
	mutex sync.Mutex
	// exchange is nil after its end.
	exchange *Exchange
	// probedAt is the end of the last successful probe.
	probedAt time.Time
}

// GetPeer returns the sender of the request.
func (e *Exchange) GetPeer() *Peer {
	if e.peer == nil {
		if e.peer = (&Peer{raw: e.connection.raw, exchange: e}); errors.Is(e.bodyErr, io.EOF) {
			e.peer.observeEndOfBody()
		}
	}
	return e.peer
}

// observeEndOfBody decrypts the records that TLS has already taken from the socket, which no poll would show.
func (p *Peer) observeEndOfBody() {
	if p != nil && p.exchange.connection.server.config.TLS != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.readAheadLocked(time.Unix(1, 0))
	}
}

func (p *Peer) readAheadLocked(deadline time.Time) {
	isFull, err := p.exchange.connection.socket.fillReadAhead(deadline)
	p.hasClosed.Store(p.hasClosed.Load() || err != nil)
	p.mayReadAhead.Store(!isFull)
}

// lock and unlock do nothing before GetPeer.
func (p *Peer) lock() {
	if p != nil {
		p.mutex.Lock()
	}
}

func (p *Peer) unlock() {
	if p != nil {
		p.mutex.Unlock()
	}
}

func (p *Peer) detach() {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.exchange = nil
	}
}

// IsOpen makes one system call and never blocks. It returns false if the client has closed the connection, even
// behind unread input, or if only VerifyOpen can tell. It may be called after the Exchange has ended.
func (p *Peer) IsOpen() bool { return !p.hasClosed.Load() && p.pollEvents() == 0 }

// VerifyOpen reports whether the client still waits. It blocks only where IsOpen returns false. It must not be called
// during a response, other than one of RespondChunked.
func (p *Peer) VerifyOpen() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.exchange != nil && !p.hasClosed.Load() {
		switch events := p.pollEvents(); {
		case events == 0:
			return true
		case events == unix.POLLIN:
			p.readAheadLocked(time.Now().Add(time.Millisecond))
		case events&failureEvents != 0 || p.exchange.connection.server.config.TLS != nil:
			p.hasClosed.Store(true)
		case time.Since(p.probedAt) < probeValidity || failpoint.IsEnabled("trust-half-close") || p.probeLocked():
			return true
		default:
			p.hasClosed.Store(true)
		}
	}
	return false
}

const failureEvents = unix.POLLERR | unix.POLLHUP | unix.POLLNVAL

func (p *Peer) pollEvents() int16 {
	if p.raw == nil {
		return 0
	}
	var events int16 = hangupEvent
	if p.mayReadAhead.Load() {
		events |= unix.POLLIN
	}
	if p.raw.Control(func(descriptor uintptr) { events = socketio.Poll(descriptor, events) }) != nil {
		return unix.POLLERR
	}
	return events
}

// probeLocked reports whether the client, which has sent a FIN, accepts data.
func (p *Peer) probeLocked() bool {
	for index := range probeSize {
		if index > 0 && !p.waitWithoutFailure(probeInterval, func() bool { return false }) || !p.exchange.sendProbeByte() {
			return false
		}
	}
	isAcknowledged := false
	hasNoFailure := p.waitWithoutFailure(acknowledgmentTimeout, func() bool {
		err := p.raw.Control(func(descriptor uintptr) { isAcknowledged = isOutputAcknowledged(descriptor) })
		return err != nil || isAcknowledged
	})
	p.probedAt = time.Now()
	return hasNoFailure && isAcknowledged
}

// waitWithoutFailure waits until isDone or the timeout, and returns false as soon as the connection is reset.
func (p *Peer) waitWithoutFailure(timeout time.Duration, isDone func() bool) bool {
	deadline := time.Now().Add(timeout)
	for delay := time.Millisecond; ; delay = min(2*delay, probeValidity/4) {
		hasEnded := isDone() || !time.Now().Before(deadline)
		if hasFailed := p.pollEvents()&failureEvents != 0; hasFailed || hasEnded {
			return !hasFailed
		}
		time.Sleep(delay)
	}
}

// sendProbeByte sends a byte that every continuation of the response can start with: the next one of the protocol
// version, or a leading zero of a chunk's size. It returns false if there is none.
func (e *Exchange) sendProbeByte() bool {
	switch {
	case e.hasOpenChunks:
		return e.send([]byte("0"), nil) == nil
	case e.hasResponded || e.sentPrefixSize == len(statusLinePrefix):
		return false
	}
	// A client that has sent its FIN does not wait for 100 Continue.
	e.owesContinue = false
	e.sentPrefixSize++
	return e.send([]byte{statusLinePrefix[e.sentPrefixSize-1]}, nil) == nil
}
