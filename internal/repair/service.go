// Package repair keeps every extent at five intact copies, spread evenly over the disks.
//
// The leader of each shard of the extent table scans its rows, seals the extents of dead writers,
// and has other nodes copy what is missing, fewest copies first. Every node scrubs its own disks and
// checks its own orphan files. When nothing needs repair, the leader moves replicas from fuller disks
// to emptier ones. All progress is recorded in the extent table by compare-and-set, so the work is
// restartable and a deposed leader does no harm. docs/repair.md describes the rules.
package repair

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/repair/references"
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

	tableTimeout = 5 * time.Second
	// maxDamageReports bounds the reports that wait for the table. Scrub finds what is dropped.
	maxDamageReports = 256
)

var (
	summaryMethod     = rpc.NewMethod[SummaryRequest, SummaryResponse](0x0501, rpc.ClassMetadata)
	incarnationMethod = rpc.NewMethod[rpc.Empty, IncarnationResponse](0x0502, rpc.ClassMetadata)
	rotateMethod      = rpc.NewMethod[rpc.Empty, rpc.Empty](0x0503, rpc.ClassMetadata)
	scrubMethod       = rpc.NewMethod[rpc.Empty, ScrubReport](0x0504, rpc.ClassMetadata)
)

// Table is the extent table.
type Table interface {
	extent.Table
	references.KeyTable
	// ScanExtents visits the rows of shard. visit may block.
	ScanExtents(ctx context.Context, shard *topology.Shard, visit func(*extent.Row) error) error
	// FenceAndFindLiveFrames reports which frames a record references. The others never will be.
	FenceAndFindLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) ([]bool, error)
	// FenceAndFindReferences examines one page of all records, from startKey or, if that is empty, from the first.
	// It returns the end of the page's last segment in each of ids, and an empty resumeKey after the last page.
	FenceAndFindReferences(ctx context.Context, ids []extent.ID, startKey []byte) (referenceEnds []uint64, resumeKey []byte, err error)
	// ListReferencedExtents returns the extents that such a page references, without a fence.
	ListReferencedExtents(ctx context.Context, startKey []byte) (ids []uint64, resumeKey []byte, err error)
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
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

