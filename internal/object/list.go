package object

import (
	"context"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
)

// ListObjects returns one page of a bucket's keys.
func (s *Service) ListObjects(ctx context.Context, input ListInput) (ListOutput, error) {
	if input.IncludesMetadata {
		return s.listWithMetadata(ctx, input)
	}
	page, err := s.listPage(ctx, s.metadata.ListObjects, input.Bucket, metadata.ListQuery{
		Prefix:     input.Prefix,
		Delimiter:  input.Delimiter,
		StartAfter: input.StartAfter,
		Limit:      input.MaxKeys,
	})
	if err != nil {
		return ListOutput{}, err
	}
	output := ListOutput{Objects: make([]ListEntry, 0, len(page.Entries)), IsTruncated: page.IsTruncated}
	for index := range page.Entries {
		entry := &page.Entries[index]
		if failpoint.IsEnabled("list-key-twice") {
			entry = &page.Entries[index-index%2]
		}
		if failpoint.IsEnabled("omit-listed-key") && index == 99 {
			continue
		}
		if entry.IsPrefix {
			output.CommonPrefixes = append(output.CommonPrefixes, entry.Key)
			continue
		}
		output.Objects = append(output.Objects, ListEntry{
			Key:              entry.Key,
			Size:             int64(entry.Size),
			ETag:             ETag{MD5: entry.MD5, PartCount: int(entry.PartCount)},
			ModificationTime: toTime(entry.ModifiedTime),
			StorageClass:     entry.StorageClass,
		})
	}
	if page.IsTruncated {
		output.NextStartAfter = page.Entries[len(page.Entries)-1].Key
	}
	return output, nil
}

// ListUploads returns one page of a bucket's multipart uploads.
func (s *Service) ListUploads(ctx context.Context, input ListUploadsInput) (ListUploadsOutput, error) {
	query := metadata.ListQuery{
		Prefix:     input.Prefix,
		Delimiter:  input.Delimiter,
		StartAfter: input.KeyMarker,
		Limit:      input.MaxUploads,
	}
	if input.KeyMarker != "" && input.UploadIDMarker != "" {
		id, ok := parseUploadID(input.UploadIDMarker)
		if !ok {
			return ListUploadsOutput{}, NewArgumentError("upload-id-marker", input.UploadIDMarker, "The upload-id-marker is not an upload ID.")
		}
		query.StartAfterUploadID = id
	}
	page, err := s.listPage(ctx, s.metadata.ListUploads, input.Bucket, query)
	if err != nil {
		return ListUploadsOutput{}, err
	}
	output := ListUploadsOutput{IsTruncated: page.IsTruncated}
	for _, entry := range page.Entries {
		if entry.IsPrefix {
			output.CommonPrefixes = append(output.CommonPrefixes, entry.Key)
		} else {
			output.Uploads = append(output.Uploads, toUpload(entry.Key, entry.Upload))
		}
	}
	if page.IsTruncated {
		last := page.Entries[len(page.Entries)-1]
		output.NextKeyMarker, output.NextUploadIDMarker = last.Key, uploadID(last.Upload.GetId()).String()
	}
	return output, nil
}

type listFunction func(ctx context.Context, bucket string, query metadata.ListQuery) (*metadata.ListPage, error)

// listPage clamps the query's limit. A limit of 0 gives an empty, final page if the bucket exists.
func (s *Service) listPage(ctx context.Context, list listFunction, bucket string, query metadata.ListQuery) (*metadata.ListPage, error) {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	limit := clampPageSize(query.Limit)
	query.Limit = max(limit, 1)
	page, err := list(ctx, bucket, query)
	if err == nil && limit == 0 {
		page = &metadata.ListPage{}
	}
	return page, translateError(err)
}
