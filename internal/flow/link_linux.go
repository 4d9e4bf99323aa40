package flow

import (
	"time"

	"golang.org/x/sys/unix"
)

const defaultSegmentBytes = 1448

// readPathState returns no delay if the socket is closed.
func (s systemSocket) readPathState() pathState {
	state := pathState{segmentBytes: defaultSegmentBytes}
	_ = s.Control(func(socket uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Snd_mss > 0 {
			state = pathState{
				smoothedRTT: time.Duration(info.Rtt) * time.Microsecond, minRTT: time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
				segmentBytes: int(info.Snd_mss), queuedBytes: int(info.Notsent_bytes + info.Unacked*info.Snd_mss),
				acknowledgedBytes: info.Bytes_acked, receivedSegments: info.Segs_in,
			}
		}
	})
	return state
}

// setSendWindow bounds the unacknowledged bytes by the send buffer, so that the kernel wakes the writer at the pace of the
// acknowledgments. With 0, or above net.core.wmem_max, the kernel sizes the buffer again. That needs Linux 5.14, and
// isSupported is false without it.
func (s systemSocket) setSendWindow(windowBytes int) (isSupported bool) {
	_ = s.Control(func(value uintptr) {
		socket := int(value)
		if windowBytes > 0 {
			// The kernel doubles the value, accepts a write while the buffer is not full, and wakes a writer when it is two
			// thirds full. Between 3/4 and all of a window, that admits two pieces and wakes the writer when one remains.
			requested := windowBytes * 7 / 16
			_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_SNDBUF, requested)
			if actual, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_SNDBUF); actual >= 2*requested {
				isSupported = true
				return
			}
		}
		isSupported = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0) == nil
	})
	return isSupported
}

// setReceiveWindow bounds the bytes that the other end may have in flight. It affects only performance.
func (s systemSocket) setReceiveWindow(windowBytes int) {
	_ = s.Control(func(socket uintptr) {
		_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, windowBytes)
	})
}
