package journal

import (
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	mathrand "math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/knownissue"
)

func TestCompactionThatExceedsTheBallastWaitsUntilRowsAreDeleted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rowCount, ballastBytes = 1000, 2 << 20
		device := disk.NewMemory()
		device.SetUsage(64<<20, 64<<20)
		device.EnforceCapacity()
		config := &Config{Disk: device, Directory: device.Join("journal"), Logger: slog.New(slog.DiscardHandler), MemtableBytes: 16 << 20, MaxOpenFiles: 100}
		db, err := openDatabase(config, func(err error) { t.Errorf("the store failed: %v", err) })
		require.NoError(t, err)
		defer func() { require.NoError(t, db.close()) }()
		store := &Store{config: *config, db: db}
		getKey := func(index uint32) []byte { return binary.BigEndian.AppendUint32([]byte{tablePrefix, 1}, index) }
		runFor := func(duration time.Duration) {
			for range duration / (250 * time.Millisecond) {
				_, err := device.ResizeBallast(ballastBytes, 0)
				require.NoError(t, err)
				time.Sleep(250 * time.Millisecond)
			}
		}
		deleteRows := func(indexes ...uint32) {
			for _, index := range indexes {
				require.NoError(t, db.Delete(getKey(index), pebble.NoSync))
			}
			require.NoError(t, db.Flush())
		}
		value := make([]byte, 4096)
		var indexes []uint32
		for index := range uint32(rowCount) {
			rand.Read(value)
			require.NoError(t, db.Set(getKey(index), value, pebble.NoSync))
			indexes = append(indexes, index)
		}
		require.NoError(t, db.Flush())
		runFor(time.Second)

		device.TakeFreeSpace()
		for range 120 {
			deleteRows(1, rowCount-2)
		}
		runFor(5 * time.Second)
		require.True(t, store.LacksSpace())

		deleteRows(indexes[rowCount/10:]...)
		runFor(2 * deferralLifetime)
		require.False(t, store.LacksSpace())
		require.Greater(t, device.GetJournalSpace().AvailableBytes, uint64(2*ballastBytes))
	})
}

func TestKnownIssueDeletionsStopAStoreThatFilledItsDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const diskBytes, ballastBytes, keyBytes, batchRowCount = 8 << 20, 400 << 10, 900, 20
		device := disk.NewMemory()
		device.SetUsage(diskBytes, diskBytes)
		device.EnforceCapacity()
		config := &Config{Disk: device, Directory: device.Join("journal"), Logger: slog.New(slog.DiscardHandler), MemtableBytes: 16 << 20, MaxOpenFiles: 100}
		var failure atomic.Pointer[error]
		db, err := openDatabase(config, func(err error) { failure.CompareAndSwap(nil, &err) })
		require.NoError(t, err)
		defer func() { _ = db.close() }() // A failed store may report its error again.
		flushRows := func() {
			_, err := db.AsyncFlush()
			require.NoError(t, err)
			time.Sleep(250 * time.Millisecond)
			_, _ = device.ResizeBallast(ballastBytes, 0) // A refill of a full disk may return ErrFull.
		}
		flushRows()

		// One flush fills the disk with records, but leaves the ballast and the reserve, so no growth would have been refused.
		random := mathrand.NewChaCha8([32]byte{})
		keys := make([][]byte, 2800)
		for index := range keys {
			row := make([]byte, keyBytes+1600)
			_, _ = random.Read(row)
			keys[index] = append([]byte{tablePrefix, 1}, row[:keyBytes]...)
			require.NoError(t, db.Set(keys[index], row[keyBytes:], pebble.NoSync))
		}
		flushRows()
		require.Nil(t, failure.Load())
		require.False(t, (&Store{config: *config, db: db}).LacksSpace())

		for index := 0; index < len(keys) && failure.Load() == nil; index++ {
			require.NoError(t, db.Delete(keys[index], pebble.NoSync))
			if index%batchRowCount == batchRowCount-1 {
				flushRows()
			}
		}
		var violation error
		if first := failure.Load(); first != nil {
			violation = *first
			require.ErrorIs(t, violation, disk.ErrFull)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
