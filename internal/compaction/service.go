// Package compaction reclaims the space of overwritten, deleted and orphaned bytes.
//
// The leader of each extent-table shard estimates the garbage of its extents from their samples. For
// an extent that is mostly dead, a node that holds a replica fences the shards of the frames' owners,
// copies the live frames and moves their records. Then the leader deletes the row and the replicas.
// The same pass finds the extents that are due for erasure coding, and merges the small and the padded ones first.
//
// No step keeps state of its own, and each is safe to repeat, to abandon, and to run on two nodes at
// once. I12 rests on the shards alone: see metadataclient.Client.FenceAndFindLiveFrames and MoveFrames.
package compaction

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/encoder"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	defaultInterval = 10 * time.Second
	// DefaultEncodeAfter and DefaultSnapshotWindow are the server's values of Config.EncodeAfter and Config.Retention.Window.
	DefaultEncodeAfter    = time.Hour
	DefaultSnapshotWindow = 30 * time.Minute

	// These are multiples of Config.Interval.
	callSweepIntervals   = 30
	layoutSweepIntervals = 60
	fenceSweepIntervals  = 60
	retryIntervals       = 3
	deferralIntervals    = 6
	// spaceReportIntervals outlasts the controller's delay in publishing a change of the free space, and the close of an extent.
	spaceReportIntervals = 4

	pinPollsPerInterval = 10

	// stepTimeout bounds one metadata operation, and sweepTimeout the sweep of one shard.
	stepTimeout  = 30 * time.Second
	sweepTimeout = 10 * time.Minute
)

// Metadata is the part of *metadataclient.Client that compaction uses.
type Metadata interface {
	references.KeyTable
	ScanExtents(ctx context.Context, shard *topology.Shard, visit func(*extent.Row) error) error
	GetExtentSample(ctx context.Context, id extent.ID) (*extent.Sample, error)
	UpdateExtent(ctx context.Context, id extent.ID, update func(*extent.Row) (*extent.Row, error)) error
	EstimateDeadShares(ctx context.Context, samples map[extent.ID]*extent.Sample) (map[extent.ID]float64, error)
	FindLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) ([]bool, error)
	FenceAndFindLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) ([]bool, error)
	FenceExtent(ctx context.Context, id extent.ID) error
	FenceEpochs(ctx context.Context, shard *topology.Shard, watermark uint32) error
	MoveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame, segments []*extent.Segment) error
	ExpireCallResults(ctx context.Context, shard *topology.Shard, cutoff *metadata.ActivityTime) error
	DropUnusedLayouts(ctx context.Context, shard *topology.Shard) (int, error)
}

// Config configures a Service. The fields from Logger on are optional.
type Config struct {
	Transport *rpc.Transport
	View      *topology.View
	Clock     clock.Clock
	Metadata  Metadata
	Writer    *writer.Writer
	// Throttle paces the reading of extents. It may be nil.
	Throttle *flow.Throttle
	// GetStore returns the node's journal store, or nil.
	GetStore func() *journal.Store
	// ReadCommittedMap returns a map that includes every change committed before the call, which View may lack.
	ReadCommittedMap func(context.Context) (*topology.Map, error)
	// GetLossState and NeedsRewrite are those of the node's repair.Service.
	GetLossState func(context.Context) references.LossState
	NeedsRewrite func(*extent.Row) bool

	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Interval is the pause between two passes over the extents of the shards that the node leads.
	// It is also the time that a GET has to pin an extent between its evacuation and the poll for pins.
	Interval time.Duration
	// EncodeAfter is the time from the close of an extent until it is erasure-coded, which takes its space from five times
	// its length to under two. 0 encodes nothing. The server's default is DefaultEncodeAfter.
	EncodeAfter time.Duration
	// Retention delays the deletion of the files from which bytes have been encoded or copied.
	Retention extent.RetentionPolicy
	// MinEncodedLength is the length below which extents are merged first.
	MinEncodedLength int64
	// AfterEncodingStep is encoder.Encoder.AfterStep.
	AfterEncodingStep func(encoder.Step, *extent.Encoding)
}

