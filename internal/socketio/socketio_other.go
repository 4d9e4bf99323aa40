//go:build !linux

package socketio

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// EnableDrainReports has an effect only on Linux.
func EnableDrainReports(uintptr) {}

// DelayAcknowledgments has an effect only on Linux.
func DelayAcknowledgments(uintptr) {}

// GetMinRoundTrip returns 0, except on Linux.
func GetMinRoundTrip(syscall.RawConn) time.Duration { return 0 }

// Poll returns those of events, and the failure events, that are pending on the socket.
func Poll(descriptor uintptr, events int16) int16 {
	for {
		request := []unix.PollFd{{Fd: int32(descriptor), Events: events}}
		if _, err := unix.Poll(request, 0); err == nil {
			return request[0].Revents
		} else if !errors.Is(err, unix.EINTR) {
			return unix.POLLERR
		}
	}
}

func receiveBytes(descriptor uintptr, destination []byte) (count int, isDrained bool, errno unix.Errno) {
	count, err := unix.Read(int(descriptor), destination)
	errors.As(err, &errno)
	return count, false, errno
}

func sendBytes(descriptor uintptr, head, body []byte) int {
	count, _ := unix.Writev(int(descriptor), [][]byte{head, body})
	return max(count, 0)
}
