package metadata

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tyto-store/tyto/internal/extent"
)

// GetVersionHint identifies the bytes of object well enough to decide whether to send them.
func GetVersionHint(object *Object) uint64 { return xxhash.Sum64(object.WriteId) }

// FindBlock returns the bounds of the block that holds all bytes that item selects, if there is one.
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
	return offset, min(extent.BlockSize, size-offset), true
}
