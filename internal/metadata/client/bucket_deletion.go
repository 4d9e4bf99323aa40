package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/floor"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// DeleteBucket deletes a bucket that has no versions and no delete markers, whatever uploads it has.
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
	closure, err := c.startDeletion(ctx, name)
	if err != nil {
		return err
	}
	timeFloor, err := closure.closeShards(ctx, metadata.Query_QUERY_BUCKET_IS_DRAINED)
	switch {
	case errors.Is(err, metadata.ErrBucketNotEmpty):
		// If this fails, the next request that a closed shard refuses cancels the attempt.
		_ = closure.reopen(ctx, closure.bucket.Configuration)
		return err
	case err != nil:
		return err
	}
	c.buckets.set(name, nil, 0)
	command := table.NewDeletion(keys.EncodeBucket(name), 0)
	command.TimeFloor, command.GatewayTime = max(timeFloor, closure.bucket.TimeFloor), c.clock.Wall().UnixMilli()
	return closure.swapRow(ctx, command)
}

// startDeletion joins the attempt in progress, if there is one.
func (c *Client) startDeletion(ctx context.Context, name string) (*bucketClosure, error) {
	bucket, version, err := c.readBucketRow(ctx, name)
	if err != nil {
		return nil, err
	}
	if !isBeingClosed(bucket) {
		// Looking first keeps a mistaken request from interrupting the traffic of a bucket in use.
		if err = c.checkBucketIsEmpty(ctx, bucket); errors.Is(err, metadata.ErrBucketClosed) {
			_, err = c.reopenBucket(ctx, bucket)
			return nil, cmp.Or(err, metadata.ErrConflict)
		}
		if err != nil {
			return nil, err
		}
	}
	return c.startClosure(ctx, bucket, version)
}

func (c *Client) checkBucketIsEmpty(ctx context.Context, bucket *metadata.Bucket) error {
	return floor.VisitSpans(ctx, c, keys.GetBucketContentSpan(bucket.Id), func(ctx context.Context, span keys.Span) error {
		request := &metadata.ReadRequest{Query: metadata.Query_QUERY_OBJECT_PAGE, Key: span.Start, EndKey: span.End, BucketGeneration: bucket.Generation, Limit: 1}
		if bucket.GetVersioning() != metadata.Versioning_VERSIONING_UNSPECIFIED {
			request.Query = metadata.Query_QUERY_VERSION_PAGE
		}
		return c.ReadPages(ctx, request, func(response *metadata.ReadResponse) error {
			if response.EntryCount > 0 {
				return metadata.ErrBucketNotEmpty
			}
			return nil
		})
	})
}
