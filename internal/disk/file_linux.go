package disk

import "golang.org/x/sys/unix"

// enableDirectIO leaves the file buffered if its file system refuses O_DIRECT.
func enableDirectIO(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
}

func dropCache(descriptor uintptr, offset, length int64) {
	_ = unix.Fadvise(int(descriptor), offset, length, unix.FADV_DONTNEED)
}
