package extent

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// A frame is a header, the payload in blocks, and the owner's key. Each of these units ends with
// its own checksum. The header has a fixed size, so a Segment alone locates any block.
//
// A batch is the frames of one append, followed by a padding frame that ends at a multiple of
// alignment. So appends use direct I/O, and never rewrite a sector that holds acknowledged bytes.
const (
	frameMagic   = 0x7954 // "Ty"
	frameVersion = 1
	headerSize   = 48
	ChecksumSize = 4
	Alignment    = 4096
	MaxKeySize   = 4096

	kindData    = 1
	kindPadding = 2
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// frameHeader is the decoded form of the first headerSize bytes of a frame.
type frameHeader struct {
	kind     byte
	keySize  int
	length   int // Of the payload, or of the zeros that follow a padding header.
	bucketID uint64
	writeID  WriteID
	start    uint64
}

func (h *frameHeader) getFrameSize() int {
	if h.kind == kindPadding {
		return headerSize + h.length
	}
	return GetFrameSize(h.length, h.keySize)
}

// GetFrameSize returns the encoded size of a data frame.
func GetFrameSize(payloadLength, keySize int) int {
	return headerSize + payloadLength + CountBlocks(payloadLength)*ChecksumSize + keySize + ChecksumSize
}

// CountBlocks returns the number of blocks in payloadLength bytes.
func CountBlocks(payloadLength int) int { return (payloadLength + BlockSize - 1) / BlockSize }

// GetBlockOffset returns the offset of a block from the start of its frame.
func GetBlockOffset(index int) int { return headerSize + index*(BlockSize+ChecksumSize) }

// MixSeed derives the initial value of a checksum, which binds a unit to its identity.
func MixSeed(first, second, third uint64) uint32 {
	state := uint64(0)
	for _, word := range [...]uint64{first, second, third} {
		state = bits.RotateLeft64((state^word)*0x9e3779b97f4a7c15, 31) * 0xbf58476d1ce4e5b9
		state ^= state >> 29
	}
	return uint32(state ^ state>>32)
}

// GetBlockSeed binds a block to its byte sequence and its index there (I11). It does not depend on
// the location, so the checksum survives compaction.
func GetBlockSeed(writeID WriteID, blockIndex int64) uint32 {
	return MixSeed(binary.LittleEndian.Uint64(writeID[:8]), binary.LittleEndian.Uint64(writeID[8:]), uint64(blockIndex))
}

func getKeySeed(writeID WriteID) uint32 { return GetBlockSeed(writeID, -1) }

// getHeaderSeed binds a header to its location, so that scrub detects a misdirected write.
func getHeaderSeed(id ID, offset uint64) uint32 { return MixSeed(uint64(id), offset, frameMagic) }

// AppendUnit appends content and its checksum to buffer.
func AppendUnit[T []byte | string](buffer []byte, seed uint32, content T) []byte {
	start := len(buffer)
	buffer = append(buffer, content...)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Update(seed, castagnoli, buffer[start:]))
}

// VerifyUnit reports whether unit ends with the checksum of its other bytes.
func VerifyUnit(unit []byte, seed uint32) bool {
	end := len(unit) - ChecksumSize
	if failpoint.IsEnabled("skip-checksums") {
		return end >= 0
	}
	return end >= 0 && crc32.Update(seed, castagnoli, unit[:end]) == binary.LittleEndian.Uint32(unit[end:])
}

// appendHeader leaves the checksum to StampBatch.
func appendHeader(buffer []byte, header *frameHeader) []byte {
	buffer = binary.LittleEndian.AppendUint16(buffer, frameMagic)
	buffer = append(buffer, frameVersion, header.kind)
	buffer = binary.LittleEndian.AppendUint16(buffer, 0) // Flags; none is defined.
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(header.keySize))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(header.length))
	buffer = binary.LittleEndian.AppendUint64(buffer, header.bucketID)
	buffer = append(buffer, header.writeID[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, header.start)
	return binary.LittleEndian.AppendUint32(buffer, 0)
}

