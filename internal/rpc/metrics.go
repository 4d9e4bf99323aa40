package rpc

import (
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type classCounters [classCount]prometheus.Counter

type metrics struct {
	sentBytes, receivedBytes, writes, refusals   classCounters
	sharedWrites, keepalives, connectionFailures prometheus.Counter
	calls                                        *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newVector := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"class"})
	}
	newCounters := func(vector *prometheus.CounterVec) (counters classCounters) {
		for class := range Class(classCount) {
			counters[class] = vector.WithLabelValues(class.String())
		}
		return counters
	}
	writes := newVector("tyto_rpc_socket_writes_total", "Writes to sockets, each of one or more messages.")
	return metrics{
		sentBytes:     newCounters(newVector("tyto_rpc_sent_bytes_total", "Bytes written to other nodes.")),
		receivedBytes: newCounters(newVector("tyto_rpc_received_bytes_total", "Bytes read from other nodes.")),
		writes:        newCounters(writes),
		sharedWrites:  writes.WithLabelValues("shared"),
		refusals:      newCounters(newVector("tyto_rpc_refusals_total", "Requests refused because a queue was full.")),
		keepalives: factory.NewCounter(prometheus.CounterOpts{
			Name: "tyto_rpc_keepalives_total", Help: "Keepalive frames sent because no other frame carried a due answer.",
		}),
		connectionFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: "tyto_rpc_connection_failures_total", Help: "Outgoing connections that failed to open or broke.",
		}),
		calls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tyto_rpc_calls_total", Help: "Requests and one-way messages received, from this node (local) or another (remote).",
		}, []string{"id", "method", "origin"}),
	}
}

// callCounters counts the calls of one method.
type callCounters struct{ local, remote prometheus.Counter }

// getCallCounters names the method after its request type, or its response type if the request is Empty.
func (m Method[Request, Response]) getCallCounters(t *Transport) callCounters {
	name := strings.TrimSuffix(reflect.TypeFor[Request]().String(), "Request")
	if reflect.TypeFor[Request]() == reflect.TypeFor[Empty]() {
		name = strings.TrimSuffix(reflect.TypeFor[Response]().String(), "Response")
	}
	id := fmt.Sprintf("%#04x", m.id)
	return callCounters{local: t.metrics.calls.WithLabelValues(id, name, "local"), remote: t.metrics.calls.WithLabelValues(id, name, "remote")}
}

func (s *server) countCall(method *handler) {
	switch {
	case method == nil:
	case s.connection.Load().loopback != nil:
		method.calls.local.Inc()
	default:
		method.calls.remote.Inc()
	}
}

// countSocketBytes adds to counters unless the connection is shared, where each piece counts for its class.
func (c *connection) countSocketBytes(counters *classCounters, byteCount int) {
	if !c.isShared {
		counters[c.class].Add(float64(byteCount))
	}
	if c.isDialer {
		c.peer.transferredBytes.Add(uint64(byteCount))
	}
}

func (c *connection) countWrite(byteCount int) {
	c.countSocketBytes(&c.transport.metrics.sentBytes, byteCount)
	if c.isShared {
		c.transport.metrics.sharedWrites.Inc()
		c.transport.pacer.writeCount.Add(1)
		c.lastWriteTime.Store(int64(time.Since(c.transport.startTime)))
	} else {
		c.transport.metrics.writes[c.class].Inc()
	}
}

// TakeTransferredBytes returns the bytes sent and received since its last call, on the connections
// that this transport dialed to address. The sum over all transports counts each byte once.
func (t *Transport) TakeTransferredBytes(address string) uint64 {
	if remote := (*t.peers.Load())[address]; remote != nil {
		return remote.transferredBytes.Swap(0)
	}
	return 0
}
