package disk

import (
	"cmp"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// memoryCapacity is the size that a memory disk reports.
const memoryCapacity = 1 << 40

// NewMemory returns an empty disk in memory that tracks which of its contents are synced.
func NewMemory() *Disk {
	return newDisk("/", &memoryFS{root: newDirectoryNode(), locks: map[string]bool{}})
}

// SetUsage changes the size that a memory disk reports, and its present free space. Writes beyond that still succeed.
func (d *Disk) SetUsage(totalBytes, availableBytes uint64) {
	memory := d.backend.(*memoryFS)
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.capacity, memory.foreignBytes = totalBytes, totalBytes-availableBytes-memory.root.countBytes()
}

// EnforceCapacity makes a write beyond the size of SetUsage fail with ENOSPC, also on the clones of a memory disk.
func (d *Disk) EnforceCapacity() {
	memory := d.backend.(*memoryFS)
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.enforcesCapacity = true
}

// TakeFreeSpace uses all free bytes of a memory disk, as another program would.
func (d *Disk) TakeFreeSpace() {
	memory := d.backend.(*memoryFS)
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.foreignBytes = cmp.Or(memory.capacity, memoryCapacity) - memory.root.countBytes()
}

// TakeFreeInodes limits a memory disk to its present number of files and directories.
func (d *Disk) TakeFreeInodes() {
	memory := d.backend.(*memoryFS)
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.maxInodeCount = memory.root.countInodes()
}

// SetUsageDelay makes each statfs call on a memory disk block for delay, as on a stalled FUSE or NFS mount.
func (d *Disk) SetUsageDelay(delay time.Duration) {
	d.backend.(*memoryFS).usageDelay.Store(int64(delay))
}

// Clone returns what a new process would find on a memory disk if the current one were killed:
// everything, with unsynced changes still unsynced. The clone has no faults and shares nothing
// with d, so starting a node on an earlier clone rolls its disk back.
func (d *Disk) Clone() *Disk { return d.cloneMemory((*inode).clone) }

// CloneAfterPowerLoss is like Clone, but unsynced changes are lost: all of them if random is nil,
// and otherwise a random subset of the pages and directory entries.
func (d *Disk) CloneAfterPowerLoss(random *rand.Rand) *Disk {
	survivalRate := 0.0
	if random != nil {
		survivalRate = []float64{0, 0.5, 0.9}[random.IntN(3)]
	}
	survives := func() bool { return survivalRate > 0 && random.Float64() < survivalRate }
	return d.cloneMemory(func(original *inode) *inode { return original.cloneAfterPowerLoss(survives) })
}

func (d *Disk) cloneMemory(cloneNode func(*inode) *inode) *Disk {
	memory := d.backend.(*memoryFS)
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	clones := map[*inode]*inode{}
	var cloneTree func(*inode) *inode
	cloneTree = func(original *inode) *inode {
		if clones[original] == nil {
			clone := cloneNode(original)
			clones[original] = clone
			for _, children := range []map[string]*inode{clone.children, clone.syncedChildren} {
				for _, name := range slices.Sorted(maps.Keys(children)) {
					children[name] = cloneTree(children[name])
				}
			}
		}
		return clones[original]
	}
	cloned := &memoryFS{root: cloneTree(memory.root), locks: map[string]bool{}, capacity: memory.capacity, foreignBytes: memory.foreignBytes}
	cloned.enforcesCapacity = memory.enforcesCapacity
	return newDisk("/", cloned)
}

// memoryFS is a vfs.FS in memory. Unlike vfs.MemFS it can truncate, and a sync costs time in
// proportion to the change and not to the file.
type memoryFS struct {
	// mutex guards every inode and open file.
	mutex sync.Mutex
	root  *inode
	locks map[string]bool

	failsReads, lacksDescriptors, lacksInodes, isReadOnly, isRemappingDisabled atomic.Bool
	// usageDelay is a time.Duration.
	usageDelay atomic.Int64
	// capacity replaces memoryCapacity unless it is 0, and foreignBytes count as used. Both are under mutex.
	capacity, foreignBytes uint64
	// maxInodeCount is 0 for no limit. These two are under mutex too.
	maxInodeCount    uint64
	enforcesCapacity bool
	// allocationOverheadBytes must remain free after a Preallocate, as on XFS. It is under mutex.
	allocationOverheadBytes int
}

func (m *memoryFS) getInodeUsage() (totalCount, availableCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.maxInodeCount == 0 {
		return 0, 0
	}
	return m.maxInodeCount, m.maxInodeCount - min(m.maxInodeCount, m.root.countInodes())
}

// checkGrowthLocked returns ENOSPC if node cannot grow to length.
func (m *memoryFS) checkGrowthLocked(node *inode, length int) error {
	growth := length - len(node.data)
	if m.enforcesCapacity && growth > 0 && m.root.countBytes()+m.foreignBytes+uint64(growth) > cmp.Or(m.capacity, memoryCapacity) {
		return syscall.ENOSPC
	}
	return nil
}

// entry is a name in a directory. Its node is nil if the name does not exist.
type entry struct {
	directory *inode
	name      string
	node      *inode
}

func (m *memoryFS) resolveLocked(name string) (entry, error) {
	current := entry{directory: newDirectoryNode(), node: m.root}
	for element := range strings.FieldsFuncSeq(path.Clean("/"+name), func(r rune) bool { return r == '/' }) {
		if current.node == nil {
			return entry{}, syscall.ENOENT
		}
		if !current.node.isDirectory() {
			return entry{}, syscall.ENOTDIR
		}
		current = entry{directory: current.node, name: element, node: current.node.children[element]}
	}
	return current, nil
}

// withEntry runs action under the mutex.
func (m *memoryFS) withEntry(operation, name string, mustExist bool, action func(entry) error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	found, err := m.resolveLocked(name)
	if err == nil && mustExist && found.node == nil {
		err = syscall.ENOENT
	}
	if err == nil {
		err = action(found)
	}
	if err != nil {
		return &fs.PathError{Op: operation, Path: name, Err: err}
	}
	return nil
}

func (m *memoryFS) open(name string, mode OpenMode) (opened vfs.File, err error) {
	if m.lacksDescriptors.Load() {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EMFILE}
	}
	if mode != 0 && m.isReadOnly.Load() {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EROFS}
	}
	err = m.withEntry("open", name, mode == 0, func(found entry) error {
		if mode != 0 && found.node != nil && found.node.isDirectory() {
			return syscall.EISDIR
		}
		if found.node == nil || mode == Create {
			if m.lacksInodes.Load() || m.maxInodeCount > 0 && m.root.countInodes() >= m.maxInodeCount {
				return syscall.ENOSPC
			}
			found.node = &inode{}
			found.directory.children[found.name] = found.node
		}
		opened = &memoryFile{owner: m, node: found.node, name: found.name, isWritable: mode != 0}
		return nil
	})
	return opened, err
}

