package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

// A failed request stays in flight for a backoff before its reads try again. Retries join ordinary
// batches, so a failover costs the same messages however many reads wait. Each consecutive failure adds
// lookupBackoffStep, because every gateway retries at a node that is trying to win an election.
const minLookupBackoff, lookupBackoffStep, maxLookupBackoff = 10 * time.Millisecond, 5 * time.Millisecond, 100 * time.Millisecond

// errLookupFailed means that a validation gave no answer and may be repeated.
var errLookupFailed = errors.New("validation failed")

type (
	recordValidation = coherence.Validation[*metadata.Object]
	recordBatch      = coherence.Batch[*metadata.Object]
)

// lookupLane sends validations to one replica of a shard. It has no goroutine: a reader sends the first
// request, and the callback of each reply sends the next.
type lookupLane struct {
	*readTargets
	node  topology.NodeID
	queue coherence.Queue[*metadata.Object]
	// failureCount counts the requests that have failed since the last success.
	failureCount atomic.Int64
	// avoidedUntil is a clock.Instant.
	avoidedUntil atomic.Int64
}

func (l *lookupLane) isLeader() bool { return l == l.leaderLane }

func (l *lookupLane) avoid(now clock.Instant) { l.avoidedUntil.Store(int64(now.Add(avoidancePeriod))) }

func (l *lookupLane) validate(ctx context.Context, validation recordValidation, read *arrival, now clock.Instant) (*metadata.Object, error) {
	// Each read counts against the route's limit in an outage. Only its batch reports success.
	if l.isLeader() {
		l.leader.Route.BeginCall()
		defer l.leader.Route.EndCall(false)
	}
	batch, index, action := l.queue.Add(validation, now)
	l.perform(action)
	l.client.leases.prepare(read, l.node)
	select {
	case <-batch.Done:
	case <-l.leader.Replaced():
		return nil, errLookupFailed
	case <-ctx.Done():
		return nil, errLookupFailed
	}
	shared := &batch.Validations[index]
	if !errors.Is(shared.Err, errLookupFailed) && !l.client.leases.isCurrent(batch.Lease, read) {
		return nil, errLeaseUnverified
	}
	if shared.Err != nil {
		return nil, shared.Err
	}
	return shared.Result.Record, nil
}

func (l *lookupLane) perform(action coherence.Action[*metadata.Object]) {
	if action.Send != nil {
		l.send(action.Send)
	}
	if action.FlushDelay > 0 {
		time.AfterFunc(action.FlushDelay, func() { l.perform(l.queue.Flush(l.client.leases.clock.Now())) })
	}
}

func (l *lookupLane) send(batch *recordBatch) {
	route := l.leader.Route
	request := l.buildRequest(batch)
	shard := request.ShardId
	timeout := followerTimeout
	if l.isLeader() {
		timeout = routing.AttemptTimeout
		route.BeginCall()
	}
	metadata.LookupMethod.Go(l.client.transport, l.client.view.GetAddress(l.node), request, timeout, func(response *metadata.LookupResponse, err error) {
		now := l.client.leases.clock.Now()
		switch {
		case err != nil:
		case response.Hint != nil:
			l.client.router.Observe(response.Hint)
			err = metadata.ErrNotLeader
		case len(response.Results) != len(batch.Validations):
			err = fmt.Errorf("reply has %d results for %d keys", len(response.Results), len(batch.Validations))
		default:
			l.applyResponse(batch, response, shard, now)
			l.failureCount.Store(0)
			if l.isLeader() {
				route.EndCall(true)
			}
			l.finish(batch, now)
			return
		}
		err = fmt.Errorf("%w: shard %d: %w", errLookupFailed, shard, err)
		for index := range batch.Validations {
			batch.Validations[index].Err = err
		}
		if !l.isLeader() {
			l.avoid(now)
			l.finish(batch, now)
			return
		}
		backoff := minLookupBackoff + time.Duration(l.failureCount.Add(1)-1)*lookupBackoffStep
		time.AfterFunc(min(backoff, maxLookupBackoff), func() {
			route.EndCall(false)
			l.finish(batch, l.client.leases.clock.Now())
		})
	})
}

func (l *lookupLane) finish(batch *recordBatch, now clock.Instant) {
	action := l.queue.Finish(now)
	close(batch.Done)
	l.perform(action)
}

func (l *lookupLane) buildRequest(batch *recordBatch) *metadata.LookupRequest {
	route := l.leader.Route
	request := &metadata.LookupRequest{ShardId: route.Shard().Id, RouteKey: route.Span.Start, Items: make([]*metadata.LookupItem, len(batch.Validations))}
	request.AllowsFollower = !l.isLeader()
	request.NeedsQuorum = l.isLeader() && (batch.NeedsQuorum || l.client.leases.needsQuorum(l.node, batch.SendTime))
	if l.usesLeases && l.isLeader() {
		request.Session = l.getHolder(request.ShardId).GetState()
	}
	isRemote, isInOtherZone := l.node != l.client.view.SelfID(), l.client.leases.isInOtherZone(l.node)
	items := make([]metadata.LookupItem, len(batch.Validations))
	for index := range items {
		item, validation := &items[index], &batch.Validations[index]
		request.Items[index] = item
		item.BucketId, item.BucketGeneration, item.Key = validation.Key.BucketID, validation.Key.BucketGeneration, validation.Key.Name
		// A replica in this zone costs no cross-zone bytes. But nearly every read of a hot key would wait for that fetch.
		needsBlocks := l.blocks != nil && isRemote && (!isInOtherZone || validation.Cached.IsHot(batch.SendTime))
		if needsBlocks {
			item.RangeStart, item.RangeLength = validation.Range.Start, validation.Range.Length
		}
		if cached := validation.Cached; cached != nil {
			if needsBlocks && l.hasBlock(item, cached.Record) {
				item.CachedVersion = metadata.GetVersionHint(cached.Record)
			}
			item.StampEpoch, item.StampTime = cached.Stamp.Epoch, uint64(cached.Stamp.Time)
			item.NeedsLease = l.usesLeases && cached.NeedsLease()
		}
	}
	return request
}

func (l *lookupLane) applyResponse(batch *recordBatch, response *metadata.LookupResponse, shard uint64, now clock.Instant) {
	stamp := coherence.Stamp{Epoch: response.StampEpoch, Time: clock.Instant(response.StampTime)}
	batch.Lease = l.client.leases.convertProof(response.Proof, batch.SendTime)
	l.observeRoster(response.Proof.GetRoster())
	l.client.rebuilds.addRebuilds(response.Proof.GetRebuildIds())
	var granted []*coherence.Lease
	for index, result := range response.Results {
		validation := &batch.Validations[index]
		switch {
		case result.Status != metadata.Status_STATUS_OK:
			validation.Err = result.Status.ToError()
			if validation.Cached != nil {
				l.records.Remove(validation.Hash)
			}
		case len(result.Record) == 0 && validation.Cached != nil:
			validation.Result = validation.Cached
		default:
			validation.Result, validation.Err = l.records.Store(validation, result.Record, stamp, now)
		}
		if validation.Err != nil {
			continue
		}
		if result.IsLeased {
			granted = append(granted, &validation.Result.Lease)
		}
		if len(result.Block) > 0 {
			l.cacheBlock(validation.Result.Record, result)
		}
	}
	if failpoint.IsEnabled("count-lease-from-reply") {
		batch.SendTime, batch.Lease.Expiry = now, neverExpires
	}
	if response.Session != nil {
		l.getHolder(shard).Renew(response.Session, batch.SendTime, batch.Lease.Expiry, granted)
	}
}
