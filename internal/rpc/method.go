package rpc

import (
	"context"
	"fmt"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// MethodID names a method on the wire. The high byte names the package that owns it.
type MethodID uint16

// Method is a typed remote procedure. It holds no state, so it can be a package variable.
type Method[Request, Response any] struct {
	id    MethodID
	class Class
	// minVersion is the first protocol version that has the method, or 0.
	minVersion uint32
	// servesRetiredCallers exempts the method from Transport.SetRetiredCallers.
	servesRetiredCallers bool
}

type messagePointer[T any] interface {
	*T
	Message
}

// NewMethod declares a method. The last two type arguments are inferred.
func NewMethod[Request, Response any, _ messagePointer[Request], _ messagePointer[Response]](
	id MethodID, class Class,
) Method[Request, Response] {
	return Method[Request, Response]{id: id, class: class}
}

// WithClass returns the same method in another class. One handler serves all classes.
func (m Method[Request, Response]) WithClass(class Class) Method[Request, Response] {
	m.class = class
	return m
}

// WithMinVersion declares that peers below protocol version lack the method. Call and CallNode
// then fail with ErrNoHandler even if one end has not joined a cluster, where such a peer closes the connection instead.
func (m Method[Request, Response]) WithMinVersion(version uint32) Method[Request, Response] {
	m.minVersion = version
	return m
}

type callResult struct {
	payload []byte
	err     error
}

// waiter is the completion of a synchronous call. Its capacity is one.
type waiter chan callResult

func (w waiter) complete(payload []byte, _ *buffer, err error) { w <- callResult{payload, err} }

// callback is the completion of an asynchronous call.
type callback[Response any] func(*Response, error)

func (c callback[Response]) complete(payload []byte, _ *buffer, err error) {
	c(decode[Response](payload, err))
}

// releasingCallback is a callback that may release the response's memory.
type releasingCallback[Response any] func(*Response, ResponseBuffer, error)

func (c releasingCallback[Response]) complete(payload []byte, pooled *buffer, err error) {
	response, err := decode[Response](payload, err)
	c(response, ResponseBuffer{pooled}, err)
}

// decode passes err through if it is not nil.
func decode[T any](payload []byte, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	message := new(T)
	if err := any(message).(Message).UnmarshalVTUnsafe(payload); err != nil {
		return nil, fmt.Errorf("rpc: decode %T: %w", message, err)
	}
	return message, nil
}

// Call sends request and waits for the response. When ctx ends, it returns ctx.Err() and the
// handler's context is cancelled.
func (m Method[Request, Response]) Call(ctx context.Context, t *Transport, address string, request *Request) (*Response, error) {
	return m.CallNode(ctx, t, 0, address, request)
}

// CallNode is Call for a response that describes the node that sends it. It discards the response of
// another member, which may have taken over the address and has then run the handler. Node 0 matches any.
func (m Method[Request, Response]) CallNode(ctx context.Context, t *Transport, node uint32, address string, request *Request) (*Response, error) {
	return decode[Response](t.call(ctx, node, address, m.class, m.id, m.minVersion, any(request).(encodable)))
}

func (t *Transport) call(ctx context.Context, node uint32, address string, class Class, id MethodID, minVersion uint32, request encodable) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, wrapNotSent(err)
	}
	address, id, request = resolveForwarding(address, id, request)
	caller, err := t.getPeer(address).getClient(class)
	if err != nil {
		return nil, err
	}
	results := t.waiters.Get().(waiter)
	defer t.waiters.Put(results)
	callID, err := caller.send(id, request, pendingCall{completion: results}, writeDirectly)
	if err != nil {
		return nil, err
	}
	var result callResult
	select {
	case result = <-results:
	case <-ctx.Done():
		if caller.takeCall(callID) != nil {
			caller.sendSignal(frameHeader{kind: kindCancel, callID: callID})
			return nil, ctx.Err()
		}
		result = <-results
	}
	if result.err != nil {
		if c := caller.connection.Load(); c != nil && c.remoteVersion < minVersion && t.identity.Load().checkPeer(c.remote, ClassControl) != nil {
			return nil, ErrNoHandler
		}
		return nil, result.err
	}
	if actual := caller.connection.Load().remote.NodeID; node != 0 && actual != 0 && actual != node && !failpoint.IsEnabled("accept-response-of-other-node") {
		return nil, fmt.Errorf("rpc: %s is the address of node %d, expected node %d", address, actual, node)
	}
	return result.payload, nil
}

// Go sends request, in the order of the calls, and returns at once. done runs exactly once, never
// on the calling goroutine, and must not block. A timeout of zero means none.
func (m Method[Request, Response]) Go(t *Transport, address string, request *Request, timeout time.Duration, done func(*Response, error)) {
	m.startCall(t, address, any(request).(encodable), timeout, callback[Response](done))
}

