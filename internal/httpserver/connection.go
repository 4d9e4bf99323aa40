package httpserver

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tyto-store/tyto/internal/descriptors"
	"github.com/tyto-store/tyto/internal/socketio"
)

const (
	inputBufferSize = 32 << 10
	// lingerTimeout bounds how long input is discarded after the last response. Closing a socket with
	// unread input resets it, and the client can then lose that response.
	lingerTimeout = 2 * time.Second
	// recheckDelay is the least time after a response at which an idle connection reads once more.
	recheckDelay = time.Second
	// A response that takes slowResponseTime may have missed the delayed-ACK timer of 40 ms, which starts before the request is read.
	slowResponseTime = 10 * time.Millisecond
)

var inputPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, inputBufferSize) }}

// connection serves the requests of one client in order, on one goroutine.
type connection struct {
	server *Server
	// transport is the accepted connection, beneath TLS.
	transport net.Conn
	// raw is nil if transport is not a socket.
	raw    syscall.RawConn
	slot   *descriptors.Slot
	socket socket
	// isIdle is set while no request is in progress. Whoever clears it owns the connection's next step:
	// the goroutine of the connection serves a request, or Shutdown closes the connection.
	isIdle atomic.Bool
	// input is nil while it would be empty and no request needs it.
	input *bufio.Reader
	// parsed is a request whose head has been consumed and that has not been served.
	parsed *Exchange
	// isFinished is set once no further request may be read.
	isFinished bool
	// hasUnreadInput is set if the client may still be sending the last request.
	hasUnreadInput bool
	closeHook      func()
}

func newConnection(server *Server, transport net.Conn, slot *descriptors.Slot) *connection {
	c := &connection{server: server, transport: transport, slot: slot}
	if socket, isSocket := transport.(syscall.Conn); isSocket {
		// It fails only for a connection that was never opened.
		c.raw, _ = socket.SyscallConn()
	}
	progress := &c.socket.progress
	c.socket = socket{conn: transport, config: &server.config, progress: progressConn{Conn: transport, raw: c.raw, server: server}, writer: progress}
	if server.config.TLS != nil {
		c.socket.recordReader.Conn = progress
		c.socket.conn = tls.Server(&c.socket.recordReader, server.config.TLS)
		c.socket.writer = c.socket.conn
	}
	c.isIdle.Store(true)
	return c
}

func (c *connection) serve() {
	defer c.close()
	waitForRequest := c.waitForFirstByte
	switch conn := c.socket.conn.(type) {
	case *tls.Conn:
		if conn.SetDeadline(time.Now().Add(c.server.config.ProgressTimeout)) != nil || conn.Handshake() != nil {
			return
		}
	case *net.TCPConn:
		waitForRequest = c.serveBufferedRequests
	}
	// A request needs a stack of 8 KiB, and the collector halves a stack of which under a quarter is in use.
	// Without the padding, each collection copies every idle connection's stack twice (journal/decisions/hot-key.md).
	var stackPadding [1 << 10]byte
	for !c.isFinished && (c.input != nil || waitForRequest()) {
		c.serveRequest()
	}
	runtime.KeepAlive(&stackPadding)
}

// waitForFirstByte waits for a request without holding a buffer, and reports whether one has begun.
func (c *connection) waitForFirstByte() bool {
	if !c.enterIdle(time.Now(), c.server.config.IdleTimeout) || c.socket.prefetchByte() != nil || !c.leaveIdle() {
		return false
	}
	c.acquireInput()
	return true
}

// serveBufferedRequests serves each request that arrives whole in one read, and returns true when one
// has begun that needs more reads.
//
// All of this happens within one RawConn.Read, whose readiness notification is edge-triggered and is
// only reset on entry. After a read that drained the socket it can therefore wait at once, where
// Conn.Read would first make a system call that fails with EAGAIN. A half-close that arrives together
// with a request has no notification of its own, so a wait after a response ends at recheckDelay, and
// is followed by a new RawConn.Read.
func (c *connection) serveBufferedRequests() (hasRequest bool) {
	for needsRecheck := true; needsRecheck && c.enterIdle(time.Now(), c.server.config.IdleTimeout); {
		hasRequest, needsRecheck = c.serveUntilDeadline()
	}
	return hasRequest
}

