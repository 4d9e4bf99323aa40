package lookup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

// A failed request stays in flight for a backoff before its reads try again. Retries join ordinary
// batches, so a failover costs the same messages however many reads wait. Each consecutive failure adds
// a step, because every gateway retries at a node that is trying to win an election.
var lookupBackoff = flow.Backoff{Min: 10 * time.Millisecond, Max: 100 * time.Millisecond, Step: 5 * time.Millisecond}

// errLookupFailed means that a validation gave no answer and may be repeated.
var errLookupFailed = errors.New("validation failed")

type (
	recordValidation = coherence.Validation[*metadata.Object]
	recordBatch      = coherence.Batch[*metadata.Object]
)

// lookupBatcher sends validations to one replica of a shard. It has no goroutine: a reader sends the first
// request, and the callback of each reply sends the next.
type lookupBatcher struct {
	*readTargets
	node  topology.NodeID
	queue coherence.Queue[*metadata.Object]
	// retryDelay is the time.Duration of the last backoff, or 0 after a success.
	retryDelay atomic.Int64
	// avoidedUntil is a clock.Instant.
	avoidedUntil atomic.Int64
	// stalls is used only for a follower.
	stalls stallDetector
}

func (b *lookupBatcher) isLeader() bool { return b == b.leaderBatcher }

func (b *lookupBatcher) avoid(now clock.Instant) {
	b.avoidedUntil.Store(int64(now.Add(avoidancePeriod)))
}

func (b *lookupBatcher) validate(ctx context.Context, validation recordValidation, read *arrival, now clock.Instant) (*metadata.Object, error) {
	batch, shared := b.waitForValidation(ctx, validation, read, now)
	switch {
	case batch == nil:
		return nil, errLookupFailed
	case !errors.Is(shared.Err, errLookupFailed) && !b.isCurrent(batch.Lease, read):
		return nil, errLeaseUnverified
	case shared.Err != nil:
		return nil, shared.Err
	}
	return shared.Result.Record, nil
}

// waitForValidation returns the finished batch that validation has joined, and its element. Both are nil if the read gives up.
func (b *lookupBatcher) waitForValidation(ctx context.Context, validation recordValidation, read *arrival, now clock.Instant) (*recordBatch, *recordValidation) {
	// Each read counts against the route's limit in an outage. Only its batch reports an outcome.
	var stalled <-chan struct{}
	if b.isLeader() {
		b.leader.Route.BeginCall()
		defer b.leader.Route.EndSharedCall()
	} else {
		stalled = b.stalls.getSignal()
	}
	batch, index, action := b.queue.Add(validation, now)
	b.perform(action)
	b.prepareProof(read, b.node)
	select {
	case <-batch.Done:
		return batch, &batch.Validations[index]
	case <-stalled:
		b.avoid(b.prover.Now())
	case <-b.leader.Replaced():
	case <-ctx.Done():
	}
	return nil, nil
}

func (b *lookupBatcher) perform(action coherence.Action[*metadata.Object]) {
	if action.Send != nil {
		b.transport.BatchWrites(func() { b.send(action.Send) })
	}
	if action.FlushDelay > 0 {
		time.AfterFunc(action.FlushDelay, func() { b.perform(b.queue.Flush(b.prover.Now())) })
	}
}

func (b *lookupBatcher) send(batch *recordBatch) {
	route := b.leader.Route
	request := b.buildRequest(batch)
	shard := request.ShardId
	timeout, address := followerTimeout, b.view.GetAddress(b.node)
	if b.isLeader() {
		timeout, address = routing.AttemptTimeout, b.leader.GetCallAddress()
		route.BeginCall()
	} else {
		b.stalls.beginCall()
	}
	metadata.LookupMethod.Go(b.transport, address, request, timeout, func(response *metadata.LookupResponse, err error) {
		now := b.prover.Now()
		if !b.isLeader() {
			b.stalls.endCall(now.Sub(batch.SendTime))
		}
		switch {
		case err != nil:
		case response.Hint != nil:
			b.router.Observe(response.Hint)
			err = metadata.ErrNotLeader
		case len(response.Results) != len(batch.Validations):
			err = fmt.Errorf("reply has %d results for %d keys", len(response.Results), len(batch.Validations))
		default:
			b.applyResponse(batch, request, response, now)
			b.retryDelay.Store(0)
			if b.transport.IsPacingWrites(address) {
				b.queue.RecordPacedReply()
			} else {
				b.queue.RecordRoundTrip(now.Sub(batch.SendTime))
			}
			if b.isLeader() {
				route.EndCall(true)
			}
			b.finish(batch, now)
			return
		}
		err = fmt.Errorf("%w: shard %d: %w", errLookupFailed, shard, err)
		for index := range batch.Validations {
			batch.Validations[index].Err = err
		}
		if !b.isLeader() {
			b.avoid(now)
			b.finish(batch, now)
			return
		}
		delay := lookupBackoff.GetNextDelay(time.Duration(b.retryDelay.Load()))
		b.retryDelay.Store(int64(delay))
		time.AfterFunc(delay, func() {
			route.EndCall(false)
			b.finish(batch, b.prover.Now())
		})
	})
}

