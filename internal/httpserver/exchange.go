package httpserver

import (
	"io"
	"sync"
)

// Header is a request header. Name is in lower case, and Value has no surrounding white space.
type Header = struct{ Name, Value string }

// Values of Exchange.ContentLength for a request without a Content-Length header.
const (
	LengthChunked = -1
	LengthAbsent  = -2
)

// Exchange is one request and its response. Its strings share one allocation, and stay valid after the
// handler returns. The handler calls one of the Respond methods once, or else the connection is closed.
type Exchange struct {
	// Err wraps ErrMalformedRequest or ErrHeadTooLarge if the request could not be parsed. The handler
	// should then respond with an error, without using the other fields.
	Err    error
	Method string
	// Path and Query are percent-encoded, as they were sent.
	Path, Query   string
	Headers       []Header
	ContentLength int64

	connection *connection
	// isKeepAlive is whether the client allows another request on the connection.
	isKeepAlive, isVersion10 bool

	// owesContinue is set while the client waits for 100 Continue.
	owesContinue bool
	// unreadLength counts the rest of a body that is not chunked.
	unreadLength int64
	chunks       io.Reader
	// bodyErr is the permanent result of Read. It is io.EOF once the whole body has been read.
	bodyErr error
	// peer is set by GetPeer.
	peer *Peer

	// head holds the response headers, after statusLineCapacity bytes of room for the status line.
	head         []byte
	hasResponded bool
	// sentPrefixSize counts the bytes of statusLinePrefix that probes have sent.
	sentPrefixSize int
	// hasOpenChunks is set from RespondChunked until FinishChunks.
	hasOpenChunks bool
	stream        streamWriter
}

var exchangePool = sync.Pool{New: func() any { return &Exchange{head: make([]byte, statusLineCapacity, 512)} }}

func acquireExchange(c *connection) *Exchange {
	e := exchangePool.Get().(*Exchange)
	e.connection, e.ContentLength = c, LengthAbsent
	return e
}

// MarkAuthenticated keeps new connections from evicting this one. If it returns false, that has already
// happened, and the handler must return without waiting for anything.
func (e *Exchange) MarkAuthenticated() bool { return e.connection.slot.MarkAuthenticated() }

// SetCloseHook makes the connection call hook once, after it has closed.
func (e *Exchange) SetCloseHook(hook func()) { e.connection.closeHook = hook }

// HasCloseHook reports whether this or an earlier request of the connection has called SetCloseHook.
func (e *Exchange) HasCloseHook() bool { return e.connection.closeHook != nil }

func (e *Exchange) release() {
	e.peer.detach()
	clear(e.Headers)
	*e = Exchange{Headers: e.Headers[:0], head: e.head[:statusLineCapacity]}
	exchangePool.Put(e)
}
