package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const defaultRecordCacheBytes = 64 << 20

// lookupClient is a gateway's record cache and its proofs.
type lookupClient struct {
	client     *Client
	usesLeases bool
	gatewayID  uint64
	records    *coherence.Cache[*metadata.Object]
	blocks     *blockcache.Cache
	// holders maps a topology.ShardID to its *coherence.Holder. Entries are never removed, because a
	// Holder remembers which sessions have ended.
	holders sync.Map

	hitCount, validationCount, bodyCount prometheus.Counter
}

func newLookupClient(client *Client, config Config) *lookupClient {
	c := &lookupClient{
		client:     client,
		usesLeases: config.Coherence == coherence.ModeLease,
		gatewayID:  rand.Uint64(),
		records: coherence.NewCache(cmp.Or(config.RecordCacheBytes, defaultRecordCacheBytes), func(encoded []byte) (*metadata.Object, error) {
			object := &metadata.Object{}
			return object, metadata.DecodeRecord(encoded, object)
		}),
		blocks:          config.BlockCache,
		hitCount:        metadata.NewCoherenceCounter(config.Registerer, "lease_hits_total", "Reads that this gateway answered under a key lease."),
		validationCount: metadata.NewCoherenceCounter(config.Registerer, "validated_reads_total", "Reads that waited for a validation."),
		bodyCount:       metadata.NewCoherenceCounter(config.Registerer, "delivered_bodies_total", "Blocks that arrived with a validation."),
	}
	metadata.InvalidateMethod.HandleInline(config.Transport, func(_ rpc.Peer, request *metadata.InvalidateRequest, reply func(*coherence.SessionState, error)) {
		holder := c.getHolder(request.ShardId)
		holder.Invalidate(request.Update)
		reply(holder.GetState(), nil)
	})
	return c
}

func (c *lookupClient) close() { metadata.InvalidateMethod.RemoveHandler(c.client.transport) }

func (c *lookupClient) getHolder(shard topology.ShardID) *coherence.Holder {
	holder, isFound := c.holders.Load(shard)
	if !isFound {
		holder, _ = c.holders.LoadOrStore(shard, coherence.NewHolder(c.gatewayID))
	}
	return holder.(*coherence.Holder)
}

// GetObject returns the current version of key, which is shared and must not be modified. Under a key
// lease it waits only for a clock probe, which it shares with other reads.
func (c *Client) GetObject(ctx context.Context, bucketName, key string) (*metadata.Object, error) {
	return c.GetObjectForRange(ctx, bucketName, key, coherence.Range{})
}

// GetObjectForRange is GetObject for a caller that will read byteRange. If that lies in one block, the block
// may arrive with the record, and is then in the block cache.
func (c *Client) GetObjectForRange(ctx context.Context, bucketName, key string, byteRange coherence.Range) (object *metadata.Object, err error) {
	err = c.runInBucket(ctx, bucketName, func(bucket *metadata.Bucket) (err error) {
		object, err = c.lookups.getObject(ctx, coherence.Key{BucketID: bucket.Id, BucketGeneration: bucket.Generation, Name: key}, byteRange)
		if err != nil {
			return c.confirmAbsence(ctx, bucket, err)
		}
		return nil
	})
	return object, err
}

func (c *lookupClient) getObject(ctx context.Context, key coherence.Key, byteRange coherence.Range) (*metadata.Object, error) {
	hash := coherence.HashKey(key.BucketID, key.Name)
	leases := c.client.leases
	entry, now := c.records.Find(hash, key), leases.clock.Now()
	read := arrival{time: now}
	if entry != nil {
		entry.CountRead()
		if isValid, isRenewalDue := entry.Lease.Check(now); isValid {
			if isRenewalDue {
				lane := c.findKeyTargets(key).leaderLane
				lane.perform(lane.queue.AddRenewal(now))
			}
			if expiry := entry.Lease.GetExpiry(); leases.confirmTime(&read) < expiry {
				c.hitCount.Inc()
				return entry.Record, nil
			}
		}
	}
	validation := recordValidation{Key: key, Hash: hash, Cached: entry, Range: byteRange}
	lane := c.findLane(&validation, now)
	if lane.leader.Route.IsRefusingCalls() {
		return nil, errShardOutage
	}
	c.validationCount.Inc()
	// A second attempt goes to the leader.
	for ; ; lane = c.findKeyTargets(key).leaderLane {
		object, err := lane.validate(ctx, validation, &read, now)
		switch {
		case errors.Is(err, errLeaseUnverified):
			validation.NeedsQuorum = true
		case !errors.Is(err, errLookupFailed):
			return object, err
		case c.client.router.IsClosed():
			return nil, fmt.Errorf("%w: %w", metadata.ErrUnavailable, routing.ErrClosed)
		case ctx.Err() != nil:
			return nil, fmt.Errorf("%w: node %d: %w: %w", metadata.ErrUnavailable, lane.node, err, ctx.Err())
		}
		now = leases.clock.Now()
	}
}

// findLane returns the lane for the first attempt of validation.
func (c *lookupClient) findLane(validation *recordValidation, now clock.Instant) *lookupLane {
	targets := c.findKeyTargets(validation.Key)
	switch {
	case validation.Cached.IsHot(now):
		// One node in each zone could not answer all gateways, and the leader is busy with the writes.
		return targets.chooseLane(c.gatewayID, now, true)
	case c.usesLeases && validation.Cached.NeedsLease():
		return targets.leaderLane
	}
	return targets.chooseLane(validation.Hash, now, false)
}

func (c *lookupClient) findKeyTargets(key coherence.Key) *readTargets {
	var buffer [256]byte
	return c.findTargets(keys.AppendObject(buffer[:0], key.BucketID, key.Name))
}
