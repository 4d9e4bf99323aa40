package ascii

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASCIICharactersAreFoldedAndTrimmed(t *testing.T) {
	require.True(t, EqualFold("AZ-chunKed", "az-Chunked"))
	require.False(t, EqualFold("chun\u212Aed", "chunked"))
	require.False(t, EqualFold("@[", "`{"))
	require.Equal(t, "x-az@[\u212A\xff", ToLower("x-AZ@[\u212A\xff"))
	require.Equal(t, "\u00A0a b\u0085", TrimSpace(" \t\u00A0a b\u0085\t "))
	require.Empty(t, TrimSpace(" \t"))
}
