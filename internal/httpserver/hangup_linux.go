package httpserver

import "golang.org/x/sys/unix"

// hangupEvent is the event of poll for a peer that has closed its sending side.
const hangupEvent = unix.POLLRDHUP

// isOutputAcknowledged reports whether the peer has acknowledged every byte that was written to the socket.
func isOutputAcknowledged(descriptor uintptr) bool {
	byteCount, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
	return err == nil && byteCount == 0
}
