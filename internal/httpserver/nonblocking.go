package httpserver

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"
)

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	for {
		count, err := unix.Read(int(descriptor), buffer)
		switch {
		case err == nil && count == 0:
			return 0, io.EOF
		case err == nil:
			return count, nil
		case errors.Is(err, unix.EAGAIN):
			return 0, errWouldBlock
		case !errors.Is(err, unix.EINTR):
			return 0, err
		}
	}
}

// writeNonblocking returns how many bytes the socket accepted. The blocking write of the rest reports
// any error.
func writeNonblocking(descriptor uintptr, head, body []byte) int {
	count, _ := unix.Writev(int(descriptor), [][]byte{head, body})
	return max(count, 0)
}
