package lookup

import (
	"context"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
)

// maxRelayedRequests bounds the requests of other gateways that wait at a relay.
const maxRelayedRequests = 256

// serveRelay answers another gateway by a quorum read that it sends after the request has arrived (Q5). It makes one attempt.
func (r *Reader) serveRelay(ctx context.Context, _ rpc.Peer, request *metadata.RelayRequest) (*metadata.LookupResponse, error) {
	defer r.relayedRequestCount.Add(-1)
	if r.relayedRequestCount.Add(1) > maxRelayedRequests {
		return nil, rpc.ErrOverloaded
	}
	item := request.GetItem()
	if item == nil {
		return nil, errors.New("relay request has no item")
	}
	key := coherence.Key{BucketID: item.BucketId, BucketGeneration: item.BucketGeneration, Name: item.Key}
	validation := recordValidation{
		Key: key, Hash: coherence.HashKey(key.BucketID, key.Name), Range: coherence.Range{Start: item.RangeStart, Length: item.RangeLength},
		NeedsQuorum: !failpoint.IsEnabled("relay-accepts-lease"), IsPopular: true,
	}
	validation.Cached = r.records.Find(validation.Hash, key)
	batcher, now := r.findKeyTargets(key).leaderBatcher, r.prover.Now()
	batch, shared := batcher.waitForValidation(ctx, validation, &arrival{time: now}, now)
	if batch == nil {
		return nil, errLookupFailed
	}
	// The sender may know the leader of a later rebuild of the shard. The attempt has let this node correct its own route.
	if batcher.node != request.Leader && !failpoint.IsEnabled("relay-asks-other-leader") {
		return nil, fmt.Errorf("relay has asked node %d, expected node %d", batcher.node, request.Leader)
	}
	result := &metadata.LookupResult{Status: metadata.Status_STATUS_OK}
	switch {
	case shared.Err == nil:
		result.Record = shared.Result.GetEncoding()
		result.Block, result.BlockIndex = r.findBlock(item, shared.Result.Record)
	case errors.Is(shared.Err, metadata.ErrNoSuchKey):
		result.Status = metadata.Status_STATUS_NO_SUCH_KEY
	case errors.Is(shared.Err, metadata.ErrBucketClosed):
		result.Status = metadata.Status_STATUS_BUCKET_CLOSED
	default:
		return nil, shared.Err
	}
	proof := &metadata.LeaseProof{IsQuorum: true, RevocationFloor: batch.RevocationFloor, RebuildIds: batch.RebuildIDs}
	if failpoint.IsEnabled("relay-omits-shard-state") {
		proof = nil
	}
	return &metadata.LookupResponse{Results: []*metadata.LookupResult{result}, Proof: proof}, nil
}
