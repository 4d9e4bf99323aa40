package lookup

import (
	"bytes"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

// findBlock returns the block of object that item selects, or nil unless the gateway has cached it.
func (r *Reader) findBlock(item *metadata.LookupItem, object *metadata.Object) (block []byte, index int64) {
	if offset, _, isFound := metadata.FindBlock(item, object); isFound && r.blocks != nil && item.RangeLength != 0 {
		index = offset / extent.BlockSize
		block, _ = r.blocks.Get(extent.WriteID(object.Parts[0].WriteId), index)
	}
	return block, index
}

func (r *Reader) hasBlock(item *metadata.LookupItem, object *metadata.Object) bool {
	block, _ := r.findBlock(item, object)
	return block != nil
}

// cacheBlock takes a block that the sender has verified (I11).
func (r *Reader) cacheBlock(object *metadata.Object, result *metadata.LookupResult) {
	if len(object.Parts) == 1 {
		r.blocks.Put(extent.WriteID(object.Parts[0].WriteId), result.BlockIndex, bytes.Clone(result.Block))
		r.bodyCount.Inc()
	}
}
