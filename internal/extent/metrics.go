package extent

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// NewCounter registers the counter tyto_extent_NAME_total. registerer may be nil.
func NewCounter(registerer prometheus.Registerer, name, help string) prometheus.Counter {
	return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "tyto_extent_" + name + "_total", Help: help})
}
