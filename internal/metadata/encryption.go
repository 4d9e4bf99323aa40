package metadata

import (
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/extent"
)

// Offsets and sizes of objects and parts count plaintext, whereas segments and blocks count stored bytes.

// GetStoredRange returns the stored bytes that a read of length bytes at offset of the part needs.
func (p *Part) GetStoredRange(offset, length int64) (storedOffset, storedLength int64) {
	if !p.IsEncrypted {
		return offset, length
	}
	return encryption.GetStoredRange(offset, length, int64(p.Size))
}

// GetSegmentBounds returns the offsets in the object between which segment has the bytes of the part.
func (p *Part) GetSegmentBounds(segment *extent.Segment) (start, end uint64) {
	start, end = segment.Start, segment.Start+uint64(segment.Length)
	if p.IsEncrypted {
		start, end = uint64(encryption.GetPlaintextSize(int64(start))), uint64(encryption.GetPlaintextSize(int64(end)))
	}
	return p.Offset + start, p.Offset + end
}

// EncryptsByDefault reports whether the bucket refuses plaintext. A configuration that cannot be decoded fails
// every request earlier, when its policy is read.
func (b *Bucket) EncryptsByDefault() bool {
	var configuration BucketConfiguration
	return len(b.Configuration) > 0 && b.DecodeConfiguration(&configuration) == nil && configuration.EncryptsByDefault
}
