package journal

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
)

func TestFailedStoreRefusesReadsAfterABackoff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		memory := disk.NewMemory()
		require.NoError(t, memory.WriteFileAtomic(memory.Join("table"), []byte("content")))
		guard := &guardedFS{FS: memory.FS()}
		guard.isDiscarding.Store(true)
		start := time.Now()
		file, err := guard.Open(memory.Join("table"))
		require.NoError(t, err)
		_, err = file.ReadAt(make([]byte, 1), 0)
		require.NoError(t, err)
		require.Zero(t, time.Since(start))

		guard.isOpen.Store(true)
		_, err = file.ReadAt(make([]byte, 1), 0)
		require.ErrorIs(t, err, errStoreStopped)
		require.Equal(t, failedReadDelay, time.Since(start))
	})
}

func TestDatabaseClosesPromptlyIfTheDiskFillsDuringACompaction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		memory, failures := disk.NewMemory(), make(chan error, 1)
		config := &Config{Disk: memory, Directory: memory.Join("journal"), Logger: slog.New(slog.DiscardHandler), MemtableBytes: 64 << 20, MaxOpenFiles: 100}
		db, err := openDatabase(config, func(err error) {
			select {
			case failures <- err:
			default:
			}
		})
		require.NoError(t, err)
		value := make([]byte, 4096)
		for range 2 {
			for index := range uint32(2000) {
				rand.Read(value)
				require.NoError(t, db.Set(binary.BigEndian.AppendUint32([]byte{tablePrefix, 1}, index), value, pebble.NoSync))
			}
			require.NoError(t, db.Flush())
		}
		memory.SetFull(true)
		ctx, cancel := context.WithCancel(t.Context())
		compactionResult := make(chan error)
		go func() { compactionResult <- db.Compact(ctx, []byte{tablePrefix}, []byte{tablePrefix + 1}, false) }()
		require.ErrorIs(t, <-failures, disk.ErrFull)
		start := time.Now()
		cancel()
		require.Error(t, <-compactionResult)
		memory.SetFull(false)
		require.NoError(t, db.close())
		require.Less(t, time.Since(start), time.Second)

		db, err = openDatabase(config, func(err error) { t.Error(err) })
		require.NoError(t, err)
		require.NoError(t, db.close())
	})
}

func TestAppendToAnUnreadableManifestStopsTheDatabaseAndSparesTheDisk(t *testing.T) {
	memory, failures := disk.NewMemory(), make(chan error, 16)
	config := &Config{Disk: memory, Directory: memory.Join("journal"), Logger: slog.New(slog.DiscardHandler), MemtableBytes: 1 << 20, MaxOpenFiles: 100}
	db, err := openDatabase(config, func(err error) { failures <- err })
	require.NoError(t, err)
	manifest := db.fs.syncedManifest.Load()
	require.NoError(t, memory.MakeUnreadable(manifest.path, manifest.length-1))
	require.NoError(t, db.Set([]byte{tablePrefix, 1}, nil, pebble.NoSync))
	require.NoError(t, db.Flush())
	require.NotEmpty(t, failures, "the failure precedes the end of the flush")
	require.ErrorIs(t, classifyError(<-failures), ErrCorrupt)
	require.True(t, db.fs.isDiscarding.Load())
	require.NoError(t, memory.Err())
	require.NoError(t, db.close())
}
