package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tyto-store/tyto/internal/disk"
)

// openMarkerDisk returns node.Config.MarkerDisk. A marker proves nothing if a restore of a disk or another
// user can replace it, so the directory must be on tmpfs and private.
func openMarkerDisk() (*disk.Disk, error) {
	parent, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	parent = cmp.Or(parent, "/dev/shm")
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(parent, &fileSystem); err != nil {
		return nil, fmt.Errorf("runtime directory %s: %w", parent, err)
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf("runtime directory %s is not on tmpfs", parent)
	}
	path := filepath.Join(parent, fmt.Sprint("tyto-", os.Geteuid()))
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	var status unix.Stat_t
	if err := unix.Lstat(path, &status); err != nil {
		return nil, fmt.Errorf("marker directory %s: %w", path, err)
	}
	if int(status.Uid) != os.Geteuid() || status.Mode&(unix.S_IFMT|0o022) != unix.S_IFDIR {
		return nil, fmt.Errorf("%s has owner %d and mode %o, expected a directory that only user %d can write", path, status.Uid, status.Mode, os.Geteuid())
	}
	return disk.Open(path)
}
