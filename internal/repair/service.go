// Package repair keeps every extent at five intact copies, spread evenly over the disks.
//
// The leader of each shard of the extent table scans its rows, seals the extents of dead writers,
// and has other nodes copy what is missing, fewest copies first. Every node checks its own disks
// with package scrub. When nothing needs repair, the leader moves replicas from fuller disks
// to emptier ones. All progress is recorded in the extent table by compare-and-set, so the work is
// restartable and a deposed leader does no harm. docs/repair.md describes the rules.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/repair/scrub"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// DefaultGracePeriod is the default of Config.GracePeriod.
	DefaultGracePeriod = 15 * time.Minute
	// DefaultScrubPeriod is the default of Config.ScrubPeriod.
	DefaultScrubPeriod = 14 * 24 * time.Hour
	// DefaultRebalanceMinAge is the default of Config.RebalanceMinAge.
	DefaultRebalanceMinAge = 5 * time.Minute
)

var (
	summaryMethod     = rpc.NewMethod[SummaryRequest, SummaryResponse](0x0501, rpc.ClassMetadata)
	incarnationMethod = rpc.NewMethod[rpc.Empty, IncarnationResponse](0x0502, rpc.ClassMetadata)
	rotateMethod      = rpc.NewMethod[rpc.Empty, rpc.Empty](0x0503, rpc.ClassMetadata)
	scrubMethod       = rpc.NewMethod[rpc.Empty, scrub.Report](0x0504, rpc.ClassMetadata)
)

// Table is the extent table.
type Table interface {
	extent.Table
	references.Table
	// ScanExtents visits the rows of shard. visit may block.
	ScanExtents(ctx context.Context, shard *topology.Shard, visit func(*extent.Row) error) error
	// RestoreBucketRows is that of references.RecordCheckerConfig.
	RestoreBucketRows(ctx context.Context) ([]string, error)
}

