package journal

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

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

// openWithDeletedRows returns a database in which only the last of rowCount rows remains.
func openWithDeletedRows(t testing.TB, rowCount int, isFlushed bool) *database {
	storage := disk.NewMemory()
	config := &Config{Disk: storage, Directory: storage.Path(), StoreID: 1, Logger: slog.New(slog.DiscardHandler), MemtableBytes: 32 << 20, MaxOpenFiles: 1000}
	db, err := openDatabase(config, func(err error) { t.Error(err) })
	require.NoError(t, err)
	t.Cleanup(func() {
		db.waitForUsers()
		require.NoError(t, db.close())
	})
	makeKey := func(index int) []byte { return appendTableKey(nil, 0, fmt.Appendf(nil, "table/%010d", index)) }
	for index := range rowCount {
		require.NoError(t, db.Set(makeKey(index), fmt.Appendf(nil, "%0100x", uint64(index)*0x9e3779b97f4a7c15), pebble.NoSync))
	}
	if isFlushed {
		require.NoError(t, db.Flush())
	}
	for index := range rowCount - 1 {
		require.NoError(t, db.Delete(makeKey(index), pebble.NoSync))
	}
	return db
}

// scanFirstRow returns the number of entries that the search for the first row visits.
func scanFirstRow(t testing.TB, db *database) uint64 {
	reader := &stateReader{source: db.DB, shard: &topology.Shard{}, compactor: &db.compactor}
	iterator, err := reader.NewIterator(0, nil, nil)
	require.NoError(t, err)
	require.True(t, iterator.First())
	visitedCount := iterator.(*tableIterator).Stats().InternalStats.PointCount
	require.NoError(t, iterator.Close())
	return visitedCount
}

func TestRepeatedScansRemoveTheTombstonesThatTheyVisit(t *testing.T) {
	const rowCount = 10_000
	for _, isFlushed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			db := openWithDeletedRows(t, rowCount, isFlushed)
			require.GreaterOrEqual(t, scanFirstRow(t, db), uint64(rowCount))
			synctest.Wait()
			require.GreaterOrEqual(t, scanFirstRow(t, db), uint64(rowCount), "two scans do not repay a compaction")

			db.compactor.skippedCount.Add(minCompactionBytes / compactedBytesPerEntry)
			scanFirstRow(t, db)
			time.Sleep(time.Second)
			require.EqualValues(t, 1, scanFirstRow(t, db))
			require.Zero(t, db.compactor.skippedCount.Load())
		})
	}
}

// BenchmarkScansAfterDeletion scans continuously from the deletion of a full shard until a scan is short.
func BenchmarkScansAfterDeletion(b *testing.B) {
	for b.Loop() {
		db, start := openWithDeletedRows(b, 5_000_000, true), time.Now()
		visitedCount := scanFirstRow(b, db)
		b.ReportMetric(time.Since(start).Seconds(), "s/first-scan")
		b.ReportMetric(float64(visitedCount), "entries/first-scan")
		for visitedCount >= minSkippedEntries && time.Since(start) < 20*time.Second {
			visitedCount = scanFirstRow(b, db)
		}
		b.ReportMetric(time.Since(start).Seconds(), "s/recovery")
		b.ReportMetric(float64(visitedCount), "entries/last-scan")
	}
}
