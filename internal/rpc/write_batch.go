package rpc

import (
	"github.com/tyto-store/tyto/internal/xp"
	"sync"
	"sync/atomic"
)

// maxBatchWrites bounds the system calls at the end of BatchWrites. The writers of further connections run in parallel.
const maxBatchWrites = 8

// writeBatch collects the connections that get frames during Transport.BatchWrites. It is safe for concurrent use.
type writeBatch struct {
	// openCount is the number of calls of BatchWrites in progress. It falls only under mutex.
	openCount atomic.Int32

	// mutex guards the fields below.
	mutex sync.Mutex
	// The batch holds the right to write of the first connectionCount connections.
	connections     [maxBatchWrites]*connection
	connectionCount int
}

// BatchWrites runs send, and then writes what that has queued on the calling goroutine, as far as the sockets accept it at once.
// Otherwise each connection's writer would be woken, and with it another thread (journal/decisions/wake-ups.md).
//
// The frames of other goroutines may wait for send too, so it must not block. The caller must hold no mutex.
func (t *Transport) BatchWrites(send func()) {
	if xp.On('k') {
		send()
		return
	}
	t.batch.openCount.Add(1)
	defer t.batch.end()
	send()
}

// addConnection takes over the right to write of c, unless it returns false.
func (b *writeBatch) addConnection(c *connection) bool {
	if !c.isShared || b.openCount.Load() == 0 {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openCount.Load() == 0 || b.connectionCount == maxBatchWrites {
		return false
	}
	b.connections[b.connectionCount] = c
	b.connectionCount++
	return true
}

func (b *writeBatch) end() {
	b.mutex.Lock()
	b.openCount.Add(-1)
	connections, count := b.connections, b.connectionCount
	b.connections, b.connectionCount = [maxBatchWrites]*connection{}, 0
	b.mutex.Unlock()
	for _, c := range connections[:count] {
		c.writeDirectly()
	}
}
