package client

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/lookup"
	"github.com/tyto-store/tyto/internal/metadata/client/reclaim"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// Config configures a Client. Memory, Logger and Registerer may be nil.
type Config struct {
	Transport *rpc.Transport
	View      *topology.View
	Clock     clock.Clock
	Coherence coherence.Mode
	// TrustsClocks turns I14 off, which saves a leased hit its wait for a clock probe. It is off by default,
	// because a paused virtual machine then serves stale versions. Turn it on only if every node is a physical
	// machine. journal/decisions/stopped-clocks.md has the figures.
	TrustsClocks bool
	// RelayReadRate is lookup.Config.RelayReadRate.
	RelayReadRate float64
	// RecordCacheBytes bounds the cache of object records. 0 means 64 MiB.
	RecordCacheBytes uint64
	// BlockCache receives the bodies of hot objects that arrive with their records. It may be nil.
	BlockCache *blockcache.Cache
	// PrefersLocalBlocks is lookup.Config.PrefersLocalBlocks.
	PrefersLocalBlocks bool
	Memory             *flow.Memory
	Logger             *slog.Logger
	Registerer         prometheus.Registerer
}

// Client reads and writes metadata on any node. It is safe for concurrent use. Its methods retry
// until their context ends, and then return ErrUnavailable or ErrOutcomeUnknown. They neither
// modify nor retain their arguments.
type Client struct {
	*table.Extents
	*table.Root
	*reclaim.Reclaimer

	transport *rpc.Transport
	view      *topology.View
	clock     clock.Clock
	router    *routing.Router
	buckets   bucketCache
	rebuilds  rebuildRegistry
	lookups   *lookup.Reader
	// listBytes is flow.ShareListings. Prefetches count against prefetchedBytes too.
	listBytes, prefetchedBytes *flow.Pool
	// sessionFloor is the highest floor that any shard has reported.
	sessionFloor atomic.Uint64
	// smallWriteRate and smallWriteLatency describe the writes of ShouldForwardBody.
	smallWriteRate    flow.RateMeter
	smallWriteLatency flow.MovingMean
	// refusalScore rises by refusalCost with each forwarded body that the gateway must store itself, and falls by 1 with each small write.
	refusalScore atomic.Int32
}

// New returns a client that routes by the shard directory of config.View.
func New(config Config) *Client {
	client := &Client{
		transport: config.Transport,
		view:      config.View,
		clock:     config.Clock,
		router:    routing.New(config.Transport, config.View),
		rebuilds:  rebuildRegistry{numberByID: make(map[uint64]int)},
		listBytes: config.Memory.OpenPool(flow.ShareListings, config.Registerer),
	}
	client.prefetchedBytes = flow.NewPool(client.listBytes.GetCapacity() / prefetchShareDivisor)
	client.Extents, client.Root, client.Reclaimer = table.NewExtents(client), table.NewRoot(client), reclaim.New(client, config.View)
	client.lookups = lookup.New(lookup.Config{
		Transport: config.Transport, View: config.View, Router: client.router, RelayReadRate: config.RelayReadRate,
		Prover: lookup.NewLeaseProver(lookup.LeaseProverConfig{
			Transport: config.Transport, View: config.View, Clock: config.Clock,
			Coherence: config.Coherence, TrustsClocks: config.TrustsClocks, Registerer: config.Registerer,
		}),
		UsesKeyLeases: config.Coherence == coherence.ModeLease, RecordCacheBytes: config.RecordCacheBytes, BlockCache: config.BlockCache,
		PrefersLocalBlocks: config.PrefersLocalBlocks,
		ObserveRebuilds:    func(ids []uint64) { client.rebuilds.addRebuilds(ids) }, Registerer: config.Registerer,
	})
	return client
}

// Close ends the calls in progress.
func (c *Client) Close() {
	c.router.Close()
	c.lookups.Close()
}

// CallLeader runs call with the address of the presumed leader for key, until it returns nil or
// ctx ends. Every error is retried, so call reports final outcomes through its closure. Its context
// is cancelled when another leader becomes known, or when the attempt takes too long.
func (c *Client) CallLeader(ctx context.Context, key []byte, call func(ctx context.Context, address string, shard topology.ShardID) error) error {
	return c.callLeader(ctx, key, func(ctx context.Context, leader *routing.Leader) error {
		return call(ctx, leader.GetAddress(), leader.Route.Shard().Id)
	})
}

func (c *Client) callLeader(ctx context.Context, key []byte, call func(context.Context, *routing.Leader) error) error {
	if err := c.router.Call(ctx, key, call); err != nil {
		return fmt.Errorf("%w: %w", metadata.ErrUnavailable, err)
	}
	return nil
}

// Read returns a response with STATUS_OK, or the error of its status.
func (c *Client) Read(ctx context.Context, request *metadata.ReadRequest) (response *metadata.ReadResponse, err error) {
	if c.router.Find(request.Key).Route.IsRefusingCalls() {
		return nil, metadata.ErrShardOutage
	}
	if keys.GetObjectSpan().Contains(request.Key) {
		defer func() { c.rebuilds.addRebuilds(response.GetProof().GetRebuildIds()) }()
	}
	return c.lookups.Read(ctx, request)
}

// FindShardSpan returns the presumed range of the shard of key.
func (c *Client) FindShardSpan(key []byte) keys.Span { return c.router.Find(key).Route.Span }

// FindObjectShard returns the presumed shard of an object. For a bucket that is not cached, it returns the shard of the bucket's row.
func (c *Client) FindObjectShard(bucketName, key string) topology.ShardID {
	if bucket := c.buckets.find(bucketName); bucket != nil {
		return c.router.Find(keys.EncodeObject(bucket.Id, key)).Route.Shard().Id
	}
	return c.router.Find(keys.EncodeBucket(bucketName)).Route.Shard().Id
}

// ReadPages repeats request from each reply's resume key, and so crosses shards without a gap
// whatever splits happen meanwhile. It advances request.Key.
func (c *Client) ReadPages(ctx context.Context, request *metadata.ReadRequest, visit func(*metadata.ReadResponse) error) error {
	read := c.Read
	if request.Query == metadata.Query_QUERY_OBJECT_PAGE || request.Query == metadata.Query_QUERY_UPLOAD_PAGE || request.Query == metadata.Query_QUERY_VERSION_PAGE {
		read = c.readWithinListLimits
	}
	for !request.GetSpan().IsEmpty() {
		response, err := read(ctx, request)
		if err != nil {
			return err
		}
		if err := visit(response); err != nil || len(response.ResumeKey) == 0 {
			return err
		}
		request.Key = response.ResumeKey
	}
	return nil
}
