package object

import (
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
)

// ErrQuotaExceeded is a definite outcome.
var ErrQuotaExceeded = &Error{Code: "QuotaExceeded", Message: "The bucket has reached its quota."}

// Quotas is implemented by usage.Service. Its methods make no call.
type Quotas interface {
	// HasQuotas is false if CheckQuota succeeds for every bucket.
	HasQuotas() bool
	// IsReportedFull does not depend on the cached bucket, which can have an earlier quota or an earlier ID.
	IsReportedFull(bucketName string) bool
	// CheckQuota returns a description for the client if bucket has reached a quota.
	CheckQuota(bucket *metadata.Bucket) error
}

// checkQuota precedes a write that adds bytes or a version. Before a refusal it reads the current quota, which may have been raised.
func (s *Service) checkQuota(ctx context.Context, bucketName string) error {
	if s.quotas == nil || !s.quotas.HasQuotas() {
		return nil
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	bucket, err := s.metadata.ResolveBucket(ctx, bucketName)
	if err == nil && s.quotas.CheckQuota(bucket) == nil && !s.quotas.IsReportedFull(bucketName) {
		return nil
	}
	if err == nil {
		bucket, err = s.metadata.GetBucket(ctx, bucketName)
	}
	if err != nil {
		return translateError(err)
	}
	if err := s.quotas.CheckQuota(bucket); err != nil {
		return ErrQuotaExceeded.withMessage("The bucket accepts no further uploads: %v. Delete objects, or ask an operator to raise the quota.", err)
	}
	return nil
}
