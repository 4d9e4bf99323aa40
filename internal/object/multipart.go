package object

import (
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
)

// CreateUpload starts a multipart upload.
func (s *Service) CreateUpload(ctx context.Context, input CreateUploadInput) (Upload, error) {
	if err := s.validateNewObject(input.Key, input.Headers, input.Tags); err != nil {
		return Upload{}, err
	}
	checksumType, err := resolveChecksumType(input.ChecksumAlgorithm, input.ChecksumType)
	if err != nil {
		return Upload{}, err
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	_, key, err := s.prepareWrite(ctx, &destination{
		conditionalCall: conditionalCall{bucket: input.Bucket, key: input.Key}, encryption: input.Encryption,
	})
	if err != nil {
		return Upload{}, translateError(err)
	}
	now := s.clock.Wall()
	id := newUploadID(now, input.ChecksumAlgorithm, checksumType)
	if key.secret != nil {
		id = id.markEncrypted()
	}
	record := &metadata.Upload{Id: id, CreatedTime: now.UnixMilli(), Headers: input.Headers, Tags: input.Tags, Encryption: key.stored}
	if err := s.metadata.CreateUpload(ctx, input.Bucket, input.Key, record); err != nil {
		return Upload{}, translateError(err)
	}
	return s.describeUpload(ctx, input.Bucket, input.Key, record), nil
}

// resolveChecksumType applies the S3 rules: only a CRC can be combined into a full-object checksum, and
// CRC64NVME has no composite form.
func resolveChecksumType(algorithm ChecksumAlgorithm, requested ChecksumType) (ChecksumType, error) {
	switch {
	case algorithm == ChecksumNone && requested == ChecksumTypeDefault:
		return ChecksumTypeDefault, nil
	case algorithm == ChecksumNone:
		return 0, ErrInvalidRequest.withMessage("The checksum type %s requires a checksum algorithm.", requested)
	case requested == ChecksumTypeFullObject && !algorithm.isCRC(),
		requested == ChecksumTypeComposite && algorithm == ChecksumCRC64NVME:
		return 0, ErrInvalidRequest.withMessage("The checksum type %s cannot be used with %s.", requested, algorithm)
	case requested == ChecksumTypeFullObject || algorithm == ChecksumCRC64NVME:
		return ChecksumTypeFullObject, nil
	}
	return ChecksumTypeComposite, nil
}

// UploadPart stores a part, replacing any with the same number. If the upload has a checksum algorithm,
// that checksum is stored and returned, whichever one the payload declares.
func (s *Service) UploadPart(ctx context.Context, input UploadPartInput) (WriteOutput, error) {
	target, err := s.openPartDestination(ctx, input.UploadName, input.PartNumber, input.Encryption)
	if err != nil {
		return WriteOutput{}, err
	}
	return s.writePayload(ctx, &input.Payload, target)
}

func (s *Service) openPartDestination(ctx context.Context, name UploadName, partNumber int, stated Encryption) (*destination, error) {
	if err := validatePartNumber(partNumber); err != nil {
		return nil, err
	}
	id, err := name.parse()
	if err != nil {
		return nil, err
	}
	target := &destination{
		conditionalCall: conditionalCall{bucket: name.Bucket, key: name.Key}, uploadID: id, partNumber: partNumber, encryption: stated,
	}
	return target, s.loadUploadKey(ctx, target)
}

// AbortUpload deletes an upload and its parts.
func (s *Service) AbortUpload(ctx context.Context, name UploadName) error {
	id, err := name.parse()
	if err != nil {
		return err
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	return translateError(s.metadata.AbortUpload(ctx, name.Bucket, name.Key, id))
}

// ListParts returns one page of the parts of an upload in progress.
func (s *Service) ListParts(ctx context.Context, name UploadName, page PartPage) (ListPartsOutput, error) {
	id, err := name.parse()
	if err != nil {
		return ListPartsOutput{}, err
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	marker := min(max(page.PartNumberMarker, 0), MaxPartCount)
	listed, err := s.listUploadedParts(ctx, name.Bucket, name.Key, id, marker, clampPageSize(page.MaxParts))
	if err != nil {
		return ListPartsOutput{}, translateError(err)
	}
	output := ListPartsOutput{Upload: s.describeUpload(ctx, name.Bucket, name.Key, listed.Upload)}
	if page.CustomerKey != nil {
		if err := checkUploadEncryption(listed.Upload.Encryption, Encryption{CustomerKey: page.CustomerKey}); err != nil {
			return ListPartsOutput{}, err
		}
	}
	for _, part := range listed.Parts {
		described := toPart(part)
		described.Encryption = output.Upload.Encryption
		described.WriteOutput = described.withholdChecksum(page.CustomerKey)
		output.Parts = append(output.Parts, described)
		output.IsTruncated, output.NextPartNumberMarker = listed.IsTruncated, int(part.Number)
	}
	return output, nil
}

// listUploadedParts treats a completed upload as absent.
func (s *Service) listUploadedParts(ctx context.Context, bucket, key string, id uploadID, marker, limit int) (*metadata.PartPage, error) {
	page, err := s.metadata.ListParts(ctx, bucket, key, id, uint32(marker), limit)
	if err == nil && page.Completed != nil {
		return nil, ErrNoSuchUpload
	}
	return page, err
}

func (n UploadName) parse() (uploadID, error) {
	if err := validateKey(n.Key); err != nil {
		return nil, err
	}
	id, ok := parseUploadID(n.UploadID)
	if !ok {
		return nil, ErrNoSuchUpload
	}
	return id, nil
}

func toUpload(key string, record *metadata.Upload) Upload {
	id := uploadID(record.Id)
	return Upload{
		Key:               key,
		UploadID:          id.String(),
		CreationTime:      toTime(record.CreatedTime),
		ChecksumAlgorithm: id.getAlgorithm(),
		ChecksumType:      id.getChecksumType(),
		Encryption:        getEncryptionMode(record.Encryption),
		StorageClass:      GetStorageClass(record.Headers),
	}
}
