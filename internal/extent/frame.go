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
	checksumSize = 4
	alignment    = 4096
	maxKeySize   = 4096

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
	return getFrameSize(h.length, h.keySize)
}

func getFrameSize(payloadLength, keySize int) int {
	return headerSize + payloadLength + countBlocks(payloadLength)*checksumSize + keySize + checksumSize
}

func countBlocks(payloadLength int) int { return (payloadLength + BlockSize - 1) / BlockSize }

// getBlockOffset returns the offset of a block from the start of its frame.
func getBlockOffset(index int) int { return headerSize + index*(BlockSize+checksumSize) }

// mixSeed derives the initial value of a checksum, which binds a unit to its identity.
func mixSeed(first, second, third uint64) uint32 {
	state := uint64(0)
	for _, word := range [...]uint64{first, second, third} {
		state = bits.RotateLeft64((state^word)*0x9e3779b97f4a7c15, 31) * 0xbf58476d1ce4e5b9
		state ^= state >> 29
	}
	return uint32(state ^ state>>32)
}

// getBlockSeed binds a block to its byte sequence and its index there (I11). It does not depend on
// the location, so the checksum survives compaction.
func getBlockSeed(writeID WriteID, blockIndex int64) uint32 {
	return mixSeed(binary.LittleEndian.Uint64(writeID[:8]), binary.LittleEndian.Uint64(writeID[8:]), uint64(blockIndex))
}

func getKeySeed(writeID WriteID) uint32 { return getBlockSeed(writeID, -1) }

// getHeaderSeed binds a header to its location, so that scrub detects a misdirected write.
func getHeaderSeed(id ID, offset uint64) uint32 { return mixSeed(uint64(id), offset, frameMagic) }

func appendUnit[T []byte | string](buffer []byte, seed uint32, content T) []byte {
	start := len(buffer)
	buffer = append(buffer, content...)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Update(seed, castagnoli, buffer[start:]))
}

// verifyUnit reports whether unit ends with the checksum of its other bytes.
func verifyUnit(unit []byte, seed uint32) bool {
	end := len(unit) - checksumSize
	if failpoint.IsEnabled("skip-checksums") {
		return end >= 0
	}
	return end >= 0 && crc32.Update(seed, castagnoli, unit[:end]) == binary.LittleEndian.Uint32(unit[end:])
}

// appendHeader leaves the checksum to stampBatch.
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
	if len(data) != headerSize || !verifyUnit(data, getHeaderSeed(id, offset)) || binary.LittleEndian.Uint16(data) != frameMagic {
		return frameHeader{}, ErrCorrupt
	}
	if version, flags := data[2], binary.LittleEndian.Uint16(data[4:]); version != frameVersion || flags != 0 {
		return frameHeader{}, fmt.Errorf("frame version %d with flags %#x is not supported", version, flags)
	}
	header := decodeHeader(data)
	isData := header.kind == kindData && header.length > 0 && header.length <= MaxSegmentSize &&
		header.keySize <= maxKeySize && header.start%BlockSize == 0
	isPadding := header.kind == kindPadding && header.length >= 0 && header.length < alignment
	if !isData && !isPadding {
		return frameHeader{}, ErrCorrupt
	}
	return header, nil
}

// appendFrame encodes one data frame. Every block but the last has BlockSize bytes.
func appendFrame(buffer []byte, owner *Owner, start uint64, blocks [][]byte) []byte {
	buffer = appendHeader(buffer, &frameHeader{
		kind: kindData, keySize: len(owner.Key), length: sumLengths(blocks),
		bucketID: owner.BucketID, writeID: owner.WriteID, start: start,
	})
	for index, block := range blocks {
		buffer = appendUnit(buffer, getBlockSeed(owner.WriteID, int64(start/BlockSize)+int64(index)), block)
	}
	return appendUnit(buffer, getKeySeed(owner.WriteID), owner.Key)
}

func sumLengths(blocks [][]byte) int {
	length := 0
	for _, block := range blocks {
		length += len(block)
	}
	return length
}

// padBatch extends batch to a multiple of alignment.
func padBatch(batch []byte) []byte {
	if len(batch)%alignment == 0 {
		return batch
	}
	zeroCount := alignUp(len(batch)+headerSize) - len(batch) - headerSize
	batch = appendHeader(batch, &frameHeader{kind: kindPadding, length: zeroCount})
	return append(batch, make([]byte, zeroCount)...)
}

// stampBatch sets the header checksums of batch for offset of extent id.
func stampBatch(batch []byte, id ID, offset uint64) {
	for position := 0; position < len(batch); {
		content := batch[position : position+headerSize-checksumSize]
		checksum := crc32.Update(getHeaderSeed(id, offset+uint64(position)), castagnoli, content)
		binary.LittleEndian.PutUint32(batch[position+len(content):], checksum)
		header := decodeHeader(batch[position:])
		position += header.getFrameSize()
	}
}

func alignUp(size int) int { return (size + alignment - 1) &^ (alignment - 1) }

// AlignDown returns the last offset up to length at which a batch can end.
func AlignDown(length uint64) uint64 { return length &^ (alignment - 1) }
