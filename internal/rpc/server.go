package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/descriptors"
)

// maxRunningHandlers bounds the blocking handlers of one connection, except in ClassControl.
const maxRunningHandlers = 8192

// handler serves one method. Exactly one of its functions is set.
type handler struct {
	// class is the one that the method was declared with.
	class         Class
	serveBlocking func(ctx context.Context, peer Peer, payload []byte, pooled *buffer) (encodable, error)
	serveInline   func(s *server, header frameHeader, payload []byte)
	calls         callCounters
}

// server is the listening end of a connection.
type server struct {
	connection
	peer Peer
	// isJoinOnly restricts the connection to the methods of ClassJoin.
	isJoinOnly bool
	// isReady is set once the hello frame has fixed peer and class.
	isReady atomic.Bool
	// unansweredCount is the number of requests whose response is not yet queued.
	unansweredCount atomic.Int64

	// Guarded by connection.mutex.
	running      map[*blockingRequest]struct{}
	runningByID  map[uint64]*blockingRequest
	runningBytes int

	// Only checkLiveness uses these fields.
	silentTicks, stalledTicks int
}

func newServer(transport *Transport, class Class) *server {
	s := &server{running: map[*blockingRequest]struct{}{}, runningByID: map[uint64]*blockingRequest{}}
	s.peer.ConnectionID = transport.lastConnectionID.Add(1)
	s.initialize(transport, s, class)
	return s
}

func (s *server) run(raw net.Conn, handshakeSlot *descriptors.Slot) {
	if err := s.acceptHello(raw); err != nil {
		if errors.Is(err, errWrongToken) || errors.Is(err, errOtherCluster) {
			s.transport.refusalLog.Do(func() { s.transport.logger.Warn("refused a connection", "remote", raw.RemoteAddr(), "error", err) })
		}
		s.close(err)
		_ = raw.Close() // s.close does this asynchronously, and the slot must outlast the descriptor.
		handshakeSlot.Release()
		return
	}
	handshakeSlot.Release()
	s.isReady.Store(true)
	s.transport.goroutines.Go(s.runWriter)
	s.runReader()
}

func (s *server) acceptHello(raw net.Conn) error {
	if err := s.startTLS(raw, tls.Server); err != nil {
		return err
	}
	return s.exchangeIdentities()
}

func (s *server) handleFrame(header frameHeader, payload []byte) error {
	if s.loopback == nil && !s.corked.Load() {
		s.corked.Store(true)
	}
	switch header.kind {
	case kindRequest, kindOneWay:
		if s.isJoinOnly && !s.transport.isJoinMethod(header.method) {
			return errNotMember
		}
		s.handleRequest(header, payload)
	case kindPing:
		s.sendSignal(frameHeader{kind: kindKeepalive})
	case kindCancel:
		s.mutex.Lock()
		request := s.runningByID[header.callID]
		s.mutex.Unlock()
		if request != nil {
			request.cancel()
		}
	default:
		return fmt.Errorf("unexpected frame kind %d from a dialer", header.kind)
	}
	return nil
}

func (s *server) handleLostFrame(header frameHeader) error {
	if header.kind == kindRequest {
		s.unansweredCount.Add(1)
		s.respond(header, statusLost, noPayload)
	}
	return nil
}

func (s *server) handleRequest(header frameHeader, payload []byte) {
	if header.kind == kindRequest {
		s.unansweredCount.Add(1)
	}
	method := (*s.transport.handlers.Load())[header.method]
	s.countCall(method)
	switch {
	case method == nil:
		s.respond(header, statusNoHandler, noPayload)
	case method.serveInline != nil:
		method.serveInline(s, header, payload)
	default:
		s.startBlockingRequest(&blockingRequest{server: s, handler: method, header: header, payload: payload})
	}
}

type blockingRequest struct {
	server  *server
	handler *handler
	header  frameHeader
	payload []byte
	ctx     context.Context
	cancel  context.CancelFunc
}