func decodeHeader(data []byte) frameHeader {
	return frameHeader{
		kind:     data[3],
		keySize:  int(binary.LittleEndian.Uint16(data[6:])),
		length:   int(binary.LittleEndian.Uint32(data[8:])),
		bucketID: binary.LittleEndian.Uint64(data[12:]),
		writeID:  WriteID(data[20:36]),
		start:    binary.LittleEndian.Uint64(data[36:]),
	}
}

// parseHeader verifies and decodes the header at offset of extent id.
func parseHeader(data []byte, id ID, offset uint64) (frameHeader, error) {
	if len(data) != headerSize || !VerifyUnit(data, getHeaderSeed(id, offset)) || binary.LittleEndian.Uint16(data) != frameMagic {
		return frameHeader{}, ErrCorrupt
	}
	if version, flags := data[2], binary.LittleEndian.Uint16(data[4:]); version != frameVersion || flags != 0 {
		return frameHeader{}, fmt.Errorf("frame version %d with flags %#x is not supported", version, flags)
	}
	header := decodeHeader(data)
	isData := header.kind == kindData && header.length > 0 && header.length <= MaxSegmentSize &&
		header.keySize <= MaxKeySize && header.start%BlockSize == 0
	isPadding := header.kind == kindPadding && header.length >= 0 && header.length < Alignment
	if !isData && !isPadding {
		return frameHeader{}, ErrCorrupt
	}
	return header, nil
}

// AppendFrame encodes one data frame. Every block but the last has BlockSize bytes.
func AppendFrame(buffer []byte, owner *Owner, start uint64, blocks [][]byte) []byte {
	buffer = appendHeader(buffer, &frameHeader{
		kind: kindData, keySize: len(owner.Key), length: SumLengths(blocks),
		bucketID: owner.BucketID, writeID: owner.WriteID, start: start,
	})
	for index, block := range blocks {
		buffer = AppendUnit(buffer, GetBlockSeed(owner.WriteID, int64(start/BlockSize)+int64(index)), block)
	}
	return AppendUnit(buffer, getKeySeed(owner.WriteID), owner.Key)
}

// SumLengths returns the bytes in blocks.
func SumLengths(blocks [][]byte) int {
	length := 0
	for _, block := range blocks {
		length += len(block)
	}
	return length
}

// PadBatch extends batch to a multiple of alignment.
func PadBatch(batch []byte) []byte {
	if len(batch)%Alignment == 0 {
		return batch
	}
	zeroCount := AlignUp(len(batch)+headerSize) - len(batch) - headerSize
	batch = appendHeader(batch, &frameHeader{kind: kindPadding, length: zeroCount})
	return append(batch, make([]byte, zeroCount)...)
}

// StampBatch sets the header checksums of batch for offset of extent id.
func StampBatch(batch []byte, id ID, offset uint64) {
	for position := 0; position < len(batch); {
		content := batch[position : position+headerSize-ChecksumSize]
		checksum := crc32.Update(getHeaderSeed(id, offset+uint64(position)), castagnoli, content)
		binary.LittleEndian.PutUint32(batch[position+len(content):], checksum)
		header := decodeHeader(batch[position:])
		position += header.getFrameSize()
	}
}

// AlignUp rounds size up to a multiple of Alignment.
func AlignUp(size int) int { return (size + Alignment - 1) &^ (Alignment - 1) }

// AlignDown returns the last offset up to length at which a batch can end.
func AlignDown(length uint64) uint64 { return length &^ (Alignment - 1) }

// IsInOneBlock reports whether a range of a byte sequence lies inside one block.
func IsInOneBlock(offset, length int64) bool {
	return offset >= 0 && length >= 0 && length <= BlockSize-offset%BlockSize
}
