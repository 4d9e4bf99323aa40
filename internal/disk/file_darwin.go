package disk

import "golang.org/x/sys/unix"

// enableDirectIO leaves the file buffered if its file system refuses F_NOCACHE.
func enableDirectIO(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_NOCACHE, 1)
}

// dropCache does nothing, because macOS has no such advice for files.
func dropCache(uintptr, int64, int64) {}
