package client

import (
	"context"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
)

// FindCachedBucket returns nil or the bucket that requests use now. A replaced entry never returns to the cache, so a
// caller that gets the same pointer before and after a request knows the configuration under which shards answered it.
func (c *Client) FindCachedBucket(name string) *metadata.Bucket { return c.buckets.find(name) }

// ClosureAuthorizer is a Caller that the policy of a bucket can forbid to delete or configure it.
type ClosureAuthorizer interface {
	// AuthorizeClosure takes the policy in the row that the caller is about to replace. Its error ends the change.
	AuthorizeClosure(policy []byte) error
}

func authorizeClosure(ctx context.Context, bucket *metadata.Bucket) error {
	authorizer, hasAuthorizer := ctx.Value(callerKey{}).(ClosureAuthorizer)
	if !hasAuthorizer || failpoint.IsEnabled("close-bucket-under-earlier-policy") {
		return nil
	}
	var configuration metadata.BucketConfiguration
	if err := bucket.DecodeConfiguration(&configuration); err != nil {
		return err
	}
	return authorizer.AuthorizeClosure(configuration.Policy)
}
