package reader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/extent"
)

func TestReadCachedDoesNotAllocate(t *testing.T) {
	cache, writeID := blockcache.New(1<<20), extent.NewWriteID()
	reader := &Reader{config: Config{Cache: cache}}
	cache.Put(writeID, 1, []byte("0123456789"))
	var actual []byte
	require.Zero(t, testing.AllocsPerRun(100, func() { actual, _ = reader.ReadCached(writeID, extent.BlockSize+2, 3) }))
	require.Equal(t, "234", string(actual))
	_, found := reader.ReadCached(writeID, extent.BlockSize+8, 3)
	require.False(t, found)
}
