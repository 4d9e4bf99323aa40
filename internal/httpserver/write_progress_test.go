package httpserver

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fullBufferConn has a full send buffer that drains at a constant rate, too slowly to wake a blocked writer.
type fullBufferConn struct {
	net.Conn
	bytesPerSecond, writtenBytes int
	startedAt, deadline          time.Time
}

func (c *fullBufferConn) SetWriteDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (c *fullBufferConn) Write(data []byte) (int, error) {
	count := min(len(data), c.bytesPerSecond*int(time.Since(c.startedAt).Seconds())-c.writtenBytes)
	if c.writtenBytes += count; count == len(data) {
		return count, nil
	}
	time.Sleep(time.Until(c.deadline))
	return count, os.ErrDeadlineExceeded
}

func TestWriteTimesOutOnlyWithoutProgress(t *testing.T) {
	for bytesPerSecond, expected := range map[int]error{0: os.ErrDeadlineExceeded, 10: os.ErrDeadlineExceeded, 200: nil, 20_000: nil} {
		synctest.Test(t, func(t *testing.T) {
			conn := &fullBufferConn{bytesPerSecond: bytesPerSecond, startedAt: time.Now()}
			require.ErrorIs(t, newConnection(NewServer(Config{}), conn, nil).socket.writeAll(make([]byte, 1<<20)), expected, bytesPerSecond)
			require.Equal(t, expected == nil, conn.writtenBytes == 1<<20)
		})
	}
}