func (m *memoryFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return m.open(name, Create)
}

func (m *memoryFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) { return m.open(name, 0) }

func (m *memoryFS) OpenDir(name string) (vfs.File, error) { return m.open(name, 0) }

func (m *memoryFS) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return m.open(name, ReadWrite)
}

func (m *memoryFS) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return m.open(newName, ReadWrite)
}

func (m *memoryFS) Link(oldName, newName string) error {
	return m.withEntry("link", oldName, true, func(source entry) error {
		target, err := m.resolveLocked(newName)
		if err != nil {
			return err
		}
		if target.node != nil {
			return syscall.EEXIST
		}
		target.directory.children[target.name] = source.node
		return nil
	})
}

func (m *memoryFS) Rename(oldName, newName string) error {
	return m.withEntry("rename", oldName, true, func(source entry) error {
		target, err := m.resolveLocked(newName)
		if err != nil {
			return err
		}
		delete(source.directory.children, source.name)
		target.directory.children[target.name] = source.node
		return nil
	})
}

func (m *memoryFS) Remove(name string) error {
	if m.isReadOnly.Load() {
		return &fs.PathError{Op: "remove", Path: name, Err: syscall.EROFS}
	}
	return m.withEntry("remove", name, true, func(found entry) error {
		if len(found.node.children) > 0 {
			return syscall.ENOTEMPTY
		}
		delete(found.directory.children, found.name)
		return nil
	})
}

func (m *memoryFS) RemoveAll(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if found, err := m.resolveLocked(name); err == nil {
		delete(found.directory.children, found.name)
	}
	return nil
}

func (m *memoryFS) MkdirAll(name string, mode os.FileMode) error {
	name = path.Clean("/" + name)
	if name != "/" {
		if err := m.MkdirAll(path.Dir(name), mode); err != nil {
			return err
		}
	}
	return m.withEntry("mkdir", name, false, func(found entry) error {
		if found.node == nil {
			found.directory.children[found.name] = newDirectoryNode()
		} else if !found.node.isDirectory() {
			return syscall.ENOTDIR
		}
		return nil
	})
}

type memoryLock struct {
	owner *memoryFS
	name  string
}

func (l memoryLock) Close() error {
	l.owner.mutex.Lock()
	defer l.owner.mutex.Unlock()
	delete(l.owner.locks, l.name)
	return nil
}

func (m *memoryFS) Lock(name string) (io.Closer, error) {
	err := m.withEntry("lock", name, false, func(found entry) error {
		if m.locks[name] {
			return syscall.EAGAIN
		}
		m.locks[name], found.directory.children[found.name] = true, &inode{}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return memoryLock{m, name}, nil
}

func (m *memoryFS) List(name string) (names []string, err error) {
	err = m.withEntry("list", name, true, func(found entry) error {
		names = slices.Sorted(maps.Keys(found.node.children))
		return nil
	})
	return names, err
}

func (m *memoryFS) Stat(name string) (info vfs.FileInfo, err error) {
	err = m.withEntry("stat", name, true, func(found entry) error {
		info = found.node.getInfo(found.name)
		return nil
	})
	return info, err
}

func (m *memoryFS) flipBits(name string, offsets []int64) error {
	return m.withEntry("corrupt", name, true, func(found entry) error {
		for _, offset := range offsets {
			if offset >= int64(len(found.node.data)) {
				return io.EOF
			}
			found.node.data[offset] ^= 1
			if offset < int64(len(found.node.syncedData)) {
				found.node.syncedData[offset] ^= 1
			}
		}
		return nil
	})
}

func (m *memoryFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	time.Sleep(time.Duration(m.usageDelay.Load()))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	used, capacity := m.root.countBytes()+m.foreignBytes, cmp.Or(m.capacity, memoryCapacity)
	return vfs.DiskUsage{TotalBytes: capacity, UsedBytes: used, AvailBytes: capacity - min(used, capacity)}, nil
}

func (*memoryFS) PathBase(name string) string        { return path.Base(name) }
func (*memoryFS) PathDir(name string) string         { return path.Dir(name) }
func (*memoryFS) PathJoin(elements ...string) string { return path.Join(elements...) }
func (*memoryFS) Unwrap() vfs.FS                     { return nil }
