package rpc

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// readNetwork is Conn.Read, except that it restores a shared connection's delayed-ACK mode after each wait.
// Linux leaves that mode whenever its timer expires, and a read then sends a pure ACK just before the response.
func (s *socket) readNetwork(destination []byte) (int, error) {
	if s.descriptor == nil || !s.owner.isShared {
		return s.Conn.Read(destination)
	}
	var state struct {
		count     int
		err       error
		hasWaited bool
	}
	err := s.descriptor.Read(func(descriptor uintptr) bool {
		if state.hasWaited {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // It affects only performance.
		}
		for state.err = unix.EINTR; errors.Is(state.err, unix.EINTR); {
			state.count, state.err = unix.Read(int(descriptor), destination)
		}
		state.hasWaited = errors.Is(state.err, unix.EAGAIN)
		return !state.hasWaited
	})
	switch {
	case err != nil:
		return 0, err
	case state.err != nil:
		return 0, os.NewSyscallError("read", state.err)
	case state.count == 0:
		return 0, io.EOF
	}
	return state.count, nil
}
