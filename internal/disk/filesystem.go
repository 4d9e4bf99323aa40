package disk

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileSystem passes every operation of the embedded FS that touches the disk through the gate.
type fileSystem struct {
	vfs.FS
	disk *Disk
}

func (f fileSystem) openFile(kind operationKind, name string, open func() (vfs.File, error)) (vfs.File, error) {
	var opened vfs.File
	exemption := f.disk.getExemption(name)
	err := f.disk.run(takesPath|kind|exemption, func() error {
		candidate, err := open()
		if err == nil {
			opened = candidate
		}
		return err
	})
	if err != nil {
		if opened != nil {
			_ = opened.Close() // The disk failed while the file was being opened.
		}
		return nil, err
	}
	return &file{File: opened, disk: f.disk, exemption: exemption}, nil
}

func (f fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(needsSpace, name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f fileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(lookup, name, func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(lookup, name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f fileSystem) OpenDir(name string) (vfs.File, error) {
	return f.openFile(lookup, name, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f fileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(lookup, newName, func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f fileSystem) Link(oldName, newName string) error {
	return f.disk.run(takesPath|sparesInodes|f.disk.getExemption(newName), func() error { return f.FS.Link(oldName, newName) })
}

func (f fileSystem) Remove(name string) error {
	return f.disk.run(takesPath|freesSpace|f.disk.getExemption(name), func() error { return f.FS.Remove(name) })
}

func (f fileSystem) RemoveAll(name string) error {
	return f.disk.run(takesPath|freesSpace|f.disk.getExemption(name), func() error { return f.FS.RemoveAll(name) })
}

func (f fileSystem) Rename(oldName, newName string) error {
	return f.disk.run(takesPath|freesSpace|f.disk.getExemption(newName), func() error { return f.FS.Rename(oldName, newName) })
}

func (f fileSystem) MkdirAll(name string, mode os.FileMode) error {
	return f.disk.run(takesPath|f.disk.getExemption(name), func() error { return f.FS.MkdirAll(name, mode) })
}

// Lock bypasses the gate, because a lock that is already held is reported with untyped errors.
func (f fileSystem) Lock(name string) (io.Closer, error) {
	if err := f.disk.Err(); err != nil {
		return nil, err
	}
	return f.FS.Lock(name)
}

func (f fileSystem) List(name string) ([]string, error) {
	return runDetachedWithResult(f.disk, func() ([]string, error) {
		return runWithResult(f.disk, takesPath|f.disk.getExemption(name), func() ([]string, error) { return f.FS.List(name) })
	})
}

func (f fileSystem) Stat(name string) (vfs.FileInfo, error) {
	return runWithResult(f.disk, takesPath|f.disk.getExemption(name), func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

func (f fileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage, err := f.disk.Usage()
	return vfs.DiskUsage{
		TotalBytes: usage.TotalBytes, AvailBytes: usage.AvailableBytes, UsedBytes: usage.TotalBytes - usage.AvailableBytes,
	}, err
}

func (f fileSystem) Unwrap() vfs.FS { return f.FS }
