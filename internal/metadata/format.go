package metadata

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/tyto-store/tyto/internal/journal"
)

// FormatVersion is the first byte of every stored value, and the version of CommandBatch.
const FormatVersion = 1

// The journal's tables. A listing reads only MainTable, so it never steps over the rows or the
// tombstones of uploads and long layouts.
const (
	// MainTable holds objects and versioned rows.
	MainTable journal.Table = iota
	UploadTable
	PartTable
	LayoutTable
	// AttachmentTable holds the rarely read part of a versioned row, under the same key.
	AttachmentTable
	// VersionTable holds delete markers and noncurrent versions, without their segments.
	VersionTable
	// ContentTable holds the parts of those versions, and the index of their IDs.
	ContentTable
	// CallTable holds the results of recent conditional calls.
	CallTable
	// UsedTableCount follows the last table. One whose rows can hold segments needs a row in state/reference_tables.go.
	UsedTableCount
)

const (
	// MaxUploadIDSize is the longest ID of an upload.
	MaxUploadIDSize = 64
	// MaxInlineLayoutSize bounds the encoded parts in an object record, which a listing steps over.
	MaxInlineLayoutSize = 1024
	// MaxPartRowSize is the size above which an uploaded part keeps its segments in a row of their own.
	MaxPartRowSize = 2048
	// MaxBucketConfigurationSize bounds Bucket.configuration, which every gateway caches.
	MaxBucketConfigurationSize = 64 << 10
)

// ViewAsString does not copy data, which must not change while the result is in use.
func ViewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// Message is a protobuf message with generated codecs.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVTUnsafe([]byte) error
}

// AppendMessage appends the encoding of m, whose SizeVT is size.
func AppendMessage(buffer []byte, m Message, size int) []byte {
	buffer = append(buffer, make([]byte, size)...)
	if _, err := m.MarshalToSizedBufferVT(buffer); err != nil {
		panic(fmt.Sprintf("encode %T: %v", m, err)) // The generated encoders return no error.
	}
	return buffer
}

// EncodeMessage returns the encoding of m.
func EncodeMessage(m Message) []byte { return AppendMessage(nil, m, m.SizeVT()) }

// EncodeRecord returns the stored form of record.
func EncodeRecord(record Message) []byte {
	size := record.SizeVT()
	return AppendMessage(append(make([]byte, 0, 1+size), FormatVersion), record, size)
}

// EncodeExtendedRecord encodes record with the fields that are set in extension, a message of the
// same type. Protobuf merges concatenated messages, so record is neither modified nor cloned.
func EncodeExtendedRecord(record, extension Message) []byte {
	return AppendMessage(EncodeRecord(record), extension, extension.SizeVT())
}

// StripFormatVersion checks the first byte of a stored value, and returns the rest.
func StripFormatVersion(value []byte) ([]byte, error) {
	if len(value) == 0 || value[0] != FormatVersion {
		return nil, fmt.Errorf("value starts with %x, expected format version %d", value[:min(len(value), 1)], FormatVersion)
	}
	return value[1:], nil
}

// DecodeRecord fills record, which then aliases value.
func DecodeRecord(value []byte, record Message) error {
	payload, err := StripFormatVersion(value)
	if err == nil {
		err = record.UnmarshalVTUnsafe(payload)
	}
	if err != nil {
		return fmt.Errorf("decode %T: %w", record, err)
	}
	return nil
}

// EncodeNumbered encodes a number and a payload: a versioned row, or with no payload a counter.
func EncodeNumbered(number uint64, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{FormatVersion}, number), payload...)
}

// DecodeNumbered returns 0 for the empty value of an absent row.
func DecodeNumbered(value []byte) (number uint64, payload []byte, err error) {
	if len(value) == 0 {
		return 0, nil, nil
	}
	if payload, err = StripFormatVersion(value); err != nil {
		return 0, nil, err
	}
	if len(payload) < 8 {
		return 0, nil, fmt.Errorf("numbered value has %d bytes, expected at least 9", len(value))
	}
	return binary.BigEndian.Uint64(payload), payload[8:], nil
}

// IsLayoutInline reports whether parts belong in their object's record.
func IsLayoutInline(parts []*Part) bool {
	size := 0
	for _, part := range parts {
		if size += part.SizeVT(); size > MaxInlineLayoutSize || part.HasSegmentRow {
			return false
		}
	}
	return true
}
