package disk

import (
	"errors"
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

func TestFailedAppendSparesTheDiskOnlyIfItStartsInAnUnreadableBlock(t *testing.T) {
	for name, test := range map[string]struct {
		length    int
		readError error
		expected  error
	}{
		"unreadable partial block": {Alignment + 1, syscall.EIO, ErrUnreadable},
		"readable partial block":   {Alignment + 1, nil, ErrFailed},
		"other error of the read":  {Alignment + 1, syscall.ENOMEM, ErrFailed},
		"unreadable full block":    {Alignment, syscall.EIO, ErrFailed},
	} {
		t.Run(name, func(t *testing.T) {
			injectedErrors := make(map[errorfs.OpKind]error)
			device := newDisk(t.TempDir(), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				return injectedErrors[operation.Kind]
			})))
			target, err := device.OpenFile(device.Join("manifest"), Create)
			require.NoError(t, err)
			defer target.Close()
			_, err = target.Write(make([]byte, test.length))
			require.NoError(t, err)
			injectedErrors[errorfs.OpFileWrite], injectedErrors[errorfs.OpFileReadAt] = syscall.EIO, test.readError
			_, err = target.Write([]byte("record"))
			require.ErrorIs(t, err, test.expected)
			require.Equal(t, errors.Is(test.expected, ErrFailed), device.Err() != nil)
			require.Equal(t, device.Err() == nil, device.GetReadErrorCount() == 1, "a read error starts the check of the labels")
		})
	}
}
