// Package expiry deletes what the lifecycle rules of buckets have expired, and idle uploads that no rule selects.
//
// The leader of each shard sweeps the prefixes of the rules once a day, and after a change of the rules or of the shard.
// A sweep stores nothing, and is safe to repeat, to abandon and to run on two nodes at once: each of its commands names
// the record and the configuration that it was derived from, and the shard checks both in journal order.
package expiry

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tyto-store/tyto/internal/audit"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// MinDay is the shortest Config.Day.
	MinDay = time.Second
	// A node reads the buckets, and repeats a failed sweep, every maxRefreshInterval or refreshesPerDay times a day.
	maxRefreshInterval = 30 * time.Second
	refreshesPerDay    = 10
	// maxPollInterval is how soon a node notices a change of the shards that it leads.
	maxPollInterval = time.Second
	// maxConcurrentSweeps bounds the sweeps of one node.
	maxConcurrentSweeps = 4
	// stepTimeout bounds one read or commit.
	stepTimeout = 30 * time.Second
)

// Metadata is the part of *metadataclient.Client that expiry uses.
type Metadata interface {
	ListBuckets(ctx context.Context) ([]*metadata.Bucket, error)
	RunInCurrentBucket(ctx context.Context, name string, operation func(*metadata.Bucket) error) error
	Read(ctx context.Context, request *metadata.ReadRequest) (*metadata.ReadResponse, error)
	CommitUnderConfiguration(ctx context.Context, bucket *metadata.Bucket, commands []*metadata.Command) []error
	CommitAll(ctx context.Context, commands []*metadata.Command) []error
}

// Clock is implemented by control.CappedClock.
type Clock interface {
	Wall() time.Time
	// GetConfirmedTime returns a time that has passed whatever one zone's clocks say, in Unix milliseconds, or 0.
	GetConfirmedTime() int64
}

// Config configures a Service. The fields from Day on are optional.
type Config struct {
	View     *topology.View
	Metadata Metadata
	Clock    Clock
	// GetLedShards returns the shards of objects that the node leads.
	GetLedShards func() []*topology.Shard

	// Day defaults to lifecycle.Day.
	Day time.Duration
	// IsPaused keeps the node from sweeping, as for the start of a restored backup.
	IsPaused   bool
	Throttle   *flow.Throttle
	Audit      *audit.Log
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// sweepID identifies the rows of one bucket in one shard, under one configuration.
type sweepID struct {
	bucketName           string
	bucketID, generation uint64
	startKey, endKey     string
}

// sweepState is the progress of a sweepID on this node.
type sweepState struct {
	// cancel is nil unless the sweep is running.
	cancel context.CancelFunc
	// completedDay is the number of the day in which the last complete sweep started, or 0.
	completedDay int64
	retryTime    time.Time
}

type sweepResult struct {
	id  sweepID
	day int64
	err error
}

// Service is one node's share of expiry.
type Service struct {
	config          Config
	refreshInterval time.Duration

	// Only the goroutine of Run uses these.
	bucketsWithRules []*metadata.Bucket
	refreshTime      time.Time
	sweeps           map[sweepID]*sweepState
	runningCount     int

	results chan sweepResult
	workers sync.WaitGroup

	expiredCounts            *prometheus.CounterVec
	scannedRows, failedCount prometheus.Counter
	idleUploadCount          prometheus.Counter
	pendingSweeps            prometheus.Gauge
}

// NewService returns a Service that does nothing until Run.
func NewService(config Config) *Service {
	config.Day, config.Logger = cmp.Or(config.Day, lifecycle.Day), cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	factory := promauto.With(config.Registerer)
	return &Service{
		config: config, refreshInterval: min(config.Day/refreshesPerDay, maxRefreshInterval),
		sweeps: map[sweepID]*sweepState{}, results: make(chan sweepResult, maxConcurrentSweeps),
		expiredCounts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tyto_lifecycle_expired_total", Help: "Objects, noncurrent versions, lone delete markers and uploads that lifecycle rules have removed.",
		}, []string{"kind"}),
		idleUploadCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "tyto_compaction_expired_uploads_total", Help: "Multipart uploads aborted for inactivity or a deleted bucket.",
		}),
		scannedRows:   factory.NewCounter(prometheus.CounterOpts{Name: "tyto_lifecycle_scanned_rows_total", Help: "Rows that were compared with lifecycle rules."}),
		failedCount:   factory.NewCounter(prometheus.CounterOpts{Name: "tyto_lifecycle_failed_sweeps_total", Help: "Sweeps that failed and will be repeated."}),
		pendingSweeps: factory.NewGauge(prometheus.GaugeOpts{Name: "tyto_lifecycle_pending_sweeps", Help: "Pairs of a bucket with rules and a shard led by this node whose sweep of today has not ended."}),
	}
}

