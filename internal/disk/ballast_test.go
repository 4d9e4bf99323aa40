package disk

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	testDiskBytes    = 50 << 20
	testBallastBytes = 2 << 20
)

func newDiskWithBallast(t *testing.T) *Disk {
	device := NewMemory()
	device.SetUsage(testDiskBytes, testDiskBytes)
	device.EnforceCapacity()
	resizeTestBallast(t, device)
	return device
}

func resizeTestBallast(t *testing.T, device *Disk) Usage {
	_, err := device.ResizeBallast(testBallastBytes/2, testBallastBytes/2)
	require.NoError(t, err)
	usage, err := device.Usage()
	require.NoError(t, err)
	return usage
}

func TestBallastSuppliesOnlyTheBytesThatAreWrittenAndTakesThemBack(t *testing.T) {
	t.Parallel()
	device := newDiskWithBallast(t)
	device.TakeFreeSpace()
	for range 1000 {
		require.NoError(t, device.WriteFileAtomic(device.Join("file"), make([]byte, 3*Alignment)))
		device.TakeFreeSpace()
	}
	require.EqualValues(t, testBallastBytes-3*Alignment, device.GetJournalSpace().AvailableBytes)
	require.ErrorIs(t, device.WriteFileAtomic(device.Join("large"), make([]byte, testBallastBytes)), ErrFull)
	require.NoError(t, device.Err())
}

func TestBallastSuppliesInodesAndTakesThemBack(t *testing.T) {
	t.Parallel()
	device := newDiskWithBallast(t)
	for range 2 {
		device.TakeFreeInodes()
		device.TakeFreeSpace()
		for index := range ballastInodeCount {
			require.NoError(t, device.WriteFileAtomic(device.Join(fmt.Sprint(index)), nil))
		}
		require.ErrorIs(t, device.WriteFileAtomic(device.Join("excess"), nil), ErrFull)
		require.EqualValues(t, testBallastBytes, device.ballast.length.Load())
		for index := range ballastInodeCount {
			require.NoError(t, device.FS().Remove(device.Join(fmt.Sprint(index))))
		}
		resizeTestBallast(t, device)
	}
}

func TestFencesLeaveInodesOfTheBallastToTheJournal(t *testing.T) {
	t.Parallel()
	device := newDiskWithBallast(t)
	device.TakeFreeInodes()
	for index := range ballastInodeCount - journalInodeCount {
		file, err := device.OpenFile(device.Join(fmt.Sprint(index)), ReadWrite|SpareInodes)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	_, err := device.OpenFile(device.Join("excess"), ReadWrite|SpareInodes)
	require.ErrorIs(t, err, ErrFull)
	require.NoError(t, device.WriteFileAtomic(device.Join("table"), nil))
}

func TestBallastOfAnEarlierProcessIsReleasedBeforeItsFirstResize(t *testing.T) {
	t.Parallel()
	device := newDiskWithBallast(t).Clone()
	device.TakeFreeSpace()
	require.NoError(t, device.WriteFileAtomic(device.Join("file"), make([]byte, testBallastBytes/2)))
}

func TestBallastCountsAsReserveUntilTheDiskHasRoomAgain(t *testing.T) {
	t.Parallel()
	device, reserve := newDiskWithBallast(t), GetReserve(testDiskBytes)
	require.EqualValues(t, testDiskBytes-testBallastBytes, resizeTestBallast(t, device).AvailableBytes)
	device.TakeFreeSpace()
	for _, availableBytes := range []uint64{0, reserve * 3 / 4} {
		device.SetUsage(testDiskBytes, availableBytes)
		usage := resizeTestBallast(t, device)
		require.Equal(t, reserve-1, usage.AvailableBytes)
		usage.BorrowedBytes = reserve / 8
		require.True(t, usage.IsFull())
	}
	device.SetUsage(testDiskBytes, reserve)
	require.False(t, resizeTestBallast(t, device).IsFull())
	device.SetUsage(testDiskBytes, reserve*3/4)
	require.Equal(t, reserve*3/4, resizeTestBallast(t, device).AvailableBytes)
}

func TestBallastKeepsItsSizeAfterDeletionsAndARestart(t *testing.T) {
	t.Parallel()
	device := newDiskWithBallast(t).Clone()
	usage, err := device.ResizeBallast(0, 0)
	require.NoError(t, err)
	require.EqualValues(t, testDiskBytes-testBallastBytes, usage.AvailableBytes)
}

func TestGrowthOfTheBallastNeverMakesADiskFull(t *testing.T) {
	t.Parallel()
	device := NewMemory()
	device.SetUsage(testDiskBytes, 2*GetReserve(testDiskBytes))
	require.Equal(t, GetMoveReserve(testDiskBytes), resizeTestBallast(t, device).AvailableBytes)
}

func TestBallastRefillsIfAnAllocationNeedsMoreThanItsLength(t *testing.T) {
	t.Parallel()
	const overheadBytes = 5 * Alignment
	device := newDiskWithBallast(t)
	device.backend.(*memoryFS).allocationOverheadBytes = overheadBytes
	device.TakeFreeSpace()
	require.NoError(t, device.WriteFileAtomic(device.Join("file"), make([]byte, testBallastBytes/2)))
	device.TakeFreeSpace()
	length := device.ballast.length.Load()

	const freedBytes = testBallastBytes / 4
	device.SetUsage(testDiskBytes, freedBytes)
	usage, err := device.ResizeBallast(testBallastBytes/2, testBallastBytes/2)
	require.ErrorIs(t, err, ErrFull)
	require.Equal(t, length+freedBytes-overheadBytes, device.ballast.length.Load())
	require.EqualValues(t, overheadBytes, usage.AvailableBytes)
}
