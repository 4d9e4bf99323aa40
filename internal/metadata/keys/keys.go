// Package keys encodes the routing keys of the metadata key space:
//
//	0x00 'b' name             bucket
//	0x00 'r' name             root row
//	0x01 hash(extent ID)      extent row
//	0x02 bucket ID, key       object
//
// An object key is escaped so that it has no 0x00 byte. The other rows of an object are in other
// tables of the journal, under its key followed by 0x00. No such row can sort after a split key
// that its object sorts before, so all rows of one object key are in one shard.
package keys

import (
	"bytes"
	"encoding/binary"
	"strings"
)

const (
	rootSpace   = 0x00
	extentSpace = 0x01
	objectSpace = 0x02

	// BucketPrefixSize is the length of the part of an object's routing key that precedes its key.
	BucketPrefixSize = 1 + 8

	separator = 0x00
	// escapeByte followed by b+1 encodes the byte b, for b up to escapeByte. The encoding preserves
	// order and prefixes.
	escapeByte = 0x01

	// fibonacciMultiplier is odd, so multiplying by it maps distinct extent IDs to distinct keys.
	fibonacciMultiplier = 0x9e3779b97f4a7c15
)

// GetInitialSplits returns the boundaries of the root shard, two extent shards and three object shards.
func GetInitialSplits() [][]byte {
	return [][]byte{{extentSpace}, {extentSpace, 0x80}, {objectSpace}, {objectSpace, 0x55}, {objectSpace, 0xaa}}
}

// EncodeRootRow returns the key of a root row.
func EncodeRootRow(name string) []byte { return append([]byte{rootSpace, 'r'}, name...) }

// EncodeBucket returns the key of a bucket's row. The empty name gives the prefix of all of them.
func EncodeBucket(name string) []byte { return append([]byte{rootSpace, 'b'}, name...) }

// IsBucket reports whether encoded is the key of a bucket's row.
func IsBucket(encoded []byte) bool { return bytes.HasPrefix(encoded, EncodeBucket("")) }

// EncodeExtent returns the key of an extent's row.
func EncodeExtent(id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{extentSpace}, id*fibonacciMultiplier)
}

// GetExtentSpan returns the keys of all extent rows.
func GetExtentSpan() Span { return GetPrefixSpan([]byte{extentSpace}) }

// GetObjectSpan returns the keys of all objects.
func GetObjectSpan() Span { return GetPrefixSpan([]byte{objectSpace}) }

// EncodeObject returns the routing key of an object, or the prefix of such keys for a key prefix.
func EncodeObject(bucketID uint64, key string) []byte {
	return AppendObject(make([]byte, 0, BucketPrefixSize+len(key)), bucketID, key)
}

// AppendObject appends the result of EncodeObject to buffer.
func AppendObject(buffer []byte, bucketID uint64, key string) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, objectSpace), bucketID)
	if strings.IndexByte(key, separator) < 0 && strings.IndexByte(key, escapeByte) < 0 {
		return append(buffer, key...)
	}
	for _, character := range []byte(key) {
		if character <= escapeByte {
			buffer = append(buffer, escapeByte, character+1)
		} else {
			buffer = append(buffer, character)
		}
	}
	return buffer
}

// GetBucketID returns the bucket of a key in the object space, and false for any other key.
func GetBucketID(encoded []byte) (uint64, bool) {
	if len(encoded) < BucketPrefixSize || encoded[0] != objectSpace {
		return 0, false
	}
	return binary.BigEndian.Uint64(encoded[1:]), true
}

// PadToBucketPrefix makes a shard boundary in the object space a valid key for a command, which needs a whole bucket ID.
// It returns any other key unchanged.
func PadToBucketPrefix(key []byte) []byte {
	if len(key) == 0 || len(key) >= BucketPrefixSize || key[0] != objectSpace {
		return key
	}
	return append(bytes.Clone(key), make([]byte, BucketPrefixSize-len(key))...)
}

// TrimSuffix returns the routing key of the object that a row of any table belongs to.
func TrimSuffix(encoded []byte) []byte {
	if index := bytes.IndexByte(encoded[BucketPrefixSize:], separator); index >= 0 {
		return encoded[:BucketPrefixSize+index]
	}
	return encoded
}

// DecodeObject returns the S3 key of an object's routing key. The result may alias encoded.
func DecodeObject(encoded []byte) []byte {
	escaped := encoded[BucketPrefixSize:]
	if bytes.IndexByte(escaped, escapeByte) < 0 {
		return escaped
	}
	key := make([]byte, 0, len(escaped))
	for index := 0; index < len(escaped); index++ {
		character := escaped[index]
		if character == escapeByte && index+1 < len(escaped) {
			index++
			character = escaped[index] - 1
		}
		key = append(key, character)
	}
	return key
}

func appendSeparator(objectKey []byte, suffixSize int) []byte {
	return append(append(make([]byte, 0, len(objectKey)+1+suffixSize), objectKey...), separator)
}

// GetRowSpan returns the keys of all of an object's rows in the upload, part or layout table.
func GetRowSpan(objectKey []byte) Span { return GetPrefixSpan(appendSeparator(objectKey, 0)) }

// EncodeUpload returns the key of a row of the upload table.
func EncodeUpload(objectKey, uploadID []byte) []byte {
	return append(appendSeparator(objectKey, len(uploadID)), uploadID...)
}

// EncodeCallResult returns the key of a row of the call table.
func EncodeCallResult(objectKey, callID []byte) []byte {
	return append(appendSeparator(objectKey, len(callID)), callID...)
}

// DecodeCallResult is the inverse of EncodeCallResult. The results alias encoded.
func DecodeCallResult(encoded []byte) (objectKey, callID []byte) {
	objectKey = TrimSuffix(encoded)
	return objectKey, encoded[len(objectKey)+1:]
}

// EncodePartPrefix returns the prefix of an upload's rows in the part table. uploadID must be
// shorter than 256 bytes.
func EncodePartPrefix(objectKey, uploadID []byte) []byte {
	return append(append(appendSeparator(objectKey, 1+len(uploadID)+4), byte(len(uploadID))), uploadID...)
}

// EncodePart returns the key of a row of the part table.
func EncodePart(objectKey, uploadID []byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(EncodePartPrefix(objectKey, uploadID), number)
}

// segmentRowFlag, in the length of an upload ID, separates an upload's segment rows from its parts.
const segmentRowFlag = 0x80

// EncodeSegmentRowPrefix returns the prefix of an upload's segment rows in the part table. uploadID must be shorter than 128 bytes.
func EncodeSegmentRowPrefix(objectKey, uploadID []byte) []byte {
	prefix := EncodePartPrefix(objectKey, uploadID)
	prefix[len(prefix)-len(uploadID)-1] |= segmentRowFlag
	return prefix
}

// EncodeSegmentRow returns the key of the row that has the segments of a long part.
func EncodeSegmentRow(objectKey, uploadID []byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(EncodeSegmentRowPrefix(objectKey, uploadID), number)
}

// GetSegmentRowSpan returns the end of GetRowSpan, which in the part table has the segment rows of all uploads of the key.
func GetSegmentRowSpan(objectKey []byte) Span {
	return Span{Start: append(appendSeparator(objectKey, 1), segmentRowFlag), End: GetRowSpan(objectKey).End}
}

// EncodeLayout returns the key of a row of the layout table.
func EncodeLayout(objectKey []byte, partIndex uint32) []byte {
	return binary.BigEndian.AppendUint32(appendSeparator(objectKey, 4), partIndex)
}
