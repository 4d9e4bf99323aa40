package disk

import "github.com/tyto-store/tyto/internal/xp"
import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO leaves the file buffered if its file system refuses O_DIRECT.
func enableDirectIO(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
}

// getDirectAlignment returns 0 if the kernel does not report STATX_DIOALIGN.
func getDirectAlignment(descriptor uintptr) int64 {
	var status unix.Statx_t
	_ = unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	return int64(max(status.Dio_offset_align, status.Dio_mem_align))
}

func dropCache(descriptor uintptr, offset, length int64) {
	_ = unix.Fadvise(int(descriptor), offset, length, unix.FADV_DONTNEED)
}

// openRealFile takes two system calls. vfs.Default takes eight, because it also tries to register the
// file with the network poller and probes the file system, and extents are opened for each operation.
func openRealFile(path string, isWritable bool) (vfs.File, error) {
	flags := unix.O_RDONLY
	if isWritable {
		flags = unix.O_RDWR | unix.O_CREAT
	}
	for {
		descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o666)
		if err == nil {
			return realFile{os.NewFile(uintptr(descriptor), path)}, nil
		}
		if !errors.Is(err, unix.EINTR) {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// realFile implements vfs.File.
type realFile struct{ *os.File }

func (f realFile) SyncData() error { return unix.Fdatasync(int(f.Fd())) }

func (f realFile) SyncTo(int64) (isFullSync bool, err error) { return true, f.SyncData() }

func (f realFile) Preallocate(offset, length int64) error {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func (f realFile) Prefetch(offset, length int64) error {
	return unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_WILLNEED)
}

func (f realFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if err != nil {
		return nil, err
	}
	return realFileInfo{info}, nil
}

type realFileInfo struct{ fs.FileInfo }

// DeviceID is unknown. Only Pebble uses it, and Pebble opens its files through Disk.FS.
func (realFileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

// readOnce disables read-ahead, because the neighbours of a frame belong to unrelated objects.
func readOnce(path string, buffer []byte, offset int64) (isFilled bool) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM) // It affects only performance.
	defer xp.Disk.Observe(time.Now())
	if xp.On('a') {
		if count, _ := unix.Preadv2(descriptor, [][]byte{buffer}, offset, unix.RWF_NOWAIT); count == len(buffer) {
			return unix.Close(descriptor) == nil
		}
		_ = unix.Fadvise(descriptor, offset&^(128<<10-1), 128<<10, unix.FADV_WILLNEED)
	}
	count, _ := unix.Pread(descriptor, buffer, offset)
	return unix.Close(descriptor) == nil && count == len(buffer)
}
