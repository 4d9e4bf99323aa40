package journal

import (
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
