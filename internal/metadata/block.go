package metadata

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tyto-store/tyto/internal/extent"
)

// maxOptionalBlockSize is the longest block that costs a leader clearly less to send than the call that it saves.
const maxOptionalBlockSize = 16 << 10

// GetVersionHint identifies the bytes of object well enough to decide whether to send them.
func GetVersionHint(object *Object) uint64 { return xxhash.Sum64(object.WriteId) }

// FindBlock returns the bounds of the block that holds all bytes that item selects, if there is one. The gateway reads
// a slice of a block by itself.
func FindBlock(item *LookupItem, object *Object) (offset, length int64, isFound bool) {
	size, start := int64(object.Size), item.RangeStart
	if start < 0 {
		start = max(0, size+start)
	}
	if len(object.Parts) != 1 || start >= size || item.CachedVersion == GetVersionHint(object) ||
		!extent.IsInOneBlock(start, min(item.RangeLength, size-start)) {
		return 0, 0, false
	}
	offset = start - start%extent.BlockSize
	length = min(extent.BlockSize, size-offset)
	if item.IsBlockOptional && length > maxOptionalBlockSize {
		return 0, 0, false
	}
	return offset, length, !extent.IsReadAsSlice(min(item.RangeLength, size-start), length)
}
