package object

import (
	"context"
	"strconv"

	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
)

// DeleteObject deletes a key or one of its versions. Deleting an absent one succeeds, unless a condition makes that ErrNoSuchKey.
func (s *Service) DeleteObject(ctx context.Context, bucket string, deletion Deletion) DeletionResult {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	request, err := s.prepareDeletion(bucket, deletion, 0)
	if err != nil {
		return DeletionResult{Err: err}
	}
	// Only the ID of a null version does not show whether it is a marker. The cached bucket may be from before its versioning.
	var nullVersion *metadata.Object
	if deletion.VersionID == NullVersionID {
		nullVersion, _ = s.metadata.ReadVersion(ctx, bucket, deletion.Key, request.VersionID)
	}
	result := s.finishDeletion(ctx, bucket, request, s.metadata.DeleteVersion(ctx, bucket, request))
	if result.Err == nil && nullVersion.GetIsDeleteMarker() {
		result.MarkerID = NullVersionID
	}
	return result
}

// DeleteObjects deletes up to MaxPageSize keys, with one journal command for each shard. It returns one
// result per deletion, unless the whole request fails.
func (s *Service) DeleteObjects(ctx context.Context, bucket string, deletions []Deletion) ([]DeletionResult, error) {
	if len(deletions) > MaxPageSize {
		return nil, ErrInvalidRequest.withMessage("One request can delete at most %d keys.", MaxPageSize)
	}
	results := make([]DeletionResult, len(deletions))
	valid := make([]metadataclient.Deletion, 0, len(deletions))
	for index, deletion := range deletions {
		request, err := s.prepareDeletion(bucket, deletion, index)
		if results[index].Err = err; err == nil {
			valid = append(valid, request)
		}
	}

	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	outcomes, err := s.metadata.DeleteObjects(ctx, bucket, valid)
	if err != nil {
		return nil, translateError(err)
	}
	for index := range results {
		if results[index].Err == nil {
			results[index], valid, outcomes = s.finishDeletion(ctx, bucket, valid[0], outcomes[0]), valid[1:], outcomes[1:]
		}
	}
	return results, nil
}

// prepareDeletion takes the deletion's index in its request, which can list a key twice.
func (s *Service) prepareDeletion(bucket string, deletion Deletion, index int) (request metadataclient.Deletion, err error) {
	if err := validateKey(deletion.Key); err != nil {
		return request, err
	}
	request.Key = deletion.Key
	if deletion.IfMatch != "" {
		conditions := (&Conditions{IfMatch: deletion.IfMatch}).toRecordConditions()
		request.Conditions = s.addRequestID(conditions, deletion.Attempt, "delete", bucket, deletion.Key, deletion.VersionID, strconv.Itoa(index))
	}
	request.VersionID, err = parseVersionID(deletion.VersionID)
	return request, err
}

func (s *Service) finishDeletion(ctx context.Context, bucket string, request metadataclient.Deletion, outcome metadataclient.DeletionResult) DeletionResult {
	switch {
	case outcome.Err != nil:
		return DeletionResult{Err: translateError(outcome.Err)}
	case len(request.VersionID) == metadata.MarkerIDSize:
		return DeletionResult{MarkerID: FormatVersionID(request.VersionID)}
	}
	markerID, err := s.resolveVersionID(ctx, bucket, request.Key, request.Conditions, outcome.MarkerID)
	return DeletionResult{markerID, err}
}
