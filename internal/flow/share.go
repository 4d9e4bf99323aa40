package flow

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Share names the memory for one kind of buffer. No share borrows from another, so that slow or large requests cannot take
// the memory of small ones.
type Share int

const (
	// ShareRecentAppends holds the latest appends of small objects to the node's disks.
	ShareRecentAppends Share = iota
	// These hold the payloads that wait for their acknowledgment. Small ones never queue behind large ones, and
	// large ones never behind the segments of slow clients.
	ShareSmallWrites
	ShareLargeWrites
	ShareSlowWrites
	// ShareLargeReads holds the large fetches of all downloads, read-ahead included.
	ShareLargeReads
	// These hold the inputs of decodes of erasure-coded data.
	ShareSmallDecodes
	ShareLargeDecodes
	// SharePartialSums holds the inputs that the node adds up for the decodes of other gateways.
	SharePartialSums
	// ShareListings holds the entries that listings have requested and not received.
	ShareListings
	// These hold whole request bodies, and the XML documents of requests and responses.
	SharePayloads
	ShareDocuments
	// ShareSlowReads holds the small fetches of the downloads that ShareLargeReads has no room for. It is a part of the
	// limit for which nothing is set aside, so without a limit they never wait.
	ShareSlowReads

	shareCount = iota
)

var shareTable = [shareCount]struct {
	label string
	// fullMebibytes is set aside unless the limit is low.
	fullMebibytes int64
}{
	ShareRecentAppends: {"recent_appends", 64},
	ShareSmallWrites:   {"small_writes", 32},
	ShareLargeWrites:   {"large_writes", 48},
	ShareSlowWrites:    {"slow_writes", 256},
	ShareLargeReads:    {"large_reads", 64},
	ShareSmallDecodes:  {"small_decodes", 64},
	ShareLargeDecodes:  {"large_decodes", 64},
	SharePartialSums:   {"partial_sums", 32},
	ShareListings:      {"listings", 128},
	SharePayloads:      {"payloads", 256},
	ShareDocuments:     {"documents", 256},
	ShareSlowReads:     {"slow_reads", 0},
}

// OpenPool returns the pool that enforces share. A node opens each share once: registerer, which may be nil, panics at a second call.
func (m *Memory) OpenPool(share Share, registerer prometheus.Registerer) *Pool {
	pool := NewPool(m.GetBudget().Shares[share])
	m.RegisterShare(share, registerer, pool.usedBytes.Load)
	return pool
}

// RegisterShare exports the size and the use of share, for a caller that enforces it without a Pool.
func (m *Memory) RegisterShare(share Share, registerer prometheus.Registerer, getUsedBytes func() int64) {
	factory, labels := promauto.With(registerer), prometheus.Labels{"share": shareTable[share].label}
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "tyto_memory_share_limit_bytes", Help: "The part of the memory budget for one kind of buffer.", ConstLabels: labels,
	}).Set(float64(m.GetBudget().Shares[share]))
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tyto_memory_share_used_bytes", Help: "The bytes of that part that requests hold.", ConstLabels: labels,
	}, func() float64 { return float64(getUsedBytes()) })
}
