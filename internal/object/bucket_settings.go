package object

import (
	"bytes"
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
)

// MaxBucketTagCount is the limit of S3.
const MaxBucketTagCount = 50

// BucketSettings are the parts of a bucket's configuration that no read or write of an object depends on. The zero value
// is that of a new bucket.
type BucketSettings struct {
	Tags Pairs
	// CORS is empty or an encoded cors.Configuration.
	CORS []byte
	// PublicAccessBlock is nil if the bucket has none.
	PublicAccessBlock *PublicAccessBlock
	// ObjectOwnership belongs to the front end.
	ObjectOwnership string
}

// PublicAccessBlock has the settings of S3. SetBucketPolicy enforces BlockPublicPolicy. The others hold in any case, because
// no ACL grants anything and every request needs an access key.
type PublicAccessBlock struct {
	BlockPublicACLs, IgnorePublicACLs, BlockPublicPolicy, RestrictPublicBuckets bool
}

func toBucketSettings(stored *metadata.BucketConfiguration) BucketSettings {
	settings := BucketSettings{Tags: stored.Tags, CORS: stored.Cors, ObjectOwnership: string(stored.ObjectOwnership)}
	if stored.HasPublicAccessBlock {
		settings.PublicAccessBlock = &PublicAccessBlock{stored.BlocksPublicAcls, stored.IgnoresPublicAcls, stored.BlocksPublicPolicy, stored.RestrictsPublicBuckets}
	}
	return settings
}

// storeIn validates s.
func (s *BucketSettings) storeIn(stored *metadata.BucketConfiguration) error {
	var block PublicAccessBlock
	if stored.HasPublicAccessBlock = s.PublicAccessBlock != nil; stored.HasPublicAccessBlock {
		block = *s.PublicAccessBlock
	}
	stored.BlocksPublicAcls, stored.IgnoresPublicAcls = block.BlockPublicACLs, block.IgnorePublicACLs
	stored.BlocksPublicPolicy, stored.RestrictsPublicBuckets = block.BlockPublicPolicy, block.RestrictPublicBuckets
	stored.Tags, stored.Cors, stored.ObjectOwnership = s.Tags, s.CORS, []byte(s.ObjectOwnership)
	for name := range s.Tags.All() {
		if bytes.HasPrefix(name, []byte("aws:")) {
			return ErrInvalidTag.withMessage("The tag key %.200q has the reserved prefix aws:.", name).WithField("TagKey", string(name))
		}
	}
	return validateTags(s.Tags, MaxBucketTagCount)
}

// UpdateBucketSettings changes the settings atomically. update can run several times, and must not modify the bytes that it gets.
func (s *Service) UpdateBucketSettings(ctx context.Context, name string, update func(*BucketSettings)) error {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	return translateError(s.metadata.ConfigureBucket(ctx, name, func(stored *metadata.BucketConfiguration) error {
		settings := toBucketSettings(stored)
		update(&settings)
		return settings.storeIn(stored)
	}))
}
