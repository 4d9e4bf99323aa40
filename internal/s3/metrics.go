package s3

import (
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const statusLimit = 600

type metrics struct {
	requests                 *prometheus.CounterVec
	durations                *prometheus.HistogramVec
	receivedBytes, sentBytes prometheus.Counter
	// series caches the label lookups, by operation index and status.
	series [][statusLimit]atomic.Pointer[series]
}

type series struct {
	requests prometheus.Counter
	duration prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tyto_s3_requests_total", Help: "S3 requests by operation and HTTP status.",
		}, []string{"operation", "status"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tyto_s3_request_duration_seconds", Help: "Time from the request's headers to the end of the response.",
			Buckets: prometheus.ExponentialBuckets(62.5e-6, 2, 20),
		}, []string{"operation"}),
		receivedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "tyto_s3_received_bytes_total", Help: "Payload bytes of stored objects and parts.",
		}),
		sentBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "tyto_s3_sent_bytes_total", Help: "Bytes of response bodies.",
		}),
		series: make([][statusLimit]atomic.Pointer[series], len(operations)),
	}
}

func (m *metrics) observe(c *call, duration time.Duration) {
	slot := &m.series[c.operation.index][c.status]
	cached := slot.Load()
	if cached == nil {
		cached = &series{
			requests: m.requests.WithLabelValues(c.operation.name, strconv.Itoa(c.status)),
			duration: m.durations.WithLabelValues(c.operation.name),
		}
		slot.Store(cached)
	}
	cached.requests.Inc()
	cached.duration.Observe(duration.Seconds())
	if c.receivedBytes > 0 {
		m.receivedBytes.Add(float64(c.receivedBytes))
	}
	if c.sentBytes > 0 {
		m.sentBytes.Add(float64(c.sentBytes))
	}
}
