package rpc

import (
	"errors"

	"github.com/tyto-store/tyto/internal/failpoint"
)

var errRetiredCaller = errors.New("the caller was removed from the cluster, or has a protocol version that the cluster has left")

// SetRetiredCallers makes the transport refuse each request for which isRetired returns true, unless the method is of
// ClassJoin or was declared WithRetiredCallers. isRetired runs on the connection's reader, and must not block.
func (t *Transport) SetRetiredCallers(isRetired func(nodeID, protocolVersion uint32) bool) {
	t.isRetiredCaller.Store(&isRetired)
}

// WithRetiredCallers declares a method that a retired node needs to learn that it must stop.
func (m Method[Request, Response]) WithRetiredCallers() Method[Request, Response] {
	m.servesRetiredCallers = true
	return m
}

// refusesCaller reports whether the other end may not call method.
func (c *connection) refusesCaller(method *handler) bool {
	isRetired := c.transport.isRetiredCaller.Load()
	if isRetired == nil || c.loopback != nil || method.class == ClassJoin || method.servesRetiredCallers {
		return false
	}
	return (*isRetired)(c.remote.NodeID, c.remoteVersion) && !failpoint.IsEnabled("serve-retired-caller")
}
