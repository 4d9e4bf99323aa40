package object

import (
	"context"
	"errors"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
)

// BucketPolicies stores the text of each bucket's policy, which a front end evaluates. *Service implements it.
type BucketPolicies interface {
	// ResolveBucketPolicy asks the cluster only if the bucket is not cached, so the policy may have been replaced.
	ResolveBucketPolicy(ctx context.Context, bucket string) (BucketPolicy, error)
	// GetBucketPolicy returns the current policy.
	GetBucketPolicy(ctx context.Context, bucket string) (BucketPolicy, error)
	// IsBucketPolicyCached reports whether every operation since policy was returned has used it. A shard refuses an
	// operation that uses a replaced policy, so the result of one then proves that policy was current.
	IsBucketPolicyCached(policy BucketPolicy) bool
	// ReadRevocationFloor makes the node learn the floor of the root shard, as the reply to any read does.
	ReadRevocationFloor(ctx context.Context) error
	// SetBucketPolicy deletes the policy if text is empty. It enforces PublicAccessBlock.BlockPublicPolicy.
	SetBucketPolicy(ctx context.Context, bucket string, text []byte) error
}

var errPublicPolicy = &Error{Code: "AccessDenied", Message: "The policy allows the principal *, and the public access block of the bucket has BlockPublicPolicy."}

// ClosureAuthorizer is a Caller that checks the deletion or configuration of a bucket against its policy.
type ClosureAuthorizer = metadataclient.ClosureAuthorizer

// BucketPolicy is the policy of one version of a bucket. The zero value is that of a bucket that does not exist.
type BucketPolicy struct {
	// Text is empty if the bucket has no policy. It must not be modified.
	Text []byte
	// CORS and BlocksPublicACLs are from BucketSettings. They are here because they are confirmed with the policy.
	CORS             []byte
	BlocksPublicACLs bool
	// IsVersioned is set if the bucket's versioning is enabled or suspended.
	IsVersioned bool
	HasBucket   bool
	source      *metadata.Bucket
}

func toBucketPolicy(bucket *metadata.Bucket, err error) (BucketPolicy, error) {
	if errors.Is(err, metadata.ErrNoSuchBucket) {
		return BucketPolicy{}, nil
	}
	var configuration metadata.BucketConfiguration
	if err == nil {
		err = bucket.DecodeConfiguration(&configuration)
	}
	return BucketPolicy{
		Text: configuration.Policy, CORS: configuration.Cors, BlocksPublicACLs: configuration.BlocksPublicAcls,
		IsVersioned: configuration.Versioning != metadata.Versioning_VERSIONING_UNSPECIFIED, HasBucket: true, source: bucket,
	}, translateError(err)
}

// ResolveBucketPolicy implements BucketPolicies.
func (s *Service) ResolveBucketPolicy(ctx context.Context, bucket string) (BucketPolicy, error) {
	if cached := s.metadata.FindCachedBucket(bucket); cached != nil {
		return toBucketPolicy(cached, nil)
	}
	return s.GetBucketPolicy(ctx, bucket)
}

// GetBucketPolicy implements BucketPolicies.
func (s *Service) GetBucketPolicy(ctx context.Context, bucket string) (BucketPolicy, error) {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	return toBucketPolicy(s.metadata.GetBucket(ctx, bucket))
}

// ReadRevocationFloor implements BucketPolicies. No bucket has the name that it reads, so the read is never cached.
func (s *Service) ReadRevocationFloor(ctx context.Context) error {
	_, err := s.GetBucketPolicy(ctx, "-")
	return err
}

// IsBucketPolicyCached implements BucketPolicies.
func (s *Service) IsBucketPolicyCached(policy BucketPolicy) bool {
	return policy.source != nil && s.metadata.FindCachedBucket(policy.source.Name) == policy.source
}

// SetBucketPolicy implements BucketPolicies.
func (s *Service) SetBucketPolicy(ctx context.Context, bucket string, text []byte) error {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	return translateError(s.metadata.ConfigureBucket(ctx, bucket, func(configuration *metadata.BucketConfiguration) error {
		if configuration.BlocksPublicPolicy && access.IsPublicPolicy(text, bucket) {
			return errPublicPolicy
		}
		configuration.Policy = text
		return nil
	}))
}
