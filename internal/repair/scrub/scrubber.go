// Package scrub checks the files on one node's data disks. It verifies the replicas that the extent table lists, and
// deletes or lists again the orphans. docs/repair.md describes the rules.
package scrub

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/repair/rows"
)

// Config configures a Scrubber.
type Config struct {
	*rows.Editor
	Prover *references.Prover
	Store  *store.Store
	// RotateExtents and GetAcknowledgedLengths belong to the node's writer.
	RotateExtents          func()
	GetAcknowledgedLengths func() map[extent.Replica]uint64
	// ScrubJournal verifies the node's journal store, if it has one.
	ScrubJournal func(context.Context) error
	// Period is the longest time that one pass over the node's replicas should take.
	Period     time.Duration
	Registerer prometheus.Registerer
}

// Scrubber is safe for concurrent use.
type Scrubber struct {
	config Config
	damage chan extent.Replica
	// scrubSlot admits one call of ScrubNode at a time.
	scrubSlot chan struct{}
	// scrubProgress maps the ID of each working data disk to its *disk.ScrubProgress.
	scrubProgress sync.Map
	scrubbedBytes prometheus.Counter
}

// New registers the scrubber's metrics.
func New(config Config) *Scrubber {
	s := &Scrubber{config: config, damage: make(chan extent.Replica, maxDamageReports), scrubSlot: make(chan struct{}, 1)}
	s.scrubbedBytes = promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "tyto_repair_scrubbed_bytes_total", Help: "Bytes of local replicas that scrub verified.",
	})
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tyto_repair_unverified_age_seconds", Help: "Upper bound of the time since any local replica was written or verified.",
	}, func() float64 { return s.GetUnverifiedAge().Seconds() })
	promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "tyto_repair_scrub_period_seconds", Help: "The longest time that one pass of the scrub should take.",
	}).Set(config.Period.Seconds())
	return s
}

// Run does the background work until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){
		s.recordDamageReports, s.scrubContinuously, s.checkOrphansContinuously, s.checkOpenReplicasContinuously, s.config.Prover.Scanner.Run,
		s.checkFragmentsContinuously, s.config.Prover.FragmentScanner.Run,
	} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
}
