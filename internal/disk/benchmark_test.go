package disk

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkOpenReadClose measures what a small read of a cached extent costs.
func BenchmarkOpenReadClose(b *testing.B) {
	d, err := Open(b.TempDir())
	require.NoError(b, err)
	path, buffer := d.Join("extent"), make([]byte, 2*Alignment)
	require.NoError(b, d.WriteFileAtomic(path, buffer))
	for b.Loop() {
		source, err := d.OpenFile(path, 0)
		require.NoError(b, err)
		_, err = source.ReadAt(buffer, 0)
		require.NoError(b, err)
		require.NoError(b, source.Close())
	}
}
