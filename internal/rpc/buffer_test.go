package rpc

import (
	"bytes"
	"context"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestLargePayloadEndsAtPageBoundary(t *testing.T) {
	for _, isPooling := range []bool{false, true} {
		for _, size := range []int{chunkBytes + 1, 1 << 20, 4<<20 + 27} {
			expected := bytes.Repeat([]byte{byte(size)}, size)
			encoded, err := appendFrame(nil, frameHeader{kind: kindRequest}, text(expected), size)
			require.NoError(t, err)
			reader := frameReader{source: bytes.NewReader(encoded), isPooling: isPooling}
			header, actual, err := reader.readFrame()
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual))
			require.Equal(t, isPooling, header.buffer != nil)
			require.Zero(t, (uintptr(unsafe.Pointer(&actual[0]))+uintptr(size))%pageBytes)
		}
	}
}

func TestSmallRequestOfAnInlineHandlerTakesNoPooledBuffer(t *testing.T) {
	transport := startTCPTransport(t)
	inline, blocking := NewMethod[blob, Empty](4, ClassData), NewMethod[blob, Empty](5, ClassData)
	inline.HandleInline(transport, func(Peer, *blob, func(*Empty, error)) {})
	blocking.Handle(transport, func(context.Context, Peer, *blob) (*Empty, error) { return &Empty{}, nil })
	var receiver channel
	receiver.initialize(transport, &server{}, ClassData)
	for id, isPooled := range map[MethodID]bool{inline.id: false, blocking.id: true} {
		header := frameHeader{kind: kindRequest, method: id}
		receiver.reader.allocatePayload(&header, 12<<10)
		require.Equal(t, isPooled, header.buffer != nil, "method %d", id)
	}
}
