package object

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata"
)

// errOtherEncryption never reaches a client.
var errOtherEncryption = &Error{Code: "OtherEncryption", Message: "The copy cannot share the stored bytes."}

// CopyObject copies the bytes of the source, because each frame has one owner. A copy within one key
// changes only the record, or adds a version that shares the bytes, unless it asks for a new checksum or other encryption.
func (s *Service) CopyObject(ctx context.Context, input CopyInput) (output WriteOutput, err error) {
	if err := s.validateNewObject(input.Key, input.Headers, input.Tags); err != nil {
		return WriteOutput{}, err
	}
	if id := s.metadata.GetClusterMap().MasterKeyId; input.isSelfCopy() && input.Encryption.UsesMasterKey && id != 0 {
		if err := s.checkReencryption(id); err != nil {
			return WriteOutput{}, err
		}
	}
	openContext, cancel := s.deadlines.limit(ctx)
	defer cancel()
	conditions := s.getCopyConditions(&input)
	switch {
	case !input.isSelfCopy():
		output, err = s.copyVersion(ctx, openContext, &input, conditions)
	case input.ChecksumAlgorithm == ChecksumNone:
		if output, err = s.replaceAttributes(openContext, &input, conditions); errors.Is(err, errOtherEncryption) {
			output, err = s.rewriteObject(ctx, openContext, &input, conditions)
		}
	default:
		output, err = s.rewriteObject(ctx, openContext, &input, conditions)
	}
	return s.resolveRetry(ctx, input.Bucket, input.Key, conditions, output, err)
}

// getCopyConditions also gives a request ID to a copy onto itself with conditions on the source, which it can invalidate.
func (s *Service) getCopyConditions(input *CopyInput) *metadata.Conditions {
	conditions, source := input.Conditions.toRecordConditions(), &input.Source
	if conditions == nil && input.isSelfCopy() && source.Conditions != (Conditions{}) {
		conditions = &metadata.Conditions{}
	}
	options := fmt.Sprint(input.ReplaceHeaders, input.ReplaceTags, input.ChecksumAlgorithm,
		source.Conditions.IfModifiedSince.Unix(), source.Conditions.IfUnmodifiedSince.Unix())
	if mode := input.Encryption.getMode(); mode != EncryptionNone {
		options += fmt.Sprint(" ", mode)
	}
	return s.addRequestID(conditions, input.Attempt, "copy", input.Bucket, input.Key, source.Bucket, source.Key, source.VersionID,
		source.Conditions.IfMatch, source.Conditions.IfNoneMatch, string(input.Headers), string(input.Tags), options)
}

func (c *CopyInput) isSelfCopy() bool { return c.Source.Bucket == c.Bucket && c.Source.Key == c.Key }

// rewriteObject copies an object onto itself, and starts again if the record changes before the commit.
func (s *Service) rewriteObject(ctx, openContext context.Context, input *CopyInput, conditions *metadata.Conditions) (WriteOutput, error) {
	hasTransferred, onTransferStart := false, input.Source.OnTransferStart
	input.Source.OnTransferStart = func() {
		if !hasTransferred && onTransferStart != nil {
			onTransferStart()
		}
		hasTransferred = true
	}
	for attempt, attemptContext := 1, openContext; ; attempt++ {
		output, err := s.copyVersion(ctx, attemptContext, input, conditions)
		if hasTransferred {
			// A transfer can outlast openContext, so each step of a later attempt has its own deadline.
			attemptContext = ctx
		}
		if mayRetry := hasTimeForRetry(openContext) || hasTransferred && attempt < maxAttempts; !mayRetry || !errors.Is(err, metadata.ErrObjectReplaced) {
			return output, translateWriteRace(err)
		}
	}
}

