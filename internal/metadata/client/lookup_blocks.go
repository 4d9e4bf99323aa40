package client

import (
	"bytes"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

// hasBlock reports whether the gateway has cached the block of object that item selects.
func (c *lookupClient) hasBlock(item *metadata.LookupItem, object *metadata.Object) bool {
	offset, _, isFound := metadata.FindBlock(item, object)
	if isFound {
		_, isFound = c.blocks.Get(extent.WriteID(object.Parts[0].WriteId), offset/extent.BlockSize)
	}
	return isFound
}

// cacheBlock takes a block that the sender has verified (I11).
func (c *lookupClient) cacheBlock(object *metadata.Object, result *metadata.LookupResult) {
	if len(object.Parts) == 1 {
		c.blocks.Put(extent.WriteID(object.Parts[0].WriteId), result.BlockIndex, bytes.Clone(result.Block))
		c.bodyCount.Inc()
	}
}
