package httpserver

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxAlertSize exceeds the size of an encrypted TLS alert, and is less than that of a signed request.
const maxAlertSize = 128

// Peer is the client's end of a connection. It is safe for concurrent use, also after its Exchange has ended.
type Peer struct {
	transport net.Conn
	// tlsInput is nil without TLS.
	tlsInput *tlsInput
}

// tlsInput is what follows a request on a TLS connection. A client can send close_notify and delay its FIN until
// the server has answered that, as Python's asyncio does for up to 30 s.
type tlsInput struct {
	// isBodyRead is set once the socket has no more bytes of the request.
	isBodyRead atomic.Bool
	// hasEnded is set if close_notify was received together with the request.
	hasEnded atomic.Bool
}

// GetPeer returns the sender of the request.
func (e *Exchange) GetPeer() Peer {
	if e.tlsInput == nil && e.connection.server.config.TLS != nil {
		if e.tlsInput = new(tlsInput); errors.Is(e.bodyErr, io.EOF) {
			e.recordTLSInput()
		}
	}
	return Peer{e.connection.transport, e.tlsInput}
}

// recordTLSInput must follow the end of the body. It does nothing before GetPeer.
func (e *Exchange) recordTLSInput() {
	if e.tlsInput != nil {
		e.tlsInput.hasEnded.Store(e.connection.socket.hasBufferedEOF())
		e.tlsInput.isBodyRead.Store(true)
	}
}

// HasClosed reports whether the connection is closed, reset or half-closed by the client, even behind unread input.
// A TLS record of at most maxAlertSize after the request counts as close_notify, because only the handler's goroutine may decrypt it.
func (p Peer) HasClosed() (hasClosed bool) {
	if p.tlsInput != nil && p.tlsInput.hasEnded.Load() {
		return true
	}
	socket, isSocket := p.transport.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	err = raw.Control(func(descriptor uintptr) {
		hasClosed = hasHangup(descriptor) || p.tlsInput != nil && p.tlsInput.isBodyRead.Load() && hasPendingAlert(descriptor)
	})
	return hasClosed || err != nil
}

func hasHangup(descriptor uintptr) bool {
	for {
		if count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: hangupEvent}}, 0); !errors.Is(err, unix.EINTR) {
			return count > 0
		}
	}
}

func hasPendingAlert(descriptor uintptr) bool {
	var buffer [maxAlertSize + 1]byte
	count, _, err := unix.Recvfrom(int(descriptor), buffer[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return err == nil && count <= maxAlertSize
}
