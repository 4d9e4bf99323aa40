package lookup

import (
	"bytes"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

// hasBlock reports whether the gateway has cached the block of object that item selects.
func (r *Reader) hasBlock(item *metadata.LookupItem, object *metadata.Object) bool {
	offset, _, isFound := metadata.FindBlock(item, object)
	if isFound {
		_, isFound = r.blocks.Get(extent.WriteID(object.Parts[0].WriteId), offset/extent.BlockSize)
	}
	return isFound
}

// cacheBlock takes a block that the sender has verified (I11).
func (r *Reader) cacheBlock(object *metadata.Object, result *metadata.LookupResult) {
	if len(object.Parts) == 1 {
		r.blocks.Put(extent.WriteID(object.Parts[0].WriteId), result.BlockIndex, bytes.Clone(result.Block))
		r.bodyCount.Inc()
	}
}
