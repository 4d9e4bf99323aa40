package disk

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// newDiskWithIOErrors fails the operations of kind on the files whose name contains "damaged".
func newDiskWithIOErrors(t *testing.T, kind errorfs.OpKind) *Disk {
	return newDisk(t.TempDir(), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.Contains(operation.Path, "damaged") {
			return syscall.EIO
		}
		return nil
	})))
}

func TestUnreadableSectorLeavesOtherFilesReadable(t *testing.T) {
	device := newDiskWithIOErrors(t, errorfs.OpFileRead)
	for _, name := range []string{"damaged", "intact"} {
		require.NoError(t, device.WriteFileAtomic(device.Join(name), []byte("content")))
	}
	_, err := device.ReadFile(device.Join("damaged"))
	require.ErrorIs(t, err, ErrUnreadable)
	_, err = device.ReadFile(device.Join("intact"))
	require.NoError(t, err)
	require.EqualValues(t, 1, device.GetReadErrorCount())
}

func TestWriteAndSyncErrorsFailTheDisk(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSync} {
		device := newDiskWithIOErrors(t, kind)
		require.ErrorIs(t, device.WriteFileAtomic(device.Join("damaged"), []byte("content")), ErrFailed)
		require.ErrorIs(t, device.WriteFileAtomic(device.Join("intact"), []byte("content")), ErrFailed)
	}
}
