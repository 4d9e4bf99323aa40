package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO leaves the file buffered if its file system refuses F_NOCACHE.
func enableDirectIO(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_NOCACHE, 1)
}

// getDirectAlignment returns 0, because F_NOCACHE requires no alignment.
func getDirectAlignment(uintptr) int64 { return 0 }

func openRealFile(path string, isWritable bool) (vfs.File, error) {
	if isWritable {
		return vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	return vfs.Default.Open(path)
}

// dropCache does nothing, because macOS has no such advice for files.
func dropCache(uintptr, int64, int64) {}

// readOnce leaves every read to the general path.
func readOnce(string, []byte, int64) (isFilled bool) { return false }
