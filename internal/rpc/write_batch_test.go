package rpc

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// startBatchReceivers returns a transport with idle connections to the addresses, and the number of messages that they have received.
func startBatchReceivers(t *testing.T, receiverCount int) (sender *Transport, addresses []string, receivedCount *atomic.Int64) {
	network := NewMemoryNetwork()
	sender, receivedCount = startMemoryTransport(t, network, "sender"), new(atomic.Int64)
	for index := range receiverCount {
		addresses = append(addresses, fmt.Sprint("receiver", index))
		customMethod.HandleInline(startMemoryTransport(t, network, addresses[index]), func(Peer, *blob, func(*blob, error)) { receivedCount.Add(1) })
		require.NoError(t, callEcho(t, sender, addresses[index]))
	}
	synctest.Wait()
	return sender, addresses, receivedCount
}

func TestBatchMakesOneWriteForEachConnectionAtItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const framesPerConnection = 3
		sender, addresses, receivedCount := startBatchReceivers(t, 2)
		previousWrites := getCounterValue(t, sender.metrics.sharedWrites)
		sender.BatchWrites(func() {
			for index := range framesPerConnection * len(addresses) {
				require.NoError(t, customMethod.Send(sender, addresses[index%len(addresses)], &blob{}))
				synctest.Wait()
			}
			require.Zero(t, receivedCount.Load())
		})
		require.EqualValues(t, len(addresses), getCounterValue(t, sender.metrics.sharedWrites)-previousWrites)
		synctest.Wait()
		require.EqualValues(t, framesPerConnection*len(addresses), receivedCount.Load())
	})
}

func TestOverlappingBatchesAndOtherSendersLeaveNoFrameQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const goroutineCount, roundCount = 4, 50
		sender, addresses, receivedCount := startBatchReceivers(t, maxBatchWrites+2)
		sendToAll := func() {
			for _, address := range addresses {
				if err := customMethod.Send(sender, address, &blob{}); err != nil {
					t.Error(err)
				}
			}
		}
		for round := 1; round <= roundCount; round++ {
			var group sync.WaitGroup
			group.Go(sendToAll)
			for range goroutineCount - 1 {
				group.Go(func() { sender.BatchWrites(sendToAll) })
			}
			group.Wait()
			synctest.Wait()
			require.EqualValues(t, round*goroutineCount*len(addresses), receivedCount.Load())
		}
	})
}
