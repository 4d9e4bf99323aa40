package httpserver

import (
	"net"

	"github.com/tyto-store/tyto/internal/flow"
)

// maxUnscheduledSize is the largest body that bypasses the link's scheduler.
const maxUnscheduledSize = 256 << 10

// linkConn passes a connection's large bodies through the link's scheduler. It lies beneath TLS.
type linkConn struct {
	net.Conn
	// link is nil once joinLink has used it.
	link *flow.Link
	// scheduled is nil until the first large body, and if the connection crosses no link.
	scheduled       *flow.Conn
	isResponseLarge bool
}

// joinLink reports whether the connection is scheduled.
func (c *linkConn) joinLink() bool {
	if c.link != nil {
		c.scheduled, c.link = c.link.ScheduleClient(c.Conn), nil
	}
	return c.scheduled != nil
}

// prepareBodyRead precedes each read of a request body. The limit outlasts a large body, because a window that has been
// advertised cannot be taken back, and the next request is probably large too.
func (c *linkConn) prepareBodyRead(contentLength int64) {
	if isLarge := contentLength == LengthChunked || contentLength > maxUnscheduledSize; isLarge && c.joinLink() {
		c.scheduled.LimitUpload()
	} else if c.scheduled != nil {
		c.scheduled.EndUpload()
	}
}

// beginLargeResponse reports whether the connection is scheduled.
func (c *linkConn) beginLargeResponse() bool {
	c.isResponseLarge = c.joinLink()
	return c.isResponseLarge
}

func (c *linkConn) endLargeResponse() {
	c.isResponseLarge = false
	c.scheduled.SuspendWindow()
}

func (c *linkConn) Write(data []byte) (int, error) {
	if c.isResponseLarge {
		return c.scheduled.Write(data)
	}
	return c.Conn.Write(data)
}
