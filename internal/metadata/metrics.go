package metadata

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// NewCoherenceCounter registers the counter tyto_coherence_<name>. registerer may be nil.
func NewCoherenceCounter(registerer prometheus.Registerer, name, help string) prometheus.Counter {
	return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "tyto_coherence_" + name, Help: help})
}
