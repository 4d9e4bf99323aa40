package s3

import (
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tyto-store/tyto/internal/flow"
)

const (
	statusLimit = 600
	// maxSmallBodySize separates latencies from the durations of transfers, which depend on the size and on the client's link.
	maxSmallBodySize = 1 << 20
)

type metrics struct {
	requests                 *prometheus.CounterVec
	durations, transfers     *prometheus.HistogramVec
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
			Name: "tyto_s3_request_duration_seconds", Help: "Time from the request's headers to the end of the response, for bodies of up to 1 MiB.",
			Buckets: prometheus.ExponentialBuckets(62.5e-6, 2, 20),
		}, []string{"operation"}),
		transfers: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tyto_s3_transfer_duration_seconds", Help: "Time from the request's headers to the end of the response, for bodies of over 1 MiB.",
			Buckets: prometheus.ExponentialBuckets(1e-3, 2, 20),
		}, []string{"operation"}),
		receivedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "tyto_s3_received_bytes_total", Help: "Payload bytes of objects and parts, counted as they arrive.",
		}),
		sentBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "tyto_s3_sent_bytes_total", Help: "Bytes of response bodies, counted as they are sent.",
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
	if c.operation.name == "GetObject" && c.sentBytes <= 256<<10 {
		flow.XPObserveSmallRead(duration)
	}
	if max(c.payloadSize, c.sentBytes) > maxSmallBodySize {
		m.transfers.WithLabelValues(c.operation.name).Observe(duration.Seconds())
	} else {
		cached.duration.Observe(duration.Seconds())
	}
	if c.sentBytes > 0 && !c.isStreamed {
		m.sentBytes.Add(float64(c.sentBytes))
	}
}
