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
	"github.com/tyto-store/tyto/internal/lifecycle"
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
	reencrypts := input.isSelfCopy() && input.Encryption.UsesMasterKey && !input.restoresVersion(EncryptionMasterKey)
	if id := s.metadata.GetClusterMap().MasterKeyId; reencrypts && id != 0 {
		if err := s.checkReencryption(id); err != nil {
			return WriteOutput{}, err
		}
	}
	openContext, cancel := s.deadlines.limit(ctx)
	defer cancel()
	conditions, err := s.getCopyConditions(&input)
	if err != nil {
		return WriteOutput{}, err
	}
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
	output, err = s.finishCall(ctx, &conditionalCall{bucket: input.Bucket, key: input.Key, conditions: conditions}, output, err)
	return output.withholdChecksum(input.Encryption.CustomerKey), err
}

// getCopyConditions also gives a call ID to a copy whose only conditions are on its source.
func (s *Service) getCopyConditions(input *CopyInput) (*metadata.Conditions, error) {
	conditions, err := s.addNewestFingerprint(input.Conditions.toRecordConditions(), input.NewestFingerprint)
	if err != nil {
		return nil, err
	}
	source := &input.Source
	if conditions == nil && (source.Conditions != (Conditions{}) || source.Fingerprint != "") {
		conditions = &metadata.Conditions{}
	}
	options := fmt.Sprint(input.ReplaceHeaders, input.ReplaceTags, input.ChecksumAlgorithm,
		source.Conditions.IfModifiedSince.Unix(), source.Conditions.IfUnmodifiedSince.Unix())
	if mode := input.Encryption.getMode(); mode != EncryptionNone {
		options += fmt.Sprint(" ", mode)
	}
	return s.addCallID(conditions, input.Attempt, "copy", input.Bucket, input.Key, source.Bucket, source.Key, source.VersionID,
		source.Conditions.IfMatch, source.Conditions.IfNoneMatch, string(input.Headers), string(input.Tags), options+source.Fingerprint), nil
}

func (c *CopyInput) authorizeSource(source *Info) error {
	if c.AuthorizeSource == nil {
		return nil
	}
	return c.AuthorizeSource(source)
}

// bindTransferCheck returns the destination.checkTransfer for a source with versionID.
func (c *CopySource) bindTransferCheck(versionID string) func(WriteOutput) error {
	if c.CheckTransfer == nil {
		return nil
	}
	return func(expected WriteOutput) error {
		expected.SourceVersionID = versionID
		return c.CheckTransfer(expected)
	}
}

// checkTransfer precedes the transfer of a copy whose bytes get writeID. A retry of a decided call transfers nothing,
// because its result has another version ID.
func (s *Service) checkTransfer(ctx context.Context, bucket *metadata.Bucket, target *destination, writeID []byte) error {
	if conditions := target.conditions; conditions.GetIsRetry() && conditions.StoresResult {
		ctx, cancel := s.deadlines.limit(ctx)
		defer cancel()
		result, err := s.metadata.ReadCallResult(ctx, target.bucket, target.key, conditions)
		if err != nil {
			return err
		} else if result != nil {
			return metadata.ErrCallDecided
		}
	}
	expected := WriteOutput{Encryption: getEncryptionMode(target.writeKey.stored)}
	if target.uploadID == nil {
		expected.VersionID = FormatVersionID(bucket.GetVersioning().SelectVersionID(writeID))
	}
	return target.checkTransfer(expected)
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
	target := &destination{
		conditionalCall: conditionalCall{bucket: input.Bucket, key: input.Key}, onTransferStart: input.Source.OnTransferStart,
	}
	target.checkTransfer = input.Source.bindTransferCheck(source.VersionID)
	target.conditions, err = s.addSourceConditions(conditions, input, &source)
	if err = cmp.Or(input.authorizeSource(&source.Info), err); err != nil {
		if source.Body != nil {
			source.Body.Close()
		}
		return WriteOutput{}, err
	}
	target.openContext, target.readsStoredTime = openContext, true
	if target.encryption = input.Encryption; input.isSelfCopy() && source.Encryption == EncryptionMasterKey && input.Encryption.CustomerKey == nil {
		target.encryption.UsesMasterKey = true
	}
	target.headers, target.tags = input.selectAttributes(&source.Info)
	return s.copyBytes(ctx, &source, cmp.Or(input.ChecksumAlgorithm, source.Checksum.Algorithm), target)
}

