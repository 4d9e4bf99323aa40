package httpserver

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// probeTimeoutDivisor gives the share of the progress timeout for which a read or a write is tried again after it.
const probeTimeoutDivisor = 32

// progressConn extends the write deadline for as long as the client accepts progressSize bytes in each timeout.
// It lies beneath TLS, which cannot continue after a failed write.
type progressConn struct {
	net.Conn
	// raw is nil unless the connection is a socket.
	raw    syscall.RawConn
	server *Server
	// While keepsBacklog is set, a write that times out succeeds, and leaves its rest and every later write in backlog.
	keepsBacklog bool
	backlog      []byte
}

// acquireClosedWindowSlot keeps clients that read nothing from taking more than a small share of the connections.
func (s *Server) acquireClosedWindowSlot() bool {
	const maxSlotCount, connectionsPerSlot = 256, 8
	if s.closedWindowCount.Add(1) <= int64(min(s.GetMaxConnections()/connectionsPerSlot, maxSlotCount)) {
		return true
	}
	s.closedWindowCount.Add(-1)
	return false
}

// isClientReadingSlowly also reports true for a client that is alive but does not read at all.
func (c *progressConn) isClientReadingSlowly() (isClosed bool) {
	if c.raw != nil && !failpoint.IsEnabled("time-out-closed-window") {
		_ = c.raw.Control(func(descriptor uintptr) { isClosed = isWindowClosed(descriptor) })
	}
	return isClosed
}

// Write tries once more after each timeout. The kernel wakes a blocked writer only when a third of the send
// buffer is free, which can be megabytes, so only another attempt shows whether a slow client has read anything.
func (c *progressConn) Write(data []byte) (total int, err error) {
	if c.keepsBacklog {
		return c.writeOrKeep(data)
	}
	hasSlot := false
	defer func() {
		if hasSlot {
			c.server.closedWindowCount.Add(-1)
		}
	}()
	for timeout, stalledTime := c.server.config.ProgressTimeout, time.Duration(0); ; {
		count, err := c.Conn.Write(data[total:])
		if total += count; !errors.Is(err, os.ErrDeadlineExceeded) || failpoint.IsEnabled("time-out-slow-reader") {
			return total, err
		}
		if err := c.SetWriteDeadline(time.Now().Add(timeout / probeTimeoutDivisor)); err != nil {
			return total, err
		}
		probeCount, err := c.Conn.Write(data[total:])
		if total += probeCount; err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return total, err
		}
		if stalledTime += timeout; err == nil || count+probeCount >= progressSize {
			stalledTime = 0
		} else if stalledTime >= c.server.config.ClosedWindowTimeout || !c.isClientReadingSlowly() {
			return total, err
		} else if hasSlot = hasSlot || c.server.acquireClosedWindowSlot(); !hasSlot {
			return total, err
		}
		// The caller may write further TLS records under this deadline.
		if err := c.SetWriteDeadline(time.Now().Add(timeout)); err != nil || total == len(data) {
			return total, err
		}
	}
}
