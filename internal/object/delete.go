package object

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
)

// maxDeletionReads bounds the concurrent reads of one DeleteObjects, which then take at most ten round trips.
const maxDeletionReads = 100

// pendingDeletion is a valid Deletion.
type pendingDeletion struct {
	metadataclient.Deletion
	// index is that of its result.
	index int
	// removesNullMarker is what a read before the commit has shown.
	removesNullMarker bool
}

// DeleteObject deletes a key or one of its versions. Deleting an absent one succeeds, unless a condition makes that ErrNoSuchKey.
func (s *Service) DeleteObject(ctx context.Context, bucket string, deletion Deletion) DeletionResult {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	pending, err := s.prepareDeletion(bucket, deletion, 0)
	if err != nil {
		return DeletionResult{Err: err}
	}
	if pending.selectsNullVersion() {
		s.detectNullMarker(ctx, bucket, &pending)
	}
	return s.finishDeletion(ctx, bucket, &pending, s.metadata.DeleteVersion(ctx, bucket, pending.Deletion))
}

// DeleteObjects deletes up to MaxPageSize keys, with one journal command for each shard. It returns one
// result per deletion, unless the whole request fails.
func (s *Service) DeleteObjects(ctx context.Context, bucket string, deletions []Deletion) ([]DeletionResult, error) {
	if len(deletions) > MaxPageSize {
		return nil, ErrInvalidRequest.withMessage("One request can delete at most %d keys.", MaxPageSize)
	}
	results := make([]DeletionResult, len(deletions))
	valid := make([]pendingDeletion, 0, len(deletions))
	requests := make([]metadataclient.Deletion, 0, len(deletions))
	for index, deletion := range deletions {
		pending, err := s.prepareDeletion(bucket, deletion, index)
		if results[index].Err = err; err == nil {
			valid, requests = append(valid, pending), append(requests, pending.Deletion)
		}
	}

	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	s.detectNullMarkers(ctx, bucket, valid)
	outcomes, err := s.metadata.DeleteObjects(ctx, bucket, requests)
	if err != nil {
		return nil, translateError(err)
	}
	var group errgroup.Group
	group.SetLimit(maxDeletionReads)
	for position := range valid {
		pending := &valid[position]
		finish := func() error {
			results[pending.index] = s.finishDeletion(ctx, bucket, pending, outcomes[position])
			return nil
		}
		if len(pending.Conditions.GetRequestId()) == 0 {
			_ = finish()
		} else {
			group.Go(finish)
		}
	}
	return results, group.Wait()
}

// prepareDeletion takes the deletion's index among those that the client may make.
func (s *Service) prepareDeletion(bucket string, deletion Deletion, index int) (pending pendingDeletion, err error) {
	if err := validateKey(deletion.Key); err != nil {
		return pending, err
	}
	pending.Key, pending.index = deletion.Key, index
	requested := Conditions{IfMatch: deletion.IfMatch}
	pending.Conditions, err = s.addNewestFingerprint(requested.toRecordConditions(), deletion.NewestFingerprint)
	if err != nil {
		return pending, err
	}
	if deletion.Attempt.InvocationID != "" {
		conditions := cloneConditions(pending.Conditions)
		identifyAt := func(index int) *metadata.Conditions {
			return s.addCallID(conditions, deletion.Attempt, "delete", bucket, deletion.Key, deletion.VersionID, strconv.Itoa(index))
		}
		pending.Conditions = identifyAt(deletion.Index)
		if index != deletion.Index {
			pending.Conditions.RequestId = identifyAt(index).RequestId // Protocol version 4 does not count the refused entries.
		}
	}
	pending.VersionID, err = parseVersionID(deletion.VersionID)
	return pending, err
}

func (p pendingDeletion) selectsNullVersion() bool {
	return bytes.Equal(p.VersionID, metadata.NullVersionID)
}

// detectNullMarker reads the null version, whose ID is the only one that does not show whether it is a marker.
func (s *Service) detectNullMarker(ctx context.Context, bucket string, pending *pendingDeletion) {
	version, _ := s.metadata.ReadVersion(ctx, bucket, pending.Key, pending.VersionID) // The commit reports a failure of the shard.
	pending.removesNullMarker = version.GetIsDeleteMarker()
}

// detectNullMarkers makes one read in a bucket without versioning. That read also proves the cached bucket.
func (s *Service) detectNullMarkers(ctx context.Context, bucket string, deletions []pendingDeletion) {
	first := slices.IndexFunc(deletions, pendingDeletion.selectsNullVersion)
	if first < 0 {
		return
	}
	s.detectNullMarker(ctx, bucket, &deletions[first])
	if isVersioned, _ := s.metadata.IsVersioned(ctx, bucket); !isVersioned {
		return
	}
	var group errgroup.Group
	group.SetLimit(maxDeletionReads)
	for index := first + 1; index < len(deletions); index++ {
		if deletions[index].selectsNullVersion() {
			group.Go(func() error {
				s.detectNullMarker(ctx, bucket, &deletions[index])
				return nil
			})
		}
	}
	_ = group.Wait()
}

func (s *Service) finishDeletion(
	ctx context.Context, bucket string, pending *pendingDeletion, outcome metadataclient.DeletionResult,
) DeletionResult {
	call := conditionalCall{bucket: bucket, key: pending.Key, conditions: pending.Conditions}
	call.isDecided = isConditionFailure(outcome.Err) || outcome.Err == nil && outcome.MarkerID == nil
	output := WriteOutput{VersionID: FormatVersionID(outcome.MarkerID)}
	if pending.removesNullMarker {
		output.VersionID = NullVersionID
	}
	output, err := s.finishCall(ctx, &call, output, translateError(outcome.Err))
	switch versionID := FormatVersionID(pending.VersionID); {
	case err != nil:
		return DeletionResult{Err: err}
	case versionID == "":
		return DeletionResult{MarkerID: output.VersionID}
	case len(pending.VersionID) == metadata.MarkerIDSize || output.VersionID == versionID:
		return DeletionResult{MarkerID: versionID}
	}
	return DeletionResult{}
}
