package journal

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestKnownIssueOneStepOfAScanVisitsEveryDeletedRow(t *testing.T) {
	const rowCount = 20_000
	storage := disk.NewMemory()
	config := &Config{Disk: storage, Directory: storage.Path(), StoreID: 1, Logger: slog.New(slog.DiscardHandler), MemtableBytes: 32 << 20}
	db, err := openDatabase(config, func(err error) { t.Error(err) })
	require.NoError(t, err)
	defer func() { require.NoError(t, db.close()) }()
	batch := db.NewBatch()
	defer batch.Close()
	for index := range rowCount {
		key := appendTableKey(nil, 0, fmt.Append(nil, index))
		require.NoError(t, batch.Set(key, nil, nil))
		require.NoError(t, batch.Delete(key, nil))
	}
	require.NoError(t, batch.Commit(pebble.NoSync))

	iterator, err := (&stateReader{source: db.DB, shard: &topology.Shard{}}).NewIterator(0, nil, nil)
	require.NoError(t, err)
	defer iterator.Close()
	require.False(t, iterator.First())
	var violation error
	if visitedCount := iterator.(*tableIterator).Stats().InternalStats.PointCount; visitedCount >= rowCount {
		violation = fmt.Errorf("one call that cannot be interrupted visited %d entries", visitedCount)
	}
	knownissue.AllowFailure(t, violation) // A compaction can come first.
}
