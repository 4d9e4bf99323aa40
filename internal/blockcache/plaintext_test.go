package blockcache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

func TestPlaintextIsPopularFromTheThirdMissAndIsNoBlock(t *testing.T) {
	cache, writeID := New(1<<20), extent.NewWriteID()
	for _, expected := range []bool{false, false, true} {
		plaintext, isPopular := cache.GetPlaintext(writeID)
		require.Nil(t, plaintext)
		require.Equal(t, expected, isPopular)
	}
	cache.PutPlaintext(writeID, []byte("bytes"))
	plaintext, _ := cache.GetPlaintext(writeID)
	require.Equal(t, "bytes", string(plaintext))
	for _, blockIndex := range []int64{0, GetSliceIndex(0, 5), plaintextIndex} {
		_, isCached := cache.Get(writeID, blockIndex)
		require.False(t, isCached, "block index %d", blockIndex)
	}
}
