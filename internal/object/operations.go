package object

import (
	"context"

	"github.com/tyto-store/tyto/internal/lifecycle"
)

// Operations lists the S3 operations. *Service implements it; a protocol front end depends on it.
type Operations interface {
	CreateBucketWithSettings(ctx context.Context, name string, settings BucketSettings) error
	UpdateBucketSettings(ctx context.Context, name string, update func(*BucketSettings)) error
	GetBucket(ctx context.Context, name string) (Bucket, error)
	// ListBuckets returns every bucket, ordered by name.
	ListBuckets(ctx context.Context) ([]Bucket, error)
	DeleteBucket(ctx context.Context, name string) error
	GetVersioning(ctx context.Context, bucket string) (Versioning, error)
	SetVersioning(ctx context.Context, bucket string, versioning Versioning) error

	PutObject(ctx context.Context, input PutInput) (WriteOutput, error)
	CopyObject(ctx context.Context, input CopyInput) (WriteOutput, error)
	GetObject(ctx context.Context, input GetInput) (GetOutput, error)
	// HeadObject is GetObject without the body. Its output includes the tags.
	HeadObject(ctx context.Context, input GetInput) (GetOutput, error)
	GetObjectAttributes(ctx context.Context, input GetInput, page PartPage) (AttributesOutput, error)
	// SetObjectTags replaces the tags; an empty list deletes them.
	SetObjectTags(ctx context.Context, bucket, key, versionID string, tags Pairs) error
	DeleteObject(ctx context.Context, bucket string, deletion Deletion) DeletionResult
	// DeleteObjects returns one result per deletion, unless the whole request fails.
	DeleteObjects(ctx context.Context, bucket string, deletions []Deletion) ([]DeletionResult, error)
	ListObjects(ctx context.Context, input ListInput) (ListOutput, error)
	ListVersions(ctx context.Context, input ListVersionsInput) (ListVersionsOutput, error)

	CreateUpload(ctx context.Context, input CreateUploadInput) (Upload, error)
	UploadPart(ctx context.Context, input UploadPartInput) (WriteOutput, error)
	UploadPartCopy(ctx context.Context, input CopyPartInput) (WriteOutput, error)
	CompleteUpload(ctx context.Context, input CompleteUploadInput) (WriteOutput, error)
	AbortUpload(ctx context.Context, name UploadName) error
	ListParts(ctx context.Context, name UploadName, page PartPage) (ListPartsOutput, error)
	ListUploads(ctx context.Context, input ListUploadsInput) (ListUploadsOutput, error)

	GetLifecycle(ctx context.Context, bucket string) (*lifecycle.Configuration, error)
	SetLifecycle(ctx context.Context, bucket string, configuration *lifecycle.Configuration) error

	GetDefaultEncryption(ctx context.Context, bucket string) (isEnabled bool, err error)
	SetDefaultEncryption(ctx context.Context, bucket string, isEnabled bool) error
}
