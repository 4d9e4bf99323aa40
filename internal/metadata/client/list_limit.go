package client

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tyto-store/tyto/internal/metadata"
)

// A page of 1,000 long keys has 1 MiB. These limits count the entries that a gateway has requested and not received, and
// so bound the memory of the replicas that build the pages, and the bytes ahead of a commit's reply. The limit for one
// shard keeps an unavailable shard from using up the gateway's.
const (
	maxListEntriesPerShard = 16 << 10
	maxListEntries         = 128 << 10
	// minListCharge is the number of entries that a listing requests first where pages are short.
	minListCharge = 32
	// listQueueTimeout exceeds a failover, and leaves time for the read.
	listQueueTimeout = 2500 * time.Millisecond
)

// readWithinListLimits is read for a page of a listing. It returns ErrOverloaded if the limits leave no room in time.
//
// Most pages are far shorter than their limit, so it first requests twice the size of the route's last page. If that does not
// suffice, it reads the whole page again, which keeps the page a snapshot of the shard.
func (c *Client) readWithinListLimits(ctx context.Context, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	state, limit := getRouteState(c.router.Find(request.Key).Route), request.Limit
	request.Limit = min(limit, max(minListCharge, 2*state.lastPageEntries.Load()))
	response, err := c.chargeAndRead(ctx, state, request)
	isIncomplete := err == nil && request.Limit < limit && response.EntryCount >= request.Limit
	if request.Limit = limit; isIncomplete {
		response, err = c.chargeAndRead(ctx, state, request)
	}
	if err == nil && limit > minListCharge {
		state.lastPageEntries.Store(response.EntryCount)
	}
	return response, err
}

func (c *Client) chargeAndRead(ctx context.Context, state *routeState, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	entryCount := min(int64(request.Limit), maxListEntriesPerShard)
	for _, limit := range [...]*semaphore.Weighted{state.listEntries, c.listEntries} {
		if err := acquireListEntries(ctx, limit, entryCount); err != nil {
			return nil, err
		}
		defer limit.Release(entryCount)
	}
	return c.Read(ctx, request)
}

func acquireListEntries(ctx context.Context, limit *semaphore.Weighted, entryCount int64) error {
	if limit.TryAcquire(entryCount) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listQueueTimeout)
	defer cancel()
	if err := limit.Acquire(ctx, entryCount); err != nil {
		return fmt.Errorf("%w: too many listings are in progress: %w", metadata.ErrOverloaded, err)
	}
	return nil
}
