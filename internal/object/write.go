package object

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"time"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
)

// destination is the record that a payload is written for: an object, or a part if uploadID is set.
type destination struct {
	conditionalCall

	headers, tags Pairs
	// attempt is set for PutObject, whose call ID depends on the payload.
	attempt                 Attempt
	acceptsIdenticalVersion bool
	// payload has the size, ETag and checksum of a conditional PutObject, once they are verified.
	payload *metadata.Part

	encryption Encryption

	uploadID   uploadID
	partNumber int
	// uploadKey is that of the upload, and writeKey that of the attempt in progress.
	uploadKey, writeKey writeKey

	// onTransferStart is set for a copy. Its conditions are also checked before the transfer, which an
	// upload's are not: a client that is still sending might see a reset instead of the response.
	onTransferStart func()
	// checkTransfer is nil, or CopySource.CheckTransfer.
	checkTransfer func(expected WriteOutput) error
	// openContext is set for a copy, and has the deadline that all its steps before a transfer share.
	openContext context.Context
	// readsStoredTime is set for CopyObject, the only write whose response has the object's time.
	readsStoredTime bool
}

// PutObject stores a new version of a key.
func (s *Service) PutObject(ctx context.Context, input PutInput) (WriteOutput, error) {
	if err := s.validateNewObject(input.Key, input.Headers, input.Tags); err != nil {
		return WriteOutput{}, err
	}
	target := &destination{
		conditionalCall: conditionalCall{bucket: input.Bucket, key: input.Key, conditions: input.Conditions.toRecordConditions()},
		headers:         input.Headers,
		tags:            input.Tags,
		attempt:         input.Attempt,
		encryption:      input.Encryption,

		acceptsIdenticalVersion: input.AcceptsIdenticalVersion,
	}
	output, err := s.writePayload(ctx, &input.Payload, target)
	if target.payload == nil {
		return output, err
	}
	output, err = s.finishCall(ctx, &target.conditionalCall, output, err)
	isRefused := errors.Is(err, ErrPreconditionFailed) || errors.Is(err, ErrQuotaExceeded) || errors.Is(err, ErrClusterFull)
	if isRefused && target.acceptsIdenticalVersion {
		return s.checkIdenticalVersion(ctx, target, err)
	}
	return output, err
}

func (s *Service) writePayload(ctx context.Context, payload *Payload, target *destination) (WriteOutput, error) {
	if err := s.checkQuota(cmp.Or(target.openContext, ctx), target.bucket); err != nil {
		isBuffered := payload.Reader == nil
		if !errors.Is(err, ErrQuotaExceeded) || !target.mayRepeatConditionalWrite() && (!isBuffered || !target.needsPayloadIdentity()) {
			return WriteOutput{}, err
		}
		refused := *payload
		if isBuffered {
			refused.Reader, refused.Size = bytes.NewReader(payload.Data), int64(len(payload.Data))
		}
		reader := &payloadReader{payload: &refused, digest: md5.New(), digester: newDigester(payload.Checksum.Algorithm, ChecksumNone)}
		return WriteOutput{}, s.refusePayload(reader, target, err)
	}
	switch {
	case payload.Reader == nil:
		return s.writeBuffered(cmp.Or(target.openContext, ctx), payload, target)
	case payload.Size > MaxPayloadSize:
		return WriteOutput{}, ErrEntityTooLarge
	}
	// The reader of a streamed payload keeps a pointer to it; the copy keeps buffered ones off the heap.
	streamed := *payload
	return s.writeStreamed(ctx, &streamed, target)
}

// writeBuffered verifies the payload before it stores a byte, and can write it more than once. All of its
// steps share one deadline.
func (s *Service) writeBuffered(ctx context.Context, payload *Payload, target *destination) (WriteOutput, error) {
	digest := md5.Sum(payload.Data)
	digester := newDigester(payload.Checksum.Algorithm, target.uploadID.getAlgorithm())
	digester.write(payload.Data)
	checksum, err := digester.verify(payload, digest[:])
	if err != nil {
		return WriteOutput{}, err
	}
	s.identifyPayload(target, int64(len(payload.Data)), digest[:], checksum)

	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	for attempt := 1; ; attempt++ {
		part := &metadata.Part{Size: uint64(len(payload.Data)), Md5: digest[:], Checksum: checksum}
		output, err := s.storeAndCommit(ctx, payload.Data, part, target, attempt == 1)
		isRefused := errors.Is(err, metadata.ErrBucketReplaced) || errors.Is(err, metadata.ErrExtentFenced) || errors.Is(err, metadata.ErrEncryptionRequired)
		if !isRefused || attempt == maxAttempts {
			return output, translateError(err)
		}
	}
}

