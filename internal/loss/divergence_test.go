package loss

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
)

func TestDivergedAttributesOfOneWriteAreLost(t *testing.T) {
	t.Parallel()
	original := &metadata.Object{WriteId: []byte("write"), ModifiedTime: 1000}
	moved := &metadata.Object{WriteId: original.WriteId, ModifiedTime: 1000, Revision: 5}
	copied := &metadata.Object{WriteId: original.WriteId, ModifiedTime: 2000, Revision: 1, Headers: []byte("headers")}
	tagged := &metadata.Object{WriteId: original.WriteId, ModifiedTime: 1000, Revision: 1, Tags: []byte("tags")}
	require.True(t, isServed(moved, original))
	require.True(t, isServed(original, copied))
	for _, changed := range []*metadata.Object{copied, tagged} {
		require.False(t, isServed(changed, original))
		require.False(t, isServed(changed, moved))
		require.True(t, isNewerRecord(changed, original))
		require.False(t, isNewerRecord(original, changed))
	}
}
