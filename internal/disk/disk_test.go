package disk

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func runOnBothKinds(t *testing.T, test func(*testing.T, *Disk)) {
	t.Run("memory", func(t *testing.T) { test(t, NewMemory()) })
	t.Run("real", func(t *testing.T) {
		opened, err := Open(t.TempDir() + "/missing/disk")
		require.NoError(t, err)
		test(t, opened)
	})
}

func createFile(t *testing.T, d *Disk, name string, mode OpenMode) File {
	t.Helper()
	created, err := d.OpenFile(d.Join(name), Create|mode)
	require.NoError(t, err)
	t.Cleanup(func() { _ = created.Close() })
	return created
}

func writeAt(t *testing.T, target File, data []byte, offset int64) {
	t.Helper()
	_, err := target.WriteAt(data, offset)
	require.NoError(t, err)
}

func readFile(t *testing.T, d *Disk, name string) []byte {
	t.Helper()
	data, err := d.ReadFile(d.Join(name))
	require.NoError(t, err)
	return data
}

func TestCallerErrorsDoNotFailTheDisk(t *testing.T) {
	runOnBothKinds(t, func(t *testing.T, d *Disk) {
		_, err := d.ReadFile(d.Join("missing"))
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.NoError(t, d.MakeDirectory(d.Join("outer", "inner")))
		require.Error(t, d.FS().Remove(d.Join("outer")))
		_, err = createFile(t, d, "empty", 0).ReadAt(make([]byte, 1), 0)
		require.Equal(t, io.EOF, err)
		lock, err := d.FS().Lock(d.Join("lock"))
		require.NoError(t, err)
		_, err = d.FS().Lock(d.Join("lock"))
		require.Error(t, err)
		require.NoError(t, lock.Close())
		require.NoError(t, d.Err())
	})
}

func TestFirstIOErrorFailsEveryLaterOperation(t *testing.T) {
	runOnBothKinds(t, func(t *testing.T, d *Disk) {
		open := createFile(t, d, "file", 0)
		require.ErrorIs(t, d.run(transfers, func() error { return syscall.EIO }), ErrFailed)
		<-d.Failed()
		d.ClearFaults()
		require.ErrorIs(t, open.Sync(), ErrFailed)
		_, err := d.ReadFile(d.Join("file"))
		require.ErrorIs(t, err, ErrFailed)
		require.ErrorIs(t, d.Err(), syscall.EIO)
		require.NoError(t, open.Close())
	})
}

func TestOperationThatOverlapsAFailureFails(t *testing.T) {
	d := NewMemory()
	require.ErrorIs(t, d.run(transfers, func() error { d.Fail(); return nil }), ErrFailed)
}

func TestFullDiskRefusesOnlyWrites(t *testing.T) {
	runOnBothKinds(t, func(t *testing.T, d *Disk) {
		require.NoError(t, d.WriteFileAtomic(d.Join("file"), []byte("old")))
		d.SetFull(true)
		require.ErrorIs(t, d.WriteFileAtomic(d.Join("file"), []byte("new")), ErrFull)
		require.Equal(t, "old", string(readFile(t, d, "file")))
		usage, err := d.Usage()
		require.NoError(t, err)
		require.Zero(t, usage.AvailableBytes)
		require.Positive(t, usage.TotalBytes)
		d.ClearFaults()
		require.NoError(t, d.WriteFileAtomic(d.Join("file"), []byte("new")))
	})
}

func TestStallAndDelayAreVisibleInStalledFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewMemory()
		open := createFile(t, d, "file", 0)
		results := make(chan error)
		d.Stall()
		d.SetDelay(time.Second)
		go func() { results <- open.Sync() }()
		time.Sleep(time.Minute)
		require.Equal(t, time.Minute, d.StalledFor())
		d.Resume()
		start := time.Now()
		require.NoError(t, <-results)
		require.Equal(t, time.Second, time.Since(start))
		require.Zero(t, d.StalledFor())

		d.Stall()
		go func() { results <- open.Sync() }()
		synctest.Wait()
		d.Fail()
		require.ErrorIs(t, <-results, ErrFailed)
	})
}

