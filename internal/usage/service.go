// Package usage counts the objects and bytes of each bucket and the uses of each master key, and checks quotas.
//
// Nothing is stored, and no write waits for it. The leader of a shard scans it once, and from then on looks up only the
// rows that were written, in the states before and after. Each node reports to the leader of the root shard, whose reply
// has the sums of the buckets with quotas. See journal/decisions/bucket-usage.md.
package usage

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	exchangeInterval = 2 * time.Second
	// updateInterval is how often the collector sums the reports, and how soon a node notices a new store.
	updateInterval = time.Second
)

var (
	exchangeMethod = rpc.NewMethod[ExchangeRequest, Summary](0x0901, rpc.ClassMetadata)
	summaryMethod  = rpc.NewMethod[SummaryRequest, Summary](0x0902, rpc.ClassMetadata)
	totalMethod    = rpc.NewMethod[TotalRequest, Bucket](0x0903, rpc.ClassMetadata)
)

// Config configures a Service. Registerer may be nil.
type Config struct {
	Transport *rpc.Transport
	View      *topology.View
	// CallLeader is that of the metadata client.
	CallLeader func(ctx context.Context, key []byte, call func(ctx context.Context, address string, shard topology.ShardID) error) error
	Shards     ShardSource
	// GetStore returns the node's journal store, or nil.
	GetStore   func() *journal.Store
	Registerer prometheus.Registerer
}

// Service is one node's share of the counting. It is safe for concurrent use.
type Service struct {
	config    Config
	collector collector
	tracker   atomic.Pointer[tracker]
	// quotaUsage has the buckets with quotas, as of the last exchange.
	quotaUsage atomic.Pointer[Summary]
	// fullNames has each Bucket.name_if_full of quotaUsage.
	fullNames atomic.Pointer[map[string]bool]
}

// NewService registers the node's handlers. Run must follow.
func NewService(config Config) *Service {
	service := &Service{config: config}
	if config.Registerer != nil {
		config.Registerer.MustRegister(&service.collector)
	}
	exchangeMethod.Handle(config.Transport, func(_ context.Context, _ rpc.Peer, request *ExchangeRequest) (*Summary, error) {
		return service.collector.exchange(request, time.Now())
	})
	summaryMethod.Handle(config.Transport, func(_ context.Context, _ rpc.Peer, request *SummaryRequest) (*Summary, error) {
		return service.collector.summarize(request.BucketIds, time.Now())
	})
	totalMethod.Handle(config.Transport, func(context.Context, rpc.Peer, *TotalRequest) (*Bucket, error) {
		// A new controller has counted nothing yet, and a status must not wait for it.
		return cmp.Or(service.collector.getTotal(), &Bucket{IsPartial: true}), nil
	})
	return service
}

// Run counts and reports until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer exchangeMethod.RemoveHandler(s.config.Transport)
	defer summaryMethod.RemoveHandler(s.config.Transport)
	defer totalMethod.RemoveHandler(s.config.Transport)
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	exchanges.Go(func() { s.repeatExchanges(ctx) })
	for ctx.Err() == nil {
		s.followStore(ctx, s.config.GetStore())
	}
}

func (s *Service) isSupported() bool {
	return s.config.View.Snapshot().Supports(topology.FeatureLifecycle)
}

// followStore returns when the node no longer uses store, which may be nil. It does not wait for the goroutines that
// read the store, because its disk may hang.
func (s *Service) followStore(ctx context.Context, store *journal.Store) {
	if store == nil || !s.isSupported() {
		clock.Sleep(ctx, stepInterval)
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	started := &tracker{store: store, source: s.config.Shards}
	s.tracker.Store(started)
	go started.run(ctx)
	go func() {
		for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, updateInterval) {
			if buckets, err := readBuckets(store); err == nil && ctx.Err() == nil {
				s.collector.update(buckets, time.Now())
			}
		}
	}()
	for s.config.GetStore() == store && clock.Sleep(ctx, updateInterval) {
	}
	cancel()
	s.tracker.Store(nil)
	s.collector.update(nil, time.Now())
}

func (s *Service) repeatExchanges(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, exchangeInterval) {
		if s.isSupported() {
			s.exchangeReports(ctx)
		}
	}
}

