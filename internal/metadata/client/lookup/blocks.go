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

// detachBlock copies a block of response, which it would keep in memory, unless the block is nearly all of it.
func detachBlock(response *metadata.LookupResponse, block []byte) []byte {
	const maxResultCount, maxOverheadDivisor = 4, 8
	// The first condition keeps the cost of a large batch linear.
	if len(response.Results) <= maxResultCount && response.SizeVT()-len(block) <= len(block)/maxOverheadDivisor {
		return block
	}
	return bytes.Clone(block)
}

// cacheBlock takes a block that the sender has verified (I11).
func (r *Reader) cacheBlock(object *metadata.Object, blockIndex int64, block []byte) {
	if len(object.Parts) == 1 {
		r.blocks.Put(extent.WriteID(object.Parts[0].WriteId), blockIndex, block)
		r.bodyCount.Inc()
	}
}