func (s *server) startBlockingRequest(request *blockingRequest) {
	s.mutex.Lock()
	isFull := len(s.running) >= maxRunningHandlers || s.runningBytes >= s.settings.queueBytes
	if s.err != nil || isFull && s.class != ClassControl {
		s.mutex.Unlock()
		s.transport.metrics.refusals[s.class].Inc()
		s.respond(request.header, statusShed, noPayload)
		return
	}
	request.ctx, request.cancel = context.WithCancel(context.Background())
	s.running[request] = struct{}{}
	s.runningByID[request.header.callID] = request
	s.runningBytes += len(request.payload)
	s.mutex.Unlock()
	s.transport.workers.submit(request)
}

func (r *blockingRequest) run() {
	s := r.server
	response, err := r.handler.serveBlocking(r.ctx, s.peer, r.payload, r.header.buffer)
	r.cancel()
	s.mutex.Lock()
	delete(s.running, r)
	delete(s.runningByID, r.header.callID)
	s.runningBytes -= len(r.payload)
	s.mutex.Unlock()
	s.reply(r.header, response, err)
}

// reply sends the result of a handler.
func (s *server) reply(request frameHeader, response encodable, err error) {
	switch err {
	case nil:
		s.respond(request, statusOK, response)
	case ErrOverloaded: //nolint:errorlint // A wrapped ErrOverloaded stems from a nested call, not from this request.
		s.respond(request, statusOverloaded, noPayload)
	default:
		s.respond(request, statusError, text(err.Error()))
	}
}

func (s *server) respond(request frameHeader, status uint8, payload encodable) {
	if request.kind != kindRequest {
		return
	}
	defer s.unansweredCount.Add(-1)
	header := frameHeader{kind: kindResponse, status: status, method: request.method, callID: request.callID}
	if err := s.sendResponse(header, payload); err != nil {
		header.status = statusError
		if err := s.sendResponse(header, text(err.Error())); err != nil {
			s.close(err)
		}
	}
}

var errResponseQueueFull = errors.New("the response was dropped because the caller reads too slowly")

func (s *server) sendResponse(header frameHeader, payload encodable) error {
	frame, err := prepareFrame(header, payload)
	if err != nil {
		return err
	}
	// Errors have a higher limit, so that a dropped response can still be reported.
	limit := 2 * s.settings.queueBytes
	if header.status != statusOK {
		limit *= 2
	}
	s.mutex.Lock()
	if isClosed := s.err != nil; isClosed || s.queuedBytes >= limit {
		s.mutex.Unlock()
		frame.discard()
		if isClosed {
			return nil
		}
		return errResponseQueueFull
	}
	err = s.enqueueLocked(&frame)
	s.unlockAndWake()
	return err
}

func (s *server) checkLiveness() {
	hasReceived, hasSent := s.hasReceived.Swap(false), s.hasSent.Swap(false)
	s.silentTicks = countTick(s.silentTicks, !hasReceived && !hasSent)
	if !s.isReady.Load() {
		// Progress does not extend the handshake, which bounds what an unauthenticated peer holds.
		if s.stalledTicks++; s.stalledTicks >= deadTicks {
			s.close(errSilent)
		}
		return
	}
	s.mutex.Lock()
	hasQueue := s.queuedBytes > 0
	s.mutex.Unlock()
	s.stalledTicks = countTick(s.stalledTicks, hasQueue && !hasSent && !hasReceived)
	switch {
	case s.stalledTicks >= 2*deadTicks || s.silentTicks >= 2*idleTicks:
		s.close(errSilent)
	case !hasQueue && (!s.sentLast.Load() || !hasSent && s.unansweredCount.Load() > 0):
		s.sendSignal(frameHeader{kind: kindKeepalive})
	}
}

func (s *server) handleClose(error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for request := range s.running {
		request.cancel()
	}
}
