package extent

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestI11SliceIsBoundToItsBytesBlockAndPosition(t *testing.T) {
	const seed, start, length = 7, 100, 20
	unit := AppendUnit(nil, seed, bytes.Repeat([]byte("slice"), 50))
	encoded, isIntact := AppendSlice(nil, unit, seed, start, length)
	require.True(t, isIntact)
	require.Equal(t, unit[start:start+length], encoded[:length])
	require.True(t, VerifySlice(encoded, seed, start, length))
	require.False(t, VerifySlice(encoded, seed+1, start, length))
	require.False(t, VerifySlice(encoded, seed, start+5, length), "the same bytes at another position")
	for index := range encoded {
		encoded[index] ^= 1
		require.False(t, VerifySlice(encoded, seed, start, length), "byte %d of the slice", index)
		encoded[index] ^= 1
	}
	for index := range unit {
		unit[index] ^= 1
		_, isIntact = AppendSlice(nil, unit, seed, start, length)
		require.False(t, isIntact, "byte %d of the block", index)
		unit[index] ^= 1
	}
	for _, short := range [][]byte{nil, AppendUnit(nil, seed, unit[:start+length-1])} {
		_, isIntact = AppendSlice(nil, short, seed, start, length)
		require.False(t, isIntact, "a block of %d bytes", len(short))
	}
}
