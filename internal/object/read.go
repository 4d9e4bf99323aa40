package object

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
)

// GetObject returns the selected bytes of a version.
func (s *Service) GetObject(ctx context.Context, input GetInput) (GetOutput, error) {
	return s.openObject(ctx, ctx, input)
}

// openObject reads the record and the first block before openContext ends. The body lasts until ctx ends.
func (s *Service) openObject(ctx, openContext context.Context, input GetInput) (output GetOutput, err error) {
	err = s.readVersion(openContext, input.Bucket, input.Key, input.VersionID, input.predictRange(), func(stepContext context.Context, record *metadata.Object) error {
		if err := s.selectBytes(stepContext, &input, record, &output); err != nil || output.Length == 0 {
			return err
		}
		secret, err := s.findSecret(record.Encryption, input.CustomerKey)
		if err != nil {
			return err
		}
		if len(record.Parts) == 1 && extent.IsInOneBlock(record.Parts[0].GetStoredRange(output.Offset, output.Length)) {
			// Only a body can follow bytes that have moved.
			if err = s.readPlaintextBlock(stepContext, secret, &output); !errors.Is(err, extent.ErrLocationGone) {
				return err
			}
		}
		output.Body, err = s.openBody(ctx, getRemainingTime(stepContext), input.Bucket, input.Key, record, secret, output.Offset, output.Length)
		return err
	})
	return output, err
}

// predictRange returns the bytes that the request will probably read, whatever the object's size.
func (input *GetInput) predictRange() coherence.Range {
	// Any length beyond one block has the same effect.
	const unbounded = extent.BlockSize + 1
	switch requested := input.Range; {
	case input.PartNumber != 0 || input.Conditions.IfNoneMatch != "" || !input.Conditions.IfModifiedSince.IsZero():
		return coherence.Range{}
	case requested.Kind == RangeBounded:
		return coherence.Range{Start: requested.First, Length: min(requested.Last-requested.First, unbounded) + 1}
	case requested.Kind == RangeSuffix:
		return coherence.Range{Start: -requested.SuffixLength, Length: requested.SuffixLength}
	default:
		return coherence.Range{Start: requested.First, Length: unbounded}
	}
}

// readPlaintextBlock sets output.Data to the selected range, whose stored bytes are inside one block of the record's only part.
func (s *Service) readPlaintextBlock(ctx context.Context, secret *encryption.Secret, output *GetOutput) error {
	part := output.record.Parts[0]
	// Nothing that a customer's key has decrypted outlives its request.
	if output.Encryption == EncryptionMasterKey && extent.IsInOneBlock(part.GetStoredRange(0, int64(part.Size))) {
		if plaintext, err := s.readPopularPlaintext(ctx, secret, output.record); err != nil {
			return err
		} else if plaintext != nil {
			output.Data = plaintext[output.Offset:][:output.Length]
			return nil
		}
	}
	storedOffset, storedLength := part.GetStoredRange(output.Offset, output.Length)
	data, err := s.readBlock(ctx, output.record, storedOffset, storedLength)
	if err != nil || secret == nil {
		output.Data = data
		return err
	}
	// The buffer is taken after every wait, so the same one serves the next request while it is in the CPU's cache.
	output.plaintextBuffer = plaintextPool.Get().(*[extent.BlockSize]byte)
	if output.Data, err = decryptRange(secret.NewOpener(part.WriteId), output.plaintextBuffer[:0], data, output.Offset, output.Length); err != nil {
		return toStorageFailure(err)
	}
	return nil
}

