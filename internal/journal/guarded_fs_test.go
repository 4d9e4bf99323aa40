package journal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
)

func TestFailedStoreRefusesReadsAfterABackoff(t *testing.T) {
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