func (b *lookupBatcher) finish(batch *recordBatch, now clock.Instant) {
	action := b.queue.Finish(now)
	close(batch.Done)
	b.perform(action)
}

func (b *lookupBatcher) buildRequest(batch *recordBatch) *metadata.LookupRequest {
	route := b.leader.Route
	request := &metadata.LookupRequest{ShardId: route.Shard().Id, RouteKey: route.Span.Start, Items: make([]*metadata.LookupItem, len(batch.Validations))}
	request.AllowsFollower = !b.isLeader()
	request.NeedsQuorum = !b.prover.AcceptsLeases() || b.isLeader() && (batch.NeedsQuorum || b.prover.NeedsQuorum(b.node, batch.SendTime))
	if b.usesLeases && b.isLeader() && !b.leader.IsForwarded() {
		request.Session = b.getHolder(request.ShardId).GetState()
	}
	isRemote := b.node != b.view.SelfID()
	prefersBlocks := !isInOtherZone(b.view, b.node) ||
		b.isLeader() && !b.prefersLocalBlocks && b.view.Snapshot().Supports(topology.FeatureOptionalBlocks)
	// A fetch would cost a leader that serves all gateways more than many records, and delay the whole batch.
	servesAllZones := b.isLeader() && !slices.Contains(b.roster.Load().nearest, b)
	items := make([]metadata.LookupItem, len(batch.Validations))
	for index := range items {
		validation := &batch.Validations[index]
		request.Items[index] = &items[index]
		// Nearly every read of a hot key would wait for the fetch.
		isHot := validation.IsHot(batch.SendTime)
		needsBlock := b.blocks != nil && isRemote && (prefersBlocks || isHot)
		items[index].IsBlockOptional = needsBlock && servesAllZones && !isHot
		b.fillItem(&items[index], validation, needsBlock)
	}
	return request
}

func (r *Reader) fillItem(item *metadata.LookupItem, validation *recordValidation, needsBlock bool) {
	item.BucketId, item.BucketGeneration, item.Key = validation.Key.BucketID, validation.Key.BucketGeneration, validation.Key.Name
	if needsBlock {
		item.RangeStart, item.RangeLength = validation.Range.Start, validation.Range.Length
	}
	if cached := validation.Cached; cached != nil {
		if needsBlock && r.hasBlock(item, cached.Record) {
			item.CachedVersion = metadata.GetVersionHint(cached.Record)
		}
		item.StampEpoch, item.StampTime = cached.Stamp.Epoch, uint64(cached.Stamp.Time)
		item.NeedsLease = r.usesLeases && cached.NeedsLease()
	}
}

// observeProof must precede every use of the reply that has proof.
func (r *Reader) observeProof(proof *metadata.LeaseProof) {
	r.view.ObserveRevocationFloor(proof.GetRevocationFloor())
	r.observeRebuilds(proof.GetRebuildIds())
}

// applyResult sets the result of validation, and updates the caches.
func (r *Reader) applyResult(validation *recordValidation, response *metadata.LookupResponse, index int, stamp coherence.Stamp, now clock.Instant) {
	result := response.Results[index]
	switch {
	case result.Status != metadata.Status_STATUS_OK:
		validation.Err = result.Status.ToError()
		if validation.Cached != nil {
			r.records.Remove(validation.Hash)
		}
	case len(result.Record) == 0 && validation.Cached != nil:
		validation.Result = validation.Cached
	default:
		validation.Result, validation.Err = r.records.Store(validation, result.Record, stamp, now)
	}
	if validation.Err == nil && len(result.Block) > 0 {
		r.cacheBlock(validation.Result.Record, result.BlockIndex, detachBlock(response, result.Block))
	}
}

func (b *lookupBatcher) applyResponse(batch *recordBatch, request *metadata.LookupRequest, response *metadata.LookupResponse, now clock.Instant) {
	stamp := coherence.Stamp{Epoch: response.StampEpoch, Time: clock.Instant(response.StampTime)}
	batch.Lease = b.prover.ConvertProof(response.Proof, batch.SendTime)
	b.observeRoster(response.Proof.GetRoster())
	batch.RevocationFloor, batch.RebuildIDs = response.Proof.GetRevocationFloor(), response.Proof.GetRebuildIds()
	b.observeProof(response.Proof)
	var granted []*coherence.Lease
	for index, result := range response.Results {
		validation := &batch.Validations[index]
		if b.applyResult(validation, response, index, stamp, now); validation.Err == nil && result.IsLeased {
			granted = append(granted, &validation.Result.Lease)
		}
	}
	if failpoint.IsEnabled("count-lease-from-reply") {
		batch.SendTime, batch.Lease.Expiry = now, neverExpires
	}
	if response.Session != nil {
		b.getHolder(request.ShardId).Renew(response.Session, batch.SendTime, batch.Lease.Expiry, granted)
	}
}
