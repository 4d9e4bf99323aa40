package object

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

// CompleteUpload makes the listed parts the key's new version, in one journal entry and without moving a
// byte. Repeating it succeeds for as long as that version is current, so a client can retry safely.
func (s *Service) CompleteUpload(ctx context.Context, input CompleteUploadInput) (WriteOutput, error) {
	id, err := input.parse()
	if err != nil {
		return WriteOutput{}, err
	}
	call := &conditionalCall{bucket: input.Bucket, key: input.Key, conditions: input.Conditions.toRecordConditions()}
	if call.conditions != nil {
		etag, err := computeMultipartETag(input.Parts)
		if err == nil {
			call.conditions = s.addCallID(call.conditions, input.Attempt, "complete", input.Bucket, input.Key, string(id), etag.String())
		}
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	output, err := s.commitCompletion(ctx, &input, id, call)
	output, err = s.finishCall(ctx, call, output, err)
	return output.withholdChecksum(input.Encryption.CustomerKey), err
}

// checkEncryption requires a customer's key only if the request declares a checksum, whose verification would test a guess.
func (input *CompleteUploadInput) checkEncryption(stored *metadata.Encryption) error {
	hasChecksum := func(part CompletedPart) bool { return part.Checksum.Digest != nil }
	if input.Encryption == (Encryption{}) && input.Checksum.Digest == nil && !slices.ContainsFunc(input.Parts, hasChecksum) {
		return nil
	}
	return checkUploadEncryption(stored, input.Encryption)
}

func (s *Service) commitCompletion(
	ctx context.Context, input *CompleteUploadInput, id uploadID, call *conditionalCall,
) (WriteOutput, error) {
	for {
		page, err := s.metadata.ListParts(ctx, input.Bucket, input.Key, id, 0, MaxPartCount)
		if err != nil {
			return WriteOutput{}, translateError(err)
		}
		etag, err := computeMultipartETag(input.Parts)
		if err != nil {
			return WriteOutput{}, err
		}
		if err := input.checkEncryption(cmp.Or(page.Upload.GetEncryption(), page.Completed.GetEncryption())); err != nil {
			return WriteOutput{}, err
		}
		if page.Completed != nil {
			return s.repeatCompletion(ctx, input, call, page.Completed, etag)
		}
		record, parts, err := assembleObject(input, page, etag)
		if err != nil {
			return WriteOutput{}, err
		}
		record.ModifiedTime, record.RequestId = s.getTimestamp(), call.conditions.GetRecordedID()
		receipt, err := s.metadata.CompleteUpload(ctx, input.Bucket, input.Key, id, record, parts, call.conditions)
		call.isDecided = isConditionFailure(err)
		if err == nil {
			output := toWriteOutput(record)
			output.VersionID, output.Expiration = FormatVersionID(receipt.VersionID), s.findExpiration(ctx, input.Bucket, input.Key, record)
			return output, nil
		}
		if errors.Is(err, metadata.ErrEncryptionRequired) {
			return WriteOutput{}, errPlaintextUpload
		}
		// A concurrent request replaced a part or ended the upload; the next listing tells which.
		hasRaced := errors.Is(err, metadata.ErrPartChanged) || errors.Is(err, metadata.ErrNoSuchUpload)
		if !hasRaced || !hasTimeForRetry(ctx) {
			return WriteOutput{}, translateError(err)
		}
	}
}

// repeatCompletion succeeds without an effect. It stores that result, since completed may be replaced before the next attempt.
func (s *Service) repeatCompletion(
	ctx context.Context, input *CompleteUploadInput, call *conditionalCall, completed *metadata.Object, etag ETag,
) (WriteOutput, error) {
	output, err := s.verifyRepeatedCompletion(ctx, input, completed, etag)
	if err == nil && call.conditions.GetStoresResult() {
		err = s.metadata.StoreCallResult(ctx, input.Bucket, input.Key, call.conditions, &metadata.CallResult{Version: completed})
	}
	if err != nil {
		return WriteOutput{}, translateError(err)
	}
	call.isDecided, output.Expiration = true, s.findExpiration(ctx, input.Bucket, input.Key, completed)
	return output, nil
}

// verifyRepeatedCompletion checks input against the object that the first completion created. It skips the
// conditions, which that object itself would fail.
func (s *Service) verifyRepeatedCompletion(ctx context.Context, input *CompleteUploadInput, completed *metadata.Object, etag ETag) (WriteOutput, error) {
	output := toWriteOutput(completed)
	if output.ETag != etag {
		return WriteOutput{}, ErrNoSuchUpload
	}
	parts, err := s.metadata.ReadPartsByIndex(ctx, input.Bucket, input.Key, completed, 0, len(input.Parts))
	if errors.Is(err, metadata.ErrObjectReplaced) {
		return WriteOutput{}, ErrNoSuchUpload
	} else if err != nil {
		return WriteOutput{}, translateError(err)
	}
	for index, part := range parts {
		if requested := input.Parts[index]; !requested.matchesNumberAndChecksum(toPart(part)) {
			return WriteOutput{}, newInvalidPartError(requested)
		}
	}
	if err := input.verifySize(output.Size); err != nil {
		return WriteOutput{}, err
	}
	if output.Checksum.Algorithm != ChecksumNone {
		if err := input.verifyChecksumType(output.Checksum.Type()); err != nil {
			return WriteOutput{}, err
		}
	}
	if input.Checksum.Digest != nil {
		return output, output.Checksum.verify(input.Checksum)
	}
	return output, nil
}

func (p CompletedPart) matchesNumberAndChecksum(part Part) bool {
	return p.PartNumber == part.PartNumber && (p.Checksum.Digest == nil || part.Checksum.verify(p.Checksum) == nil)
}

func (input *CompleteUploadInput) verifySize(size int64) error {
	if input.ObjectSize != nil && *input.ObjectSize != size {
		return ErrInvalidRequest.withMessage("The object size is declared as %d, but the parts have %d bytes.", *input.ObjectSize, size)
	}
	return nil
}

func (input *CompleteUploadInput) verifyChecksumType(checksumType ChecksumType) error {
	if input.ChecksumType != ChecksumTypeDefault && input.ChecksumType != checksumType {
		return ErrBadDigest.withMessage("The upload was created with the checksum type %s, not %s.", checksumType, input.ChecksumType)
	}
	return nil
}

// computeMultipartETag also checks the form of the part list.
func computeMultipartETag(parts []CompletedPart) (ETag, error) {
	if len(parts) == 0 {
		return ETag{}, ErrInvalidRequest.withMessage("The part list is empty.")
	}
	digests := make([]byte, 0, md5.Size*len(parts))
	for index, part := range parts {
		if index > 0 && part.PartNumber <= parts[index-1].PartNumber {
			return ETag{}, ErrInvalidPartOrder
		}
		etag, ok := parseETag(part.ETag)
		if !ok {
			return ETag{}, newInvalidPartError(part)
		}
		digests = append(digests, etag.MD5[:]...)
	}
	return ETag{MD5: md5.Sum(digests), PartCount: len(parts)}, nil
}

func newInvalidPartError(part CompletedPart) error {
	return ErrInvalidPart.withMessage("Part %d was not uploaded, or its ETag or checksum does not match.", part.PartNumber).
		WithField("PartNumber", part.PartNumber).WithField("ETag", trimETag(part.ETag))
}

// assembleObject checks the request against the uploaded parts, and returns the new record and its parts.
func assembleObject(input *CompleteUploadInput, page *metadata.PartPage, etag ETag) (*metadata.Object, []*metadata.Part, error) {
	records := make([]*metadata.Part, len(input.Parts))
	parts := make([]Part, len(input.Parts))
	var size int64
	for index, requested := range input.Parts {
		position, found := slices.BinarySearchFunc(page.Parts, requested.PartNumber, func(part *metadata.Part, number int) int {
			return cmp.Compare(int(part.Number), number)
		})
		if !found {
			return nil, nil, newInvalidPartError(requested)
		}
		part := toPart(page.Parts[position])
		requestedETag, _ := parseETag(requested.ETag)
		if requestedETag != part.ETag || !requested.matchesNumberAndChecksum(part) {
			return nil, nil, newInvalidPartError(requested)
		}
		records[index], parts[index] = page.Parts[position], part
		size += part.Size
	}
	for _, part := range parts[:len(parts)-1] {
		if part.Size < MinPartSize {
			return nil, nil, ErrEntityTooSmall.withMessage("Part %d has %d bytes, but each part except the last needs 5 MiB.", part.PartNumber, part.Size).
				WithField("ProposedSize", part.Size).WithField("MinSizeAllowed", MinPartSize).
				WithField("PartNumber", part.PartNumber).WithField("ETag", trimETag(part.ETag.String()))
		}
	}
	if err := input.verifySize(size); err != nil {
		return nil, nil, err
	}
	checksum, err := computeObjectChecksum(input, page.Upload.Id, parts)
	if err != nil {
		return nil, nil, err
	}
	writeID := extent.NewWriteID()
	return &metadata.Object{
		Size:       uint64(size),
		Md5:        etag.MD5[:],
		PartCount:  uint32(etag.PartCount),
		WriteId:    writeID[:],
		Headers:    page.Upload.Headers,
		Tags:       page.Upload.Tags,
		Checksum:   encodeChecksum(checksum),
		Encryption: page.Upload.Encryption,
	}, records, nil
}

// computeObjectChecksum derives the object's checksum from those of its parts, and verifies the declared
// one. If the upload was created without an algorithm, the declared checksum selects it.
func computeObjectChecksum(input *CompleteUploadInput, id uploadID, parts []Part) (Checksum, error) {
	algorithm, checksumType := id.getAlgorithm(), id.getChecksumType()
	if algorithm == ChecksumNone {
		if algorithm = input.Checksum.Algorithm; algorithm == ChecksumNone {
			return Checksum{}, nil
		}
		var err error
		if checksumType, err = resolveChecksumType(algorithm, input.ChecksumType); err != nil {
			return Checksum{}, err
		}
	}
	if err := input.verifyChecksumType(checksumType); err != nil {
		return Checksum{}, err
	}
	for _, part := range parts {
		if part.Checksum.Algorithm != algorithm {
			return Checksum{}, ErrInvalidRequest.withMessage("Part %d was uploaded without a %s checksum.", part.PartNumber, algorithm)
		}
	}

	checksum := Checksum{Algorithm: algorithm}
	if checksumType == ChecksumTypeFullObject {
		checksum.Digest = combineCRCs(algorithm, parts)
	} else {
		composite := algorithm.NewHash()
		for _, part := range parts {
			composite.Write(part.Checksum.Digest)
		}
		checksum.Digest, checksum.PartCount = composite.Sum(nil), len(parts)
	}
	if input.Checksum.Digest != nil {
		return checksum, checksum.verify(input.Checksum)
	}
	return checksum, nil
}
