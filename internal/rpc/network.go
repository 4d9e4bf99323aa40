package rpc

import (
	"context"
	"net"
)

// Network opens reliable byte streams. A Transport uses no deadlines: it closes a stream to
// interrupt a read or a write.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCPNetwork is the operating system's network.
var TCPNetwork Network = tcpNetwork{}

type tcpNetwork struct{}

func (tcpNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (tcpNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// lossyStream is implemented by streams that inject faults into whole messages. TLS would reject
// lost or repeated bytes, so the receiver applies these faults after decryption.
type lossyStream interface {
	// drawDeliveryCount returns how often the next message is delivered: 0, 1 or 2 times.
	drawDeliveryCount() int
}
