package httpserver

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Peer is the client's end of a connection. It is safe for concurrent use, also after its Exchange has ended.
type Peer struct{ transport net.Conn }

// GetPeer returns the sender of the request.
func (e *Exchange) GetPeer() Peer { return Peer{e.connection.transport} }

// HasClosed reports whether the connection is closed, reset or half-closed by the client, even behind unread input.
func (p Peer) HasClosed() (hasClosed bool) {
	socket, isSocket := p.transport.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	err = raw.Control(func(descriptor uintptr) {
		for {
			count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: hangupEvent}}, 0)
			if hasClosed = count > 0; !errors.Is(err, unix.EINTR) {
				return
			}
		}
	})
	return hasClosed || err != nil
}
