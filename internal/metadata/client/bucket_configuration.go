package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// UpdateBucketConfiguration replaces the configuration of a bucket by the result of update, which may run several times
// and must not modify its argument. An error of update is returned unchanged. Until every node has
// topology.FeatureBucketConfiguration, it returns ErrUpgradePending.
//
// The root row gets the configuration only after every shard of the bucket refuses all generations that had another.
// So from the first use of a configuration, no write under an earlier one is applied (I13). The bucket's requests
// wait meanwhile, and cancel a change that makes no progress.
func (c *Client) UpdateBucketConfiguration(ctx context.Context, name string, update func(current []byte) ([]byte, error)) error {
	if err := c.checkConfigurationSupport(name); err != nil {
		return err
	}
	for {
		bucket, version, err := c.readBucketRow(ctx, name)
		if err != nil {
			return err
		}
		configuration, err := update(bucket.Configuration)
		if err != nil || bytes.Equal(configuration, bucket.Configuration) {
			// This result also describes the row, which can have a newer policy than the caller has checked.
			return cmp.Or(authorizeClosure(ctx, bucket), err)
		}
		if err := checkConfigurationSize(configuration); err != nil {
			return err
		}
		// ErrNoSuchBucket can be about an earlier bucket of the name.
		if err := c.replaceConfiguration(ctx, bucket, version, configuration); !errors.Is(err, metadata.ErrConflict) && !errors.Is(err, metadata.ErrNoSuchBucket) {
			return err
		}
	}
}

func (c *Client) checkConfigurationSupport(name string) error {
	if !c.view.Snapshot().Supports(topology.FeatureBucketConfiguration) {
		return fmt.Errorf("%w: the configuration of bucket %q needs protocol version %d",
			metadata.ErrUpgradePending, name, topology.FeatureBucketConfiguration.GetVersion())
	}
	return nil
}

func checkConfigurationSize(configuration []byte) error {
	if len(configuration) > metadata.MaxBucketConfigurationSize {
		return fmt.Errorf("%w: %d bytes, expected at most %d", metadata.ErrConfigurationTooLarge, len(configuration), metadata.MaxBucketConfigurationSize)
	}
	return nil
}

func (c *Client) replaceConfiguration(ctx context.Context, bucket *metadata.Bucket, version uint64, configuration []byte) error {
	if !isBeingClosed(bucket) && !failpoint.IsEnabled("reuse-lost-bucket-generation") {
		// A gateway can have cached a generation that a rebuild of the root shard has lost. That is from an earlier epoch.
		bucket.Generation = max(bucket.Generation, c.getEpochGeneration())
	}
	closure, err := c.startClosure(ctx, bucket, version)
	if err != nil {
		return err
	}
	if !failpoint.IsEnabled("configure-open-bucket") {
		if _, err := closure.closeShards(ctx, metadata.Query_QUERY_BUCKET_IS_CLOSED); err != nil {
			return err
		}
	}
	// Every shard refuses the cached bucket by now.
	c.buckets.set(bucket.Name, nil, 0)
	return closure.reopen(ctx, configuration)
}

// GetClusterMap returns the map by which the client routes.
func (c *Client) GetClusterMap() *topology.Snapshot { return c.view.Snapshot() }

// hasSameConfiguration reports whether a write that was built for one version of a bucket's row is valid for the other.
func hasSameConfiguration(left, right *metadata.Bucket) bool {
	return left.GetId() == right.GetId() &&
		(bytes.Equal(left.GetConfiguration(), right.GetConfiguration()) || failpoint.IsEnabled("confirm-only-bucket-id"))
}

// ConfigureBucket is UpdateBucketConfiguration for an update that modifies the decoded configuration.
func (c *Client) ConfigureBucket(ctx context.Context, name string, update func(*metadata.BucketConfiguration) error) error {
	return c.UpdateBucketConfiguration(ctx, name, func(current []byte) ([]byte, error) {
		configuration := &metadata.BucketConfiguration{}
		if err := configuration.UnmarshalVT(current); err != nil {
			return nil, fmt.Errorf("decode the configuration of bucket %q: %w", name, err)
		}
		err := update(configuration)
		return metadata.EncodeMessage(configuration), err
	})
}
