// Package lookup is the read path of a gateway: its cache of object records, the batches that validate them, the choice
// between a leader, its followers and relays, and the proof that each answer is current.
package lookup

import "github.com/tyto-store/tyto/internal/xp"
import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const defaultRecordCacheBytes = 64 << 20

// Config configures a Reader.
type Config struct {
	Transport *rpc.Transport
	View      *topology.View
	Router    *routing.Router
	Prover    Prover
	// UsesKeyLeases makes the Reader ask for leases on the keys that it reads often.
	UsesKeyLeases bool
	// RelayReadRate is the number of reads a second, over all gateways, from which a key has relays. 0 means 10,000, and
	// never on 18 nodes or fewer. A negative value means never.
	RelayReadRate float64
	// RecordCacheBytes bounds the cache of object records. 0 means 64 MiB.
	RecordCacheBytes uint64
	// BlockCache receives the blocks that arrive with their records. It may be nil.
	BlockCache *blockcache.Cache
	// PrefersLocalBlocks asks a leader in another zone only for the blocks of hot keys. That saves cross-zone bytes, and is off
	// because it costs calls. Turn it on where such bytes are billed; see journal/decisions/blocks-from-leaders.md.
	PrefersLocalBlocks bool
	// ObserveRebuilds receives the journal.RebuildSet of each reply to a validation, before its reads return.
	ObserveRebuilds func(ids []uint64)
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Reader is safe for concurrent use. Its methods retry until their context ends.
type Reader struct {
	transport       *rpc.Transport
	view            *topology.View
	router          *routing.Router
	prover          Prover
	observeRebuilds func(ids []uint64)

	usesLeases, prefersLocalBlocks bool

	gatewayID uint64
	records   *coherence.Cache[*metadata.Object]
	blocks    *blockcache.Cache
	// holders maps a topology.ShardID to its *coherence.Holder. Entries are never removed, because a
	// Holder remembers which sessions have ended.
	holders         sync.Map
	followerLatency flow.MovingMean

	relayReadRate float64
	popularity    [popularitySlotCount]popularitySlot
	// relayedRequestCount requests of other gateways are in progress.
	relayedRequestCount atomic.Int64

	hitCount, validationCount, relayedReadCount, bodyCount prometheus.Counter
}

// New registers the handlers of invalidations and of relayed lookups on config.Transport.
func New(config Config) *Reader {
	if config.Registerer != nil {
		_ = config.Registerer.Register(xp.Events)
	}
	r := &Reader{
		transport:       config.Transport,
		view:            config.View,
		router:          config.Router,
		prover:          config.Prover,
		observeRebuilds: config.ObserveRebuilds,
		usesLeases:      config.UsesKeyLeases,
		relayReadRate:   config.RelayReadRate,
		gatewayID:       rand.Uint64(),
		records: coherence.NewCache(cmp.Or(config.RecordCacheBytes, defaultRecordCacheBytes), func(encoded []byte) (*metadata.Object, error) {
			object := &metadata.Object{}
			return object, metadata.DecodeRecord(encoded, object)
		}),
		prefersLocalBlocks: config.PrefersLocalBlocks,
		blocks:             config.BlockCache,
		hitCount:           metadata.NewCoherenceCounter(config.Registerer, "lease_hits_total", "Reads that this gateway answered under a key lease."),
		validationCount:    metadata.NewCoherenceCounter(config.Registerer, "validated_reads_total", "Reads that waited for a validation."),
		relayedReadCount:   metadata.NewCoherenceCounter(config.Registerer, "relayed_reads_total", "Reads that a relay answered for this gateway."),
		bodyCount:          metadata.NewCoherenceCounter(config.Registerer, "delivered_bodies_total", "Blocks that arrived with a validation."),
	}
	metadata.InvalidateMethod.HandleInline(config.Transport, func(_ rpc.Peer, request *metadata.InvalidateRequest, reply func(*coherence.SessionState, error)) {
		holder := r.getHolder(request.ShardId)
		holder.Invalidate(request.Update)
		reply(holder.GetState(), nil)
	})
	metadata.RelayMethod.Handle(config.Transport, r.serveRelay)
	return r
}

// Close removes the handlers.
func (r *Reader) Close() {
	metadata.InvalidateMethod.RemoveHandler(r.transport)
	metadata.RelayMethod.RemoveHandler(r.transport)
}

func (r *Reader) getHolder(shard topology.ShardID) *coherence.Holder {
	holder, isFound := r.holders.Load(shard)
	if !isFound {
		holder, _ = r.holders.LoadOrStore(shard, coherence.NewHolder(r.gatewayID))
	}
	return holder.(*coherence.Holder)
}

// GetObject returns the current record of key, which is shared and must not be modified. The block that holds
// byteRange may arrive with it.
func (r *Reader) GetObject(ctx context.Context, key coherence.Key, byteRange coherence.Range) (*metadata.Object, error) {
	defer xp.Lookup.Observe(time.Now())
	hash := coherence.HashKey(key.BucketID, key.Name)
	entry, now := r.records.Find(hash, key), r.prover.Now()
	read := arrival{time: now}
	if entry != nil {
		entry.CountRead()
		if isValid, isRenewalDue := entry.Lease.Check(now); isValid {
			if isRenewalDue {
				batcher := r.findKeyTargets(key).leaderBatcher
				batcher.perform(batcher.queue.AddRenewal(now))
			}
			if expiry := entry.Lease.GetExpiry(); r.confirmTime(&read) < expiry {
				r.hitCount.Inc()
				return entry.Record, nil
			}
		}
	}
	validation := recordValidation{Key: key, Hash: hash, Cached: entry, Range: byteRange}
	var relayed *relayedKey
	if threshold := r.getPopularityThreshold(); threshold.score > 0 {
		slot := &r.popularity[hash%popularitySlotCount]
		relayed = slot.beginRead(key, hash, time.Now(), threshold)
		defer slot.endRead()
	}
	validation.IsPopular = relayed != nil
	batcher := r.findBatcher(&validation, now)
	if batcher.leader.Route.IsRefusingCalls() {
		return nil, metadata.ErrShardOutage
	}
	r.validationCount.Inc()
	if relayed != nil {
		if object, err := r.readAtRelay(ctx, relayed, validation); !errors.Is(err, errLookupFailed) {
			r.relayedReadCount.Inc()
			return object, err
		}
		batcher, now = r.findKeyTargets(key).leaderBatcher, r.prover.Now()
	}
	// A second attempt goes to the leader.
	for ; ; batcher = r.findKeyTargets(key).leaderBatcher {
		object, err := batcher.validate(ctx, validation, &read, now)
		switch {
		case errors.Is(err, errLeaseUnverified):
			validation.NeedsQuorum = true
		case !errors.Is(err, errLookupFailed):
			return object, err
		case r.router.IsClosed():
			return nil, fmt.Errorf("%w: %w", metadata.ErrUnavailable, routing.ErrClosed)
		case ctx.Err() != nil:
			return nil, fmt.Errorf("%w: node %d: %w: %w", metadata.ErrUnavailable, batcher.node, err, ctx.Err())
		}
		now = r.prover.Now()
	}
}

// findBatcher returns the batcher for the first attempt of validation.
func (r *Reader) findBatcher(validation *recordValidation, now clock.Instant) *lookupBatcher {
	targets := r.findKeyTargets(validation.Key)
	switch {
	case validation.IsHot(now):
		// One node in each zone could not answer all gateways, and the leader is busy with the writes.
		return targets.chooseBatcher(r.gatewayID, now, true)
	case r.usesLeases && validation.Cached.NeedsLease():
		return targets.leaderBatcher
	}
	return targets.chooseBatcher(validation.Hash, now, false)
}

func (r *Reader) findKeyTargets(key coherence.Key) *readTargets {
	var buffer [256]byte
	return r.findTargets(keys.AppendObject(buffer[:0], key.BucketID, key.Name))
}
