package rpc

import (
	"cmp"
	"context"
	"net"
	"time"
)

// Network opens reliable byte streams. A Transport uses no deadlines: it closes a stream to
// interrupt a read or a write.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCPNetwork is the operating system's network.
var TCPNetwork Network = newTCPNetwork(net.DefaultResolver.LookupHost)

type tcpNetwork struct{ resolver *hostResolver }

func newTCPNetwork(lookupHost func(context.Context, string) ([]string, error)) tcpNetwork {
	return tcpNetwork{&hostResolver{lookupHost: lookupHost, hosts: make(map[string]*hostEntry)}}
}

func (tcpNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (n tcpNetwork) Dial(ctx context.Context, address string) (connection net.Conn, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hostAddresses, err := n.resolver.resolveHost(ctx, cmp.Or(host, "localhost"))
	for index, hostAddress := range hostAddresses {
		var dialer net.Dialer
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			dialer.Timeout = time.Until(deadline) / time.Duration(len(hostAddresses)-index)
		}
		if connection, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(hostAddress, port)); err == nil {
			break
		}
	}
	return connection, err
}

// lossyStream is implemented by streams that inject faults into whole messages. TLS would reject
// lost or repeated bytes, so the receiver applies these faults after decryption.
type lossyStream interface {
	// drawDeliveryCount returns how often the next message is delivered: 0, 1 or 2 times.
	drawDeliveryCount() int
}
