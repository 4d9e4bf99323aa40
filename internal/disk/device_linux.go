package disk

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// findDeviceIDs returns at least one ID for the directory at path. Without /proc or /sys it identifies only the file system.
func findDeviceIDs(path string, info fs.FileInfo) []string {
	var status unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &status)
	number := formatDeviceNumber(info.Sys().(*syscall.Stat_t).Dev)
	mounts, _ := procfs.GetMounts()
	mount := &procfs.MountInfo{}
	if index := slices.IndexFunc(mounts, func(candidate *procfs.MountInfo) bool {
		return status.Mask&unix.STATX_MNT_ID != 0 && uint64(candidate.MountID) == status.Mnt_id || candidate.MajorMinorVer == number
	}); index >= 0 {
		mount = mounts[index]
	}
	names := resolveDeviceNames("/sys", number, mount)
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	for index, name := range names {
		names[index] = fmt.Sprintf("%s@%.8s", name, bootID)
	}
	return names
}

func formatDeviceNumber(device uint64) string {
	return fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
}

// resolveDeviceNames returns the sorted names of the devices below the file system whose st_dev is number.
func resolveDeviceNames(sysfsPath, number string, mount *procfs.MountInfo) []string {
	// Each dataset of ZFS and each subvolume of Btrfs has a number of its own, which is not that of a block device.
	switch mount.FSType {
	case "zfs":
		pool, _, _ := strings.Cut(mount.Source, "/")
		return []string{"zfs:" + pool}
	case "btrfs":
		number = mount.MajorMinorVer
		if status := (unix.Stat_t{}); unix.Stat(mount.Source, &status) == nil {
			number = formatDeviceNumber(status.Rdev)
		}
	}
	names := listLeafDevices(filepath.Join(sysfsPath, "dev", "block", number))
	if len(names) == 0 {
		return []string{number}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listLeafDevices follows a link in sysfs from a partition to its device, and from a device-mapper or md device to its slaves.
func listLeafDevices(link string) (names []string) {
	directory, err := filepath.EvalSymlinks(link)
	if err != nil {
		return nil
	}
	if _, err := os.Stat(filepath.Join(directory, "partition")); err == nil {
		directory = filepath.Dir(directory)
	}
	slaves, _ := os.ReadDir(filepath.Join(directory, "slaves"))
	for _, slave := range slaves {
		names = append(names, listLeafDevices(filepath.Join(directory, "slaves", slave.Name()))...)
	}
	if len(names) == 0 {
		return []string{filepath.Base(directory)}
	}
	return names
}