// Service is one node's part in repair and scrub. It is safe for concurrent use.
type Service struct {
	config      Config
	client      *extent.Client
	coordinator *coordinator
	scanner     *referenceScanner
	guard       *references.DeletionGuard
	records     *recordChecker
	damage      chan extent.Replica
	// scrubSlot admits one requested scrub at a time.
	scrubSlot     chan struct{}
	awaitedCloses awaitedCloses
	// scrubProgress maps the ID of each working data disk to its *disk.ScrubProgress.
	scrubProgress sync.Map

	sealedExtents, completedReplicas, scrubbedBytes, damagedReplicas, rebalancedBytes, recoveredReplicas prometheus.Counter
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
		scanner:           newReferenceScanner(config),
		damage:            make(chan extent.Replica, maxDamageReports),
		scrubSlot:         make(chan struct{}, 1),
		sealedExtents:     newCounter("sealed_extents", "Extents whose length repair made final."),
		completedReplicas: newCounter("completed_replicas", "Replicas that repair created, completed or verified."),
		scrubbedBytes:     newCounter("scrubbed_bytes", "Bytes of local replicas that scrub verified."),
		damagedReplicas:   newCounter("damaged_replicas", "Replicas found to be corrupt, short or absent."),
		recoveredReplicas: newCounter("recovered_replicas", "Replicas that the extent table lacked, and that this node has recorded again."),
		rebalancedBytes:   newCounter("rebalanced_bytes", "Bytes of the replicas that this node has had copied to emptier disks."),
	}
	s.guard = &references.DeletionGuard{Table: config.Table, Client: s.client, GetLossState: s.GetLossState}
	s.coordinator, s.records = newCoordinator(s), &recordChecker{Service: s, passSignal: make(chan struct{}, 1)}
	s.registerGauge("under_replicated_bytes", "Bytes with too few copies", (*Summary).GetUnderReplicatedBytes)
	s.registerGauge("unrecoverable_extents", "Extents with a block that is missing or damaged in every copy", (*Summary).GetUnrecoverableCount)
	s.registerGauge("rebalance_pending_bytes", "Bytes that are to move to emptier disks", (*Summary).GetRebalanceBytes)
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tyto_repair_unverified_age_seconds", Help: "Upper bound of the time since any local replica was written or verified.",
	}, func() float64 { return s.getUnverifiedAge().Seconds() })
	promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "tyto_repair_scrub_period_seconds", Help: "The longest time that one pass of the scrub should take.",
	}).Set(config.ScrubPeriod.Seconds())
	summaryMethod.Handle(config.Transport, s.coordinator.serveSummary)
	scrubMethod.Handle(config.Transport, s.serveScrub)
	incarnationMethod.HandleInline(config.Transport, func(_ rpc.Peer, _ *rpc.Empty, reply func(*IncarnationResponse, error)) {
		reply(&IncarnationResponse{
			Incarnation: config.Incarnation, CheckedRebuildHash: s.records.checkedHash.Load(), HasUncheckedRestart: s.records.hasUncheckedRestart(),
		}, nil)
	})
	rotateMethod.HandleInline(config.Transport, func(_ rpc.Peer, _ *rpc.Empty, reply func(*rpc.Empty, error)) {
		config.RotateExtents()
		reply(&rpc.Empty{}, nil)
	})
	return s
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
	for _, loop := range []func(context.Context){
		s.coordinator.run, s.recordDamageReports, s.scrubContinuously, s.checkOrphansContinuously, s.scanner.run, s.checkOpenReplicasContinuously,
		s.records.checkContinuously, s.records.waitForRestartCheck,
	} {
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
func (s *Service) ReportDamage(id extent.ID, disk topology.DiskID) {
	select {
	case s.damage <- extent.Replica{Extent: id, Disk: disk}:
	default:
	}
}

func (s *Service) recordDamageReports(ctx context.Context) {
	// A damaged replica is often read many times before it is repaired.
	recorded := make(map[extent.Replica]bool)
	ticker := time.NewTicker(tableTimeout)
	defer ticker.Stop()
	for {
		select {
		case replica := <-s.damage:
			if !recorded[replica] {
				_, err := s.markIncomplete(ctx, replica)
				recorded[replica] = err == nil
			}
		case <-ticker.C:
			clear(recorded)
		case <-ctx.Done():
			return
		}
	}
}

var (
	errUnchanged = errors.New("the row needs no change")
	errStaleRow  = errors.New("the row has changed")
)

// markIncomplete makes the leader verify and repair a replica. A false report costs only that.
// isListed is false if the replica has moved or its extent was deleted.
func (s *Service) markIncomplete(ctx context.Context, replica extent.Replica) (isListed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	err = s.config.Table.UpdateExtent(ctx, replica.Extent, func(row *extent.Row) (*extent.Row, error) {
		if isListed = slices.Contains(row.Disks, replica.Disk); !isListed || slices.Contains(row.IncompleteDisks, replica.Disk) {
			return nil, errUnchanged
		}
		row.IncompleteDisks = append(row.IncompleteDisks, replica.Disk)
		return row, nil
	})
	if err == nil {
		s.damagedReplicas.Inc()
		s.config.Logger.Warn("a replica is damaged", "extent", replica.Extent, "disk", replica.Disk)
	} else if errors.Is(err, errUnchanged) || errors.Is(err, extent.ErrNotFound) {
		return isListed, nil
	}
	return isListed, err
}

func (s *Service) getRow(ctx context.Context, id extent.ID) (*extent.Row, error) {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	row, err := s.config.Table.GetExtent(ctx, id)
	if err == nil {
		discardOutdatedScan(row, s.config.getRebuildHash())
	}
	return row, err
}

// updateRow applies update if the row still has the version of basis, and else returns errStaleRow.
func (s *Service) updateRow(ctx context.Context, basis *extent.Row, update func(*extent.Row)) error {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	return s.config.Table.UpdateExtent(ctx, extent.ID(basis.Id), func(row *extent.Row) (*extent.Row, error) {
		if row.Version != basis.Version {
			return nil, errStaleRow
		}
		if update(row); len(row.IncompleteDisks) == 0 {
			row.UnconfirmedBatch = nil
		}
		return row, nil
	})
}
