package journal

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
)

func TestRepeatedReadOfALongKeyIsServedFromTheCache(t *testing.T) {
	config := &Config{Disk: disk.NewMemory(), StoreID: 1, CacheBytes: 8 << 20, MemtableBytes: 4 << 20}
	require.NoError(t, config.applyDefaults())
	db, err := openDatabase(config, func(err error) { t.Error(err) })
	require.NoError(t, err)
	defer func() { require.NoError(t, db.close()) }()
	createKey := func(index uint32) []byte {
		return binary.BigEndian.AppendUint32(bytes.Repeat([]byte{tablePrefix + 1}, 2048), index)
	}
	const rowCount = 100_000
	for index := range uint32(rowCount) {
		require.NoError(t, db.Set(createKey(index*7919%rowCount), make([]byte, 100), pebble.NoSync))
	}
	require.NoError(t, db.Compact(t.Context(), createKey(0), createKey(rowCount), false))
	countMisses := func() int64 {
		before := db.Metrics().BlockCache.Misses
		_, closer, err := db.Get(createKey(7))
		require.NoError(t, err)
		require.NoError(t, closer.Close())
		return db.Metrics().BlockCache.Misses - before
	}
	countMisses()
	require.Zero(t, countMisses())
}
