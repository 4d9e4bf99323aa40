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
	// listQueueTimeout exceeds a failover, and leaves time for the read.
	listQueueTimeout = 2500 * time.Millisecond
)

// readWithinListLimits is read for a page of a listing. It returns ErrOverloaded if the limits leave no room in time.
func (c *Client) readWithinListLimits(ctx context.Context, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	entryCount := min(int64(request.Limit), maxListEntriesPerShard)
	for _, limit := range [...]*semaphore.Weighted{getRouteState(c.router.Find(request.Key).Route).listEntries, c.listEntries} {
		if err := acquireListEntries(ctx, limit, entryCount); err != nil {
			return nil, err
		}
		defer limit.Release(entryCount)
	}
	return c.read(ctx, request)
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
