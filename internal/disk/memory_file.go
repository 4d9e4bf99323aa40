package disk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// inode is a file or a directory in memory, in its visible and its durable state.
type inode struct {
	data, syncedData []byte
	// data differs from syncedData only in length and within [dirtyStart, dirtyEnd).
	dirtyStart, dirtyEnd int
	// unreadableSectors has the offsets of the sectors, of Alignment bytes, whose reads fail.
	unreadableSectors []int64

	// Both maps are nil for a file.
	children, syncedChildren map[string]*inode
}

func newDirectoryNode() *inode {
	return &inode{children: map[string]*inode{}, syncedChildren: map[string]*inode{}}
}

func (n *inode) isDirectory() bool { return n.children != nil }

func (n *inode) markDirty(start, end int) {
	if n.dirtyStart == n.dirtyEnd {
		n.dirtyStart, n.dirtyEnd = start, end
	} else {
		n.dirtyStart, n.dirtyEnd = min(n.dirtyStart, start), max(n.dirtyEnd, end)
	}
}

// resize truncates data, or extends it with zeros. It doubles the capacity, because append adds only a quarter
// to a large slice, and so would copy a growing file five times.
func resize(data []byte, length int) []byte {
	if length <= len(data) {
		return data[:length]
	}
	if length <= cap(data) {
		clear(data[len(data):length])
		return data[:length]
	}
	extended := make([]byte, length, max(length, 2*cap(data)))
	copy(extended, data)
	return extended
}

func (n *inode) sync() {
	n.syncedChildren = maps.Clone(n.children)
	n.syncedData = resize(n.syncedData, len(n.data))
	if end := min(n.dirtyEnd, len(n.data)); n.dirtyStart < end {
		copy(n.syncedData[n.dirtyStart:], n.data[n.dirtyStart:end])
	}
	n.dirtyStart, n.dirtyEnd = 0, 0
}

// clone copies one node. Its children are still the original's.
func (n *inode) clone() *inode {
	return &inode{
		data: slices.Clone(n.data), syncedData: slices.Clone(n.syncedData),
		dirtyStart: n.dirtyStart, dirtyEnd: n.dirtyEnd, unreadableSectors: slices.Clone(n.unreadableSectors),
		children: maps.Clone(n.children), syncedChildren: maps.Clone(n.syncedChildren),
	}
}

