package socketio

import "golang.org/x/sys/unix"

func setQueuePriority(descriptor uintptr, priority int) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, priority)
}
