package client

import (
	"context"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
)

// RunInCurrentBucket runs operation with the bucket as the root shard has it, and again with a newer one
// while operation returns ErrBucketClosed.
func (c *Client) RunInCurrentBucket(ctx context.Context, name string, operation func(*metadata.Bucket) error) error {
	if _, err := c.refreshBucket(ctx, name); err != nil {
		return err
	}
	return c.runInBucket(ctx, name, operation)
}

// CommitUnderConfiguration is CommitAll for commands that bucket.Configuration has caused. Once that may have been
// replaced, a shard refuses them with ErrBucketClosed (I13).
func (c *Client) CommitUnderConfiguration(ctx context.Context, bucket *metadata.Bucket, commands []*metadata.Command) []error {
	for _, command := range commands {
		setBucketFields(command, bucket)
		if failpoint.IsEnabled("expire-under-removed-rule") {
			command.BucketGeneration = ^uint64(0)
		}
	}
	return c.commitAllInBucket(ctx, bucket, commands)
}