func (c *connection) serveUntilDeadline() (hasRequest, needsRecheck bool) {
	err := c.raw.Read(func(descriptor uintptr) (isDone bool) {
		c.socket.descriptor, c.socket.hasDescriptor = descriptor, true
		defer func() { c.socket.hasDescriptor = false }()
		c.acquireInput()
		_, err := c.input.Peek(1)
		if errors.Is(err, socketio.ErrWouldBlock) {
			c.releaseInput()
			return false
		}
		if err != nil || !c.leaveIdle() {
			return true
		}
		isDrained := c.input.Buffered() < c.input.Size()
		if hasRequest = !isDrained || !c.parseBufferedRequest(); hasRequest {
			return true
		}
		c.serveRequest()
		needsRecheck = true
		return c.isFinished || !c.enterIdle(c.socket.recentTime, recheckDelay)
	})
	return err == nil && hasRequest, needsRecheck && errors.Is(err, os.ErrDeadlineExceeded)
}

// parseBufferedRequest parses the head if it is buffered, and reports whether the buffer holds exactly
// one whole request.
func (c *connection) parseBufferedRequest() bool {
	buffered, _ := c.input.Peek(min(c.input.Buffered(), maxHeadSize))
	end := bytes.Index(buffered, headEnd)
	if end < 0 {
		return false
	}
	c.parsed = acquireExchange(c)
	c.parsed.Err = c.parsed.consumeHead(buffered[:end+len(headEnd)])
	return c.parsed.Err == nil && c.parsed.isWhole()
}

func (c *connection) serveRequest() {
	e, started := c.parsed, time.Now()
	if c.parsed = nil; e == nil {
		e = acquireExchange(c)
		e.Err = e.readHead()
	}
	if e.Err == nil || errors.Is(e.Err, ErrMalformedRequest) || errors.Is(e.Err, ErrHeadTooLarge) {
		e.startBody()
		c.server.config.Handler(e)
		e.finishBody()
	}
	c.isFinished = c.isFinished || e.Err != nil || !e.hasResponded || e.hasOpenChunks
	e.release()
	c.releaseInput()
	// Without this, the kernel would acknowledge the next request in a packet of its own, however fast its response.
	if c.raw != nil && c.socket.recentTime.Sub(started) >= slowResponseTime {
		_ = c.raw.Control(socketio.DelayAcknowledgments) // It fails only for a closed connection.
	}
}

// enterIdle reports whether the connection may wait for another request.
func (c *connection) enterIdle(now time.Time, timeout time.Duration) bool {
	c.isIdle.Store(true)
	return c.socket.setIdleDeadline(now, timeout) == nil && !c.server.isStopping.Load()
}

func (c *connection) leaveIdle() bool { return c.isIdle.Swap(false) }

func (c *connection) closeIfIdle() {
	if c.isIdle.Swap(false) {
		_ = c.transport.Close()
	}
}

func (c *connection) acquireInput() {
	c.input = inputPool.Get().(*bufio.Reader)
	c.input.Reset(&c.socket)
}

// releaseInput returns the buffer to the pool if it is empty.
func (c *connection) releaseInput() {
	if c.input != nil && c.input.Buffered() == 0 {
		c.input.Reset(nil)
		inputPool.Put(c.input)
		c.input = nil
	}
}

func (c *connection) close() {
	conn := c.socket.conn
	if halfCloser, canHalfClose := conn.(interface{ CloseWrite() error }); canHalfClose && (c.hasUnreadInput || c.input != nil) {
		if c.input != nil {
			_, _ = c.input.Discard(c.input.Buffered())
			c.releaseInput() // Thousands of refused uploads can linger at a time.
		}
		if halfCloser.CloseWrite() == nil && conn.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
			_, _ = io.Copy(io.Discard, conn)
		}
	}
	_ = conn.Close()
	c.slot.Release()
	if c.closeHook != nil {
		c.closeHook()
	}
}
