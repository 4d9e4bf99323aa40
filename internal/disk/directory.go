package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrUnmounted means that the disk's path no longer leads to its directory, as after an unmount or a mount over it.
// Unlike fs.ErrNotExist, it says nothing about the disk's files.
var ErrUnmounted = errors.New("the path no longer leads to the disk")

// preparedDirectory is what Prepare found at the disk's path.
type preparedDirectory struct {
	info      fs.FileInfo
	deviceIDs []string
}

// Prepare creates the disk's directory if it is missing. From then on, an operation that takes a path
// returns ErrUnmounted unless the disk's path leads to that directory.
func (d *Disk) Prepare() error {
	if err := d.MakeDirectory(d.path); err != nil || d.backend != vfs.Default {
		return err
	}
	return d.runDetached(func() error {
		return d.run(lookup, func() error {
			info, err := os.Stat(d.path)
			if err == nil {
				d.directory.CompareAndSwap(nil, &preparedDirectory{info, findDeviceIDs(d.path, info)})
			}
			return err
		})
	})
}

// HasSameDirectory reports whether Prepare has found one directory at the paths of both disks.
func (d *Disk) HasSameDirectory(other *Disk) bool {
	own, others := d.directory.Load(), other.directory.Load()
	return own != nil && others != nil && os.SameFile(own.info, others.info)
}

// GetDeviceIDs returns the sorted IDs of the devices that store the disk, which must not be modified. An ID is the kernel's name
// of a device, "@" and an ID of the running kernel. The result is empty before Prepare, and for a memory disk.
func (d *Disk) GetDeviceIDs() []string {
	if prepared := d.directory.Load(); prepared != nil {
		return prepared.deviceIDs
	}
	return nil
}

func (d *Disk) checkDirectory() error {
	expected := d.directory.Load()
	if expected == nil {
		return nil
	}
	actual, err := os.Stat(d.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(expected.info, actual) {
		return fmt.Errorf("%s: %w", d.path, ErrUnmounted)
	}
	return err
}
