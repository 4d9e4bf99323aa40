package journal

import (
	"bufio"
	"errors"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tyto-store/tyto/internal/disk"
)

const (
	// failedReadDelay is the backoff that Pebble lacks when it retries a compaction whose reads fail.
	failedReadDelay    = 5 * time.Millisecond
	manifestNamePrefix = "MANIFEST-"
	tableSuffix        = ".sst"
	tableBufferBytes   = 128 << 10
)

// guardedFS keeps write errors from Pebble, which would exit the process or retry without backoff.
// The first one is reported to onFailure. From then on every write is discarded and appears to
// succeed, so the files stay as a crash would have left them and the database can be closed.
// The store acknowledges nothing after onFailure, so the false successes mislead nobody.
type guardedFS struct {
	vfs.FS
	getSpace     func() disk.JournalSpace
	onFailure    func(error)
	isDiscarding atomic.Bool
	// isOpen is set once the database has opened. Until then, a refused read would count as corruption.
	isOpen atomic.Bool
	// lastDeferral is when a compaction last got errCompactionDeferred, or nil.
	lastDeferral atomic.Pointer[time.Time]
	// syncedManifest is the part of the newest manifest that is known to have been intact.
	syncedManifest atomic.Pointer[manifestPrefix]
}

func (g *guardedFS) guardWrite(write func() error) error {
	if g.isDiscarding.Load() {
		return nil
	}
	err := write()
	if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
		return err
	}
	g.onFailure(err)
	g.isDiscarding.Store(true)
	return nil
}

func (g *guardedFS) guardOpen(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := g.guardWrite(func() (err error) {
		if file, err = open(); err != nil {
			file = nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if file == nil {
		if file, err = vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified); err != nil {
			return nil, err
		}
	}
	return &guardedFile{File: file, guard: g}, nil
}

var errStoreStopped = errors.New("journal: the store has stopped")

// refuseRead ends a running compaction, which closing the database would otherwise wait for.
func (g *guardedFS) refuseRead() error {
	if !g.isOpen.Load() || !g.isDiscarding.Load() {
		return nil
	}
	time.Sleep(failedReadDelay)
	return errStoreStopped
}

func (g *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := g.refuseRead(); err != nil {
		return nil, err
	}
	file, err := g.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &guardedFile{File: file, guard: g}, nil
}

func (g *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != compactionWriteCategory {
		return g.createFile(name, category)
	}
	if g.hasDeferredCompaction(compactionRetryDelay) {
		time.Sleep(compactionRetryDelay)
	}
	file, err := g.createFile(name, category)
	if err != nil {
		return nil, err
	}
	return &compactionOutput{File: file, guard: g}, nil
}

func (g *guardedFS) createFile(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.guardOpen(func() (vfs.File, error) {
		file, err := g.FS.Create(name, category)
		if err == nil && strings.HasPrefix(g.PathBase(name), manifestNamePrefix) {
			return &manifestFile{File: file, guard: g, written: manifestPrefix{path: name}}, nil
		}
		if err != nil || !strings.HasSuffix(name, tableSuffix) {
			return file, err
		}
		return &bufferedFile{File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes)}, nil
	})
}

func (g *guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.guardOpen(func() (vfs.File, error) { return g.FS.ReuseForWrite(oldName, newName, category) })
}

func (g *guardedFS) OpenDir(name string) (vfs.File, error) {
	return g.guardOpen(func() (vfs.File, error) { return g.FS.OpenDir(name) })
}

func (g *guardedFS) Link(oldName, newName string) error {
	return g.guardWrite(func() error { return g.FS.Link(oldName, newName) })
}

func (g *guardedFS) Rename(oldName, newName string) error {
	return g.guardWrite(func() error { return g.FS.Rename(oldName, newName) })
}

func (g *guardedFS) Remove(name string) error {
	return g.guardWrite(func() error { return g.FS.Remove(name) })
}

func (g *guardedFS) RemoveAll(name string) error {
	return g.guardWrite(func() error { return g.FS.RemoveAll(name) })
}

func (g *guardedFS) MkdirAll(name string, permissions os.FileMode) error {
	return g.guardWrite(func() error { return g.FS.MkdirAll(name, permissions) })
}

func (g *guardedFS) Unwrap() vfs.FS { return g.FS }

type guardedFile struct {
	vfs.File
	guard *guardedFS
}

func (f *guardedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.guard.refuseRead(); err != nil {
		return 0, err
	}
	count, err := f.File.ReadAt(buffer, offset)
	// Pebble would only fail the one lookup, and the store would keep its damage until the next scrub.
	if errors.Is(err, disk.ErrUnreadable) {
		f.guard.onFailure(err)
	}
	return count, err
}

func (f *guardedFile) Write(data []byte) (int, error) {
	return len(data), f.guard.guardWrite(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *guardedFile) Sync() error     { return f.guard.guardWrite(f.File.Sync) }
func (f *guardedFile) SyncData() error { return f.guard.guardWrite(f.File.SyncData) }

func (f *guardedFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.guard.guardWrite(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f *guardedFile) Close() error {
	err := f.File.Close()
	return f.guard.guardWrite(func() error { return err })
}

// bufferedFile spares a table one system call for every 4 KiB. Pebble syncs each table before closing it.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f *bufferedFile) Sync() error                    { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error                { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (bool, error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

type manifestPrefix struct {
	path   string
	length int64
}

// manifestFile tells Scrub how much of a manifest must verify. Pebble syncs it after each record.
type manifestFile struct {
	vfs.File
	guard   *guardedFS
	written manifestPrefix
}

func (f *manifestFile) Write(data []byte) (int, error) {
	f.written.length += int64(len(data))
	return f.File.Write(data)
}

func (f *manifestFile) Sync() error {
	err := f.File.Sync()
	if err == nil {
		f.guard.syncedManifest.Store(new(f.written))
	}
	return err
}
