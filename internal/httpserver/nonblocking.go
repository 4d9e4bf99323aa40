package httpserver

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"
)

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	for {
		count, err := readDescriptor(descriptor, buffer)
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
