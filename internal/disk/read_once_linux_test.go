package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTryReadAtSucceedsOnlyWithTheWholeRange(t *testing.T) {
	runOnBothKinds(t, func(t *testing.T, d *Disk) {
		writeAt(t, createFile(t, d, "file", ReadWrite), []byte("0123456789"), 0)
		buffer, isReal := make([]byte, 4), d.backend == vfs.Default
		require.Equal(t, isReal, d.TryReadAt(d.Join("file"), buffer, 6))
		if isReal {
			require.Equal(t, "6789", string(buffer))
		}
		require.False(t, d.TryReadAt(d.Join("file"), buffer, 7))
		require.False(t, d.TryReadAt(d.Join("absent"), buffer, 0))
		require.NoError(t, d.Err())
		d.Fail()
		require.False(t, d.TryReadAt(d.Join("file"), buffer, 0))
	})
}
