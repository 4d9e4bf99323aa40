//go:build !race

package rpc

import (
	"context"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// The limits count both ends of a call over TCP. The race detector makes pools drop their contents.
func TestCallStaysWithinItsAllocationLimit(t *testing.T) {
	caller, callee := startTCPTransport(t), startTCPTransport(t)
	request := &blob{make([]byte, 100)}
	for method, limit := range map[Method[blob, blob]]float64{inlineEchoMethod: 11, echoMethod: 13} {
		require.LessOrEqual(t, testing.AllocsPerRun(200, func() {
			_, err := method.Call(t.Context(), caller, callee.Address(), request)
			require.NoError(t, err)
		}), limit)
	}
}

type transientBlob struct{ blob }

func (*transientBlob) IsTransient() bool { return true }

func TestSmallTransientRequestsReuseTheirMemory(t *testing.T) {
	const callCount, requestBytes = 500, 12 << 10
	caller, callee := startTCPTransport(t), startTCPTransport(t)
	method := NewMethod[transientBlob, Empty](4, ClassData)
	method.Handle(callee, func(context.Context, Peer, *transientBlob) (*Empty, error) { return &Empty{}, nil })
	request := &transientBlob{blob{make([]byte, requestBytes)}}
	measureBytes := func() uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range callCount {
			_, err := method.Call(t.Context(), caller, callee.Address(), request)
			require.NoError(t, err)
		}
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / callCount
	}
	require.Less(t, min(measureBytes(), measureBytes(), measureBytes()), uint64(requestBytes/2))
}
