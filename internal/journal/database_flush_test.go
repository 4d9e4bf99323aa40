package journal

import (
	"crypto/rand"
	"flag"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
)

var flushStallRunCount = flag.Int("flush-stall-runs", 0, "runs of TestFlushStallOnARealDisk; 0 skips it")

func openFlushDatabase(t *testing.T, storage *disk.Disk) *database {
	config := Config{StoreID: 1, Disk: storage, Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, config.applyDefaults())
	db, err := openDatabase(&config, func(err error) { assert.NoError(t, err) })
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, db.close()) })
	return db
}

func setRandomRow(t *testing.T, db *database) {
	assert.NoError(t, db.Set(appendTableKey(nil, 0, []byte(rand.Text())), []byte(strings.Repeat(rand.Text(), 8)), pebble.NoSync))
}

// startDurableWrites does what the removals of the eight parts of a split do.
func startDurableWrites(t *testing.T, db *database) *sync.WaitGroup {
	var writes sync.WaitGroup
	for shard := range uint64(8) {
		writes.Go(func() {
			assert.NoError(t, db.writeDurably(func(batch *pebble.Batch) error { return setTombstone(batch, shard, 1) }))
			iterator, err := db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true, LowerBound: makeTombstoneKey(shard)})
			if assert.NoError(t, err) {
				assert.True(t, iterator.First() && string(iterator.Key()) == string(makeTombstoneKey(shard)), "tombstone %d is not durable", shard)
				assert.NoError(t, iterator.Close())
			}
		})
		time.Sleep(100 * time.Microsecond)
	}
	return &writes
}

func TestConcurrentDurableWritesShareFlushes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		storage := disk.NewMemory()
		storage.SetWaitExemption(func(path string) bool { return !strings.HasSuffix(path, ".sst") })
		db := openFlushDatabase(t, storage)
		storage.SetDelay(10 * time.Millisecond)
		writes := startDurableWrites(t, db)
		assert.EqualValues(t, 2, db.Metrics().MemTable.Count)
		writes.Wait()
		assert.EqualValues(t, 2, db.Metrics().Flush.Count)
	})
}

// TestFlushStallOnARealDisk prints the figures of journal/decisions/pauses-of-shard-changes.md.
func TestFlushStallOnARealDisk(t *testing.T) {
	if *flushStallRunCount == 0 {
		t.Skip("needs -flush-stall-runs")
	}
	storage, err := disk.Open(t.TempDir())
	require.NoError(t, err)
	db := openFlushDatabase(t, storage)
	for run := range *flushStallRunCount + 2 {
		for range 90_000 {
			setRandomRow(t, db)
		}
		writes := startDurableWrites(t, db)
		var longestWrite time.Duration
		for range 200 {
			start := time.Now()
			setRandomRow(t, db)
			longestWrite = max(longestWrite, time.Since(start))
			time.Sleep(time.Millisecond)
		}
		writes.Wait()
		if run >= 2 { // The first runs grow the memtable to its full size.
			t.Logf("longest write: %v", longestWrite)
		}
	}
}
