package object

import (
	"context"
	"strconv"

	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
)

// DeleteObject deletes a key. Deleting an absent key succeeds, unless a condition makes that ErrNoSuchKey.
func (s *Service) DeleteObject(ctx context.Context, bucket string, deletion Deletion) error {
	if err := validateKey(deletion.Key); err != nil {
		return err
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	return translateError(s.metadata.DeleteObject(ctx, bucket, deletion.Key, s.getDeletionConditions(bucket, deletion, 0)))
}

// DeleteObjects deletes up to MaxPageSize keys, with one journal command for each shard. It returns one
// result per deletion, nil for success, unless the whole request fails.
func (s *Service) DeleteObjects(ctx context.Context, bucket string, deletions []Deletion) ([]error, error) {
	if len(deletions) > MaxPageSize {
		return nil, ErrInvalidRequest.withMessage("One request can delete at most %d keys.", MaxPageSize)
	}
	results := make([]error, len(deletions))
	valid := make([]metadataclient.Deletion, 0, len(deletions))
	for index, deletion := range deletions {
		if results[index] = validateKey(deletion.Key); results[index] == nil {
			valid = append(valid, metadataclient.Deletion{Key: deletion.Key, Conditions: s.getDeletionConditions(bucket, deletion, index)})
		}
	}

	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	outcomes, err := s.metadata.DeleteObjects(ctx, bucket, valid)
	if err != nil {
		return nil, translateError(err)
	}
	for index := range results {
		if results[index] == nil {
			results[index], outcomes = translateError(outcomes[0]), outcomes[1:]
		}
	}
	return results, nil
}

// getDeletionConditions takes the deletion's index in its request, which can list a key twice.
func (s *Service) getDeletionConditions(bucket string, deletion Deletion, index int) *metadata.Conditions {
	if deletion.IfMatch == "" {
		return nil
	}
	conditions := (&Conditions{IfMatch: deletion.IfMatch}).toRecordConditions()
	return s.addRequestID(conditions, deletion.Attempt, "delete", bucket, deletion.Key, strconv.Itoa(index))
}
