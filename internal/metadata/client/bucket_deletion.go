package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// deletionRenewalInterval is how often an attempt that makes progress rewrites the bucket's row, so that waiting
// requests do not cancel it.
const deletionRenewalInterval = 100 * time.Millisecond

// maxDeletionRounds bounds the shards that a deletion visits in sequence, because its deadline does not grow with their number.
const maxDeletionRounds = 8

// minParallelShards is the lowest limit on the concurrent requests of a deletion.
const minParallelShards = 16

// DeleteBucket deletes a bucket that has no objects, whatever uploads it has.
//
// An attempt makes the generation odd, closes every shard of the bucket for it, and checks that each
// is empty. Only a higher generation passes a closed shard, and none exists while the root row has
// this one. So the compare-and-set that deletes the row loses no acknowledged object (I13).
func (c *Client) DeleteBucket(ctx context.Context, name string) error {
	for {
		if err := c.tryDeleteBucket(ctx, name); !errors.Is(err, metadata.ErrConflict) && !errors.Is(err, metadata.ErrBucketClosed) {
			return err
		}
	}
}

func (c *Client) tryDeleteBucket(ctx context.Context, name string) error {
	attempt, err := c.startDeletion(ctx, name)
	if err != nil {
		return err
	}
	timeFloor, err := attempt.drainShards(ctx)
	switch {
	case errors.Is(err, metadata.ErrBucketNotEmpty):
		reopened := attempt.bucket.CloneVT()
		reopened.Generation++
		// If this fails, the next request that a closed shard refuses cancels the attempt.
		_ = attempt.swapRow(ctx, table.NewSwap(keys.EncodeBucket(name), 0, reopened))
		return err
	case err != nil:
		return err
	}
	c.buckets.set(name, nil, 0)
	command := table.NewDeletion(keys.EncodeBucket(name), 0)
	command.TimeFloor, command.GatewayTime = max(timeFloor, attempt.bucket.TimeFloor), c.clock.Wall().UnixMilli()
	return attempt.swapRow(ctx, command)
}

// deletionAttempt is one gateway's work on an odd generation of a bucket. Several gateways can share that generation.
type deletionAttempt struct {
	client *Client
	bucket *metadata.Bucket

	// rowMutex guards rowVersion and renewalTime during drainShards.
	rowMutex    sync.Mutex
	rowVersion  uint64
	renewalTime clock.Instant
}

// startDeletion joins the attempt in progress, if there is one.
func (c *Client) startDeletion(ctx context.Context, name string) (*deletionAttempt, error) {
	bucket, version, err := c.readBucketRow(ctx, name)
	if err != nil {
		return nil, err
	}
	if !isBeingDeleted(bucket) {
		// Looking first keeps a mistaken request from interrupting the traffic of a bucket in use.
		if err = c.checkBucketIsEmpty(ctx, bucket); errors.Is(err, metadata.ErrBucketClosed) {
			_, err = c.reopenBucket(ctx, bucket)
			return nil, cmp.Or(err, metadata.ErrConflict)
		}
		if err != nil {
			return nil, err
		}
		if version, err = c.advanceGeneration(ctx, bucket, version); err != nil {
			return nil, err
		}
	}
	return &deletionAttempt{client: c, bucket: bucket, rowVersion: version, renewalTime: c.clock.Now()}, nil
}

// visitBucketSpans runs visit concurrently, with a request for each presumed shard of bucket. Their spans cover the bucket
// without a gap, whatever the real shards are.
func (c *Client) visitBucketSpans(ctx context.Context, bucket *metadata.Bucket, query metadata.Query, visit func(context.Context, *metadata.ReadRequest) error) error {
	var spans []keys.Span
	for rest := keys.GetBucketContentSpan(bucket.Id); !rest.IsEmpty(); {
		span := rest.Intersect(c.router.Find(rest.Start).Route.Span)
		spans, rest.Start = append(spans, span), span.End
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(minParallelShards, (len(spans)+maxDeletionRounds-1)/maxDeletionRounds))
	for _, span := range spans {
		group.Go(func() error {
			return visit(ctx, &metadata.ReadRequest{Query: query, Key: span.Start, EndKey: span.End, BucketGeneration: bucket.Generation, Limit: 1})
		})
	}
	return group.Wait()
}

func (c *Client) checkBucketIsEmpty(ctx context.Context, bucket *metadata.Bucket) error {
	return c.visitBucketSpans(ctx, bucket, metadata.Query_QUERY_OBJECT_PAGE, func(ctx context.Context, request *metadata.ReadRequest) error {
		return c.ReadPages(ctx, request, func(response *metadata.ReadResponse) error {
			if response.EntryCount > 0 {
				return metadata.ErrBucketNotEmpty
			}
			return nil
		})
	})
}

// drainShards returns an upper bound on the times of the bucket's versions, or ErrConflict if the attempt was cancelled.
func (a *deletionAttempt) drainShards(ctx context.Context) (timeFloor int64, err error) {
	var mutex sync.Mutex
	err = a.client.visitBucketSpans(ctx, a.bucket, metadata.Query_QUERY_BUCKET_IS_DRAINED, func(ctx context.Context, request *metadata.ReadRequest) error {
		spanTimeFloor, err := a.client.drainSpan(ctx, request)
		if err != nil {
			return err
		}
		mutex.Lock()
		timeFloor = max(timeFloor, spanTimeFloor)
		mutex.Unlock()
		return a.renewIfDue(ctx)
	})
	return timeFloor, err
}

// drainSpan closes the shards in the span of request, and returns an upper bound on the times of the versions that they had.
func (c *Client) drainSpan(ctx context.Context, request *metadata.ReadRequest) (timeFloor int64, err error) {
	for {
		err := c.ReadPages(ctx, request, func(response *metadata.ReadResponse) error {
			timeFloor = max(timeFloor, response.TimeFloor)
			return nil
		})
		if !errors.Is(err, metadata.ErrConflict) {
			return timeFloor, err
		}
		err = c.Commit(ctx, &metadata.Command{
			Operation: metadata.Operation_OPERATION_CLOSE_BUCKET, Key: request.Key, BucketGeneration: request.BucketGeneration,
			MayPruneMarkers: true,
		})
		if err != nil {
			return 0, err
		}
	}
}

func (a *deletionAttempt) renewIfDue(ctx context.Context) error {
	if !a.rowMutex.TryLock() {
		return nil
	}
	defer a.rowMutex.Unlock()
	now := a.client.clock.Now()
	if now.Sub(a.renewalTime) < deletionRenewalInterval {
		return nil
	}
	a.renewalTime = now
	return a.swapRow(ctx, table.NewSwap(keys.EncodeBucket(a.bucket.Name), 0, a.bucket))
}

// swapRow commits command against the row of this attempt, whichever gateway renewed it last. It returns
// ErrConflict if the bucket has another generation, and ErrNoSuchBucket if another gateway has deleted it.
func (a *deletionAttempt) swapRow(ctx context.Context, command *metadata.Command) error {
	for {
		command.ExpectedVersion = a.rowVersion
		err := a.client.Commit(ctx, command)
		if err == nil {
			a.rowVersion = command.NewVersion
		}
		if !errors.Is(err, metadata.ErrConflict) {
			return err
		}
		current, version, err := a.client.readBucketRow(ctx, a.bucket.Name)
		if err != nil || !current.EqualVT(a.bucket) {
			return cmp.Or(err, metadata.ErrConflict)
		}
		a.rowVersion = version
	}
}
