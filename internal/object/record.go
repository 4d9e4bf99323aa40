package object

import "github.com/tyto-store/tyto/internal/metadata"

// checksumHeaderSize covers the algorithm byte and the type byte that precede a stored digest.
const checksumHeaderSize = 2

func encodeChecksum(checksum Checksum) []byte {
	if checksum.Algorithm == ChecksumNone {
		return nil
	}
	encoded := make([]byte, 0, checksumHeaderSize+len(checksum.Digest))
	return append(append(encoded, byte(checksum.Algorithm), byte(checksum.Type())), checksum.Digest...)
}

// decodeChecksum treats an algorithm that only a later version knows as no checksum.
func decodeChecksum(encoded []byte, partCount uint32) Checksum {
	if len(encoded) < checksumHeaderSize || int(encoded[0]) >= len(algorithms) {
		return Checksum{}
	}
	checksum := Checksum{Algorithm: ChecksumAlgorithm(encoded[0]), Digest: encoded[checksumHeaderSize:]}
	if ChecksumType(encoded[1]) == ChecksumTypeComposite {
		checksum.PartCount = int(partCount)
	}
	return checksum
}

func toETag(md5 []byte, partCount uint32) ETag {
	etag := ETag{PartCount: int(partCount)}
	copy(etag.MD5[:], md5)
	return etag
}

func toInfo(record *metadata.Object) Info {
	info := Info{
		Size:             int64(record.Size),
		ETag:             toETag(record.Md5, record.PartCount),
		ModificationTime: toTime(record.ModifiedTime),
		IsDateShared:     record.IsDateShared,
		Checksum:         decodeChecksum(record.Checksum, record.PartCount),
		Headers:          record.Headers,
		Tags:             record.Tags,
		VersionID:        getVersionID(record),
		Encryption:       getEncryptionMode(record.Encryption),
		IsNoncurrent:     !record.IsLatest(),
	}
	if record.PromotionTime != 0 {
		info.PromotionTime = toTime(record.PromotionTime)
	}
	return info
}

func toWriteOutput(record *metadata.Object) WriteOutput {
	info := toInfo(record)
	return WriteOutput{Size: info.Size, ETag: info.ETag, ModificationTime: info.ModificationTime, Checksum: info.Checksum, VersionID: info.VersionID, Encryption: info.Encryption}
}

func toPart(record *metadata.Part) Part {
	return Part{PartNumber: int(record.Number), WriteOutput: WriteOutput{
		Size:             int64(record.Size),
		ETag:             toETag(record.Md5, 0),
		ModificationTime: toTime(record.ModifiedTime),
		Checksum:         decodeChecksum(record.Checksum, 0),
	}}
}
