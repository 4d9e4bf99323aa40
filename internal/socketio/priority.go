package socketio

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// Priority ranks the packets of a connection in the queues of the host and of the network. See docs/scheduling.md.
type Priority uint8

const (
	PriorityDefault Priority = iota
	// PrioritySmall is for consensus and small requests between nodes.
	PrioritySmall
	PriorityLarge
	PriorityBackground
)

// priorityMarks has the DSCP of RFC 4594, and the value of SO_PRIORITY.
var priorityMarks = [...]struct{ dscp, queuePriority int }{
	PriorityDefault:    {0, 0},
	PrioritySmall:      {18, 6}, // AF21, TC_PRIO_INTERACTIVE.
	PriorityLarge:      {10, 2}, // AF11, TC_PRIO_BULK.
	PriorityBackground: {12, 1}, // AF12, TC_PRIO_FILLER.
}

// SetPriority marks the packets that conn sends from now on. conn may be nil. It ignores errors, because a mark affects only
// performance, and a socket accepts only the options of its address family.
func SetPriority(conn syscall.RawConn, priority Priority) {
	if conn == nil {
		return
	}
	const dscpShift = 2
	mark := priorityMarks[priority]
	_ = conn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TOS, mark.dscp<<dscpShift)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_TCLASS, mark.dscp<<dscpShift)
		setQueuePriority(descriptor, mark.queuePriority) // IP_TOS overwrites it.
	})
}
