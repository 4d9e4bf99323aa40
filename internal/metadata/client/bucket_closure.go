package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/floor"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// closureRenewalInterval is how often a closure that makes progress rewrites the bucket's row, so that waiting
// requests do not cancel it.
const closureRenewalInterval = 100 * time.Millisecond

// bucketClosure is one gateway's work on an odd generation of a bucket, to delete it or to change its configuration.
// Several gateways can share that generation, and the first that replaces it in the root row wins.
type bucketClosure struct {
	client *Client
	bucket *metadata.Bucket

	// rowMutex guards rowVersion and renewalTime during closeShards.
	rowMutex    sync.Mutex
	rowVersion  uint64
	renewalTime clock.Instant
}

// startClosure gives bucket, whose row has version, an odd generation. If it has one, it joins the closure in progress.
func (c *Client) startClosure(ctx context.Context, bucket *metadata.Bucket, version uint64) (closure *bucketClosure, err error) {
	if err := authorizeClosure(ctx, bucket); err != nil {
		return nil, err
	}
	if !isBeingClosed(bucket) {
		if version, err = c.advanceGeneration(ctx, bucket, version); err != nil {
			return nil, err
		}
	}
	return &bucketClosure{client: c, bucket: bucket, rowVersion: version, renewalTime: c.clock.Now()}, nil
}

// newBucketFloor makes a shard refuse the generations up to that of bucket. query checks it.
func newBucketFloor(bucket *metadata.Bucket, query metadata.Query) floor.Floor {
	return floor.Floor{
		Check:   &metadata.ReadRequest{Query: query, BucketGeneration: bucket.Generation},
		Command: &metadata.Command{Operation: metadata.Operation_OPERATION_CLOSE_BUCKET, BucketGeneration: bucket.Generation, MayPruneMarkers: true},
	}
}

// closeShards returns the highest time_floor in the replies to query, or ErrConflict if the closure was cancelled.
func (b *bucketClosure) closeShards(ctx context.Context, query metadata.Query) (timeFloor int64, err error) {
	var mutex sync.Mutex
	bucketFloor := newBucketFloor(b.bucket, query)
	bucketFloor.OnConfirmed = func(ctx context.Context, response *metadata.ReadResponse) error {
		mutex.Lock()
		timeFloor = max(timeFloor, response.TimeFloor)
		mutex.Unlock()
		return b.renewIfDue(ctx)
	}
	err = floor.Raise(ctx, b.client, keys.GetBucketContentSpan(b.bucket.Id), bucketFloor)
	return timeFloor, err
}

// reopen ends the closure with the next generation and configuration. It fails as swapRow does.
func (b *bucketClosure) reopen(ctx context.Context, configuration []byte) error {
	reopened := b.bucket.CloneVT()
	reopened.Generation, reopened.Configuration = b.bucket.Generation+1, configuration
	return b.swapRow(ctx, table.NewSwap(keys.EncodeBucket(reopened.Name), 0, reopened))
}

func (b *bucketClosure) renewIfDue(ctx context.Context) error {
	if !b.rowMutex.TryLock() {
		return nil
	}
	defer b.rowMutex.Unlock()
	now := b.client.clock.Now()
	if now.Sub(b.renewalTime) < closureRenewalInterval {
		return nil
	}
	b.renewalTime = now
	return b.swapRow(ctx, table.NewSwap(keys.EncodeBucket(b.bucket.Name), 0, b.bucket))
}

// swapRow commits command against the row of this closure, whichever gateway renewed it last. It returns
// ErrConflict if the bucket has another generation, and ErrNoSuchBucket if another gateway has deleted it.
func (b *bucketClosure) swapRow(ctx context.Context, command *metadata.Command) error {
	for {
		command.ExpectedVersion = b.rowVersion
		err := b.client.Commit(ctx, command)
		if err == nil {
			b.rowVersion = command.NewVersion
		}
		if !errors.Is(err, metadata.ErrConflict) {
			return err
		}
		current, version, err := b.client.readBucketRow(ctx, b.bucket.Name)
		if err != nil || !current.EqualVT(b.bucket) {
			return cmp.Or(err, metadata.ErrConflict)
		}
		b.rowVersion = version
	}
}
