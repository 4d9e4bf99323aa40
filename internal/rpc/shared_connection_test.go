package rpc

import (
	"crypto/tls"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func getCounterValue(t *testing.T, counter prometheus.Counter) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(counter)
	families, err := registry.Gather()
	require.NoError(t, err)
	return families[0].Metric[0].GetCounter().GetValue()
}

func TestSimultaneousDialsEndInOneConnectionAndKeepTheOrder(t *testing.T) {
	const messageCount = 20
	for seed := range 24 {
		synctest.Test(t, func(t *testing.T) {
			network, a, b := startMemoryPair(t)
			network.SetSeed(uint64(seed))
			network.SetDefaultConditions(Conditions{Jitter: 4 * time.Millisecond})
			transports := []*Transport{a, b}
			var actual [2][sharedClassCount][]byte
			var expected []byte
			for index := range byte(messageCount) {
				expected = append(expected, index)
			}
			for side, transport := range transports {
				customMethod.HandleInline(transport, func(peer Peer, request *blob, _ func(*blob, error)) {
					if class := request.data[0]; peer.Address == transports[1-side].Address() {
						actual[side][class] = append(actual[side][class], request.data[1])
					}
				})
			}
			for side, transport := range transports {
				go func() {
					time.Sleep(time.Duration((seed+side)%2*(seed/2)) * time.Millisecond)
					for _, index := range expected {
						for class := range sharedClassCount {
							_ = customMethod.WithClass(class).Send(transport, transports[1-side].Address(), &blob{[]byte{byte(class), index}})
						}
						time.Sleep(time.Millisecond)
					}
				}()
			}
			time.Sleep(time.Second)
			synctest.Wait()
			for side, transport := range transports {
				require.Equal(t, [sharedClassCount][]byte{expected, expected, expected}, actual[side], "seed %d", seed)
				require.Len(t, transport.listConnections(), 1, "seed %d", seed)
				require.Zero(t, getCounterValue(t, transport.metrics.connectionFailures), "seed %d", seed)
			}
		})
	}
}

func TestTrafficInBothDirectionsNeedsNoKeepalive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startMemoryPair(t)
		for range 100 {
			require.NoError(t, echoMethod.WithClass(ClassControl).Send(a, "b", &blob{}))
			time.Sleep(70 * time.Millisecond)
			require.NoError(t, echoMethod.Send(b, "a", &blob{}))
			time.Sleep(70 * time.Millisecond)
			require.True(t, a.IsReachable("b") && b.IsReachable("a"))
		}
		require.Zero(t, getCounterValue(t, a.metrics.keepalives)+getCounterValue(t, b.metrics.keepalives))
	})
}

func TestOneWayPartitionIsDetectedWhileThePeerSendsRequestsAndHoldsACall(t *testing.T) {
	for _, isDialerBlocked := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			network, blocked, other := startMemoryPair(t)
			require.NoError(t, callEcho(t, blocked, other.Address()))
			if !isDialerBlocked {
				blocked, other = other, blocked
			}
			handleUntilCancelled(other)
			customMethod.Go(blocked, other.Address(), &blob{}, 0, func(*blob, error) {})
			time.Sleep(time.Second)
			network.SetBlocked(blocked.Address(), other.Address(), true)
			for range 70 {
				require.NoError(t, echoMethod.Send(other, blocked.Address(), &blob{}))
				time.Sleep(10 * time.Millisecond)
			}
			require.False(t, blocked.IsReachable(other.Address()))
			require.False(t, other.IsReachable(blocked.Address()))
		})
	}
}

func TestControlFrameOvertakesALargeDataFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startMemoryPair(t)
		sizes := make(chan int, 2)
		customMethod.HandleInline(b, func(_ Peer, request *blob, _ func(*blob, error)) { sizes <- len(request.data) })
		require.NoError(t, callEcho(t, a, "b"))
		network.SetPaused("b", true)
		require.NoError(t, customMethod.Send(a, "b", &blob{make([]byte, 2*pipeBytes)}))
		synctest.Wait()
		require.NoError(t, customMethod.WithClass(ClassControl).Send(a, "b", &blob{}))
		network.Heal()
		require.Equal(t, []int{0, 2 * pipeBytes}, []int{<-sizes, <-sizes})
	})
}

// Each reader writes the responses of its inline handlers until the socket is full.
func TestReadersContinueWhileBothDirectionsAreFull(t *testing.T) {
	const callCount = 300
	_, a, b := startMemoryPair(t)
	for _, pair := range [][2]*Transport{{a, b}, {startTCPTransport(t), startTCPTransport(t)}} {
		results := make(chan error, 2*callCount)
		for index := range 2 * callCount {
			expected := fmt.Sprintf("%60000d", index)
			inlineEchoMethod.Go(pair[index%2], pair[1-index%2].Address(), newBlob(expected), 0, func(actual *blob, err error) {
				if err == nil && string(actual.data) != expected {
					err = fmt.Errorf("wrong response to call %d", index)
				}
				results <- err
			})
		}
		for range 2 * callCount {
			require.NoError(t, <-results)
		}
	}
}

func TestReaderServesRequestsWhileItsResponsesAreBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseBytes, callCount = 64 << 10, 2 * pipeBytes / (64 << 10)
		network, a, b := startMemoryPair(t)
		var servedCount atomic.Int32
		customMethod.HandleInline(b, func(_ Peer, _ *blob, reply func(*blob, error)) {
			servedCount.Add(1)
			reply(&blob{make([]byte, responseBytes)}, nil)
		})
		require.NoError(t, callEcho(t, a, "b"))
		network.SetBlocked("b", "a", true)
		for range callCount {
			customMethod.Go(a, "b", &blob{}, 0, func(*blob, error) {})
			synctest.Wait()
		}
		require.EqualValues(t, callCount, servedCount.Load())
	})
}

func TestIdleCloseLeavesTheDialerReachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startMemoryPair(t)
		require.NoError(t, callEcho(t, a, "b"))
		require.NoError(t, callEcho(t, b, "a"))
		time.Sleep(idleTicks*livenessInterval + time.Second)
		require.Empty(t, b.listConnections())
		require.True(t, b.IsReachable("a"))
	})
}

func TestPieceForAnUnknownChannelClosesOnlyItsConnection(t *testing.T) {
	network, a, _ := startMemoryPair(t)
	raw, err := network.Host("c").Dial(t.Context(), "b")
	require.NoError(t, err)
	defer raw.Close()
	stream := tls.Client(raw, a.tlsConfig)
	hello := encodeFrames(t, frameHeader{kind: kindHello, callID: ProtocolVersion << 32, method: helloShared})
	_, err = stream.Write(appendPiece(hello, getChannelIndex(sharedClassCount, false), 0, nil))
	require.NoError(t, err)
	_, _ = io.Copy(io.Discard, stream)
	require.NoError(t, callEcho(t, a, "b"))
}
