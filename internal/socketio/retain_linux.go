package socketio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// RetainingReader is an experiment: it leaves the last received byte in the socket, so that no read empties the
// receive queue. Linux sends a pure ACK when a read does that after two small segments.
type RetainingReader struct{ retainedBytes, readCount int }

// Read is like the function Read.
func (r *RetainingReader) Read(descriptor uintptr, destination []byte) (count int, isDrained bool, err error) {
	var skipped [1]byte
	var control struct {
		header      unix.Cmsghdr
		unreadBytes int32
	}
	vectors := [...]unix.Iovec{newVector(skipped[:r.retainedBytes]), newVector(destination)}
	message := unix.Msghdr{Iov: &vectors[0], Iovlen: 2, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	result, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT|unix.MSG_PEEK)
	if count = int(result) - r.retainedBytes; errno != 0 || count <= 0 {
		discardBytes(descriptor, r.retainedBytes)
		r.retainedBytes = 0
		return Read(descriptor, destination)
	}
	// Linux appends later segments to the buffer of the retained byte, which would close the receive window for ever.
	r.retainedBytes, r.readCount = 1, r.readCount+1
	if r.readCount%8 == 0 || count > 2<<10 {
		r.retainedBytes = 0
	}
	discardBytes(descriptor, int(result)-r.retainedBytes)
	noteReceived()
	// TCP_INQ does not report a reset while the queue holds a byte.
	return count, int(control.unreadBytes) == int(result) && Poll(descriptor, unix.POLLRDHUP) == 0, nil
}

func discardBytes(descriptor uintptr, count int) {
	if count > 0 {
		_, _, _ = unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, 0, uintptr(count), unix.MSG_DONTWAIT|unix.MSG_TRUNC, 0, 0)
	}
}
