package httpserver

import "golang.org/x/sys/unix"

// hangupEvent is the event of poll for a peer that has closed its sending side.
const hangupEvent = unix.POLLRDHUP

// isOutputAcknowledged reports whether the peer has acknowledged every byte that was written to the socket.
func isOutputAcknowledged(descriptor uintptr) bool {
	byteCount, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
	return err == nil && byteCount == 0
}

// isWindowClosed reports whether a socket that has been full for a while is held up only by the peer's receive window: the peer
// answers the window probes, and any segment that it has just admitted.
func isWindowClosed(descriptor uintptr) bool {
	const maxUnansweredCount = 1
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Probes <= maxUnansweredCount && info.Retransmits <= maxUnansweredCount
}
