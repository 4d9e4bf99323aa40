package object

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// maxMetadataPageSize bounds a page with metadata to about the size of the largest one without.
	maxMetadataPageSize = 100
	maxMetadataReads    = 32
)

// listWithMetadata reads the record of each listed key, and describes that version alone. It omits a key that has been
// deleted since the listing.
func (s *Service) listWithMetadata(ctx context.Context, input ListInput) (ListOutput, error) {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	input.MaxKeys, input.IncludesMetadata = min(input.MaxKeys, maxMetadataPageSize), false
	output, err := s.ListObjects(ctx, input)
	if err != nil {
		return ListOutput{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxMetadataReads)
	for index := range output.Objects {
		entry := &output.Objects[index]
		group.Go(func() error {
			// The clone keeps a cached key from retaining the page.
			head, err := s.HeadObject(ctx, GetInput{Bucket: input.Bucket, Key: strings.Clone(entry.Key), IgnoresCustomerKey: true})
			if err == nil {
				entry.Size, entry.ETag, entry.ModificationTime = head.Size, head.ETag, head.ModificationTime
				entry.StorageClass, entry.Metadata = GetStorageClass(head.Headers), &ListedMetadata{Headers: head.Headers, Tags: head.Tags}
			} else if errors.Is(err, ErrNoSuchKey) {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return ListOutput{}, err
	}
	output.Objects = slices.DeleteFunc(output.Objects, func(entry ListEntry) bool { return entry.Metadata == nil })
	return output, nil
}
