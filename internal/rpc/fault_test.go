package rpc

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentPeerIsDetectedAndIsReachableAgainWithoutCalls(t *testing.T) {
	faults := map[string]func(network *MemoryNetwork, b *Transport, isActive bool){
		"pause":            func(network *MemoryNetwork, _ *Transport, isActive bool) { network.SetPaused("b", isActive) },
		"blocked requests": func(network *MemoryNetwork, _ *Transport, isActive bool) { network.SetBlocked("a", "b", isActive) },
		"blocked replies":  func(network *MemoryNetwork, _ *Transport, isActive bool) { network.SetBlocked("b", "a", isActive) },
		"isolation":        func(_ *MemoryNetwork, b *Transport, isActive bool) { b.SetIsolated(isActive) },
	}
	for name, setFault := range faults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, a, b := startMemoryPair(t)
				require.NoError(t, callEcho(t, a, "b"))
				setFault(network, b, true)
				require.NoError(t, echoMethod.Send(a, "b", newBlob("")))
				time.Sleep(700 * time.Millisecond)
				require.False(t, a.IsReachable("b"))
				require.ErrorIs(t, callEcho(t, a, "b"), ErrConnectionLost)
				require.ErrorIs(t, callEcho(t, a, "b"), ErrNotSent)
				require.NoError(t, callEcho(t, b, "b"))

				setFault(network, b, false)
				time.Sleep(redialInterval)
				a.IsReachable("b")
				synctest.Wait()
				require.True(t, a.IsReachable("b"))
				require.NoError(t, callEcho(t, a, "b"))
			})
		})
	}
}

func TestSilentPeerFillsABoundedQueueWithoutBlockingOtherClasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, _ := startMemoryPair(t)
		require.NoError(t, callEcho(t, a, "b"))
		network.SetPaused("b", true)
		start, request, acceptedBytes := time.Now(), &blob{make([]byte, 1<<20)}, 0
		var err error
		for ; err == nil && acceptedBytes < 1<<28; acceptedBytes += len(request.data) {
			err = echoMethod.Send(a, "b", request)
		}
		require.ErrorIs(t, err, ErrOverloaded)
		require.ErrorIs(t, err, ErrNotSent)
		require.LessOrEqual(t, acceptedBytes, settingsByClass[ClassData].queueBytes+2*pipeBytes)
		require.Zero(t, time.Since(start))
		require.NoError(t, echoMethod.WithClass(ClassControl).Send(a, "b", request))
	})
}

func TestRestartedPeerIsReachedWithin100MillisecondsOnANewConnectionID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewMemoryNetwork()
		a := startMemoryTransport(t, network, "a")
		connectionIDs := map[uint64]bool{}
		for range 3 {
			host := network.Host("b")
			b := startTransport(t, Config{Network: host, ListenAddress: "b", Token: testToken})
			customMethod.HandleInline(b, func(peer Peer, _ *blob, reply func(*blob, error)) {
				connectionIDs[peer.ConnectionID] = true
				reply(&blob{}, nil)
			})
			time.Sleep(100 * time.Millisecond)
			_, err := customMethod.Call(t.Context(), a, "b", newBlob(""))
			require.NoError(t, err)

			host.Crash()
			for range 100 {
				time.Sleep(time.Second)
				require.ErrorIs(t, callEcho(t, a, "b"), ErrNotSent)
			}
			require.False(t, a.IsReachable("b"))
		}
		require.Len(t, connectionIDs, 3)
	})
}

func TestIdleConnectionSendsNothingAndIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startMemoryPair(t)
		require.NoError(t, echoMethod.Send(a, "b", newBlob("")))
		time.Sleep(time.Second)
		network.SetPaused("b", true)
		time.Sleep(time.Minute)
		for open := range network.pipes {
			require.Zero(t, open.unreadBytes)
		}
		network.Heal()
		time.Sleep(idleTicks * livenessInterval)
		require.Empty(t, a.listConnections())
		require.Empty(t, b.listConnections())
		require.True(t, a.IsReachable("b"))
	})
}

func TestMemoryNetworkDelaysLosesAndDuplicatesMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startMemoryPair(t)
		var deliveryCount atomic.Int32
		customMethod.HandleInline(b, func(_ Peer, _ *blob, reply func(*blob, error)) {
			deliveryCount.Add(1)
			reply(&blob{}, nil)
		})
		call := func(from, to string, conditions Conditions) (int32, error) {
			network.Heal()
			network.SetConditions(from, to, conditions)
			_, err := customMethod.Call(t.Context(), a, "b", newBlob(""))
			synctest.Wait()
			return deliveryCount.Swap(0), err
		}
		actual, err := call("a", "b", Conditions{Duplication: 1})
		require.NoError(t, err)
		require.EqualValues(t, 2, actual)
		actual, err = call("a", "b", Conditions{Loss: 1})
		require.ErrorIs(t, err, ErrConnectionLost)
		require.Zero(t, actual)
		actual, err = call("b", "a", Conditions{Loss: 1})
		require.ErrorIs(t, err, ErrConnectionLost)
		require.EqualValues(t, 1, actual)

		start := time.Now()
		_, err = call("a", "b", Conditions{Delay: 30 * time.Millisecond})
		require.NoError(t, err)
		require.Equal(t, 30*time.Millisecond, time.Since(start))
	})
}
