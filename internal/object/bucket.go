package object

import (
	"cmp"
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
)

// CreateBucket creates an empty bucket.
func (s *Service) CreateBucket(ctx context.Context, name string) error {
	return s.CreateBucketWithSettings(ctx, name, BucketSettings{})
}

// CreateBucketWithSettings creates an empty bucket and its settings in one step.
func (s *Service) CreateBucketWithSettings(ctx context.Context, name string, settings BucketSettings) error {
	var configuration metadata.BucketConfiguration
	if err := cmp.Or(CheckBucketName(name), settings.storeIn(&configuration)); err != nil {
		return err
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	_, err := s.metadata.CreateConfiguredBucket(ctx, name, metadata.EncodeMessage(&configuration))
	return translateError(err)
}

// GetBucket describes a bucket.
func (s *Service) GetBucket(ctx context.Context, name string) (Bucket, error) {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	record, err := s.metadata.GetBucket(ctx, name)
	if err != nil {
		return Bucket{}, translateError(err)
	}
	var configuration metadata.BucketConfiguration
	bucket := toBucket(record)
	err = record.DecodeConfiguration(&configuration)
	bucket.BucketSettings = toBucketSettings(&configuration)
	return bucket, translateError(err)
}

// ListBuckets returns every bucket, ordered by name.
func (s *Service) ListBuckets(ctx context.Context) ([]Bucket, error) {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	records, err := s.metadata.ListBuckets(ctx)
	if err != nil {
		return nil, translateError(err)
	}
	buckets := make([]Bucket, len(records))
	for index, record := range records {
		buckets[index] = toBucket(record)
	}
	return buckets, nil
}

// DeleteBucket deletes a bucket that holds no object.
func (s *Service) DeleteBucket(ctx context.Context, name string) error {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	return translateError(s.metadata.DeleteBucket(ctx, name))
}

func toBucket(record *metadata.Bucket) Bucket {
	return Bucket{Name: record.Name, CreationTime: toTime(record.CreatedTime)}
}
