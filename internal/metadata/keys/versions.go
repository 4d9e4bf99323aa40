package keys

import (
	"encoding/binary"
	"math"
)

// The first byte after the separator in a key of the content table. Rows with segments sort after every segment row of
// the part table and within GetSegmentRowSpan, so one position serves a scan of both tables.
const (
	versionIndexKind  = 0x01
	shareCountKind    = 0x02
	contentPartKind   = 0xe0
	contentLayoutKind = 0xe1
)

// EncodeVersion returns the key of a noncurrent version in the version table. Newer versions sort first.
func EncodeVersion(objectKey []byte, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(appendSeparator(objectKey, 8), ^sequence)
}

// EncodeCurrentMarker returns the key of a delete marker that is the newest version. It sorts before the others.
func EncodeCurrentMarker(objectKey []byte) []byte { return EncodeVersion(objectKey, math.MaxUint64) }

func encodeContentRow(objectKey []byte, kind byte, id []byte) []byte {
	return append(append(appendSeparator(objectKey, 1+len(id)), kind), id...)
}

// EncodeVersionIndex returns the key of the row that has the sequence number of a noncurrent version.
func EncodeVersionIndex(objectKey, versionID []byte) []byte {
	return encodeContentRow(objectKey, versionIndexKind, versionID)
}

// EncodeShareCount returns the key of the row that counts the versions, beyond one, that have contentID.
func EncodeShareCount(objectKey, contentID []byte) []byte {
	return encodeContentRow(objectKey, shareCountKind, contentID)
}

// EncodeContentPart returns the key of a part of a version without external parts.
func EncodeContentPart(objectKey, writeID []byte) []byte {
	return encodeContentRow(objectKey, contentPartKind, writeID)
}

// EncodeContentLayoutPrefix returns what precedes the part index in the keys of a version's external parts. All content IDs
// have one length.
func EncodeContentLayoutPrefix(objectKey, contentID []byte) []byte {
	return encodeContentRow(objectKey, contentLayoutKind, contentID)
}

// GetContentSpan returns the keys of all parts that an object key has in the content table.
func GetContentSpan(objectKey []byte) Span {
	return Span{Start: EncodeContentPart(objectKey, nil), End: GetRowSpan(objectKey).End}
}
