package rpc

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCall measures calls over loopback TCP. cpu-µs/op is the sum of both ends.
func BenchmarkCall(b *testing.B) {
	cases := []struct {
		handler                    string
		responseBytes, concurrency int
	}{
		{"inline", 200, 1}, {"inline", 200, 8}, {"inline", 200, 64}, {"blocking", 200, 1}, {"blocking", 200, 64},
		{"inline", 4 << 10, 64}, {"inline", 64 << 10, 16}, {"inline", 4 << 20, 4},
	}
	for _, testCase := range cases {
		b.Run(fmt.Sprintf("%s/bytes=%d/concurrency=%d", testCase.handler, testCase.responseBytes, testCase.concurrency), func(b *testing.B) {
			// A node's caches make its heap large, and so its garbage collections rare.
			heap := make([]byte, 256<<20)
			b.Cleanup(func() { heap[0] = 1 })
			caller, callee := startTCPTransport(b), startTCPTransport(b)
			request, response := &blob{make([]byte, 50)}, &blob{make([]byte, testCase.responseBytes)}
			method := customMethod
			if testCase.responseBytes > 64<<10 {
				method = method.WithClass(ClassBulk)
			}
			if testCase.handler == "inline" {
				method.HandleInline(callee, func(_ Peer, _ *blob, reply func(*blob, error)) { reply(response, nil) })
			} else {
				method.Handle(callee, func(context.Context, Peer, *blob) (*blob, error) { return response, nil })
			}
			b.SetBytes(int64(testCase.responseBytes))
			b.ReportAllocs()
			b.ResetTimer()
			startCPU := getCPUTime(b)
			var startedCount atomic.Int64
			var group errgroup.Group
			for range testCase.concurrency {
				group.Go(func() (err error) {
					for err == nil && startedCount.Add(1) <= int64(b.N) {
						_, err = method.Call(b.Context(), caller, callee.Address(), request)
					}
					return err
				})
			}
			require.NoError(b, group.Wait())
			b.ReportMetric(float64((getCPUTime(b)-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}
