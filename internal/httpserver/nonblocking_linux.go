package httpserver

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never block, so they do not notify the scheduler. It would otherwise wake its monitor
// thread, and hand the processor to another thread during a write that takes tens of microseconds.

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// writeNonblocking returns how many bytes the socket accepted. The blocking write of the rest reports
// any error.
func writeNonblocking(descriptor uintptr, head, body []byte) int {
	vectors := [2]unix.Iovec{{Base: unsafe.SliceData(head)}, {Base: unsafe.SliceData(body)}}
	vectors[0].SetLen(len(head))
	vectors[1].SetLen(len(body))
	count, _, errno := unix.RawSyscall(unix.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vectors)), uintptr(len(vectors)))
	if errno != 0 {
		return 0
	}
	return int(count)
}
