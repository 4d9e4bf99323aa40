package object

import (
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
)

// CreateBucket creates an empty bucket.
func (s *Service) CreateBucket(ctx context.Context, name string) error {
	if err := CheckBucketName(name); err != nil {
		return err
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	_, err := s.metadata.CreateBucket(ctx, name)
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
	return toBucket(record), nil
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
