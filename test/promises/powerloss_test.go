package promises_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

const (
	// shutdownRequest is EXT4_IOC_SHUTDOWN. With shutdownWithoutFlush, the file system stops at once
	// and writes neither dirty pages nor its journal.
	shutdownRequest      = 0x8004587d
	shutdownWithoutFlush = 2
	loopDeviceMajor      = 7
)

// loopDisks gives each disk its own ext4 file system in a sparse image. SIGKILL alone loses nothing,
// because the kernel still writes the dead process's dirty pages.
type loopDisks struct{ *scenario }

func (l *loopDisks) getImagePath(disk diskReference) string { return l.getDiskPath(disk) + ".image" }

func runCommand(name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	command.Stderr = os.Stderr
	return command.Run()
}

// forEach runs action on disks concurrently, with the paths of the mount point and the image.
func (l *loopDisks) forEach(disks []diskReference, action func(path, image string) error) {
	var group errgroup.Group
	for _, disk := range disks {
		path, image := l.getDiskPath(disk), l.getImagePath(disk)
		group.Go(func() error { return action(path, image) })
	}
	require.NoError(l.t, group.Wait())
}

// mountImage sets a long commit interval, so that only a sync makes metadata durable. Without discard,
// an image keeps the blocks of deleted files and grows to its full size. fstrim frees those that a
// crash left undiscarded.
func mountImage(path, image string) error {
	if err := runCommand("mount", "-o", "loop,commit=300,discard", image, path); err != nil {
		return err
	}
	return runCommand("fstrim", path)
}

// unmount retries, because a killed process closes its files one by one.
func unmount(path string) error {
	err := unix.Unmount(path, 0)
	for deadline := time.Now().Add(clustertest.Timeout); errors.Is(err, unix.EBUSY) && time.Now().Before(deadline); err = unix.Unmount(path, 0) {
		time.Sleep(10 * time.Millisecond)
	}
	return err
}

func moveToLoopDisks(s *scenario) *loopDisks {
	l, disks := &loopDisks{s}, s.listDisks(devcluster.AllNodes)
	s.cluster.Apply(s.cluster.Kill, devcluster.AllNodes)
	s.t.Cleanup(func() {
		require.NoError(s.t, s.cluster.Kill(context.Background(), devcluster.AllNodes))
		l.forEach(disks, func(path, image string) error {
			defer os.Remove(image)
			return unmount(path)
		})
	})
	l.forEach(disks, func(path, image string) error {
		if err := runCommand("mkfs.ext4", "-q", "-d", path, "-E", "lazy_journal_init", "-T", "largefile", image, "8G"); err != nil {
			return err
		}
		if err := mountImage(path, image); err != nil {
			return err
		}
		return os.Remove(filepath.Join(path, "lost+found"))
	})
	s.cluster.Apply(s.cluster.Restart, devcluster.AllNodes)
	s.cluster.Apply(s.cluster.WaitUntilReady, devcluster.AllNodes)
	return l
}

// dropUnsyncedWrites crashes and remounts the file systems of disks, whose nodes must be stopped.
func (l *loopDisks) dropUnsyncedWrites(disks []diskReference) {
	l.forEach(disks, func(path, image string) error {
		if err := shutDownLoopFileSystem(path); err != nil {
			return err
		}
		if err := unmount(path); err != nil {
			return err
		}
		return mountImage(path, image)
	})
}

// shutDownLoopFileSystem refuses any path that is not the mount point of a loop device, because the
// request would stop the file system that contains it.
func shutDownLoopFileSystem(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Fstat(int(directory.Fd()), &own), unix.Stat(filepath.Dir(path), &parent)); err != nil {
		return err
	}
	if own.Dev == parent.Dev || unix.Major(uint64(own.Dev)) != loopDeviceMajor { //nolint:unconvert // The type differs on macOS.
		return fmt.Errorf("%s is not the mount point of a loop device", path)
	}
	return unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, shutdownWithoutFlush)
}