// Service is one node's share of compaction.
type Service struct {
	config  Config
	extents *extent.Client
	pins    *pinPoller
	guard   *references.DeletionGuard
	garbage garbageTable
	cold    coldExtents
	encoder *encoder.Encoder
	metrics metrics
	// hasUnreadableExtent means that the current or the last complete pass has found a row that hasUnreadableBytes.
	hasUnreadableExtent atomic.Bool

	estimateLimiter *rate.Limiter
	// evacuationRequests and encodingRequests bound the work that this node requests, and workerLoads spreads it.
	evacuationRequests, encodingRequests *requestLimiter
	workerLoads                          workerLoads
	// workerSlots bounds the evacuations that this node runs, and encoderSlots the encodings.
	workerSlots, encoderSlots *semaphore.Weighted
	// exclusiveSlot admits one call of runExclusive.
	exclusiveSlot *semaphore.Weighted
	// reclaiming maps the ID of each extent that a goroutine of this node is reclaiming to the ID of its row's shard.
	reclaiming sync.Map
	// admittedBytes is the sum of their live bytes, as far as the map's free space may not reflect the copies.
	admittedBytes atomic.Int64
	// expansions has those of the evacuations that do not free space at once.
	expansions expansionTable
	// retained maps the ID of each extent that waits only for the end of its retention to its retainedExtent.
	retained sync.Map
	// fenceSlot admits one walk over all shards, and guards fencedWatermark, which all are known to have reached.
	fenceSlot       *semaphore.Weighted
	fencedWatermark uint32

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

type metrics struct {
	estimates, deletedExtents, deletedBytes, scannedBytes, movedBytes, failures prometheus.Counter

	encodedExtents, encodedBytes, failedEncodings prometheus.Counter
}

// NewService registers the node as a worker. Run must follow.
func NewService(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Interval = cmp.Or(config.Interval, defaultInterval)
	config.MinEncodedLength = cmp.Or(config.MinEncodedLength, defaultMinEncodedLength)
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: "tyto_compaction_" + name + "_total", Help: help})
	}
	service := &Service{
		config:          config,
		extents:         extent.NewClient(config.Transport, config.View).WithThrottle(config.Throttle),
		garbage:         garbageTable{entries: make(map[extent.ID]garbageEntry)},
		estimateLimiter: rate.NewLimiter(maxEstimatesPerSecond, maxEstimatesPerSecond),
		workerSlots:     semaphore.NewWeighted(maxRunningEvacuations),
		encoderSlots:    semaphore.NewWeighted(maxRunningEncodings),
		exclusiveSlot:   semaphore.NewWeighted(1),
		fenceSlot:       semaphore.NewWeighted(1),

		evacuationRequests: newRequestLimiter(minRequestedEvacuations),
		encodingRequests:   newRequestLimiter(minRequestedEncodings),
		workerLoads:        workerLoads{requestCounts: make(map[string]int)},
		metrics: metrics{
			estimates:      newCounter("estimates", "Garbage estimates from the sample of an extent."),
			deletedExtents: newCounter("deleted_extents", "Extents that were evacuated and deleted."),
			deletedBytes:   newCounter("deleted_bytes", "Length of those extents, counted once and not per replica."),
			scannedBytes:   newCounter("scanned_bytes", "Payload bytes that evacuations read."),
			movedBytes:     newCounter("moved_bytes", "Live payload bytes that evacuations wrote again."),
			failures:       newCounter("failures", "Attempts to reclaim an extent that failed and will be repeated."),

			encodedExtents:  newCounter("encoded_extents", "Extents that this node has erasure-coded."),
			encodedBytes:    newCounter("encoded_bytes", "Length of the extents whose requested encoding has succeeded."),
			failedEncodings: newCounter("failed_encodings", "Attempts to erasure-code an extent that failed and will be repeated."),
		},
	}
	service.guard = &references.DeletionGuard{Table: config.Metadata, Client: service.extents, GetLossState: config.GetLossState}
	service.encoder = &encoder.Encoder{
		Client: service.extents, View: config.View, Table: config.Metadata, Clock: config.Clock, Retention: config.Retention, AfterStep: config.AfterEncodingStep,
		Pacer: flow.NewEncodingPacer(config.Throttle, runtime.GOMAXPROCS(0)),
	}
	service.pins = newPinPoller(config.View, service.extents)
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tyto_compaction_pinned_extents", Help: "Evacuated extents whose deletion waits for a download or for a node's answer.",
	}, service.pins.countWaits)
	service.ctx, service.cancel = context.WithCancel(context.Background())
	evacuateMethod.Handle(config.Transport, service.serveEvacuate)
	encodeMethod.Handle(config.Transport, service.serveEncode)
	searchMethod.HandleInline(config.Transport, service.serveSearch)
	return service
}

// Run makes the periodic passes until ctx ends, and then abandons the work in progress.
func (s *Service) Run(ctx context.Context) {
	interval := s.config.Interval
	if s.config.EncodeAfter != 0 {
		s.cold.queue = make(chan candidate, maxQueuedColdExtents)
		s.workers.Go(s.processColdExtents)
	}
	s.workers.Go(func() { s.repeat(interval, s.runPass) })
	s.workers.Go(func() { s.repeat(callSweepIntervals*interval, s.expireCallResults) })
	s.workers.Go(func() { s.repeat(layoutSweepIntervals*interval, s.dropUnusedLayouts) })
	s.workers.Go(func() { s.repeat(fenceSweepIntervals*interval, s.raiseWatermarks) })
	s.workers.Go(func() { s.repeat(interval, s.requestSearch) })
	s.workers.Go(func() { s.repeat(interval/pinPollsPerInterval, s.releaseRetainedExtents) })
	s.workers.Go(s.measureContinuously)
	s.workers.Go(s.pollPins)
	<-ctx.Done()
	evacuateMethod.RemoveHandler(s.config.Transport)
	encodeMethod.RemoveHandler(s.config.Transport)
	searchMethod.RemoveHandler(s.config.Transport)
	s.cancel()
	s.workers.Wait()
}

func (s *Service) pollPins() {
	s.repeat(s.config.Interval/pinPollsPerInterval, func() {
		s.cancelWaitsAfterLeadershipLoss()
		s.pins.pollNodes(s.ctx)
	})
}

// cancelWaitsAfterLeadershipLoss leaves the extents of a shard to its new leader, because this node may be isolated.
func (s *Service) cancelWaitsAfterLeadershipLoss() {
	isLed := s.collectLedShards()
	for id, shardID := range s.reclaiming.Range {
		if !isLed[shardID.(topology.ShardID)] {
			s.pins.cancelWait(id.(uint64))
		}
	}
}

// collectLedShards returns the set of the extent table's shards that this node leads.
func (s *Service) collectLedShards() map[topology.ShardID]bool {
	isLed := make(map[topology.ShardID]bool)
	for _, shard := range metadata.GetLedExtentShards(s.config.GetStore()) {
		isLed[shard.Id] = true
	}
	return isLed
}

func (s *Service) repeat(interval time.Duration, task func()) {
	for clock.Sleep(s.ctx, interval) {
		task()
	}
}

func (s *Service) logFailure(message string, err error, attributes ...any) {
	if err != nil && s.ctx.Err() == nil {
		s.config.Logger.Warn(message, append(attributes, "error", err)...)
	}
}
