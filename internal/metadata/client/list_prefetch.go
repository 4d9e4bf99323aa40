package client

import (
	"bytes"
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

const (
	// sequentialShardCount is the number of shards that a listing reads before it prefetches. Most pages end in these.
	sequentialShardCount = 4
	maxPrefetchBatchSize = 256
	// The entries that a gateway's prefetches have requested, or hold for their listings, may use this part of flow.ShareListings.
	prefetchShareDivisor = 4
	prefetchBytes        = minListCharge * listEntryBytes
)

// listPrefetcher reads the first entries of later shards concurrently, so that a page across thousands of sparse shards
// meets its deadline. The listing still follows the resume keys, and takes a prefetched response only if that
// continues it without a gap. So outdated routes affect only speed, and a shard beyond the page cannot fail it.
type listPrefetcher struct {
	client *Client
	// encodedPrefixSize is the length of the listing's prefix as a routing key.
	encodedPrefixSize int
	prefetchByStart   map[string]*listPrefetch
	// interiorReadCount counts those of the readCount shards for which isInterior is true.
	readCount, interiorReadCount int
}

type listPrefetch struct {
	// cancel also releases the charge against Client.prefetchedBytes.
	cancel   context.CancelFunc
	done     chan struct{}
	response *metadata.ReadResponse
	err      error
}

// readPage returns the entries of one shard from request.Key, or from an earlier key not before minStartKey. They can
// exceed request.Limit. The caller must cancel ctx when the listing ends.
func (p *listPrefetcher) readPage(ctx context.Context, request *metadata.ReadRequest, minStartKey []byte) (*metadata.ReadResponse, error) {
	span := p.client.router.Find(request.Key).Route.Span
	if p.readCount++; p.isInterior(span, request.Delimiter) {
		p.interiorReadCount++
	}
	prefetch := p.prefetchByStart[string(span.Start)]
	if prefetch == nil && p.readCount > sequentialShardCount {
		p.startBatch(ctx, request, span.End)
	}
	if prefetch != nil && bytes.Compare(span.Start, minStartKey) >= 0 {
		<-prefetch.done
		p.dropPrefetch(string(span.Start))
		if prefetch.err != nil || isCompletePast(prefetch.response, request.Key) {
			return prefetch.response, prefetch.err
		}
	}
	return p.client.readWithinListLimits(ctx, request)
}

// isCompletePast reports whether a prefetched response has all entries of its shard, and covers key. An incomplete one
// is not continued, because a page is a snapshot within a shard.
func isCompletePast(response *metadata.ReadResponse, key []byte) bool {
	return response.EntryCount < minListCharge && keys.Span{End: response.ResumeKey}.IsBeforeEnd(key)
}

// isInterior estimates whether all keys of span have the same common prefix. A listing skips such a shard unless the
// earlier shards had no key with that prefix.
func (p *listPrefetcher) isInterior(span keys.Span, delimiter []byte) bool {
	commonPrefix := metadata.FindCommonPrefix(span.Start, p.encodedPrefixSize, delimiter)
	return commonPrefix != nil && bytes.HasPrefix(span.End, commonPrefix)
}

// startBatch prefetches the routes from startKey: no more shards, and no more interior ones, than the listing has needed so far.
func (p *listPrefetcher) startBatch(ctx context.Context, request *metadata.ReadRequest, startKey []byte) {
	for start := range p.prefetchByStart {
		if start < string(request.Key) {
			p.dropPrefetch(start)
		}
	}
	remainingCount, remainingInteriorCount := min(p.readCount, maxPrefetchBatchSize), p.interiorReadCount
	for remainingCount > 0 && request.GetSpan().Contains(startKey) {
		span := keys.Span{Start: startKey, End: p.client.router.Find(startKey).Route.Span.End}
		startKey = span.End
		if p.isInterior(span, request.Delimiter) {
			if remainingInteriorCount == 0 {
				continue
			}
			remainingInteriorCount--
		}
		if p.prefetchByStart[string(span.Start)] == nil && !p.tryPrefetch(ctx, request, span.Start) {
			return
		}
		remainingCount--
	}
}

// tryPrefetch returns false if Client.prefetchedBytes is exhausted. It never waits, because listings hold charges while they wait.
func (p *listPrefetcher) tryPrefetch(ctx context.Context, request *metadata.ReadRequest, startKey []byte) bool {
	client := p.client
	if !client.prefetchedBytes.TryAcquire(prefetchBytes) {
		return false
	}
	request = request.CloneVT()
	request.Key, request.Limit = startKey, minListCharge
	prefetch := &listPrefetch{done: make(chan struct{})}
	ctx, prefetch.cancel = context.WithCancel(ctx)
	p.prefetchByStart[string(startKey)] = prefetch
	go func() {
		defer close(prefetch.done)
		prefetch.response, prefetch.err = client.chargeAndRead(ctx, getRouteState(client.router.Find(startKey).Route), request)
		charge := int64(max(1, prefetch.response.GetEntryCount())) * listEntryBytes
		client.prefetchedBytes.Release(prefetchBytes - charge)
		context.AfterFunc(ctx, func() { client.prefetchedBytes.Release(charge) })
	}()
	return true
}

func (p *listPrefetcher) dropPrefetch(startKey string) {
	p.prefetchByStart[startKey].cancel()
	delete(p.prefetchByStart, startKey)
}
