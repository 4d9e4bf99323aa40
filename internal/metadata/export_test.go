package metadata

import (
	"context"

	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// MaxSessionsPerShard is the number of sessions at which a shard starts to evict them.
const MaxSessionsPerShard = maxSessionsPerShard

// MaxAcceptedCommands is the number of writes that a client takes one by one while a shard is silent.
const MaxAcceptedCommands = maxBatchesInFlight + maxQueuedCommands

// CreateBucketWithID lets a test place shard boundaries inside a bucket.
func (c *Client) CreateBucketWithID(ctx context.Context, name string, id uint64) (*Bucket, error) {
	return c.createBucket(ctx, name, id)
}

// StartBucketDeletion does all of DeleteBucket but its last step, as a gateway that dies would.
func (c *Client) StartBucketDeletion(ctx context.Context, name string) error {
	bucket, version, err := c.readBucketRow(ctx, name)
	if err == nil {
		_, err = c.advanceGeneration(ctx, bucket, version)
	}
	if err != nil {
		return err
	}
	return c.drainBucket(ctx, bucket)
}

// FillBucketMarkers closes so many absent buckets that the shard of firstID prunes its markers.
func (c *Client) FillBucketMarkers(ctx context.Context, firstID uint64) error {
	var commands []*Command
	for offset := range uint64(maxBucketMarkers) {
		bucket := &Bucket{Id: firstID + offset, Generation: 1}
		commands = append(commands, bucket.newCommand(Operation_OPERATION_CLOSE_BUCKET, ""))
	}
	if err := getFirstError(c.commitAll(ctx, commands)); err != nil {
		return err
	}
	return c.drainBucket(ctx, &Bucket{Id: firstID + maxBucketMarkers, Generation: 1})
}

// ForgetSession makes the next write to the shard of key start a new session.
func (c *Client) ForgetSession(bucket *Bucket, key string) {
	state := getRouteState(c.router.Find(keys.EncodeObject(bucket.Id, key)).Route)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.session = nil
}
