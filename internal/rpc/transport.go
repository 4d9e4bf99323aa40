package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/descriptors"
	"github.com/tyto-store/tyto/internal/flow"
)

// Config configures a Transport.
type Config struct {
	// Network defaults to TCPNetwork.
	Network Network
	// ListenAddress may be empty for a transport that only calls.
	ListenAddress string
	// AdvertiseAddress is how peers reach this transport. It defaults to the listener's address.
	AdvertiseAddress string
	// Token is the cluster's join token. It must be hard to guess: any host that can connect can
	// test guesses offline.
	Token string
	// MaxHandshakes bounds the accepted connections that have not proven the token, by the rule of
	// descriptors.Pool. Zero selects descriptors.DefaultLimit.
	MaxHandshakes int
	// While Memory is exhausted, each connection of those classes runs one blocking handler at a time. It may be nil.
	Memory     *flow.Memory
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Transport is one node's end of all its connections. It is safe for concurrent use.
type Transport struct {
	network    Network
	memory     *flow.Memory
	listener   net.Listener
	address    string
	tlsConfig  *tls.Config
	handshakes *descriptors.Pool
	logger     *slog.Logger
	metrics    metrics
	startTime  time.Time
	// refusalLog limits the warnings about refused peers, which redial continuously.
	refusalLog rate.Sometimes
	// helloVersion is the protocol version that the transport's hellos name.
	helloVersion uint32
	// checkCaller is nil unless SetCallerCheck has set it.
	checkCaller func(ctx context.Context, nodeID uint32, address string) error

	identity          atomic.Pointer[Identity]
	calleeRequirement atomic.Pointer[calleeRequirement]
	isRetiredCaller   atomic.Pointer[func(nodeID, protocolVersion uint32) bool]
	handlers          atomic.Pointer[map[MethodID]*handler] // Copied on write, under mutex.
	peers             atomic.Pointer[map[string]*peer]      // Copied on write, under mutex.
	lastConnectionID  atomic.Uint64
	disconnectHandler atomic.Pointer[func(address string)]
	// healed is not nil while the transport is isolated, and is closed when that ends.
	healed  atomic.Pointer[chan struct{}]
	delays  atomic.Pointer[map[string]time.Duration]
	workers workerPool
	batch   writeBatch
	pacer   writePacer
	// waiters belongs to the transport because a channel cannot leave its testing/synctest bubble.
	waiters sync.Pool

	closed     chan struct{}
	goroutines sync.WaitGroup

	// mutex guards the fields below.
	mutex               sync.Mutex
	connections         map[*connection]struct{}
	isStarted, isClosed bool
}

// NewTransport binds the listen address. Start must precede the first call if ListenAddress is set,
// because a peer may call back on a dialed connection, or await its own dial.
func NewTransport(config Config) (*Transport, error) {
	tlsConfig, err := newTLSConfig(config.Token)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		network:      cmp.Or(config.Network, TCPNetwork),
		memory:       config.Memory,
		address:      config.AdvertiseAddress,
		tlsConfig:    tlsConfig,
		handshakes:   descriptors.NewPool(func() int { return cmp.Or(config.MaxHandshakes, descriptors.DefaultLimit) }),
		logger:       cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		metrics:      newMetrics(config.Registerer),
		startTime:    time.Now(),
		helloVersion: ProtocolVersion,
		refusalLog:   rate.Sometimes{Interval: time.Second},
		closed:       make(chan struct{}),
		connections:  map[*connection]struct{}{},
	}
	if config.ListenAddress != "" {
		if t.listener, err = t.network.Listen(config.ListenAddress); err != nil {
			return nil, fmt.Errorf("rpc: listen on %s: %w", config.ListenAddress, err)
		}
		t.address = cmp.Or(t.address, t.listener.Addr().String())
	}
	t.SetMinCalleeVersion(MinProtocolVersion)
	t.identity.Store(&Identity{})
	t.handlers.Store(&map[MethodID]*handler{})
	t.peers.Store(&map[string]*peer{})
	t.lastConnectionID.Store(rand.Uint64() >> 1)
	t.workers.goroutines = &t.goroutines
	t.waiters.New = func() any { return make(waiter, 1) }
	t.pacer.wake = make(chan struct{}, 1)
	t.goroutines.Go(t.runPacer)
	t.goroutines.Go(t.runLivenessChecks)
	return t, nil
}

// Start begins to accept connections.
func (t *Transport) Start() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.listener != nil && !t.isStarted && !t.isClosed {
		t.isStarted = true
		t.goroutines.Go(t.acceptConnections)
	}
}

// Close fails all calls, cancels the contexts of running handlers and waits for them to return.
func (t *Transport) Close() {
	t.mutex.Lock()
	wasClosed := t.isClosed
	t.isClosed = true
	t.mutex.Unlock()
	if !wasClosed {
		close(t.closed)
		t.workers.close()
		if t.listener != nil {
			_ = t.listener.Close() // Nothing is buffered, so nothing can be lost.
		}
		for _, open := range t.listConnections() {
			open.close(ErrClosed)
		}
	}
	t.goroutines.Wait()
}

// Address returns the advertised address. Calls to it use neither TLS nor the network.
func (t *Transport) Address() string { return t.address }

// SetIsolated injects a partition: no byte passes to or from another node, and neither side is told.
func (t *Transport) SetIsolated(isIsolated bool) {
	if isIsolated {
		healed := make(chan struct{})
		t.healed.CompareAndSwap(nil, &healed)
	} else if healed := t.healed.Swap(nil); healed != nil {
		close(*healed)
	}
}

// IsReachable returns false if the latest evidence about address is a failed connection or half a
// second of silence, and then probes it in the background. It never blocks.
func (t *Transport) IsReachable(address string) bool {
	remote := (*t.peers.Load())[address]
	if remote == nil || !remote.isUnreachable.Load() {
		return true
	}
	remote.probe()
	return false
}

// SetDisconnectHandler replaces the function that runs, on its own goroutine, when a peer has closed or reset
// its last shared connection. A connection that ends because of silence or idleness does not count.
func (t *Transport) SetDisconnectHandler(handle func(address string)) {
	t.disconnectHandler.Store(&handle)
}

func (t *Transport) getPeer(address string) *peer {
	if existing := (*t.peers.Load())[address]; existing != nil {
		return existing
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peers := maps.Clone(*t.peers.Load())
	if peers[address] == nil {
		peers[address] = &peer{transport: t, address: address}
		t.peers.Store(&peers)
	}
	return peers[address]
}

func (t *Transport) setHandler(id MethodID, method *handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	handlers := maps.Clone(*t.handlers.Load())
	handlers[id] = method
	t.handlers.Store(&handlers)
}

func (t *Transport) isJoinMethod(id MethodID) bool {
	method := (*t.handlers.Load())[id]
	return method != nil && method.class == ClassJoin
}

// addConnection starts run on a new goroutine, unless the transport is closed.
func (t *Transport) addConnection(added *connection, run func()) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return false
	}
	t.connections[added] = struct{}{}
	t.goroutines.Go(run)
	return true
}

func (t *Transport) removeConnection(removed *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.connections, removed)
}

func (t *Transport) listConnections() []*connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.connections))
}

func (t *Transport) acceptConnections() {
	for {
		raw, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.logger.Warn("failed to accept a connection", "error", err)
			time.Sleep(redialInterval)
			continue
		}
		slot := t.handshakes.Admit(raw)
		if slot == nil {
			continue
		}
		accepted := newConnection(t)
		if !t.addConnection(accepted, func() { accepted.runListener(raw, slot) }) {
			_ = raw.Close()
			slot.Release()
		}
	}
}