// Run sweeps until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.workers.Wait()
	s.workers.Go(func() { s.runIdleSweeps(ctx) })
	ticker := time.NewTicker(min(s.refreshInterval, maxPollInterval))
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case result := <-s.results:
			s.recordResult(ctx, result)
		case <-ticker.C:
		}
		if s.config.View.Snapshot().Supports(topology.FeatureLifecycle) {
			s.scheduleSweeps(ctx)
		}
	}
}

// getSweepTime returns the confirmed time in Unix milliseconds, or 0 while nothing may expire. A recovery that has
// continued without some journal stores may have lost the removal of a rule or of a tag.
func (s *Service) getSweepTime() int64 {
	view := s.config.View
	isHeld := !view.IsIncarnationPublished() || view.Snapshot().DeletionHold != nil
	if s.config.IsPaused || isHeld && !failpoint.IsEnabled("expire-during-deletion-hold") {
		return 0
	}
	return s.config.Clock.GetConfirmedTime()
}

func (s *Service) recordResult(ctx context.Context, result sweepResult) {
	state := s.sweeps[result.id]
	state.cancel()
	state.cancel = nil
	s.runningCount--
	switch {
	case result.err == nil:
		state.completedDay = result.day
	case !errors.Is(result.err, context.Canceled) && ctx.Err() == nil:
		state.retryTime = time.Now().Add(s.refreshInterval)
		s.failedCount.Inc()
		s.config.Logger.Warn("cannot apply the lifecycle rules; will retry", "bucket", result.id.bucketName, "error", result.err)
	}
}

// refreshBuckets keeps the previous list if the root shard is unavailable.
func (s *Service) refreshBuckets(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	buckets, err := s.config.Metadata.ListBuckets(ctx)
	if s.refreshTime = time.Now().Add(s.refreshInterval); err != nil {
		return
	}
	s.bucketsWithRules = nil
	for _, bucket := range buckets {
		// The sweep reports a configuration that is malformed.
		var configuration metadata.BucketConfiguration
		if bucket.DecodeConfiguration(&configuration) != nil || len(configuration.Lifecycle) > 0 {
			s.bucketsWithRules = append(s.bucketsWithRules, &metadata.Bucket{Name: strings.Clone(bucket.Name), Id: bucket.Id, Generation: bucket.Generation})
		}
	}
}

// listAssignedSweeps returns the sweeps of the shards that the node leads.
func (s *Service) listAssignedSweeps(ctx context.Context) map[sweepID]bool {
	shards := s.config.GetLedShards()
	if len(shards) > 0 && !time.Now().Before(s.refreshTime) {
		s.refreshBuckets(ctx)
	}
	assigned := map[sweepID]bool{}
	for _, bucket := range s.bucketsWithRules {
		bucketSpan := keys.GetBucketContentSpan(bucket.Id)
		for _, shard := range shards {
			if span := bucketSpan.Intersect(routing.GetSpan(shard)); !span.IsEmpty() {
				assigned[sweepID{bucket.Name, bucket.Id, bucket.Generation, string(span.Start), string(span.End)}] = true
			}
		}
	}
	return assigned
}

// scheduleSweeps starts the sweeps that are due, and cancels those that are no longer assigned to the node.
func (s *Service) scheduleSweeps(ctx context.Context) {
	assigned := s.listAssignedSweeps(ctx)
	maps.DeleteFunc(s.sweeps, func(id sweepID, state *sweepState) bool {
		if !assigned[id] && state.cancel != nil {
			state.cancel()
		}
		return !assigned[id] && state.cancel == nil
	})
	now, pendingCount := s.getSweepTime(), 0
	day := now / s.config.Day.Milliseconds()
	for id := range assigned {
		state := cmp.Or(s.sweeps[id], &sweepState{})
		if s.sweeps[id] = state; state.completedDay == day && now != 0 {
			continue
		}
		if pendingCount++; now == 0 || state.cancel != nil || s.runningCount == maxConcurrentSweeps || time.Now().Before(state.retryTime) {
			continue
		}
		var sweepContext context.Context
		sweepContext, state.cancel = context.WithCancel(ctx)
		s.runningCount++
		s.workers.Go(func() {
			err := s.sweepBucket(sweepContext, id.bucketName, keys.Span{Start: []byte(id.startKey), End: []byte(id.endKey)})
			s.results <- sweepResult{id, day, cmp.Or(sweepContext.Err(), err)}
		})
	}
	s.pendingSweeps.Set(float64(pendingCount))
}
