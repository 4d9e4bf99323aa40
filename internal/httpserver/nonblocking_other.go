//go:build !linux

package httpserver

import "golang.org/x/sys/unix"

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return unix.Read(int(descriptor), buffer)
}

// writeNonblocking returns how many bytes the socket accepted. The blocking write of the rest reports
// any error.
func writeNonblocking(descriptor uintptr, head, body []byte) int {
	count, _ := unix.Writev(int(descriptor), [][]byte{head, body})
	return max(count, 0)
}
