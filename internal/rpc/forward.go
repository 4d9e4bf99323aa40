package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	// A request of forwardMethodID is a little-endian method ID, the callee's address, forwardSeparator, and the payload.
	forwardMethodID  MethodID = 0x0001
	forwardSeparator byte     = 0
	// forwardTimeout frees a forwarded call, which its caller cannot cancel.
	forwardTimeout = 6 * time.Second
)

// GetForwardedAddress returns an address whose calls reach callee through proxy, which must have called
// ServeForwarding. The callee takes proxy for the caller, and a failure of the second hop is a *RemoteError.
func GetForwardedAddress(proxy, callee string) string {
	return proxy + string(rune(forwardSeparator)) + callee
}

type forwardedRequest struct {
	id      MethodID
	callee  string
	request encodable
}

// resolveForwarding returns the first hop of a call.
func resolveForwarding(address string, id MethodID, request encodable) (string, MethodID, encodable) {
	index := strings.IndexByte(address, forwardSeparator)
	if index < 0 {
		return address, id, request
	}
	return address[:index], forwardMethodID, forwardedRequest{id, address[index+1:], request}
}

func (f forwardedRequest) SizeVT() int { return 2 + len(f.callee) + 1 + f.request.SizeVT() }

func (f forwardedRequest) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	header := append(append(binary.LittleEndian.AppendUint16(buffer[:0], uint16(f.id)), f.callee...), forwardSeparator)
	size, err := f.request.MarshalToSizedBufferVT(buffer[len(header):])
	return len(header) + size, err
}

// forwardedCall completes a forwarded call by answering its caller.
type forwardedCall struct {
	server *server
	header frameHeader
}

func (f forwardedCall) complete(payload []byte, _ *buffer, err error) {
	f.server.reply(f.header, text(payload), err, writeInBackground)
}

// ServeForwarding makes the transport pass calls of ClassMetadata on to the peers that it already knows.
func (t *Transport) ServeForwarding() {
	counters := callCounters{local: t.metrics.calls.WithLabelValues("0x0001", "rpc.Forward", "local"), remote: t.metrics.calls.WithLabelValues("0x0001", "rpc.Forward", "remote")}
	t.setHandler(forwardMethodID, &handler{class: ClassMetadata, calls: counters, serveInline: func(s *server, header frameHeader, payload []byte) {
		if err := t.forwardCall(forwardedCall{s, header}, payload); err != nil {
			s.reply(header, nil, err, writeInBackground)
		}
	}})
}

func (t *Transport) forwardCall(call forwardedCall, payload []byte) error {
	callee, request, isValid := bytes.Cut(payload[min(2, len(payload)):], []byte{forwardSeparator})
	if !isValid {
		return errors.New("the forwarded request has no callee")
	}
	id := MethodID(binary.LittleEndian.Uint16(payload))
	if method := (*t.handlers.Load())[id]; id == forwardMethodID || method == nil || method.class != ClassMetadata {
		return fmt.Errorf("method %#04x cannot be forwarded", id)
	}
	if (*t.peers.Load())[string(callee)] == nil {
		return fmt.Errorf("callee %q is not a known peer", callee)
	}
	return t.send(string(callee), ClassMetadata, id, text(request), pendingCall{completion: call, deadline: time.Since(t.startTime) + forwardTimeout})
}
