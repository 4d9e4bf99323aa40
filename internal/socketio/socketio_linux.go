package socketio

import (
	"math"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// EnableDrainReports lets Read report that it has drained a TCP socket. A short read alone does not show that,
// because a FIN that arrives with the data has no notification of its own. TCP_INQ counts it as unread input.
func EnableDrainReports(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INQ, 1) // It affects only performance.
}

// DelayAcknowledgments restores delayed-ACK mode, which Linux leaves whenever its timer expires. A read would then
// send a pure ACK just before the response.
func DelayAcknowledgments(descriptor uintptr) {
	var isQuick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK,
		uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0) // It affects only performance.
}

// GetMinRoundTrip returns the least round trip that TCP has measured in the last minutes, or 0 if it has none.
func GetMinRoundTrip(socket syscall.RawConn) (roundTrip time.Duration) {
	if socket == nil {
		return 0
	}
	_ = socket.Control(func(descriptor uintptr) { // It fails only for a closed socket.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.Min_rtt != math.MaxUint32 {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTrip
}

// Poll returns those of events, and the failure events, that are pending on the socket.
func Poll(descriptor uintptr, events int16) int16 {
	for {
		request, timeout := unix.PollFd{Fd: int32(descriptor), Events: events}, unix.Timespec{}
		switch _, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0); errno {
		case unix.EINTR:
		case 0:
			return request.Revents
		default:
			return unix.POLLERR
		}
	}
}

func newVector(data []byte) unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	return vector
}

func receiveBytes(descriptor uintptr, destination []byte) (count int, isDrained bool, errno unix.Errno) {
	var control struct {
		header      unix.Cmsghdr
		unreadBytes int32
	}
	vector := newVector(destination)
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	result, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT)
	hasReport := control.header.Level == unix.IPPROTO_TCP && control.header.Type == unix.TCP_CM_INQ
	return int(result), hasReport && control.unreadBytes == 0, errno
}

func sendBytes(descriptor uintptr, head, body []byte) int {
	vectors := [...]unix.Iovec{newVector(head), newVector(body)}
	message := unix.Msghdr{Iov: &vectors[0], Iovlen: 2}
	count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	if errno != 0 {
		return 0
	}
	return int(count)
}
