package extent

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// A slice is a short range of a block that travels without the rest. The storage node verifies the block in one pass, and sends
// the slice with the CRC's state before and after it. So no byte is ever outside a checksum (I11), and the stored format needs
// no finer one. See journal/decisions/small-ranges.md.
const (
	// MaxSliceSize is the longest range that is read as a slice.
	MaxSliceSize = 4 << 10
	// SliceOverhead is the size of the two states.
	SliceOverhead = 2 * ChecksumSize
	// maxUnslicedBlockSize is the longest block that costs about as much to send as a slice of it, and then serves other ranges too.
	maxUnslicedBlockSize = 16 << 10
	// minSliceSaving is the least ratio of a block to its slice. A whole block can arrive with its record, which saves a call.
	minSliceSaving = 8
)

// IsReadAsSlice reports whether a range of length bytes, in a block of blockLength, is worth reading alone.
func IsReadAsSlice(length, blockLength int64) bool {
	return length > 0 && length <= MaxSliceSize && blockLength > max(maxUnslicedBlockSize, minSliceSaving*length)
}

// getSliceMask binds a slice to its block and its position there.
func getSliceMask(seed uint32, start, length int) uint32 {
	return MixSeed(uint64(seed), uint64(start), uint64(length))
}

// AppendSlice appends a slice of unit, which is a stored block with the given seed. It appends nothing and returns false if the
// block is damaged or ends before the slice does.
func AppendSlice(buffer, unit []byte, seed uint32, start, length int) (_ []byte, isIntact bool) {
	end := len(unit) - ChecksumSize
	if start+length > end {
		return buffer, false
	}
	slice := unit[start : start+length]
	before := crc32.Update(seed, castagnoli, unit[:start])
	after := crc32.Update(before, castagnoli, slice)
	if crc32.Update(after, castagnoli, unit[start+length:end]) != binary.LittleEndian.Uint32(unit[end:]) && !failpoint.IsEnabled("slice-of-damaged-block") {
		return buffer, false
	}
	buffer = binary.LittleEndian.AppendUint32(append(buffer, slice...), before)
	return binary.LittleEndian.AppendUint32(buffer, after^getSliceMask(seed, start, length)), true
}

// VerifySlice reports whether encoded is what AppendSlice appends for these arguments.
func VerifySlice(encoded []byte, seed uint32, start, length int) bool {
	if len(encoded) != length+SliceOverhead {
		return false
	}
	before, after := binary.LittleEndian.Uint32(encoded[length:]), binary.LittleEndian.Uint32(encoded[length+ChecksumSize:])
	return crc32.Update(before, castagnoli, encoded[:length]) == after^getSliceMask(seed, start, length)
}