// cloneAfterPowerLoss is like clone, but keeps each unsynced change only if survives returns true.
func (n *inode) cloneAfterPowerLoss(survives func() bool) *inode {
	result := &inode{data: slices.Clone(n.syncedData), children: maps.Clone(n.syncedChildren), unreadableSectors: slices.Clone(n.unreadableSectors)}
	for _, name := range slices.Sorted(maps.Keys(n.syncedChildren)) {
		if n.children[name] == nil && !n.isRenamed(name) && survives() {
			delete(result.children, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		if child := n.children[name]; child != n.syncedChildren[name] && survives() {
			// A rename is atomic: the old name goes when the new one arrives.
			maps.DeleteFunc(result.children, func(oldName string, node *inode) bool {
				return node == child && n.children[oldName] != child
			})
			result.children[name] = child
		}
	}
	if len(n.data) != len(n.syncedData) && survives() {
		result.data = resize(result.data, len(n.data))
	}
	for start := n.dirtyStart / Alignment * Alignment; start < min(n.dirtyEnd, len(n.data)); start += Alignment {
		if page := n.data[start:min(start+Alignment, len(n.data))]; survives() {
			result.data = resize(result.data, max(len(result.data), start+len(page)))
			copy(result.data[start:], page)
		}
	}
	result.syncedData, result.syncedChildren = slices.Clone(result.data), maps.Clone(result.children)
	return result
}

func (n *inode) isRenamed(syncedName string) bool {
	return slices.Contains(slices.Collect(maps.Values(n.children)), n.syncedChildren[syncedName])
}

func (n *inode) countBytes() uint64 {
	total := uint64(len(n.data))
	for _, child := range n.children {
		total += child.countBytes()
	}
	return total
}

func (n *inode) countInodes() uint64 {
	total := uint64(1)
	for _, child := range n.children {
		total += child.countInodes()
	}
	return total
}

func (n *inode) getInfo(name string) vfs.FileInfo {
	info := memoryFileInfo{node: n, name: name, size: int64(len(n.data)), mode: 0o644}
	if n.isDirectory() {
		info.mode = fs.ModeDir | 0o755
	}
	return info
}

type memoryFileInfo struct {
	node *inode
	name string
	size int64
	mode fs.FileMode
}

func (i memoryFileInfo) Name() string         { return i.name }
func (i memoryFileInfo) Size() int64          { return i.size }
func (i memoryFileInfo) Mode() fs.FileMode    { return i.mode }
func (i memoryFileInfo) IsDir() bool          { return i.mode.IsDir() }
func (memoryFileInfo) ModTime() time.Time     { return time.Time{} }
func (i memoryFileInfo) Sys() any             { return i.node }
func (memoryFileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

type memoryFile struct {
	owner      *memoryFS
	node       *inode
	name       string
	position   int64
	isWritable bool
	isClosed   bool
}

// access runs action under the mutex if the file is open in a suitable mode.
func (f *memoryFile) access(isWrite bool, action func()) error {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	if f.isClosed {
		return fs.ErrClosed
	}
	if isWrite && !f.isWritable {
		return syscall.EBADF
	}
	action()
	return nil
}

func (f *memoryFile) Close() error { return f.access(false, func() { f.isClosed = true }) }

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	isUnreadable := false
	err = f.access(false, func() {
		count = copy(buffer, f.node.data[min(int(offset), len(f.node.data)):])
		isUnreadable = slices.ContainsFunc(f.node.unreadableSectors, func(sector int64) bool {
			return sector < offset+int64(count) && offset < sector+Alignment
		})
	})
	if isUnreadable || f.owner.failsReads.Load() {
		clear(buffer)
		return 0, syscall.EIO
	}
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.position)
	if count > 0 {
		f.position, err = f.position+int64(count), nil
	}
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	var spaceError error
	err = f.access(true, func() {
		end := int(offset) + len(data)
		if spaceError = f.owner.checkGrowthLocked(f.node, end); spaceError != nil {
			return
		}
		f.node.data = resize(f.node.data, max(len(f.node.data), end))
		count = copy(f.node.data[offset:], data)
		f.node.markDirty(int(offset), end)
		f.node.unreadableSectors = slices.DeleteFunc(f.node.unreadableSectors, func(sector int64) bool {
			return !f.owner.isRemappingDisabled.Load() && offset <= sector && sector+Alignment <= int64(end)
		})
	})
	return count, errors.Join(err, spaceError)
}

// Write first reads a partial block that it extends, as the kernel does if that is not in the page cache.
func (f *memoryFile) Write(data []byte) (int, error) {
	if f.position%Alignment != 0 {
		if _, err := f.ReadAt(make([]byte, 1), f.position-1); errors.Is(err, syscall.EIO) {
			return 0, err
		}
	}
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *memoryFile) truncate(length int64) error {
	return f.access(true, func() {
		f.node.markDirty(min(int(length), len(f.node.data)), max(int(length), len(f.node.data)))
		f.node.data = resize(f.node.data, int(length))
	})
}

func (f *memoryFile) Stat() (info vfs.FileInfo, err error) {
	err = f.access(false, func() { info = f.node.getInfo(f.name) })
	return info, err
}

func (f *memoryFile) Sync() error     { return f.access(false, f.node.sync) }
func (f *memoryFile) SyncData() error { return f.Sync() }

// SyncTo makes nothing durable, like sync_file_range.
func (*memoryFile) SyncTo(int64) (bool, error) { return false, nil }

// Preallocate reserves nothing. It fails if length and allocationOverheadBytes exceed the free space.
func (f *memoryFile) Preallocate(offset, length int64) error {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	if f.owner.allocationOverheadBytes == 0 {
		return nil
	}
	return f.owner.checkGrowthLocked(f.node, int(offset+length)+f.owner.allocationOverheadBytes)
}
func (*memoryFile) Prefetch(int64, int64) error { return nil }
func (*memoryFile) Fd() uintptr                 { return vfs.InvalidFd }