// Config configures a Service. The fields from GracePeriod on are optional.
type Config struct {
	Transport *rpc.Transport
	View      *topology.View
	Clock     clock.Clock
	Table     Table
	Store     *store.Store
	// Incarnation, RotateExtents and GetAcknowledgedLengths belong to the node's extent.Writer.
	Incarnation            uint64
	RotateExtents          func()
	GetAcknowledgedLengths func() map[extent.Replica]uint64
	// GetLedShards returns the shards of the extent table that the node leads.
	GetLedShards func() []*topology.Shard
	// ScrubJournal verifies the node's journal store, if it has one.
	ScrubJournal func(context.Context) error

	// GracePeriod is the downtime after which a node's copies are rebuilt elsewhere.
	GracePeriod time.Duration
	// ScrubPeriod is the longest time that one pass over a node's replicas should take.
	ScrubPeriod time.Duration
	// RebalanceMinAge is the time from the close of an extent until it may move to an emptier disk.
	// Younger extents get most of the reads, and are the most likely to be compacted.
	RebalanceMinAge time.Duration
	// EncodeAfter is that of compaction, and only defines the backlog that is reported.
	EncodeAfter time.Duration
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Service is one node's part in repair and scrub. It is safe for concurrent use.
type Service struct {
	config      Config
	client      *extent.Client
	coordinator *coordinator
	editor      *rows.Editor
	prover      *references.Prover
	records     *references.RecordChecker
	scrubber    *scrub.Scrubber

	awaitedCloses awaitedCloses

	sealedExtents, completedReplicas, rebalancedBytes prometheus.Counter
}

// NewService registers the service's handlers.
func NewService(config Config) *Service {
	config.GracePeriod = cmp.Or(config.GracePeriod, DefaultGracePeriod)
	config.ScrubPeriod = cmp.Or(config.ScrubPeriod, DefaultScrubPeriod)
	config.RebalanceMinAge = cmp.Or(config.RebalanceMinAge, DefaultRebalanceMinAge)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: "tyto_repair_" + name + "_total", Help: help})
	}
	s := &Service{
		config:            config,
		client:            extent.NewClient(config.Transport, config.View),
		sealedExtents:     newCounter("sealed_extents", "Extents whose length repair made final."),
		completedReplicas: newCounter("completed_replicas", "Replicas that repair created, completed or verified."),
		rebalancedBytes:   newCounter("rebalanced_bytes", "Bytes of the replicas that this node has had copied to emptier disks."),
	}
	s.editor = &rows.Editor{
		Table: config.Table, View: config.View, Clock: config.Clock, Client: s.client, Logger: config.Logger,
		DamagedReplicas:   newCounter("damaged_replicas", "Replicas found to be corrupt, short or absent."),
		RecoveredReplicas: newCounter("recovered_replicas", "Replicas that the extent table lacked, and that this node has recorded again."),
	}
	s.coordinator, s.prover = newCoordinator(s), references.NewProver(s.getReferencesConfig(), s.GetLossState)
	s.records = references.NewRecordChecker(references.RecordCheckerConfig{
		Config: s.getReferencesConfig(), Period: config.ScrubPeriod, GetLedShards: config.GetLedShards,
		RequestState: s.requestCheckState, CountUnconfirmedExtents: s.countUnconfirmedExtents,
		RestoreBucketRows: config.Table.RestoreBucketRows,
	})
	s.scrubber = scrub.New(scrub.Config{
		Editor: s.editor, Prover: s.prover, Store: config.Store, RotateExtents: config.RotateExtents, GetAcknowledgedLengths: config.GetAcknowledgedLengths,
		ScrubJournal: config.ScrubJournal, Period: config.ScrubPeriod, Registerer: config.Registerer,
	})
	s.registerGauge("under_replicated_bytes", "Bytes with too few copies", (*Summary).GetUnderReplicatedBytes)
	s.registerGauge("unrecoverable_extents", "Extents with a block that is missing or damaged in every copy", (*Summary).GetUnrecoverableCount)
	s.registerGauge("rebalance_pending_bytes", "Bytes that are to move to emptier disks", (*Summary).GetRebalanceBytes)
	s.registerGauge("logical_bytes", "Bytes of extents, each counted once", (*Summary).GetLogicalBytes)
	s.registerGauge("raw_bytes", "Bytes of their replicas and fragments", (*Summary).GetRawBytes)
	s.registerGauge("encoded_bytes", "Logical bytes that are erasure-coded", (*Summary).GetEncodedBytes)
	s.registerGauge("encoding_backlog_bytes", "Logical bytes that are due for erasure coding and still have replicas", (*Summary).GetEncodingBacklogBytes)

	summaryMethod.Handle(config.Transport, s.coordinator.serveSummary)
	unrecoverableMethod.Handle(config.Transport, s.coordinator.serveUnrecoverable)
	scrubMethod.Handle(config.Transport, func(ctx context.Context, _ rpc.Peer, _ *rpc.Empty) (*scrub.Report, error) {
		return s.scrubber.ScrubNode(ctx)
	})
	incarnationMethod.HandleInline(config.Transport, func(_ rpc.Peer, _ *rpc.Empty, reply func(*IncarnationResponse, error)) {
		state := s.records.GetState()
		reply(&IncarnationResponse{Incarnation: config.Incarnation, CheckedRebuildHash: state.RebuildHash, HasUncheckedRestart: !state.IsRestartChecked}, nil)
	})
	rotateMethod.HandleInline(config.Transport, func(_ rpc.Peer, _ *rpc.Empty, reply func(*rpc.Empty, error)) {
		config.RotateExtents()
		reply(&rpc.Empty{}, nil)
	})
	return s
}

func (s *Service) getReferencesConfig() references.Config {
	return references.Config{Editor: s.editor, Table: s.config.Table, Store: s.config.Store}
}

func (s *Service) requestCheckState(ctx context.Context, peer *topology.Node) *references.CheckState {
	response := s.newWriterChecker().requestIncarnation(ctx, peer)
	if response == nil {
		return nil
	}
	return &references.CheckState{RebuildHash: response.CheckedRebuildHash, IsRestartChecked: !response.HasUncheckedRestart}
}

func (s *Service) registerGauge(name, help string, getValue func(*Summary) uint64) {
	options := prometheus.GaugeOpts{Name: "tyto_repair_" + name, Help: help + ", in the shards that this node leads."}
	promauto.With(s.config.Registerer).NewGaugeFunc(options, func() (total float64) {
		for _, summary := range s.GetLedSummaries() {
			total += float64(getValue(summary))
		}
		return total
	})
}

// Run does the background work until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){s.coordinator.run, s.scrubber.Run, s.records.CheckContinuously, s.records.WaitForRestartCheck} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
}

// GetLedSummaries returns the last scan of each shard that the node leads. It must not be modified.
func (s *Service) GetLedSummaries() map[topology.ShardID]*Summary {
	s.coordinator.mutex.Lock()
	defer s.coordinator.mutex.Unlock()
	return s.coordinator.summaries
}

// ReportDamage queues the repair of a replica that failed a read. It does not block.
func (s *Service) ReportDamage(id extent.ID, disk topology.DiskID) { s.scrubber.ReportDamage(id, disk) }
