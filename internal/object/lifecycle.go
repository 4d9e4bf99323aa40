package object

import (
	"context"

	"github.com/maypok86/otter/v2"

	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/metadata"
)

// maxCachedPolicyBytes bounds the stored size of the rules that a gateway keeps decoded.
const maxCachedPolicyBytes = 4 << 20

// policyKey identifies one configuration of one bucket.
type policyKey struct{ bucketID, generation uint64 }

type cachedPolicy struct {
	// policy is nil if the stored rules are invalid.
	policy *lifecycle.Policy
	size   int
}

func newPolicyCache() *otter.Cache[policyKey, cachedPolicy] {
	return otter.Must(&otter.Options[policyKey, cachedPolicy]{
		MaximumWeight: maxCachedPolicyBytes,
		Weigher:       func(_ policyKey, cached cachedPolicy) uint32 { return uint32(cached.size) },
		Executor:      func(task func()) { task() },
	})
}

// GetLifecycle returns the rules of a bucket, or nil if it has none.
func (s *Service) GetLifecycle(ctx context.Context, bucketName string) (*lifecycle.Configuration, error) {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	bucket, err := s.metadata.GetBucket(ctx, bucketName)
	if err != nil {
		return nil, translateError(err)
	}
	var stored metadata.BucketConfiguration
	if err := bucket.DecodeConfiguration(&stored); err != nil || len(stored.Lifecycle) == 0 {
		return nil, translateError(err)
	}
	configuration := &lifecycle.Configuration{}
	return configuration, translateError(configuration.UnmarshalVT(stored.Lifecycle))
}

// SetLifecycle replaces the rules of a bucket, or removes them if configuration is nil. Once it has returned nil,
// no earlier rule deletes anything.
func (s *Service) SetLifecycle(ctx context.Context, bucketName string, configuration *lifecycle.Configuration) error {
	var encoded []byte
	if configuration != nil {
		if err := configuration.Validate(); err != nil {
			return ErrInvalidArgument.withMessage("The lifecycle configuration is not valid: %v.", err)
		}
		encoded = metadata.EncodeMessage(configuration)
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	return translateError(s.metadata.ConfigureBucket(ctx, bucketName, func(stored *metadata.BucketConfiguration) error {
		stored.Lifecycle = encoded
		return nil
	}))
}

// findExpiration returns when version expires as the current one, under the rules that the gateway has cached. A shard
// has just accepted their generation. If the cache was emptied since and the bucket cannot be read, the request keeps its
// result, without a deadline.
func (s *Service) findExpiration(ctx context.Context, bucketName, key string, version *metadata.Object) (deadline lifecycle.Deadline) {
	bucket, _ := s.metadata.ResolveBucket(ctx, bucketName)
	if len(bucket.GetConfiguration()) == 0 || !version.IsLatest() {
		return deadline
	}
	if policy := s.findPolicy(bucket); policy != nil {
		candidate := lifecycle.Candidate{Key: key, Size: int64(version.Size), Tags: Pairs(version.Tags), StartTime: version.ModifiedTime}
		deadline, _ = policy.FindDeadline(lifecycle.CurrentVersion, &candidate)
	}
	return deadline
}

// describeUpload adds the expiration to toUpload, under the rules that findExpiration uses.
func (s *Service) describeUpload(ctx context.Context, bucketName, key string, record *metadata.Upload) Upload {
	upload := toUpload(key, record)
	if bucket, err := s.metadata.ResolveBucket(ctx, bucketName); err == nil {
		if policy := s.findPolicy(bucket); policy != nil {
			upload.Expiration, _ = policy.FindDeadline(lifecycle.IncompleteUpload, &lifecycle.Candidate{Key: key, StartTime: record.CreatedTime})
		}
	}
	return upload
}

// findPolicy returns nil unless bucket has valid rules.
func (s *Service) findPolicy(bucket *metadata.Bucket) *lifecycle.Policy {
	var stored metadata.BucketConfiguration
	if bucket.DecodeConfiguration(&stored) != nil || len(stored.Lifecycle) == 0 {
		return nil
	}
	key := policyKey{bucket.Id, bucket.Generation}
	cached, found := s.policies.GetIfPresent(key)
	if !found {
		cached.policy, _ = lifecycle.ParsePolicy(stored.Lifecycle, lifecycle.Day) // Package expiry reports the error.
		cached.size = len(stored.Lifecycle)
		s.policies.Set(key, cached)
	}
	return cached.policy
}