// addSourceConditions makes the shard refuse a copy onto the source's own key if the source has changed or was removed.
func (s *Service) addSourceConditions(conditions *metadata.Conditions, input *CopyInput, source *GetOutput) (*metadata.Conditions, error) {
	if conditions == nil && !input.isSelfCopy() {
		return nil, nil
	}
	conditions = cloneConditions(conditions)
	conditions.ReportedSourceVersion = source.VersionID
	switch record := source.record; {
	case !input.isSelfCopy():
	case source.IsNoncurrent:
		conditions.SourceVersionId, conditions.SourceFingerprint = record.GetVersionID(), record.ComputeFingerprint()
		return conditions, s.checkVersionConditionSupport()
	default:
		conditions.WriteId, conditions.Revision = record.WriteId, record.Revision
	}
	return conditions, nil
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
		// The shard refuses the commit if this is no longer the configuration, so it precedes every decision.
		bucket, err := s.metadata.ResolveBucket(ctx, input.Bucket)
		if err = cmp.Or(err, input.Source.checkFingerprint(record)); err != nil {
			return err
		}
		if canShare, err := s.canShareBytes(ctx, input, record); !canShare {
			return cmp.Or(err, error(errOtherEncryption))
		}
		source := s.describeVersion(ctx, input.Bucket, input.Source.VersionID, record)
		if err := input.Source.Conditions.checkCopySource(&source); err != nil {
			return err
		}
		if err := input.authorizeSource(&source); err != nil {
			return err
		}
		update := &metadata.Object{
			WriteId: record.WriteId, Revision: record.Revision, ModifiedTime: s.getTimestamp(), RequestId: conditions.GetRecordedID(),
		}
		update.Headers, update.Tags = input.selectAttributes(&source)
		if conditions != nil {
			conditions.ReportedSourceVersion = source.VersionID
		}
		receipt, err := s.metadata.SetAttributes(ctx, bucket, input.Key, versionID, update, conditions)
		if err != nil {
			return err
		}
		if update.Revision++; receipt.VersionID != nil {
			update.WriteId, update.Revision = receipt.VersionID, 0
		}
		output, update.Size = toWriteOutput(record), record.Size
		output.Expiration = s.findExpiration(ctx, input.Bucket, input.Key, update)
		output.VersionID, output.SourceVersionID = FormatVersionID(receipt.VersionID), source.VersionID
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
	call := &conditionalCall{bucket: input.Bucket, key: input.Key}
	if source := &input.Source; source.Conditions != (Conditions{}) {
		options := fmt.Sprint(input.PartNumber, input.Range,
			source.Conditions.IfModifiedSince.Unix(), source.Conditions.IfUnmodifiedSince.Unix())
		conditions := s.addCallID(&metadata.Conditions{}, input.Attempt, "copy part", input.Bucket, input.Key, input.UploadID,
			source.Bucket, source.Key, source.VersionID, source.Conditions.IfMatch, source.Conditions.IfNoneMatch, options)
		if conditions.StoresResult { // Protocol version 4 has no result for a part.
			call.conditions = conditions
		}
	}
	output, err := s.copyPart(ctx, &input, call.conditions)
	output, err = s.finishCall(ctx, call, output, err)
	output.Expiration = lifecycle.Deadline{} // A part has none.
	return output, err
}

// copyPart takes nil, or conditions that only identify the call.
func (s *Service) copyPart(ctx context.Context, input *CopyPartInput, conditions *metadata.Conditions) (WriteOutput, error) {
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
	if conditions != nil {
		conditions.ReportedSourceVersion = source.VersionID
	}
	target.conditions, target.openContext, target.onTransferStart = conditions, openContext, input.Source.OnTransferStart
	target.checkTransfer = input.Source.bindTransferCheck(source.VersionID)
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
	default:
		err = source.checkFingerprint(output.record)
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
