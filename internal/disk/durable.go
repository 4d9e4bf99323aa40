package disk

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
)

// ReadFile returns the contents of the file at path.
func (d *Disk) ReadFile(path string) ([]byte, error) {
	source, err := d.OpenFile(path, 0)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	return io.ReadAll(source)
}

// SumFileBytes returns the size of the files at or below path, or some number from limit upwards if it is that large.
// A file that is removed during the call counts as empty.
func (d *Disk) SumFileBytes(path string, limit uint64) (uint64, error) {
	return runDetachedWithResult(d, func() (uint64, error) { return d.sumFileBytes(path, limit) })
}

func (d *Disk) sumFileBytes(path string, limit uint64) (totalBytes uint64, err error) {
	info, err := d.FS().Stat(path)
	if err != nil {
		return 0, err
	}
	if !info.IsDir() {
		return uint64(info.Size()), nil
	}
	names, err := d.FS().List(path)
	for _, name := range names {
		if totalBytes >= limit {
			break
		}
		childBytes, childError := d.sumFileBytes(filepath.Join(path, name), limit-totalBytes)
		if childError != nil && !errors.Is(childError, fs.ErrNotExist) {
			return 0, childError
		}
		totalBytes += childBytes
	}
	return totalBytes, err
}

// WriteFileAtomic durably replaces the file at path: a crash leaves the old or the new contents.
// Calls for one path must not overlap.
func (d *Disk) WriteFileAtomic(path string, data []byte) error {
	temporaryPath := path + ".tmp"
	temporary, err := d.OpenFile(temporaryPath, Create)
	if err != nil {
		return err
	}
	if _, err = temporary.Write(data); err == nil {
		err = temporary.Sync()
	}
	if err := errors.Join(err, temporary.Close()); err != nil {
		return err
	}
	if err := d.FS().Rename(temporaryPath, path); err != nil {
		return err
	}
	return d.SyncDirectory(filepath.Dir(path))
}

// CheckWritable opens the file at path for writing, and creates it if it is missing.
func (d *Disk) CheckWritable(path string) error {
	return d.runDetached(func() error {
		target, err := d.OpenFile(path, ReadWrite)
		if err != nil {
			return err
		}
		return target.Close()
	})
}

// SyncDirectory makes the creations, renames and removals in the directory at path durable.
func (d *Disk) SyncDirectory(path string) error {
	directory, err := d.FS().OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// MakeDirectory durably creates the directory at path and any missing parents.
func (d *Disk) MakeDirectory(path string) error {
	return d.runDetached(func() error { return d.makeDirectory(path) })
}

func (d *Disk) makeDirectory(path string) error {
	parent := filepath.Dir(path)
	if _, err := d.FS().Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := d.makeDirectory(parent); err != nil {
			return err
		}
	}
	if err := d.FS().MkdirAll(path, 0o755); err != nil {
		return err
	}
	// An existing directory is synced too: the process that created it may have died before it did.
	return d.SyncDirectory(parent)
}