// storeAndCommit may leave the append of an object to the leader of its shard, if mayForward is true.
func (s *Service) storeAndCommit(ctx context.Context, data []byte, part *metadata.Part, target *destination, mayForward bool) (WriteOutput, error) {
	bucket, key, err := s.prepareWrite(ctx, target)
	if err != nil {
		return WriteOutput{}, err
	}
	writeID := extent.NewWriteID()
	if target.writeKey = key; key.secret != nil {
		var cipher *encryption.Cipher
		writeID, cipher = key.secret.NewSealer()
		data = cipher.Seal(data)
	}
	part.WriteId = writeID[:]
	if len(data) == 0 {
		return s.commit(ctx, bucket, part, target, nil)
	}
	owner, written := extent.Owner{BucketID: bucket.Id, Key: target.key, WriteID: writeID}, &writer.Written{}
	defer func() { written.Release() }()
	store := func(ctx context.Context) ([]*extent.Segment, error) {
		stored, err := s.writer.WriteBytes(ctx, owner, data)
		if err != nil {
			return nil, toStorageFailure(err)
		}
		written = stored
		return stored.Segments, nil
	}
	if mayForward && target.uploadID == nil {
		defer s.metadata.FinishSmallWrite(time.Now())
		if s.metadata.ShouldForwardBody(bucket, target.key, len(data)) {
			return s.commit(ctx, bucket, part, target, &metadataclient.Body{Owner: owner, Data: data, Store: store})
		}
	}
	if part.Segments, err = store(ctx); err != nil {
		return WriteOutput{}, err
	}
	return s.commit(ctx, bucket, part, target, nil)
}

// writeStreamed stores the payload as it arrives, and verifies it before the commit.
func (s *Service) writeStreamed(ctx context.Context, payload *Payload, target *destination) (WriteOutput, error) {
	bucket, err := s.proveDestination(cmp.Or(target.openContext, ctx), target)
	if err == nil {
		target.writeKey, err = s.selectWriteKey(bucket, target)
	}
	if err != nil {
		return WriteOutput{}, translateError(err)
	}
	owner := extent.Owner{BucketID: bucket.Id, Key: target.key, WriteID: extent.NewWriteID()}
	var sealer *encryption.Cipher
	if secret := target.writeKey.secret; secret != nil {
		owner.WriteID, sealer = secret.NewSealer()
	}
	if target.checkTransfer != nil {
		if err := s.checkTransfer(cmp.Or(target.openContext, ctx), bucket, target, owner.WriteID[:]); err != nil {
			return WriteOutput{}, translateError(err)
		}
	}
	if target.onTransferStart != nil {
		target.onTransferStart()
	}

	transferContext, stall := startStallTimer(ctx, stepTimeout, s.writer.GetLastBulkAppendTime)
	defer stall.stop()
	reader := &payloadReader{payload: payload, stall: stall, digester: newDigester(payload.Checksum.Algorithm, target.uploadID.getAlgorithm())}
	if target.mayRepeatConditionalWrite() {
		reader.digest = md5.New()
	}
	written, digest, err := s.writer.WriteHashed(transferContext, owner, payload.Size, reader, sealer)
	stall.pause()
	part := &metadata.Part{WriteId: owner.WriteID[:], Size: uint64(reader.size), Md5: digest}
	if err == nil {
		defer written.Release()
		part.Segments = written.Segments
	}
	switch {
	case reader.err != nil && !reader.isComplete():
		return WriteOutput{}, reader.err
	case errors.Is(err, extent.ErrClusterFull) && reader.digest != nil:
		return WriteOutput{}, s.refusePayload(reader, target, toStorageFailure(err))
	case err != nil:
		return WriteOutput{}, toStorageFailure(err)
	case reader.err == nil:
		return WriteOutput{}, ErrInternal.withCause(errors.New("extent writer returned before the end of the body"))
	}
	if part.Checksum, err = reader.digester.verify(payload, part.Md5); err != nil {
		return WriteOutput{}, err
	}
	s.identifyPayload(target, reader.size, part.Md5, part.Checksum)

	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	output, err := s.commit(ctx, bucket, part, target, nil)
	if errors.Is(err, metadata.ErrBucketReplaced) {
		// The ID was current when the request began, so the bucket was absent at some moment since.
		return WriteOutput{}, ErrNoSuchBucket
	}
	return output, translateError(err)
}

