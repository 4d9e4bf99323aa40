package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
)

// maxRunningHandlers bounds the blocking handlers of one server, except in ClassControl.
const maxRunningHandlers = 8192

// handler serves one method. Exactly one of its functions is set.
type handler struct {
	// class is the one that the method was declared with.
	class         Class
	serveBlocking func(ctx context.Context, peer Peer, payload []byte, pooled *buffer) (encodable, error)
	serveInline   func(s *server, header frameHeader, payload []byte)
	calls         callCounters
	// needsCiphertext makes the reader keep the sealed form of a request's data.
	needsCiphertext      bool
	servesRetiredCallers bool
}

// server is the serving end of a channel.
type server struct {
	channel
	peer Peer
	// unansweredCount is the number of requests whose response is not yet queued.
	unansweredCount atomic.Int64

	// Guarded by channel.mutex.
	running      map[*blockingRequest]struct{}
	runningByID  map[uint64]*blockingRequest
	runningBytes int
}

func newServer(transport *Transport, caller Peer, class Class) *server {
	s := &server{peer: caller, running: map[*blockingRequest]struct{}{}, runningByID: map[uint64]*blockingRequest{}}
	s.initialize(transport, s, class)
	return s
}

func (s *server) handleFrame(header frameHeader, payload []byte) error {
	source := s.connection.Load()
	if source.loopback == nil && !source.isCorked.Load() {
		source.isCorked.Store(true)
	}
	switch header.kind {
	case kindRequest, kindOneWay:
		if source.isUnsupported {
			if header.kind == kindRequest {
				s.unansweredCount.Add(1)
				s.reply(header, nil, errUnsupportedVersion, writeInBackground)
			}
			return nil
		}
		if source.isJoinOnly && !s.transport.isJoinMethod(header.method) {
			return errNotMember
		}
		s.handleRequest(source, header, payload)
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
		return fmt.Errorf("unexpected frame kind %d from a client", header.kind)
	}
	return nil
}

func (s *server) handleLostFrame(header frameHeader) error {
	if header.kind == kindRequest {
		s.unansweredCount.Add(1)
		s.respond(header, statusLost, noPayload, writeInBackground)
	}
	return nil
}

func (s *server) handleRequest(source *connection, header frameHeader, payload []byte) {
	if header.kind == kindRequest {
		s.unansweredCount.Add(1)
	}
	method := (*s.transport.handlers.Load())[header.method]
	s.countCall(method)
	switch {
	case method == nil:
		s.respond(header, statusNoHandler, noPayload, writeInBackground)
	case source.refusesCaller(method):
		s.reply(header, nil, errRetiredCaller, writeInBackground)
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
	// heldBytes is the memory of payload, and at least one chunk if that is pooled.
	heldBytes int
	ctx       context.Context
	cancel    context.CancelFunc
}

func (s *server) startBlockingRequest(request *blockingRequest) {
	if request.heldBytes = len(request.payload); request.header.buffer != nil {
		request.heldBytes = max(request.heldBytes, chunkBytes)
	}
	s.mutex.Lock()
	isFull := len(s.running) >= maxRunningHandlers || s.runningBytes >= s.settings.queueBytes ||
		(s.class == ClassBulk || s.class == ClassBackground) && len(s.running) > 0 && s.transport.memory.IsExhausted()
	if s.err != nil || isFull && s.class != ClassControl {
		s.mutex.Unlock()
		s.transport.metrics.refusals[s.class].Inc()
		s.respond(request.header, statusShed, noPayload, writeInBackground)
		return
	}
	request.ctx, request.cancel = context.WithCancel(context.Background())
	s.running[request] = struct{}{}
	s.runningByID[request.header.callID] = request
	s.runningBytes += request.heldBytes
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
	s.runningBytes -= r.heldBytes
	s.mutex.Unlock()
	s.reply(r.header, response, err, writeDirectly)
}

// reply sends the result of a handler.
func (s *server) reply(request frameHeader, response encodable, err error, mode writeMode) {
	switch err {
	case nil:
		s.respond(request, statusOK, response, mode)
	case ErrOverloaded: //nolint:errorlint // A wrapped ErrOverloaded stems from a nested call, not from this request.
		s.respond(request, statusOverloaded, noPayload, mode)
	default:
		s.respond(request, statusError, text(err.Error()), mode)
	}
}

func (s *server) respond(request frameHeader, status uint8, payload encodable, mode writeMode) {
	if request.kind != kindRequest {
		return
	}
	defer s.unansweredCount.Add(-1)
	header := frameHeader{kind: kindResponse, status: status, method: request.method, callID: request.callID}
	if err := s.sendResponse(header, payload, mode); err != nil {
		header.status = statusError
		if err := s.sendResponse(header, text(err.Error()), mode); err != nil {
			// Closing runs the completions of this end's calls, and the caller of reply may hold a mutex that they need.
			go s.connection.Load().close(err)
		}
	}
}

var errResponseQueueFull = errors.New("the response was dropped because the caller reads too slowly")

func (s *server) sendResponse(header frameHeader, payload encodable, mode writeMode) error {
	frame, err := s.prepareFrame(header, payload)
	if err != nil {
		return err
	}
	// Errors have a higher limit, so that a dropped response can still be reported.
	limit := 2 * s.settings.queueBytes
	if header.status != statusOK {
		limit *= 2
	}
	s.mutex.Lock()
	if isClosed := s.err != nil; isClosed || s.getQueuedBytes() >= limit {
		s.mutex.Unlock()
		frame.discard()
		if isClosed {
			return nil
		}
		return errResponseQueueFull
	}
	err = s.enqueueLocked(&frame)
	s.mutex.Unlock()
	s.startWrite(mode)
	return err
}

func (s *server) close(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err, s.queue = cause, nil
	for request := range s.running {
		request.cancel()
	}
}