// readPopularPlaintext returns all bytes of an encrypted record with one block, or nil unless it is read often enough to cache them.
func (s *Service) readPopularPlaintext(ctx context.Context, secret *encryption.Secret, record *metadata.Object) ([]byte, error) {
	part, cache := record.Parts[0], s.reader.GetCache()
	plaintext, isPopular := cache.GetPlaintext(extent.WriteID(part.WriteId))
	if plaintext != nil || !isPopular {
		return plaintext, nil
	}
	size := int64(part.Size)
	sealed, err := s.readBlock(ctx, record, 0, encryption.GetStoredSize(size))
	if err != nil {
		return nil, err
	}
	if plaintext, err = decryptRange(secret.NewOpener(part.WriteId), make([]byte, 0, size), sealed, 0, size); err != nil {
		return nil, toStorageFailure(err)
	}
	cache.PutPlaintext(extent.WriteID(part.WriteId), plaintext)
	return plaintext, nil
}

// ReleaseData lets another request use the memory of Data, to which nothing may refer any longer. Calling it is optional.
func (o *GetOutput) ReleaseData() {
	if o.plaintextBuffer != nil {
		plaintextPool.Put(o.plaintextBuffer)
	}
	o.Data, o.plaintextBuffer = nil, nil
}

// readBlock returns stored bytes inside one block of the record's only part.
func (s *Service) readBlock(ctx context.Context, record *metadata.Object, offset, length int64) ([]byte, error) {
	part := record.Parts[0]
	if data, isCached := s.reader.ReadCached(extent.WriteID(part.WriteId), offset, length); isCached {
		return data, nil
	}
	age := s.clock.Wall().Sub(toTime(record.ModifiedTime))
	data, err := s.reader.FetchRange(ctx, extent.WriteID(part.WriteId), part.Segments, offset, length, age)
	if err != nil {
		return nil, toStorageFailure(err)
	}
	return data, nil
}

// previousHead is the answer that the failpoint repeat-previous-head repeats.
var previousHead atomic.Pointer[GetOutput]

// HeadObject is GetObject without the body.
func (s *Service) HeadObject(ctx context.Context, input GetInput) (output GetOutput, err error) {
	err = s.readVersion(ctx, input.Bucket, input.Key, input.VersionID, coherence.Range{}, func(ctx context.Context, record *metadata.Object) error {
		return s.selectBytes(ctx, &input, record, &output)
	})
	if failpoint.IsEnabled("repeat-previous-head") && err == nil {
		if previous := previousHead.Swap(new(output)); previous != nil {
			return *previous, nil
		}
	}
	return output, err
}

// GetObjectAttributes describes a version and one page of its parts. As in GetInput, the parts
// are numbered from 1 without gaps, whatever their numbers in the upload were.
func (s *Service) GetObjectAttributes(ctx context.Context, input GetInput, page PartPage) (output AttributesOutput, err error) {
	err = s.readVersion(ctx, input.Bucket, input.Key, input.VersionID, coherence.Range{}, func(ctx context.Context, record *metadata.Object) error {
		if err := checkCustomerKey(record.Encryption, input.CustomerKey); err != nil {
			return err
		}
		output = AttributesOutput{Info: s.describeVersion(ctx, input.Bucket, input.VersionID, record)}
		first := max(page.PartNumberMarker, 0)
		count := min(clampPageSize(page.MaxParts), output.ETag.PartCount-first)
		if err := input.Conditions.checkRead(&output.Info); err != nil || count <= 0 {
			return err
		}
		parts, err := s.metadata.ReadPartsByIndex(ctx, input.Bucket, input.Key, record, first, count)
		for index, part := range parts {
			output.Parts = append(output.Parts, Part{
				PartNumber:  first + index + 1,
				WriteOutput: WriteOutput{Size: int64(part.Size), Checksum: decodeChecksum(part.Checksum, 0)},
			})
		}
		output.NextPartNumberMarker = first + count
		output.IsTruncated = first+count < output.ETag.PartCount
		return err
	})
	return output, err
}