func TestDirectFileRequiresAlignment(t *testing.T) {
	runOnBothKinds(t, func(t *testing.T, d *Disk) {
		direct := createFile(t, d, "file", Direct)
		expected := NewAlignedBuffer(3 * Alignment)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		writeAt(t, direct, expected, 0)
		require.NoError(t, direct.SyncData())
		direct.DropCache(0, 0)
		_, err := direct.WriteAt(expected[:100], 0)
		require.ErrorIs(t, err, fs.ErrInvalid)

		require.NoError(t, direct.Truncate(5000))
		actual := NewAlignedBuffer(3 * Alignment)
		count, err := direct.ReadAt(actual, 0)
		require.Equal(t, io.EOF, err)
		require.Equal(t, expected[:5000], actual[:count])
	})
}

func TestCorruptFlipsOneBitPerStride(t *testing.T) {
	runOnBothKinds(t, func(t *testing.T, d *Disk) {
		require.NoError(t, d.MakeDirectory(d.Join("directory")))
		require.NoError(t, d.WriteFileAtomic(d.Join("directory/file"), make([]byte, 2500)))
		count, err := d.Corrupt(d.Path(), 1000, 7)
		require.NoError(t, err)
		require.Equal(t, 3, count)
		require.Equal(t, 3, bytes.Count(readFile(t, d, "directory/file"), []byte{1}))
		require.NoError(t, d.Err())
	})
}

func TestPowerLossKeepsOnlySyncedState(t *testing.T) {
	d := NewMemory()
	listed := createFile(t, d, "listed", 0)
	require.NoError(t, d.SyncDirectory(d.Path()))
	writeAt(t, listed, []byte("synced"), 0)
	require.NoError(t, listed.Sync())
	writeAt(t, listed, []byte("overwritten"), 0)
	require.NoError(t, createFile(t, d, "unlisted", 0).Sync())

	killed := d.Clone()
	writeAt(t, listed, []byte("later"), 0)
	require.Equal(t, "overwritten", string(readFile(t, killed, "listed")))

	restarted := killed.CloneAfterPowerLoss(nil)
	require.Equal(t, "synced", string(readFile(t, restarted, "listed")))
	_, err := restarted.ReadFile(restarted.Join("unlisted"))
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestRandomPowerLossTearsOnlyUnsyncedPages(t *testing.T) {
	d := NewMemory()
	require.NoError(t, d.WriteFileAtomic(d.Join("file"), bytes.Repeat([]byte{1}, 5000)))
	open, err := d.OpenFile(d.Join("file"), ReadWrite)
	require.NoError(t, err)
	writeAt(t, open, bytes.Repeat([]byte{2}, 8*Alignment), 5000)
	outcomes := map[string]bool{}
	for seed := range uint64(50) {
		actual := readFile(t, d.CloneAfterPowerLoss(rand.New(rand.NewPCG(seed, 0))), "file")
		require.Equal(t, bytes.Repeat([]byte{1}, 5000), actual[:5000])
		outcomes[string(actual)] = true
	}
	require.Greater(t, len(outcomes), 10)
}

func TestTruncatedRangeReadsAsZerosAfterASync(t *testing.T) {
	d := NewMemory()
	require.NoError(t, d.WriteFileAtomic(d.Join("file"), []byte("abcdef")))
	open, err := d.OpenFile(d.Join("file"), ReadWrite)
	require.NoError(t, err)
	require.NoError(t, open.Truncate(2))
	writeAt(t, open, []byte("z"), 5)
	require.NoError(t, open.Sync())
	require.Equal(t, "ab\x00\x00\x00z", string(readFile(t, d.CloneAfterPowerLoss(nil), "file")))
}

func TestPebbleKeepsSyncedWritesThroughPowerLoss(t *testing.T) {
	d := NewMemory()
	for round := range byte(10) {
		database, err := pebble.Open(d.Join("database"), &pebble.Options{FS: d.FS(), Logger: quietLogger{pebble.DefaultLogger}})
		require.NoError(t, err)
		for key := range round {
			actual, closer, err := database.Get([]byte{key})
			require.NoError(t, err)
			require.Equal(t, []byte{key}, actual)
			require.NoError(t, closer.Close())
		}
		require.NoError(t, database.Set([]byte{round}, []byte{round}, pebble.Sync))
		d = d.CloneAfterPowerLoss(rand.New(rand.NewPCG(uint64(round), 0)))
		require.NoError(t, database.Close())
	}
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func TestExemptPathIgnoresAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewMemory()
		d.SetWaitExemption(func(path string) bool { return path == d.Join("exempt") })
		d.Stall()
		require.NoError(t, createFile(t, d, "exempt", 0).Sync())
		time.AfterFunc(time.Second, d.Resume)
		start := time.Now()
		createFile(t, d, "other", 0)
		require.Equal(t, time.Second, time.Since(start))
	})
}
