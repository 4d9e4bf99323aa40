package rpc

import "github.com/tyto-store/tyto/internal/flow"

// joinLink puts the writes of a bulk or background connection under the link's scheduler. It must precede the writer.
func (c *connection) joinLink() {
	if c.socket == nil || c.class != ClassBulk && c.class != ClassBackground {
		return
	}
	class := flow.ClassLarge
	if c.class == ClassBackground {
		class = flow.ClassBackground
	}
	if scheduled := c.transport.link.SchedulePeer(c.socket.Conn, class); scheduled != nil {
		c.socket.Conn, c.socket.isScheduled = scheduled, true
	}
}