// readVersion calls read with the record of the version with versionText or else of the current one, and again with the newer
// record if read returns metadata.ErrObjectReplaced.
func (s *Service) readVersion(ctx context.Context, bucket, key, versionText string, byteRange coherence.Range, read func(context.Context, *metadata.Object) error) error {
	versionID, err := parseVersionID(versionText)
	if err = cmp.Or(validateKey(key), err); err != nil {
		return err
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	for record, err := s.metadata.GetObjectForRange(ctx, bucket, key, byteRange); ; record, err = s.metadata.ReadObjectWithLayout(ctx, bucket, key) {
		if record, err = s.selectVersion(ctx, bucket, key, versionID, record, err); err == nil {
			err = read(ctx, record)
		}
		if !errors.Is(err, metadata.ErrObjectReplaced) {
			return translateError(err)
		}
		if !hasTimeForRetry(ctx) {
			return ErrOverloaded.withMessage("The object was replaced during each attempt to read it; retry the request.").withCause(err)
		}
	}
}

// selectBytes applies the conditions, and then the range or the part number, to record.
func (s *Service) selectBytes(ctx context.Context, input *GetInput, record *metadata.Object, output *GetOutput) error {
	if err := checkCustomerKey(record.Encryption, input.CustomerKey); err != nil && !input.IgnoresCustomerKey {
		return err
	}
	*output = GetOutput{Length: int64(record.Size), record: record, Expiration: s.findExpiration(ctx, input.Bucket, input.Key, record)}
	output.Info = s.describeVersion(ctx, input.Bucket, input.VersionID, record)
	if failpoint.IsEnabled("omit-last-byte") {
		output.Length = max(0, output.Length-1)
	}
	if output.Checksum.Algorithm != ChecksumNone {
		output.ChecksumType = output.Checksum.Type()
	}
	if err := input.Conditions.checkRead(&output.Info); err != nil {
		return err
	}
	switch {
	case input.PartNumber != 0 && input.Range.Kind != RangeNone:
		return ErrInvalidRequest.withMessage("A request cannot have both a Range header and a partNumber.")
	case input.PartNumber != 0:
		return s.selectPart(ctx, input, record, output)
	case input.Range.Kind != RangeNone:
		var isSatisfiable bool
		if output.Offset, output.Length, isSatisfiable = input.Range.resolve(output.Size); !isSatisfiable {
			return ErrInvalidRange.WithField("ActualObjectSize", output.Size)
		}
		output.IsPartial, output.Checksum = output.Length > 0, Checksum{}
	}
	return nil
}

func (s *Service) selectPart(ctx context.Context, input *GetInput, record *metadata.Object, output *GetOutput) error {
	if err := validatePartNumber(input.PartNumber); err != nil {
		return err
	}
	if partCount := max(output.ETag.PartCount, 1); input.PartNumber > partCount {
		return ErrInvalidPart.withMessage("The partNumber %d exceeds the object's %d parts.", input.PartNumber, partCount).
			WithField("PartNumberRequested", input.PartNumber).WithField("ActualPartCount", partCount)
	}
	if record.PartCount > 0 {
		parts, err := s.metadata.ReadPartsByIndex(ctx, input.Bucket, input.Key, record, input.PartNumber-1, 1)
		if err != nil {
			return err
		}
		// An empty object stores no parts.
		if len(parts) > 0 {
			output.Offset, output.Length = int64(parts[0].Offset), int64(parts[0].Size)
			output.Checksum = decodeChecksum(parts[0].Checksum, 0)
		}
	}
	// Content-Range cannot express an empty range.
	output.IsPartial = output.Length > 0
	return nil
}

// resolve clamps the range to an object of the given size (RFC 9110, section 14.1.2).
func (r Range) resolve(size int64) (offset, length int64, isSatisfiable bool) {
	switch r.Kind {
	case RangeBounded:
		return r.First, min(r.Last, size-1) - r.First + 1, r.First < size
	case RangeFrom:
		return r.First, size - r.First, r.First < size
	case RangeSuffix:
		length = min(r.SuffixLength, size)
		return size - length, length, r.SuffixLength > 0
	default:
		return 0, size, true
	}
}
