package rpc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

// Conditions describes the traffic in one direction between two hosts.
type Conditions struct {
	// Every write is delayed by Delay plus a random part of Jitter. A connection keeps its order.
	Delay, Jitter time.Duration
	// Loss is the probability that a message is dropped. A call whose request or response is dropped
	// fails with ErrConnectionLost.
	Loss float64
	// Duplication is the probability that a message is delivered twice.
	Duplication float64
}

type route struct{ from, to string }

// MemoryNetwork connects named hosts inside one process and injects faults. It works inside
// testing/synctest. As with TCP, a partition holds bytes back until it heals or the connection closes.
type MemoryNetwork struct {
	// mutex guards the network, and its hosts, listeners and pipes.
	mutex             sync.Mutex
	random            *rand.Rand
	listeners         map[string]*memoryListener
	pipes             map[*pipe]struct{}
	blocked           map[route]bool
	paused            map[string]bool
	conditions        map[route]Conditions
	defaultConditions Conditions
}

// NewMemoryNetwork returns a network without delay or faults.
func NewMemoryNetwork() *MemoryNetwork {
	return &MemoryNetwork{
		random:     rand.New(rand.NewPCG(0, 0)),
		listeners:  map[string]*memoryListener{},
		pipes:      map[*pipe]struct{}{},
		blocked:    map[route]bool{},
		paused:     map[string]bool{},
		conditions: map[route]Conditions{},
	}
}

// update applies a change and makes every waiting reader examine it.
func (n *MemoryNetwork) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	for open := range n.pipes {
		open.changed.Broadcast()
	}
}

// SetSeed seeds jitter, loss and duplication.
func (n *MemoryNetwork) SetSeed(seed uint64) {
	n.update(func() { n.random = rand.New(rand.NewPCG(seed, 0)) })
}

// SetDefaultConditions applies to every pair of hosts without conditions of its own.
func (n *MemoryNetwork) SetDefaultConditions(conditions Conditions) {
	n.update(func() { n.defaultConditions = conditions })
}

// SetConditions applies to what host from sends to host to.
func (n *MemoryNetwork) SetConditions(from, to string, conditions Conditions) {
	n.update(func() { n.conditions[route{from, to}] = conditions })
}

// SetBlocked starts or ends a one-way partition.
func (n *MemoryNetwork) SetBlocked(from, to string, isBlocked bool) {
	n.update(func() { n.blocked[route{from, to}] = isBlocked })
}

// Partition blocks both directions between every host of one side and every host of the other.
func (n *MemoryNetwork) Partition(side, otherSide []string) {
	n.update(func() {
		for _, host := range side {
			for _, other := range otherSide {
				n.blocked[route{host, other}], n.blocked[route{other, host}] = true, true
			}
		}
	})
}

// SetPaused holds back or releases everything that host sends and receives.
func (n *MemoryNetwork) SetPaused(host string, isPaused bool) {
	n.update(func() { n.paused[host] = isPaused })
}

// Heal ends all partitions and pauses, and removes what SetConditions set.
func (n *MemoryNetwork) Heal() {
	n.update(func() {
		clear(n.blocked)
		clear(n.paused)
		clear(n.conditions)
	})
}

func (n *MemoryNetwork) isBlockedLocked(path route) bool {
	return n.blocked[path] || n.paused[path.from] || n.paused[path.to]
}

func (n *MemoryNetwork) getConditionsLocked(path route) Conditions {
	if conditions, ok := n.conditions[path]; ok {
		return conditions
	}
	return n.defaultConditions
}

// MemoryHost is the Network of one process on a named host.
type MemoryHost struct {
	network   *MemoryNetwork
	name      string
	isCrashed bool
}

// Host returns the view of a new process on the named host. Addresses are arbitrary strings.
func (n *MemoryNetwork) Host(name string) *MemoryHost { return &MemoryHost{network: n, name: name} }

// Crash closes the process's listeners and connections, and makes the view unusable. What it has
// already written is still delivered.
func (h *MemoryHost) Crash() {
	h.network.update(func() {
		h.isCrashed = true
		for _, listener := range h.network.listeners {
			if listener.host == h {
				listener.closeLocked()
			}
		}
		for open := range h.network.pipes {
			if open.writer == h {
				open.closeWriterLocked()
			}
			if open.reader == h {
				open.closeReaderLocked()
			}
		}
	})
}

// Listen implements Network.
func (h *MemoryHost) Listen(address string) (net.Listener, error) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	if h.isCrashed {
		return nil, net.ErrClosed
	}
	if h.network.listeners[address] != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	listener := &memoryListener{host: h, address: address, changed: sync.NewCond(&h.network.mutex)}
	h.network.listeners[address] = listener
	return listener, nil
}

// Dial implements Network. Across a partition it succeeds, and the first read waits.
func (h *MemoryHost) Dial(_ context.Context, address string) (net.Conn, error) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	listener := h.network.listeners[address]
	if listener == nil || h.isCrashed {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	forward, backward := newPipeLocked(h, listener.host), newPipeLocked(listener.host, h)
	listener.backlog = append(listener.backlog, &memoryStream{input: forward, output: backward})
	listener.changed.Signal()
	return &memoryStream{input: backward, output: forward}, nil
}

type memoryAddress string

func (memoryAddress) Network() string  { return "memory" }
func (a memoryAddress) String() string { return string(a) }

type memoryListener struct {
	host     *MemoryHost
	address  string
	changed  *sync.Cond
	backlog  []*memoryStream
	isClosed bool
}

func (l *memoryListener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, net.ErrClosed
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *memoryListener) Close() error {
	l.host.network.update(l.closeLocked)
	return nil
}

func (l *memoryListener) closeLocked() {
	if l.isClosed {
		return
	}
	l.isClosed = true
	delete(l.host.network.listeners, l.address)
	for _, stream := range l.backlog {
		stream.closeLocked()
	}
	l.backlog = nil
	l.changed.Broadcast()
}

func (l *memoryListener) Addr() net.Addr { return memoryAddress(l.address) }
