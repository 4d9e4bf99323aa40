package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/usage"
)

// Bucket is a bucket's settings and usage. Bytes are those of the clients, without redundancy.
type Bucket struct {
	Name    string    `json:"name"`
	Created time.Time `json:"created"`
	// Objects and Bytes are the sums that count against the quotas.
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
	// These two are parts of the sums.
	NoncurrentVersions int64 `json:"noncurrent_versions"`
	NoncurrentBytes    int64 `json:"noncurrent_bytes"`
	// UploadBytes, the size of incomplete uploads, is a part of Bytes.
	UploadBytes   int64 `json:"upload_bytes"`
	DeleteMarkers int64 `json:"delete_markers"`
	// IsPartial means that a part of the bucket has not been counted yet.
	IsPartial bool `json:"is_partial"`
	// AgeSeconds is the time since the oldest part was counted.
	AgeSeconds float64 `json:"age_seconds"`
	// A quota of 0 is none.
	QuotaBytes     uint64 `json:"quota_bytes"`
	QuotaObjects   uint64 `json:"quota_objects"`
	IsQuotaReached bool   `json:"is_quota_reached"`
}

// QuotaChange sets the quotas that are not nil. 0 removes one.
type QuotaChange struct {
	Bytes   *uint64 `json:"bytes,omitempty"`
	Objects *uint64 `json:"objects,omitempty"`
}

func describeBucket(record *metadata.Bucket, counted *usage.Bucket) (Bucket, error) {
	var configuration metadata.BucketConfiguration
	err := record.DecodeConfiguration(&configuration)
	counts := counted.GetCounts()
	return Bucket{
		Name: record.Name, Created: time.UnixMilli(record.CreatedTime).UTC(), Objects: counts.GetTotalObjects(), Bytes: counts.GetTotalBytes(),
		NoncurrentVersions: counts.GetNoncurrentVersions(), NoncurrentBytes: counts.GetNoncurrentBytes(),
		UploadBytes: counts.GetUploadBytes(), DeleteMarkers: counts.GetDeleteMarkers(),
		IsPartial: counted.GetIsPartial(), AgeSeconds: float64(counted.GetAgeMilliseconds()) / 1000,
		QuotaBytes: configuration.QuotaBytes, QuotaObjects: configuration.QuotaObjects, IsQuotaReached: counts.CheckQuota(&configuration) != nil,
	}, err
}

// ListBuckets returns every bucket, ordered by name.
func (i Inspector) ListBuckets(ctx context.Context) ([]Bucket, error) {
	records, err := i.Metadata.ListBuckets(ctx)
	if err != nil {
		return nil, err
	}
	buckets := []Bucket{}
	// A reply for this many buckets has less than 1 MiB.
	for page := range slices.Chunk(records, 10_000) {
		var ids []uint64
		for _, record := range page {
			ids = append(ids, record.Id)
		}
		summary, err := i.Usage.ReadSummary(ctx, ids)
		if err != nil {
			return nil, fmt.Errorf("read the usage of the buckets: %w", err)
		}
		for _, record := range page {
			bucket, err := describeBucket(record, summary.Buckets[record.Id])
			if buckets = append(buckets, bucket); err != nil {
				return nil, err
			}
		}
	}
	return buckets, nil
}

// SetQuota changes the quotas of a bucket.
func (i Inspector) SetQuota(ctx context.Context, name string, change QuotaChange) error {
	err := i.Metadata.ConfigureBucket(ctx, name, func(configuration *metadata.BucketConfiguration) error {
		if change.Bytes != nil {
			configuration.QuotaBytes = *change.Bytes
		}
		if change.Objects != nil {
			configuration.QuotaObjects = *change.Objects
		}
		if quota := max(configuration.QuotaBytes, configuration.QuotaObjects); quota > math.MaxInt64 {
			return &control.RefusalError{Reason: fmt.Sprintf("the quota is %d; expected at most %d", quota, math.MaxInt64)}
		}
		return nil
	})
	if errors.Is(err, metadata.ErrNoSuchBucket) {
		return &control.RefusalError{Reason: fmt.Sprintf("the bucket %q does not exist", name)}
	}
	return err
}

func (s *server) listBuckets(request *http.Request, _ struct{}) ([]Bucket, error) {
	inspector, err := s.Backend.GetInspector()
	if err != nil {
		return nil, err
	}
	return inspector.ListBuckets(request.Context())
}

func (s *server) setQuota(request *http.Request, change QuotaChange) (struct{}, error) {
	inspector, err := s.Backend.GetInspector()
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, inspector.SetQuota(request.Context(), request.PathValue("name"), change)
}

// ListBuckets returns every bucket with its usage, ordered by name.
func (c Client) ListBuckets(ctx context.Context) ([]Bucket, error) {
	return callJSON[[]Bucket](ctx, c, http.MethodGet, "/v1/buckets", nil)
}

// SetQuota changes the quotas of a bucket.
func (c Client) SetQuota(ctx context.Context, name string, change QuotaChange) error {
	_, err := callJSON[struct{}](ctx, c, http.MethodPut, "/v1/buckets/"+url.PathEscape(name)+"/quota", change)
	return err
}
