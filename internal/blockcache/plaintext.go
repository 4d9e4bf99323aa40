package blockcache

import (
	"math"

	"github.com/tyto-store/tyto/internal/extent"
)

const (
	// plaintextIndex is that of no block or slice. Get refuses it, because other nodes choose its argument.
	plaintextIndex = math.MinInt64
	// minPlaintextMisses keeps out the objects that are read only once or twice, which would gain nothing.
	minPlaintextMisses = 3
)

// GetPlaintext returns the decrypted bytes of a write, which must not be modified. The caller must have the write's key.
// If they are absent, isPopular reports whether they are worth a PutPlaintext. See journal/decisions/encryption-cost.md.
func (c *Cache) GetPlaintext(writeID extent.WriteID) (plaintext []byte, isPopular bool) {
	if c == nil {
		return nil, false
	}
	if plaintext, isCached := c.blocks.Get(blockKey{writeID, plaintextIndex}); isCached {
		return plaintext, true
	}
	return nil, c.plaintextMisses.countMiss(writeID, 0) >= minPlaintextMisses
}

// PutPlaintext is Put for all the decrypted bytes of a write.
func (c *Cache) PutPlaintext(writeID extent.WriteID, plaintext []byte) {
	c.Put(writeID, plaintextIndex, plaintext)
}
