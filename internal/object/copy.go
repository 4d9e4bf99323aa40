package object

import (
	"cmp"
	"context"
	"errors"
)

// CopyObject copies the bytes of the source's current version, because each frame has one owner.
func (s *Service) CopyObject(ctx context.Context, input CopyInput) (WriteOutput, error) {
	if err := validateObject(input.Key, input.Tags); err != nil {
		return WriteOutput{}, err
	}
	isSameKey := input.Source.Bucket == input.Bucket && input.Source.Key == input.Key
	if isSameKey && !input.ReplaceHeaders && !input.ReplaceTags && input.ChecksumAlgorithm == ChecksumNone {
		return WriteOutput{}, ErrInvalidRequest.withMessage("A copy of an object to itself must change its metadata, tags or checksum.")
	}
	source, err := s.openCopySource(ctx, input.Source, Range{})
	if err != nil {
		return WriteOutput{}, err
	}
	target := &destination{
		bucket:     input.Bucket,
		key:        input.Key,
		headers:    source.Headers,
		tags:       source.Tags,
		conditions: input.Conditions.toRecordConditions(),
	}
	if input.ReplaceHeaders {
		target.headers = input.Headers
	}
	if input.ReplaceTags {
		target.tags = input.Tags
	}
	return s.copyBytes(ctx, &source, cmp.Or(input.ChecksumAlgorithm, source.Checksum.Algorithm), target)
}

// UploadPartCopy uploads a part whose bytes are a range of an object.
func (s *Service) UploadPartCopy(ctx context.Context, input CopyPartInput) (WriteOutput, error) {
	target, err := newPartDestination(input.UploadName, input.PartNumber)
	if err != nil {
		return WriteOutput{}, err
	}
	source, err := s.openCopySource(ctx, input.Source, input.Range)
	if err != nil {
		return WriteOutput{}, err
	}
	return s.copyBytes(ctx, &source, ChecksumNone, target)
}

func (s *Service) openCopySource(ctx context.Context, source CopySource, byteRange Range) (GetOutput, error) {
	output, err := s.GetObject(ctx, GetInput{Bucket: source.Bucket, Key: source.Key, Conditions: source.Conditions, Range: byteRange})
	switch {
	case errors.Is(err, ErrNotModified):
		err = ErrPreconditionFailed
	case err != nil:
	case byteRange.Kind == RangeBounded && byteRange.Last >= output.Size:
		err = ErrInvalidRange.withMessage("The range ends at %d, but the source has %d bytes.", byteRange.Last, output.Size)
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
	return s.writePayload(ctx, &payload, target)
}
