package rpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type classCounters [classCount]prometheus.Counter

type metrics struct {
	sentBytes, receivedBytes, writes, refusals classCounters
	connectionFailures                         prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help string) (counters classCounters) {
		vector := factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"class"})
		for class := range Class(classCount) {
			counters[class] = vector.WithLabelValues(class.String())
		}
		return counters
	}
	return metrics{
		sentBytes:     newCounters("tyto_rpc_sent_bytes_total", "Bytes written to other nodes."),
		receivedBytes: newCounters("tyto_rpc_received_bytes_total", "Bytes read from other nodes."),
		writes:        newCounters("tyto_rpc_socket_writes_total", "Writes to sockets, each of one or more messages."),
		refusals:      newCounters("tyto_rpc_refusals_total", "Requests refused because a queue was full."),
		connectionFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: "tyto_rpc_connection_failures_total", Help: "Outgoing connections that failed to open or broke.",
		}),
	}
}
