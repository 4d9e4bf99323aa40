package disk

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiskTouchesNoFileOfAnotherDirectoryAtItsPath(t *testing.T) {
	root := t.TempDir()
	path, otherPath, movedPath := filepath.Join(root, "disk"), filepath.Join(root, "other"), filepath.Join(root, "moved")
	opened, err := Open(path)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(otherPath, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(otherPath, "replica"), []byte("other"), 0o600))
	checkRefusals := func() {
		_, listError := opened.FS().List(path)
		_, statError := opened.FS().Stat(opened.Join("replica"))
		for _, err := range []error{
			listError, statError, opened.FS().Remove(opened.Join("replica")), opened.WriteFileAtomic(opened.Join("replica"), nil),
			opened.CheckWritable(opened.Join("new")), opened.MakeDirectory(opened.Join("directory")),
		} {
			require.ErrorIs(t, err, ErrUnmounted)
			require.NotErrorIs(t, err, fs.ErrNotExist)
		}
	}
	require.NoError(t, os.Rename(path, movedPath))
	checkRefusals()
	require.NoError(t, os.Symlink(otherPath, path))
	checkRefusals()
	content, err := os.ReadFile(filepath.Join(otherPath, "replica"))
	require.NoError(t, err)
	require.Equal(t, "other", string(content))

	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Rename(movedPath, path))
	require.NoError(t, opened.WriteFileAtomic(opened.Join("replica"), nil))
}

func TestFailureReleasesAReadThatTheKernelBlocks(t *testing.T) {
	opened, err := Open(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, syscall.Mkfifo(opened.Join("label"), 0o600))
	go func() {
		// This open returns once the reader is in its own, and the reader's read then blocks.
		if writer, err := os.OpenFile(opened.Join("label"), os.O_WRONLY, 0); err == nil {
			context.AfterFunc(t.Context(), func() { writer.Close() })
		}
		opened.Fail()
	}()
	_, err = opened.ReadChecksummedFile(opened.Join("label"))
	require.ErrorIs(t, err, ErrFailed)
}
