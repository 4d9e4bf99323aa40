package httpserver

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// probeTimeoutDivisor gives the share of the progress timeout for which a read or a write is tried again after it.
const probeTimeoutDivisor = 32

// progressConn extends the write deadline for as long as the client accepts progressSize bytes in each timeout.
// It lies beneath TLS, which cannot continue after a failed write.
type progressConn struct {
	net.Conn
	timeout time.Duration
}

// Write tries once more after each timeout. The kernel wakes a blocked writer only when a third of the send
// buffer is free, which can be megabytes, so only another attempt shows whether a slow client has read anything.
func (c progressConn) Write(data []byte) (total int, err error) {
	for {
		count, err := c.Conn.Write(data[total:])
		if total += count; !errors.Is(err, os.ErrDeadlineExceeded) || failpoint.IsEnabled("time-out-slow-reader") {
			return total, err
		}
		if err := c.SetWriteDeadline(time.Now().Add(c.timeout / probeTimeoutDivisor)); err != nil {
			return total, err
		}
		probeCount, err := c.Conn.Write(data[total:])
		if total += probeCount; err != nil && (!errors.Is(err, os.ErrDeadlineExceeded) || count+probeCount < progressSize) {
			return total, err
		}
		// The caller may write further TLS records under this deadline.
		if err := c.SetWriteDeadline(time.Now().Add(c.timeout)); err != nil || total == len(data) {
			return total, err
		}
	}
}
