package metadata

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/tyto-store/tyto/internal/journal"
)

// formatVersion is the first byte of every stored value, and the version of CommandBatch.
const formatVersion = 1

// The journal's tables. A listing reads only mainTable, so it never steps over the rows or the
// tombstones of uploads and long layouts.
const (
	// mainTable holds objects and versioned rows.
	mainTable journal.Table = iota
	uploadTable
	partTable
	layoutTable
	// attachmentTable holds the rarely read part of a versioned row, under the same key.
	attachmentTable
)

// The first bytes of the shard-local keys. Each is followed by a 64-bit ID.
const (
	sessionPrefix      = 's'
	closedBucketPrefix = 'b'
	fencePrefix        = 'f'
	counterPrefix      = 'c'
	tombstonePrefix    = 't'
)

// The IDs under counterPrefix.
const (
	sessionFloorCounter = iota
	fenceWatermarkCounter
	bucketFloorCounter
	tombstoneFloorCounter
	timeBoundCounter
)

const (
	// MaxUploadIDSize is the longest ID of an upload.
	MaxUploadIDSize = 64
	// maxInlineLayoutSize bounds the encoded parts in an object record, which a listing steps over.
	maxInlineLayoutSize = 1024
	// maxPageSize ends a page of rows or parts, in bytes.
	maxPageSize = 1 << 20
)

// viewAsString does not copy data, which must not change while the result is in use.
func viewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVTUnsafe([]byte) error
}

// appendMessage appends the encoding of m, whose SizeVT is size.
func appendMessage(buffer []byte, m message, size int) []byte {
	buffer = append(buffer, make([]byte, size)...)
	if _, err := m.MarshalToSizedBufferVT(buffer); err != nil {
		panic(fmt.Sprintf("encode %T: %v", m, err)) // The generated encoders return no error.
	}
	return buffer
}

func encodeMessage(m message) []byte { return appendMessage(nil, m, m.SizeVT()) }

func encodeRecord(record message) []byte {
	size := record.SizeVT()
	return appendMessage(append(make([]byte, 0, 1+size), formatVersion), record, size)
}

// encodeExtendedRecord encodes record with the fields that are set in extension, a message of the
// same type. Protobuf merges concatenated messages, so record is neither modified nor cloned.
func encodeExtendedRecord(record, extension message) []byte {
	return appendMessage(encodeRecord(record), extension, extension.SizeVT())
}

func stripFormatVersion(value []byte) ([]byte, error) {
	if len(value) == 0 || value[0] != formatVersion {
		return nil, fmt.Errorf("value starts with %x, expected format version %d", value[:min(len(value), 1)], formatVersion)
	}
	return value[1:], nil
}

// decodeRecord fills record, which then aliases value.
func decodeRecord(value []byte, record message) error {
	payload, err := stripFormatVersion(value)
	if err == nil {
		err = record.UnmarshalVTUnsafe(payload)
	}
	if err != nil {
		return fmt.Errorf("decode %T: %w", record, err)
	}
	return nil
}

// encodeNumbered encodes a number and a payload: a versioned row, or with no payload a counter.
func encodeNumbered(number uint64, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{formatVersion}, number), payload...)
}

// decodeNumbered returns 0 for the empty value of an absent row.
func decodeNumbered(value []byte) (number uint64, payload []byte, err error) {
	if len(value) == 0 {
		return 0, nil, nil
	}
	if payload, err = stripFormatVersion(value); err != nil {
		return 0, nil, err
	}
	if len(payload) < 8 {
		return 0, nil, fmt.Errorf("numbered value has %d bytes, expected at least 9", len(value))
	}
	return binary.BigEndian.Uint64(payload), payload[8:], nil
}

func encodeLocalKey(prefix byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefix), id)
}

// isLayoutInline reports whether parts belong in their object's record.
func isLayoutInline(parts []*Part) bool {
	size := 0
	for _, part := range parts {
		if size += part.SizeVT(); size > maxInlineLayoutSize {
			return false
		}
	}
	return true
}
