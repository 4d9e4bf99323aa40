// Package socketio makes the system calls of a request on non-blocking sockets.
//
// On Linux they bypass the Go scheduler. The first ordinary system call after an idle period wakes the runtime's
// monitor thread, so a node below saturation would pay two more context switches for nearly every message
// (journal/measurements/cost-per-request.md). The calling thread keeps its processor during the call, so callers
// pass at most a few hundred KiB.
//
// A descriptor is valid only inside a callback of syscall.RawConn.
package socketio

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// ErrWouldBlock is the result of a read from a socket without input. It is a temporary net.Error, after which
// crypto/tls can continue an incomplete record.
var ErrWouldBlock error = unix.EAGAIN

// Read returns at least one byte, or ErrWouldBlock, io.EOF or a failure. destination must not be empty.
//
// isDrained means that another Read would return ErrWouldBlock, unless a new readiness notification precedes it.
// It is always false without EnableDrainReports.
func Read(descriptor uintptr, destination []byte) (count int, isDrained bool, err error) {
	for {
		count, isDrained, errno := receiveBytes(descriptor, destination)
		switch errno {
		case unix.EINTR:
		case unix.EAGAIN:
			return 0, true, ErrWouldBlock
		case 0:
			if count == 0 {
				return 0, false, io.EOF
			}
			noteReceived()
			return count, isDrained, nil
		default:
			return 0, false, os.NewSyscallError("read", errno)
		}
	}
}

// Write sends head and then body, and returns how many bytes the socket accepted at once. After a failure that is 0:
// the caller's blocking write of the remainder reports it.
func Write(descriptor uintptr, head, body []byte) int {
	noteSending()
	return sendBytes(descriptor, head, body)
}
