package object

import (
	"context"
	"errors"

	"github.com/maypok86/otter/v2"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
)

// A shard refuses plaintext under an outdated configuration, but only after its bytes are on the disks. So with a master
// key, a gateway confirms its cached bucket before it stores any plaintext. Each change of a default is also announced in the
// cluster map, so that a gateway stops encrypting, and because release 0.4 confirms a bucket only then.

// maxConfirmedBuckets bounds Service.confirmedBuckets. An evicted bucket costs one read.
const maxConfirmedBuckets = 16 << 10

// EncryptionAnnouncer spreads topology.Map.default_encryption_count.
type EncryptionAnnouncer interface {
	// AnnounceDefaultEncryption raises the count.
	AnnounceDefaultEncryption(ctx context.Context) error
}

// newConfirmationCache maps a configuration to the count of announcements that preceded a proof that it was current.
func newConfirmationCache() *otter.Cache[policyKey, uint64] {
	return otter.Must(&otter.Options[policyKey, uint64]{MaximumSize: maxConfirmedBuckets, Executor: func(task func()) { task() }})
}

// GetDefaultEncryption reports whether a bucket encrypts the writes that ask for nothing.
func (s *Service) GetDefaultEncryption(ctx context.Context, bucketName string) (bool, error) {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	bucket, err := s.metadata.GetBucket(ctx, bucketName)
	return err == nil && bucket.EncryptsByDefault(), translateError(err)
}

// SetDefaultEncryption changes no stored version. Once it has enabled the default, no plaintext is committed to the bucket,
// and no later request writes any to a disk.
func (s *Service) SetDefaultEncryption(ctx context.Context, bucketName string, isEnabled bool) error {
	configureContext, cancel := s.deadlines.limit(ctx)
	defer cancel()
	err := s.metadata.ConfigureBucket(configureContext, bucketName, func(configuration *metadata.BucketConfiguration) (err error) {
		if configuration.EncryptsByDefault = isEnabled; isEnabled {
			_, err = s.getActiveMasterKey(false)
		}
		return err
	})
	if err != nil || s.metadata.GetClusterMap().MasterKeyId == 0 {
		return translateError(err)
	}
	// This follows an unchanged configuration too, because an earlier attempt may have failed here.
	ctx, cancel = s.deadlines.limit(ctx)
	defer cancel()
	if err := s.announcer.AnnounceDefaultEncryption(ctx); err != nil {
		return ErrUnavailable.withCause(err)
	}
	return nil
}

// prepareWrite returns the bucket and the key for target. It makes no call if the cached bucket suffices.
func (s *Service) prepareWrite(ctx context.Context, target *destination) (bucket *metadata.Bucket, key writeKey, err error) {
	if bucket, err = s.metadata.ResolveBucket(ctx, target.bucket); err != nil {
		return nil, key, err
	}
	clusterMap := s.metadata.GetClusterMap()
	count := clusterMap.DefaultEncryptionCount
	mayHaveDefault := s.masterKeys != nil || clusterMap.MasterKeyId != 0
	key, err = s.selectWriteKey(bucket, target)
	trustsCache := !mayHaveDefault || key.secret != nil && s.isConfirmed(bucket, count) || failpoint.IsEnabled("store-plaintext-in-cached-bucket")
	// A refusal must not rest on a bucket that has been replaced.
	if err == nil && trustsCache {
		return bucket, key, nil
	}
	bucket, err = s.confirmer.confirmBucket(ctx, target.bucket, func() (*metadata.Bucket, error) {
		if _, err := s.metadata.ReadObject(ctx, target.bucket, target.key); err != nil && !errors.Is(err, metadata.ErrNoSuchKey) {
			return nil, err
		}
		return s.metadata.ResolveBucket(ctx, target.bucket)
	})
	if err != nil {
		return nil, key, err
	}
	key, err = s.selectWriteKey(bucket, target)
	if key.secret != nil {
		s.confirmedBuckets.Set(policyKey{bucket.Id, bucket.Generation}, count)
	}
	return bucket, key, err
}

// isConfirmed reports whether bucket was current after the announcement that gave count.
func (s *Service) isConfirmed(bucket *metadata.Bucket, count uint64) bool {
	if count == 0 {
		return true
	}
	confirmedCount, _ := s.confirmedBuckets.GetIfPresent(policyKey{bucket.Id, bucket.Generation})
	return confirmedCount == count
}
