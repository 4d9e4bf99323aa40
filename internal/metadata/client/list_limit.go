package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/metadata"
)

// The pools of listings count the entries that a gateway has requested and not received, and so bound the memory of the
// replicas that build the pages, and the bytes ahead of a commit's reply.
const (
	// listEntryBytes is the charge for one entry: a page of 1,000 long keys has 1 MiB.
	listEntryBytes = 1 << 10
	// maxListBytesPerShard keeps an unavailable shard from using up flow.ShareListings, which is at least twice as large.
	maxListBytesPerShard = 16 << 20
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
	byteCount := min(int64(request.Limit)*listEntryBytes, maxListBytesPerShard)
	for _, pool := range [...]*flow.Pool{state.listBytes, c.listBytes} {
		if err := pool.AcquireWithin(ctx, byteCount, listQueueTimeout); err != nil {
			return nil, fmt.Errorf("%w: too many listings are in progress: %w", metadata.ErrOverloaded, err)
		}
		defer pool.Release(byteCount)
	}
	return c.Read(ctx, request)
}
