package disk

import (
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckAlignmentFailsOnlyADiskWithLargeSectors(t *testing.T) {
	for _, sectorSize := range []int64{512, 4096, 16384} {
		target, err := Open(t.TempDir())
		require.NoError(t, err)
		target.SetSectorSize(sectorSize)
		if err = target.CheckAlignment(); sectorSize <= Alignment {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, ErrFailed)
			require.ErrorContains(t, err, "needs an alignment of 16384 bytes")
		}
		require.NoFileExists(t, target.Join(alignmentProbeName))
	}
}

func TestRefusedDirectWriteFailsADiskThatWasFullDuringItsCheck(t *testing.T) {
	target := NewMemory()
	target.SetSectorSize(16384)
	target.SetFull(true)
	require.NoError(t, target.CheckAlignment())
	target.SetFull(false)
	_, err := createFile(t, target, "file", Direct).WriteAt(NewAlignedBuffer(Alignment), 0)
	require.ErrorIs(t, err, ErrFailed)
	require.ErrorIs(t, target.Err(), syscall.EINVAL)
}

func TestRefusedReadAtAnUnalignedEndIsEndOfFile(t *testing.T) {
	target := NewMemory()
	count, err := createFile(t, target, "file", Direct).(*file).transfer(readsData, NewAlignedBuffer(Alignment), 0, func() (int, error) { return 300, syscall.EINVAL })
	require.Equal(t, 300, count)
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, target.Err())
}