// exchangeReports makes one attempt, so that an outage of the controller causes no further traffic.
func (s *Service) exchangeReports(ctx context.Context) {
	view := s.config.View
	ctx, cancel := context.WithTimeout(ctx, exchangeInterval)
	defer cancel()
	controller := view.GetLeaderHint(topology.RootShardID)
	if controller == 0 {
		return
	}
	request := &ExchangeRequest{NodeId: view.SelfID(), Shards: s.tracker.Load().listReports()}
	if summary, err := exchangeMethod.Call(ctx, s.config.Transport, view.GetAddress(controller), request); err == nil {
		summary = keepHigherCounts(summary, s.quotaUsage.Load())
		fullNames := map[string]bool{}
		for _, bucket := range summary.Buckets {
			if name := bucket.GetNameIfFull(); name != "" {
				fullNames[name] = true
			}
		}
		s.fullNames.Store(&fullNames)
		s.quotaUsage.Store(summary)
	}
}

// keepHigherCounts keeps a full bucket full while a new controller has only a part of its counts.
func keepHigherCounts(received, previous *Summary) *Summary {
	kept := &Summary{Buckets: maps.Clone(received.Buckets)}
	for id, bucket := range received.Buckets {
		counts, previousCounts := bucket.GetCounts(), previous.GetBuckets()[id].GetCounts()
		if bucket.GetIsPartial() && previousCounts != nil && !failpoint.IsEnabled("trust-partial-usage") &&
			(counts.GetTotalBytes() < previousCounts.GetTotalBytes() || counts.GetTotalObjects() < previousCounts.GetTotalObjects()) {
			kept.Buckets[id] = previous.Buckets[id]
		}
	}
	return kept
}

// CheckQuota returns a description for the client if bucket has reached a quota. It makes no call.
func (s *Service) CheckQuota(bucket *metadata.Bucket) error {
	known := s.quotaUsage.Load().GetBuckets()[bucket.Id]
	if known == nil {
		return nil
	}
	var configuration metadata.BucketConfiguration
	if err := bucket.DecodeConfiguration(&configuration); err != nil {
		return err
	}
	return known.Counts.CheckQuota(&configuration)
}

// IsReportedFull reports whether the controller has found a bucket of this name at its quota. It makes no call.
func (s *Service) IsReportedFull(bucketName string) bool {
	fullNames := s.fullNames.Load()
	return fullNames != nil && (*fullNames)[bucketName]
}

// HasQuotas reports whether CheckQuota can fail for any bucket.
func (s *Service) HasQuotas() bool { return len(s.quotaUsage.Load().GetBuckets()) > 0 }

// ReadSummary returns the usage of the buckets with ids.
func (s *Service) ReadSummary(ctx context.Context, ids []uint64) (summary *Summary, err error) {
	if !s.isSupported() {
		return nil, metadata.ErrUpgradePending
	}
	for {
		err = s.config.CallLeader(ctx, keys.EncodeBucket(""), func(ctx context.Context, address string, _ topology.ShardID) (err error) {
			summary, err = summaryMethod.Call(ctx, s.config.Transport, address, &SummaryRequest{BucketIds: ids})
			return err
		})
		if err != nil || !summary.IsPremature || !clock.Sleep(ctx, stepInterval) {
			return summary, err
		}
	}
}

// ReadTotal returns the sum of all buckets.
func (s *Service) ReadTotal(ctx context.Context) (total *Bucket, err error) {
	if !s.config.View.Snapshot().Supports(topology.FeatureWrappedKeys) {
		return nil, metadata.ErrUpgradePending
	}
	err = s.config.CallLeader(ctx, keys.EncodeBucket(""), func(ctx context.Context, address string, _ topology.ShardID) (err error) {
		total, err = totalMethod.Call(ctx, s.config.Transport, address, &TotalRequest{})
		return err
	})
	return total, err
}

// ListUsedMasterKeys returns the sorted IDs of the keys that the counted records need, if the node leads the root shard.
func (s *Service) ListUsedMasterKeys() []uint64 {
	return s.collector.getTotal().GetCounts().ListMasterKeys()
}
