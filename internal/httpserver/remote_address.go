package httpserver

import (
	"net"
	"net/netip"
)

// GetRemoteAddress returns the client's IP address without a zone, or the zero value if the connection is not TCP.
func (e *Exchange) GetRemoteAddress() netip.Addr {
	address, _ := e.connection.transport.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr().Unmap().WithZone("")
}