func (s *Service) copyVersion(ctx, openContext context.Context, input *CopyInput, conditions *metadata.Conditions) (WriteOutput, error) {
	source, err := s.openCopySource(ctx, openContext, input.Source, Range{})
	if err != nil {
		return WriteOutput{}, err
	}
	target := &destination{bucket: input.Bucket, key: input.Key, conditions: conditions, onTransferStart: input.Source.OnTransferStart}
	if input.isSelfCopy() && !source.IsNoncurrent {
		target.conditions = cmp.Or(conditions.CloneVT(), &metadata.Conditions{})
		target.conditions.WriteId, target.conditions.Revision = source.record.WriteId, source.record.Revision
	}
	target.openContext, target.readsStoredTime = openContext, true
	if target.encryption = input.Encryption; input.isSelfCopy() && source.Encryption == EncryptionMasterKey && input.Encryption.CustomerKey == nil {
		target.encryption.UsesMasterKey = true
	}
	target.headers, target.tags = input.selectAttributes(&source.Info)
	return s.copyBytes(ctx, &source, cmp.Or(input.ChecksumAlgorithm, source.Checksum.Algorithm), target)
}

func (c *CopyInput) selectAttributes(source *Info) (headers, tags Pairs) {
	if headers, tags = c.Headers, source.Tags; !c.ReplaceHeaders {
		class, _ := metadata.CutStorageClass(c.Headers)
		_, inherited := metadata.CutStorageClass(source.Headers)
		headers = slices.Concat(class, inherited)
	}
	if c.ReplaceTags {
		tags = c.Tags
	}
	return headers, tags
}

// replaceAttributes is how clients change the metadata of an object, or restore a version. It keeps the bytes and the ETag.
func (s *Service) replaceAttributes(ctx context.Context, input *CopyInput, conditions *metadata.Conditions) (output WriteOutput, err error) {
	if !input.ReplaceHeaders && !input.ReplaceTags && !input.HasStorageClass && input.Source.VersionID == "" && !input.mentionsEncryption() {
		return output, ErrInvalidRequest.withMessage("A copy of an object to itself must change its metadata, tags, storage class, checksum or encryption.")
	}
	versionID, err := parseVersionID(input.Source.VersionID)
	if err != nil {
		return output, err
	}
	err = s.readVersion(ctx, input.Bucket, input.Key, input.Source.VersionID, coherence.Range{}, func(ctx context.Context, record *metadata.Object) error {
		if canShare, err := s.canShareBytes(ctx, input, record); !canShare {
			return cmp.Or(err, error(errOtherEncryption))
		}
		source := toInfo(record)
		if err := input.Source.Conditions.checkCopySource(&source); err != nil {
			return err
		}
		update := &metadata.Object{WriteId: record.WriteId, Revision: record.Revision, ModifiedTime: s.getTimestamp(), RequestId: conditions.GetRequestId()}
		update.Headers, update.Tags = input.selectAttributes(&source)
		receipt, err := s.metadata.SetAttributes(ctx, input.Bucket, input.Key, versionID, update, conditions)
		if err != nil {
			return err
		}
		if update.Revision++; receipt.VersionID != nil {
			update.WriteId, update.Revision = receipt.VersionID, 0
		}
		output, update.Size = toWriteOutput(record), record.Size
		output.Expiration = s.findExpiration(ctx, input.Bucket, input.Key, update)
		output.VersionID, output.SourceVersionID = FormatVersionID(receipt.VersionID), cmp.Or(input.Source.VersionID, source.VersionID)
		output.ModificationTime = s.resolveStoredTime(ctx, input.Bucket, input.Key, update, receipt.StoredTime)
		return nil
	})
	return output, translateWriteRace(describeAbsentSource(&input.Source, err))
}

