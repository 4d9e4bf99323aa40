package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/descriptors"
	"github.com/tyto-store/tyto/internal/socketio"
)

// connectTimeout equals TCP's first retransmission timeout, so that a healed partition is not
// followed by the kernel's exponential backoff.
const connectTimeout = time.Second

// connection is one end of a byte stream. A shared connection has a client and a server for each shared class
// at both ends. A dedicated connection has one client at the dialer and one server at the listener.
type connection struct {
	transport *Transport
	isDialer  bool
	// ctx ends when the connection closes.
	ctx    context.Context
	cancel context.CancelFunc
	// established is closed, under mutex, when the handshake has ended.
	established chan struct{}

	// The handshake sets these fields, which are constant afterwards.
	class    Class // If isShared is set, the class of the call that caused the dial.
	isShared bool
	remote   Identity
	// remoteVersion is the protocol version in the other end's hello, or 0 before version 3.
	remoteVersion uint32
	// isUnsupported is set if remoteVersion is below MinProtocolVersion. Each request then gets errUnsupportedVersion.
	isUnsupported bool
	// remoteAddress is the address that the other end advertises.
	remoteAddress string
	// sendsSealedData is set if both ends have sent helloSealed.
	sendsSealedData bool
	// isJoinOnly restricts the connection to the methods of ClassJoin.
	isJoinOnly bool
	// channels is in order of priority. In a shared connection, getChannelIndex gives the index.
	channels []*channel
	// Either socket and stream are set, or loopback is: the other end, in the same transport.
	socket   *socket
	stream   *tls.Conn
	loopback *connection

	liveness liveness

	// isWriting is set while one goroutine has the right to write.
	isWriting     atomic.Bool
	lastWriteTime atomic.Int64
	// wake passes that right to the writer. Only its holder sends, and close after it has ended ctx.
	wake chan struct{}
	// isCorked is set while the reader has requests to process. It then writes the queues itself before it
	// waits for more, so that the replies to a batch of requests cost no wake-up and one system call.
	isCorked atomic.Bool

	// mutex guards the fields below. Only err changes once the connection is established or closed.
	// A change of clients also requires peer.mutex, which is locked first.
	mutex sync.Mutex
	err   error
	// peer is nil if the connection has never had clients.
	peer    *peer
	clients []*client
	servers []*server
}

func newConnection(transport *Transport) *connection {
	c := &connection{transport: transport, established: make(chan struct{}), wake: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.isWriting.Store(true)
	return c
}

func (c *connection) isEstablished() bool {
	select {
	case <-c.established:
		return true
	default:
		return false
	}
}

// waitForHandshake returns nil if the connection was established, even if it has closed since.
func (c *connection) waitForHandshake(ctx context.Context) error {
	select {
	case <-c.established:
	case <-c.ctx.Done():
	case <-ctx.Done():
		return ctx.Err()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEstablished() {
		return nil
	}
	return c.err
}

func (c *connection) runDialer() {
	if err := c.dial(); err != nil {
		c.close(fmt.Errorf("connect to %s: %w", c.peer.address, err))
	} else if c.establish() {
		c.transport.goroutines.Go(c.runWriter)
		c.runReader()
	}
}

func (c *connection) dial() error {
	if err := c.waitWhileIsolated(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, connectTimeout)
	defer cancel()
	raw, err := c.transport.network.Dial(ctx, c.peer.address)
	if err != nil {
		// The text alone is kept: a caller must not mistake this timeout for its own deadline.
		return errors.New(err.Error())
	}
	if err := c.startTLS(raw, tls.Client); err != nil {
		return err
	}
	c.socket.peerAddress.Store(&c.peer.address)
	return c.exchangeHellosAsDialer()
}

func (c *connection) runListener(raw net.Conn, handshakeSlot *descriptors.Slot) {
	err := c.startTLS(raw, tls.Server)
	if err == nil {
		err = c.exchangeHellosAsListener()
	}
	if err != nil {
		if errors.Is(err, errWrongToken) || errors.Is(err, errOtherCluster) {
			c.transport.refusalLog.Do(func() { c.transport.logger.Warn("refused a connection", "remote", raw.RemoteAddr(), "error", err) })
		}
		c.close(err)
		_ = raw.Close() // c.close does this asynchronously, and the slot must outlast the descriptor.
	}
	handshakeSlot.Release()
	if c.establish() {
		c.transport.goroutines.Go(c.runWriter)
		c.runReader()
	}
}

// runLoopback runs both ends of a connection to the transport's own address. Only c is listed in the transport.
func (c *connection) runLoopback() {
	c.remote = *c.transport.identity.Load()
	if c.loopback.establish() && c.establish() {
		c.transport.goroutines.Go(c.loopback.runWriter)
		c.runWriter()
	}
}

// startTLS runs the handshake over raw, which is closed when the connection closes.
func (c *connection) startTLS(raw net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn) error {
	c.transport.goroutines.Add(1)
	context.AfterFunc(c.ctx, func() {
		defer c.transport.goroutines.Done()
		_ = raw.Close()
	})
	c.socket = newSocket(raw, c)
	c.stream = wrap(c.socket, c.transport.tlsConfig)
	err := c.stream.Handshake()
	c.socket.writeThrough = false
	return err
}

// establish ends the handshake and attaches the channels. It returns false if the connection is closed.
func (c *connection) establish() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil || c.isDialer && len(c.clients) == 0 {
		return false // Whoever takes the clients of a dialer closes it.
	}
	caller := Peer{Address: c.remoteAddress, ConnectionID: c.transport.lastConnectionID.Add(1)}
	switch {
	case c.isShared:
		c.socket.limitUnsentBytes(sharedSocketBytes)
		for class := range sharedClassCount {
			c.servers = append(c.servers, newServer(c.transport, caller, class))
			c.channels = append(c.channels, &c.clients[class].channel, &c.servers[class].channel)
		}
	case c.isDialer:
		c.channels = []*channel{&c.clients[0].channel}
	default:
		c.servers = []*server{newServer(c.transport, caller, c.class)}
		c.channels = []*channel{&c.servers[0].channel}
	}
	if c.sendsSealedData {
		c.channels[0].reader.socket = c.socket
	} else if c.socket != nil {
		c.socket.boundary = nil
	}
	if c.socket != nil {
		socketio.SetPriority(c.socket.descriptor, c.getPriority())
	}
	for _, attached := range c.channels {
		attached.connection.Store(c)
	}
	close(c.established)
	if c.peer != nil {
		c.peer.setReachable(true)
	}
	return true
}

// getSocketBytes returns the size at which a system call's batch is complete.
func (c *connection) getSocketBytes() int {
	if c.isShared {
		return sharedSocketBytes
	}
	return settingsByClass[c.class].socketBytes
}

func (c *connection) waitWhileIsolated() error {
	healed := c.transport.healed.Load()
	if healed == nil {
		return nil
	}
	select {
	case <-*healed:
		return nil
	case <-c.ctx.Done():
		return net.ErrClosed
	}
}

// close ends the connection. Only the first cause counts.
func (c *connection) close(cause error) {
	c.mutex.Lock()
	if c.err != nil {
		c.mutex.Unlock()
		return
	}
	c.err = cause
	c.mutex.Unlock()
	if c.peer != nil {
		c.peer.removeConnection(c, cause)
	}
	c.cancel()
	c.wakeWriter()
	c.transport.removeConnection(c)
	for _, closed := range c.clients {
		closed.close(cause)
	}
	for _, closed := range c.servers {
		closed.close(cause)
	}
	if c.loopback != nil {
		c.loopback.close(cause)
	}
}
