package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentCallsReceiveTheirOwnResponses(t *testing.T) {
	tcpCaller, tcpCallee := startTCPTransport(t), startTCPTransport(t)
	_, memoryCaller, memoryCallee := startMemoryPair(t)
	pairs := map[string][2]*Transport{
		"tcp": {tcpCaller, tcpCallee}, "memory": {memoryCaller, memoryCallee}, "own address": {tcpCaller, tcpCaller},
	}
	sizes := []int{0, 1, 200, 4096, chunkBytes - headerBytes, chunkBytes, 70_000, 1 << 20}
	for name, pair := range pairs {
		t.Run(name, func(t *testing.T) {
			var group errgroup.Group
			for worker := range 16 {
				group.Go(func() error {
					source := rand.NewChaCha8([32]byte{byte(worker)})
					method := []Method[blob, blob]{echoMethod, inlineEchoMethod}[worker%2].WithClass(Class(worker % 3))
					for index := range 8 {
						expected := make([]byte, sizes[(worker+index)%len(sizes)])
						_, _ = source.Read(expected)
						actual, err := method.Call(t.Context(), pair[0], pair[1].Address(), &blob{expected})
						if err != nil {
							return err
						}
						if !bytes.Equal(expected, actual.data) {
							return fmt.Errorf("wrong response to a request of %d bytes", len(expected))
						}
					}
					return nil
				})
			}
			require.NoError(t, group.Wait())
		})
	}
}

// handleUntilCancelled installs a handler that never answers, and reports each cancellation.
func handleUntilCancelled(transport *Transport) <-chan struct{} {
	cancelled := make(chan struct{}, 2*maxRunningHandlers)
	customMethod.Handle(transport, func(ctx context.Context, _ Peer, _ *blob) (*blob, error) {
		<-ctx.Done()
		cancelled <- struct{}{}
		return nil, ctx.Err()
	})
	return cancelled
}

func TestInlineHandlerSeesRequestsInCallOrder(t *testing.T) {
	for _, address := range []string{"a", "b"} {
		synctest.Test(t, func(t *testing.T) {
			_, a, b := startMemoryPair(t)
			var expected, actual []string
			for _, transport := range []*Transport{a, b} {
				customMethod.HandleInline(transport, func(peer Peer, request *blob, reply func(*blob, error)) {
					actual = append(actual, peer.Address+string(bytes.TrimRight(request.data, " ")))
					reply(&blob{}, nil)
				})
			}
			for index := range 300 {
				expected = append(expected, "a"+strconv.Itoa(index))
				request := newBlob(fmt.Sprintf("%-*d", index%3*chunkBytes, index))
				if index%2 == 0 {
					require.NoError(t, customMethod.Send(a, address, request))
				} else {
					customMethod.Go(a, address, request, 0, func(*blob, error) {})
				}
				clear(request.data)
			}
			synctest.Wait()
			require.Equal(t, expected, actual)
		})
	}
}

func TestErrorsSayWhetherTheHandlerRan(t *testing.T) {
	_, a, b := startMemoryPair(t)
	callWithResult := func(result error) error {
		customMethod.Handle(b, func(context.Context, Peer, *blob) (*blob, error) { return nil, result })
		_, err := customMethod.Call(t.Context(), a, "b", newBlob(""))
		require.NotErrorIs(t, err, ErrNotSent)
		return err
	}
	require.Equal(t, &RemoteError{Message: "broken"}, callWithResult(errors.New("broken")))
	require.ErrorIs(t, callWithResult(ErrOverloaded), ErrOverloaded)
	require.NotErrorIs(t, callWithResult(errQueueFull), ErrOverloaded)

	customMethod.RemoveHandler(b)
	_, err := customMethod.Call(t.Context(), a, "b", newBlob(""))
	require.ErrorIs(t, err, ErrNoHandler)
	require.ErrorIs(t, callEcho(t, a, "nobody"), ErrNotSent)
	require.ErrorIs(t, echoMethod.Send(a, "b", &blob{make([]byte, MaxMessageBytes+1)}), ErrNotSent)
	a.Close()
	require.ErrorIs(t, callEcho(t, a, "b"), ErrClosed)
}

func TestOversizedResponseFailsOnlyItsCall(t *testing.T) {
	_, a, b := startMemoryPair(t)
	customMethod.Handle(b, func(context.Context, Peer, *blob) (*blob, error) {
		return &blob{make([]byte, MaxMessageBytes+1)}, nil
	})
	_, err := customMethod.Call(t.Context(), a, "b", newBlob(""))
	require.ErrorContains(t, err, "exceeds the limit")
	require.NoError(t, callEcho(t, a, "b"))
}

func TestSlowHandlerOutlivesTheLivenessCheckAndIsCancelledByItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startMemoryPair(t)
		cancelled := handleUntilCancelled(b)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := customMethod.Call(ctx, a, "b", newBlob(""))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.True(t, a.IsReachable("b"))
		synctest.Wait()
		require.Len(t, cancelled, 1)
	})
}

func TestAsynchronousCallsTimeOutIndividually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startMemoryPair(t)
		cancelled := handleUntilCancelled(b)
		start, elapsed := time.Now(), make(chan time.Duration, 3)
		for _, timeout := range []time.Duration{time.Minute, time.Second, time.Hour} {
			customMethod.Go(a, "b", newBlob(""), timeout, func(_ *blob, err error) {
				if errors.Is(err, ErrTimeout) {
					elapsed <- time.Since(start)
				}
			})
		}
		actual := []time.Duration{<-elapsed, <-elapsed, <-elapsed}
		require.Equal(t, []time.Duration{time.Second, time.Minute, time.Hour}, actual)
		synctest.Wait()
		require.Len(t, cancelled, 3)
	})
}

func TestExcessHandlersAreShedExceptForControlTraffic(t *testing.T) {
	for class, expectedShedCount := range map[Class]int{ClassData: 10, ClassControl: 0} {
		synctest.Test(t, func(t *testing.T) {
			_, a, b := startMemoryPair(t)
			handleUntilCancelled(b)
			results := make(chan error, maxRunningHandlers+10)
			for range cap(results) {
				customMethod.WithClass(class).Go(a, "b", newBlob(""), 0, func(_ *blob, err error) { results <- err })
			}
			synctest.Wait()
			require.Len(t, results, expectedShedCount)
			for range expectedShedCount {
				require.Equal(t, errQueueFull, <-results)
			}
		})
	}
}

func TestCloseFailsPendingCallsAndWaitsForHandlers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startMemoryPair(t)
		cancelled := handleUntilCancelled(b)
		results := make(chan error, 1)
		customMethod.Go(a, "b", newBlob(""), 0, func(_ *blob, err error) { results <- err })
		synctest.Wait()
		b.Close()
		require.Len(t, cancelled, 1)
		require.ErrorIs(t, <-results, ErrConnectionLost)
	})
}