// describeAbsentSource returns any other error unchanged.
func describeAbsentSource(source *CopySource, err error) error {
	switch failure, _ := errors.AsType[*Error](err); {
	case errors.Is(err, ErrVersionIsMarker):
		return ErrInvalidRequest.withMessage("The source of a copy cannot be a delete marker.")
	case errors.Is(err, ErrNoSuchKey), errors.Is(err, ErrNoSuchVersion), errors.Is(err, ErrNoSuchBucket):
		failure = failure.WithField("BucketName", source.Bucket).WithField("Key", source.Key)
		failure.DeleteMarker = nil
		return failure
	}
	return err
}

// resolveStoredTime returns the time that the shard gave to a committed record. If the commit reported none, it
// reads the record, and returns the zero time if that proves nothing.
func (s *Service) resolveStoredTime(ctx context.Context, bucket, key string, committed *metadata.Object, reportedTime int64) time.Time {
	if reportedTime != 0 {
		return toTime(reportedTime)
	}
	current, err := s.metadata.ReadObject(ctx, bucket, key)
	isCurrent := bytes.Equal(current.GetWriteId(), committed.WriteId) && current.GetRevision() == committed.Revision
	// The stored time lies between the proposed time and that of any later version, and a response shows whole seconds.
	if err == nil && (isCurrent || toTime(current.ModifiedTime).Unix() == toTime(committed.ModifiedTime).Unix()) {
		return toTime(current.ModifiedTime)
	}
	return time.Time{}
}

// UploadPartCopy uploads a part whose bytes are a range of an object.
func (s *Service) UploadPartCopy(ctx context.Context, input CopyPartInput) (WriteOutput, error) {
	openContext, cancel := s.deadlines.limit(ctx)
	defer cancel()
	target, err := s.openPartDestination(openContext, input.UploadName, input.PartNumber, input.Encryption)
	if err != nil {
		return WriteOutput{}, err
	}
	if id := target.uploadKey.stored.GetMasterKeyId(); id != 0 && input.Source.Bucket == input.Bucket && input.Source.Key == input.Key {
		if err := s.checkReencryption(id); err != nil {
			return WriteOutput{}, err
		}
	}
	source, err := s.openCopySource(ctx, openContext, input.Source, input.Range)
	if err != nil {
		return WriteOutput{}, err
	}
	target.openContext, target.onTransferStart = openContext, input.Source.OnTransferStart
	return s.copyBytes(ctx, &source, ChecksumNone, target)
}

func (s *Service) openCopySource(ctx, openContext context.Context, source CopySource, byteRange Range) (GetOutput, error) {
	output, err := s.openObject(ctx, openContext, GetInput{
		Bucket: source.Bucket, Key: source.Key, VersionID: source.VersionID, Conditions: source.Conditions, Range: byteRange, CustomerKey: source.CustomerKey,
	})
	switch {
	case errors.Is(err, ErrNotModified), errors.Is(err, ErrPreconditionFailed):
		err = cmp.Or(source.Conditions.checkCopySource(&output.Info), err)
	case err != nil:
		err = describeAbsentSource(&source, err)
	case byteRange.Kind == RangeBounded && byteRange.Last >= output.Size:
		err = ErrInvalidRange.withMessage("The range ends at %d, but the source has %d bytes.", byteRange.Last, output.Size).
			WithField("ActualObjectSize", output.Size)
	case output.Length > MaxPayloadSize:
		err = ErrInvalidRequest.withMessage("One request can copy at most 5 GiB; use UploadPartCopy with ranges.")
	}
	if err != nil && output.Body != nil {
		output.Body.Close()
	}
	return output, err
}

// copyBytes closes the source's body.
func (s *Service) copyBytes(ctx context.Context, source *GetOutput, algorithm ChecksumAlgorithm, target *destination) (WriteOutput, error) {
	payload := Payload{Data: source.Data, Size: source.Length, Checksum: Checksum{Algorithm: algorithm}}
	if source.Body != nil {
		defer source.Body.Close()
		payload.Reader = source.Body
	}
	output, err := s.writePayload(ctx, &payload, target)
	output.SourceVersionID = source.VersionID
	return output, err
}