// GoWithBuffer is Go for a caller that releases large responses, which saves allocating them.
func (m Method[Request, Response]) GoWithBuffer(
	t *Transport, address string, request *Request, timeout time.Duration, done func(*Response, ResponseBuffer, error),
) {
	m.startCall(t, address, any(request).(encodable), timeout, releasingCallback[Response](done))
}

// GoSealed is Go for a DataMessage whose data goes to several peers, or has come from one. It is encrypted only once.
func (m Method[Request, Response]) GoSealed(
	t *Transport, address string, request *Request, sealed *SealedData, timeout time.Duration, done func(*Response, error),
) {
	m.startCall(t, address, resealable{any(request).(encodable), sealed}, timeout, callback[Response](done))
}

func (m Method[Request, Response]) startCall(t *Transport, address string, request encodable, timeout time.Duration, done completion) {
	call := pendingCall{completion: done}
	if timeout != 0 {
		call.deadline = time.Since(t.startTime) + max(timeout, 1)
	}
	if err := t.send(address, m.class, m.id, request, call); err != nil {
		go done.complete(nil, nil, err)
	}
}

// Send queues request for a handler whose response is discarded. It never blocks. A nil result does
// not imply delivery.
func (m Method[Request, Response]) Send(t *Transport, address string, request *Request) error {
	return t.send(address, m.class, m.id, any(request).(encodable), pendingCall{})
}

func (t *Transport) send(address string, class Class, id MethodID, request encodable, call pendingCall) error {
	address, id, request = resolveForwarding(address, id, request)
	caller, err := t.getPeer(address).getClient(class)
	if err == nil {
		_, err = caller.send(id, request, call, writeInBackground)
	}
	return err
}

// Handle serves the method with a function that may block, replacing any earlier handler. Requests
// run concurrently, in no order. ctx ends when the caller gives up or the connection closes.
func (m Method[Request, Response]) Handle(t *Transport, serve func(ctx context.Context, peer Peer, request *Request) (*Response, error)) {
	t.setHandler(m.id, m.newBlockingHandler(t, func(ctx context.Context, peer Peer, request *Request, _ *buffer) (*Response, error) {
		return serve(ctx, peer, request)
	}))
}

// HandleSealed is Handle for a handler that passes the request's data on with GoSealed. sealed is valid until it returns.
func (m Method[Request, Response]) HandleSealed(t *Transport, serve func(ctx context.Context, peer Peer, request *Request, sealed *SealedData) (*Response, error)) {
	method := m.newBlockingHandler(t, func(ctx context.Context, peer Peer, request *Request, pooled *buffer) (*Response, error) {
		if pooled == nil {
			pooled = &buffer{}
		}
		defer pooled.sealed.Release()
		return serve(ctx, peer, request, &pooled.sealed)
	})
	method.needsCiphertext = true
	t.setHandler(m.id, method)
}

func (m Method[Request, Response]) newHandler(t *Transport) *handler {
	return &handler{class: m.class, calls: m.getCallCounters(t), servesRetiredCallers: m.servesRetiredCallers}
}

func (m Method[Request, Response]) newBlockingHandler(t *Transport, serve func(context.Context, Peer, *Request, *buffer) (*Response, error)) *handler {
	method := m.newHandler(t)
	method.serveBlocking = func(ctx context.Context, peer Peer, payload []byte, pooled *buffer) (encodable, error) {
		request, err := decode[Request](payload, nil)
		if err != nil {
			return nil, err
		}
		response, err := serve(ctx, peer, request, pooled)
		if transient, ok := any(request).(TransientRequest); ok && pooled != nil && transient.IsTransient() {
			pooled.release()
		}
		return any(response).(encodable), err
	}
	return method
}

// HandleInline serves the method on the connection's reader, in arrival order, replacing any earlier
// handler. serve must not block. It must call reply exactly once, at any time and from any goroutine,
// except that it may omit the call for a method that is only used with Send. reply never blocks.
func (m Method[Request, Response]) HandleInline(t *Transport, serve func(peer Peer, request *Request, reply func(*Response, error))) {
	discardReply := func(*Response, error) {}
	method := m.newHandler(t)
	method.serveInline = func(s *server, header frameHeader, payload []byte) {
		request, err := decode[Request](payload, nil)
		switch {
		case err != nil:
			s.reply(header, nil, err, writeInBackground)
		case header.kind == kindOneWay:
			serve(s.peer, request, discardReply)
		default:
			serve(s.peer, request, func(response *Response, err error) {
				s.reply(header, any(response).(encodable), err, writeInBackground)
			})
		}
	}
	t.setHandler(m.id, method)
}

// RemoveHandler makes later calls fail with ErrNoHandler. It does not wait for running handlers.
func (m Method[Request, Response]) RemoveHandler(t *Transport) { t.setHandler(m.id, nil) }