// proveDestination returns the bucket's current ID, because a streamed payload cannot be written again
// under another. It asks the key's shard and not the root, which a write must not depend on, and refuses
// an absent bucket or upload before the transfer.
func (s *Service) proveDestination(ctx context.Context, target *destination) (*metadata.Bucket, error) {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	var current *metadata.Object
	var err error
	if target.uploadID != nil {
		_, err = s.listUploadedParts(ctx, target.bucket, target.key, target.uploadID, 0, 0)
	} else {
		current, err = s.metadata.ReadObject(ctx, target.bucket, target.key)
	}
	if err != nil && !errors.Is(err, metadata.ErrNoSuchKey) {
		return nil, err
	}
	if target.onTransferStart != nil && target.conditions != nil {
		if err := target.conditions.Check(current); err != nil {
			return nil, err
		}
	}
	return s.metadata.ResolveBucket(ctx, target.bucket)
}

// commit proposes the record of part, whose bytes are durable (I9) unless body has them.
func (s *Service) commit(ctx context.Context, bucket *metadata.Bucket, part *metadata.Part, target *destination, body *metadataclient.Body) (_ WriteOutput, err error) {
	defer func() {
		// The disks may lack the shard's fence, and would then accept every retry into the same extent.
		if errors.Is(err, metadata.ErrExtentFenced) {
			s.writer.LeaveFencedExtents()
		}
	}()
	part.IsEncrypted, part.Md5 = target.writeKey.secret != nil, target.writeKey.getETag(part.Md5)
	if target.uploadID != nil {
		part.Number, part.ModifiedTime = uint32(target.partNumber), s.getTimestamp()
		if err := s.metadata.PutPartOfCall(ctx, bucket, target.key, target.uploadID, part, target.conditions); err != nil {
			return WriteOutput{}, err
		}
		output := toPart(part).WriteOutput
		output.Encryption = getEncryptionMode(target.writeKey.stored)
		return output, nil
	}
	record := &metadata.Object{
		Size:         part.Size,
		Md5:          part.Md5,
		ModifiedTime: s.getTimestamp(),
		WriteId:      part.WriteId,
		Headers:      target.headers,
		Tags:         target.tags,
		Checksum:     part.Checksum,
		RequestId:    target.conditions.GetRecordedID(),
		Encryption:   target.writeKey.stored,
	}
	if part.Size > 0 {
		part.Md5, part.Checksum = nil, nil
		record.Parts = []*metadata.Part{part}
	}
	receipt, err := s.metadata.PutVersion(ctx, bucket, target.key, record, target.conditions, body)
	target.isDecided = isConditionFailure(err)
	if err != nil {
		return WriteOutput{}, err
	}
	output := toWriteOutput(record)
	output.Expiration = s.findExpiration(ctx, target.bucket, target.key, record)
	if target.readsStoredTime {
		output.ModificationTime = s.resolveStoredTime(ctx, target.bucket, target.key, record, receipt.StoredTime)
	}
	output.VersionID = FormatVersionID(receipt.VersionID)
	return output, nil
}

// SetObjectTags replaces the tags of the version with versionText, or else of the current one. An empty list deletes them.
func (s *Service) SetObjectTags(ctx context.Context, bucket, key, versionText string, tags Pairs) error {
	versionID, err := parseVersionID(versionText)
	if err = cmp.Or(validateObject(key, tags), err); err != nil {
		return err
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	if err = s.metadata.SetTags(ctx, bucket, key, versionID, tags); errors.Is(err, metadata.ErrNoSuchKey) {
		// The read distinguishes a delete marker from an absent version.
		if _, readErr := s.selectVersion(ctx, bucket, key, versionID, nil, err); readErr != nil {
			err = readErr
		}
	}
	return translateError(err)
}
