package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Alignment is the unit of direct I/O: offsets, lengths and buffer addresses are multiples of it.
const Alignment = 4096

// NewAlignedBuffer returns size zero bytes at an address that suits direct I/O.
func NewAlignedBuffer(size int) []byte {
	if buffer := make([]byte, size); IsAligned(buffer) {
		return buffer // The allocator aligns most multiples of the page size by itself.
	}
	buffer := make([]byte, size+Alignment)
	start := (Alignment - getMisalignment(buffer)) % Alignment
	return buffer[start : start+size : start+size]
}

// IsAligned reports whether the address of buffer suits direct I/O.
func IsAligned(buffer []byte) bool { return getMisalignment(buffer) == 0 }

func getMisalignment(buffer []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % Alignment)
}

// File is an open file of a Disk.
type File interface {
	vfs.File
	// Truncate sets the length. It is durable after the next sync.
	Truncate(length int64) error
	// DropCache advises the kernel to evict a synced range from the page cache. A length of zero
	// reaches to the end of the file.
	DropCache(offset, length int64)
}

// FindSameFile returns the length of the file at path, if that is the open file that expected describes. Such a match
// shows that the disk is still mounted, so it takes one system call where Stat takes two. After false, Stat reports the cause.
func (d *Disk) FindSameFile(path string, expected fs.FileInfo) (length int64, isSame bool) {
	actual, err := runWithResult(d, lookup|d.getExemption(path), func() (vfs.FileInfo, error) { return d.backend.Stat(path) })
	if err != nil || !isSameFile(actual, expected) {
		return 0, false
	}
	return actual.Size(), true
}

func isSameFile(first, second fs.FileInfo) bool {
	firstStatus, isReal := first.Sys().(*syscall.Stat_t)
	if secondStatus, _ := second.Sys().(*syscall.Stat_t); isReal && secondStatus != nil {
		return firstStatus.Dev == secondStatus.Dev && firstStatus.Ino == secondStatus.Ino
	}
	return first.Sys() == second.Sys()
}

// OpenMode is a set of flags for OpenFile. With none, an existing file is opened for reading.
type OpenMode uint8

const (
	// ReadWrite opens a file for reading and writing, and creates it if it is missing.
	ReadWrite OpenMode = 1 << iota
	// Create opens a new, empty file for reading and writing, in place of any existing one.
	Create
	// Direct bypasses the page cache where the file system supports that. Transfers must respect
	// Alignment. A write is still durable only after a sync.
	Direct
	// SpareInodes accompanies ReadWrite for files whose number has no bound. They leave some inodes of the ballast to the journal,
	// as links do.
	SpareInodes
)

// OpenFile opens the file at path. A new file's name is durable only after SyncDirectory.
func (d *Disk) OpenFile(path string, mode OpenMode) (File, error) {
	var opened vfs.File
	var err error
	kind := lookup
	if mode&SpareInodes != 0 {
		kind = sparesInodes
	}
	switch {
	case mode&Create != 0:
		opened, err = d.FS().Create(path, vfs.WriteCategoryUnspecified)
	case d.backend == vfs.Default:
		opened, err = fileSystem{disk: d}.openFile(kind, path, func() (vfs.File, error) { return openRealFile(path, mode&ReadWrite != 0) })
	case mode&ReadWrite != 0:
		opened, err = fileSystem{disk: d}.openFile(kind, path, func() (vfs.File, error) {
			return d.backend.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		})
	default:
		opened, err = d.FS().Open(path)
	}
	if err != nil {
		return nil, err
	}
	result := opened.(*file)
	result.isDirect = mode&Direct != 0
	if result.isDirect && result.Fd() != vfs.InvalidFd {
		enableDirectIO(result.Fd())
	}
	return result, nil
}

// file passes every operation of the embedded File that touches the disk through the gate. Close
// does not, so that a failed or stalled disk still releases its descriptors.
type file struct {
	vfs.File
	disk      *Disk
	exemption operationKind
	isDirect  bool
}

var errMisaligned = errors.Join(errors.New("direct I/O with an unaligned offset, length or buffer"), fs.ErrInvalid)

// transfer checks the alignment itself, so that a mistake shows on every kind of file system.
func (f *file) transfer(kind operationKind, buffer []byte, offset int64, operation func() (int, error)) (int, error) {
	if f.isDirect && len(buffer) > 0 && (offset%Alignment != 0 || len(buffer)%Alignment != 0 || !IsAligned(buffer)) {
		return 0, errMisaligned
	}
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	if limit := f.disk.rateLimit.Load(); limit != nil && f.exemption == 0 {
		time.Sleep(limit.reserve(len(buffer)))
	}
	if f.isDirect {
		return runWithResult(f.disk, kind|f.exemption, func() (int, error) { return f.transferDirect(kind, len(buffer), offset, operation) })
	}
	return runWithResult(f.disk, kind|f.exemption, operation)
}

func (f *file) Read(buffer []byte) (int, error) {
	return f.transfer(transfers|readsData, buffer, 0, func() (int, error) { return f.File.Read(buffer) })
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.transfer(transfers|readsData, buffer, offset, func() (int, error) { return f.File.ReadAt(buffer, offset) })
}

// Write is used to append. The kernel first reads a partial last block that is not in the page cache, and returns
// the error of that read from the write.
func (f *file) Write(data []byte) (int, error) {
	writtenCount := 0 // An attempt after ENOSPC continues a partial write.
	return f.transfer(transfers|needsSpace, data, 0, func() (int, error) {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		if count == 0 && isMediaError(err) && f.endsInUnreadableBlock() {
			err = fmt.Errorf("%w: %w", errUnreadableLastBlock, err)
		}
		return writtenCount, err
	})
}

var errUnreadableLastBlock = errors.New("the partial last block cannot be read")

// endsInUnreadableBlock reports whether the last block is partial and gives a media error. It runs inside the gate.
func (f *file) endsInUnreadableBlock() bool {
	info, err := f.File.Stat()
	if err != nil || info.Size()%Alignment == 0 {
		return false
	}
	_, err = f.File.ReadAt(make([]byte, 1), info.Size()-1)
	return isMediaError(err)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.transfer(transfers|needsSpace, data, offset, func() (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *file) Preallocate(offset, length int64) error {
	return f.disk.run(needsSpace|f.exemption, func() error { return f.File.Preallocate(offset, length) })
}

func (f *file) Stat() (vfs.FileInfo, error) {
	return runWithResult(f.disk, lookup|f.exemption, f.File.Stat)
}

func (f *file) Sync() error { return f.disk.run(transfers|neverRepeats|f.exemption, f.File.Sync) }

func (f *file) SyncData() error {
	return f.disk.run(transfers|neverRepeats|f.exemption, f.File.SyncData)
}

func (f *file) SyncTo(length int64) (bool, error) {
	return runWithResult(f.disk, transfers|neverRepeats|f.exemption, func() (bool, error) { return f.File.SyncTo(length) })
}

// Prefetch is only a hint, so its result is ignored.
func (f *file) Prefetch(offset, length int64) error {
	_ = f.File.Prefetch(offset, length)
	return nil
}

func (f *file) Truncate(length int64) error {
	return f.disk.run(transfers|f.exemption, func() error { return truncateFile(f.File, length) })
}

func truncateFile(file vfs.File, length int64) error {
	if memory, ok := file.(*memoryFile); ok {
		return memory.truncate(length)
	}
	return syscall.Ftruncate(int(file.Fd()), length)
}

func (f *file) DropCache(offset, length int64) {
	if f.Fd() != vfs.InvalidFd {
		dropCache(f.Fd(), offset, length)
	}
}
