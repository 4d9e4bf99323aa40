package rpc

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var pacedControlMethod = NewMethod[blob, blob](0x7001, ClassControl)

// pacedPair is a sender with an adjustable CPU utilization, and the messages that its peer "b" has received.
type pacedPair struct {
	sender                         *Transport
	utilizationPercent, lastNumber atomic.Int64
	receivedCount                  atomic.Int64
}

func startPacedPair(t *testing.T, utilizationPercent int64, linkDelay time.Duration) *pacedPair {
	network, pair := NewMemoryNetwork(), &pacedPair{}
	network.SetDefaultConditions(Conditions{Delay: linkDelay})
	pair.utilizationPercent.Store(utilizationPercent)
	pair.sender = startTransport(t, Config{
		Network: network.Host("a"), ListenAddress: "a", Token: testToken,
		GetCPUUtilization: func() float64 { return float64(pair.utilizationPercent.Load()) / 100 },
	})
	receiver := startMemoryTransport(t, network, "b")
	for _, method := range []Method[blob, blob]{customMethod, pacedControlMethod} {
		method.HandleInline(receiver, func(_ Peer, message *blob, _ func(*blob, error)) {
			pair.receivedCount.Add(1)
			if len(message.data) == 1 && pair.lastNumber.Swap(int64(message.data[0])) != int64(message.data[0]-1) {
				t.Errorf("message %d is out of order", message.data[0])
			}
		})
	}
	require.NoError(t, callEcho(t, pair.sender, "b"))
	time.Sleep(2 * livenessInterval)
	return pair
}

// countWrites sends a numbered message each millisecond, and returns the socket writes that 240 of them take.
func (p *pacedPair) countWrites(t *testing.T, method Method[blob, blob]) float64 {
	const messageCount = 240
	p.lastNumber.Store(0)
	previousWrites, previousCount := getCounterValue(t, p.sender.metrics.sharedWrites), p.receivedCount.Load()
	for number := range byte(messageCount) {
		require.NoError(t, method.Send(p.sender, "b", &blob{[]byte{number + 1}}))
		time.Sleep(time.Millisecond)
	}
	time.Sleep(2 * maxWriteInterval)
	require.EqualValues(t, messageCount, p.receivedCount.Load()-previousCount)
	return getCounterValue(t, p.sender.metrics.sharedWrites) - previousWrites
}

func TestMessagesShareWritesOnlyOnABusyMachineAndALongLink(t *testing.T) {
	for name, test := range map[string]struct {
		utilizationPercent int64
		linkDelay          time.Duration
		method             Method[blob, blob]
		expectedWrites     float64
	}{
		"idle machine":  {50, time.Millisecond, customMethod, 240},
		"short link":    {100, 10 * time.Microsecond, customMethod, 240},
		"busy machine":  {100, time.Millisecond, customMethod, 13},
		"medium link":   {100, 250 * time.Microsecond, customMethod, 31},
		"control class": {100, time.Millisecond, pacedControlMethod, 121},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pair := startPacedPair(t, test.utilizationPercent, test.linkDelay)
				require.Equal(t, test.expectedWrites < 240, pair.sender.IsPacingWrites("b"))
				require.InEpsilon(t, test.expectedWrites, pair.countWrites(t, test.method), 0.3)
			})
		})
	}
}

func TestPacingEndsWhenTheMachineIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := startPacedPair(t, 100, time.Millisecond)
		require.Less(t, pair.countWrites(t, customMethod), 30.0)
		pair.utilizationPercent.Store(0)
		time.Sleep(2 * livenessInterval)
		require.False(t, pair.sender.IsPacingWrites("b"))
		require.GreaterOrEqual(t, pair.countWrites(t, customMethod), 240.0)
	})
}

func TestPacerDelaysNeitherTheFirstMessageNorAFullPacket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkDelay = time.Millisecond
		pair := startPacedPair(t, 100, linkDelay)
		sendAndCount := func(byteCount int, wait time.Duration) int64 {
			require.NoError(t, customMethod.Send(pair.sender, "b", &blob{make([]byte, byteCount)}))
			time.Sleep(wait)
			synctest.Wait()
			return pair.receivedCount.Load()
		}
		require.EqualValues(t, 1, sendAndCount(10, linkDelay))
		require.EqualValues(t, 1, sendAndCount(10, linkDelay+pacerTick))
		require.EqualValues(t, 3, sendAndCount(fullPacketBytes, linkDelay+pacerTick))
	})
}

func TestTCPConnectionReportsItsMinRoundTripOnLinux(t *testing.T) {
	caller, callee := startTCPTransport(t), startTCPTransport(t)
	require.NoError(t, callEcho(t, caller, callee.Address()))
	connections := caller.listConnections()
	require.Len(t, connections, 1)
	require.Equal(t, runtime.GOOS == "linux", connections[0].socket.getMinRoundTrip() > 0)
}
