package client

import (
	"cmp"
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/floor"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/state"
)

// MaxAcceptedCommands is the number of writes that a client takes one by one while a shard is silent.
const MaxAcceptedCommands = maxAcceptedCommands

const MaxBatchesInFlight = maxBatchesInFlight

// CreateBucketWithID lets a test place shard boundaries inside a bucket.
func (c *Client) CreateBucketWithID(ctx context.Context, name string, id uint64) (*metadata.Bucket, error) {
	return c.createBucket(ctx, name, id, nil)
}

// StartBucketDeletion does all of DeleteBucket but its last step, as a gateway that dies would.
func (c *Client) StartBucketDeletion(ctx context.Context, name string) error {
	attempt, err := c.startDeletion(ctx, name)
	if err != nil {
		return err
	}
	_, err = attempt.closeShards(ctx, metadata.Query_QUERY_BUCKET_IS_DRAINED)
	return err
}

// CloseFirstShard starts a deletion whose first listing missed an object, and closes only the bucket's first shard.
func (c *Client) CloseFirstShard(ctx context.Context, name string) error {
	bucket, version, err := c.readBucketRow(ctx, name)
	if err == nil {
		_, err = c.advanceGeneration(ctx, bucket, version)
	}
	if err != nil {
		return err
	}
	return c.Commit(ctx, newCommand(bucket, metadata.Operation_OPERATION_CLOSE_BUCKET, ""))
}

// FillBucketMarkers closes so many absent buckets that the shard of firstID prunes its markers.
func (c *Client) FillBucketMarkers(ctx context.Context, firstID uint64) error {
	var commands []*metadata.Command
	for offset := range uint64(state.MaxBucketMarkers) {
		bucket := &metadata.Bucket{Id: firstID + offset, Generation: 1}
		commands = append(commands, newCommand(bucket, metadata.Operation_OPERATION_CLOSE_BUCKET, ""))
	}
	if err := cmp.Or(c.CommitAll(ctx, commands)...); err != nil {
		return err
	}
	span := keys.GetBucketContentSpan(firstID + state.MaxBucketMarkers)
	return floor.Raise(ctx, c, span, newBucketFloor(&metadata.Bucket{Generation: 1}, metadata.Query_QUERY_BUCKET_IS_DRAINED))
}

// PutEmptyParts adds count parts to an upload in a few batches.
func (c *Client) PutEmptyParts(ctx context.Context, bucket *metadata.Bucket, key string, uploadID []byte, count uint32) error {
	var commands []*metadata.Command
	for index := range count {
		command := newCommand(bucket, metadata.Operation_OPERATION_PUT_PART, key)
		command.UploadId, command.PartNumber, command.Value = uploadID, index+1, metadata.EncodeRecord(&metadata.Part{Number: index + 1})
		commands = append(commands, command)
	}
	return cmp.Or(c.CommitAll(ctx, commands)...)
}

// ForgetSession makes the next write to the shard of key start a new session.
func (c *Client) ForgetSession(bucket *metadata.Bucket, key string) {
	sessions := &getRouteState(c.router.Find(keys.EncodeObject(bucket.Id, key)).Route).sessions
	current, _ := sessions.Begin(0, c.getSessionFloor(), nil)
	sessions.Begin(0, c.getSessionFloor(), current)
}

// ReservePrefetchedEntries leaves capacity for prefetchCount prefetches. It returns false if less than the rest is free.
func (c *Client) ReservePrefetchedEntries(prefetchCount int64) bool {
	return c.prefetchedBytes.TryAcquire(c.prefetchedBytes.GetCapacity() - prefetchCount*prefetchBytes)
}

// CacheBucket stores bucket as if the root shard had confirmed it before any rebuild.
func (c *Client) CacheBucket(bucket *metadata.Bucket) { c.buckets.set(bucket.Name, bucket, 0) }
