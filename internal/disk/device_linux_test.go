package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestDeviceNamesAreResolvedThroughPartitionsAndSlaves(t *testing.T) {
	sysfs := t.TempDir()
	createLink := func(link, device string) {
		require.NoError(t, os.MkdirAll(filepath.Join(sysfs, filepath.Dir(link)), 0o700))
		require.NoError(t, os.Symlink(filepath.Join(sysfs, "devices", device), filepath.Join(sysfs, link)))
	}
	for number, device := range map[string]string{
		"8:0": "sda", "8:1": "sda/sda1", "8:2": "sda/sda2", "8:17": "sdb/sdb1", "9:0": "md0", "259:0": "md0/md0p1", "253:0": "dm-0",
	} {
		require.NoError(t, os.MkdirAll(filepath.Join(sysfs, "devices", device), 0o700))
		if filepath.Dir(device) != "." {
			require.NoError(t, os.WriteFile(filepath.Join(sysfs, "devices", device, "partition"), nil, 0o600))
		}
		createLink("dev/block/"+number, device)
	}
	createLink("devices/md0/slaves/sda2", "sda/sda2")
	createLink("devices/md0/slaves/sdb1", "sdb/sdb1")
	createLink("devices/dm-0/slaves/md0p1", "md0/md0p1")
	createLink("devices/dm-0/slaves/sda1", "sda/sda1")

	for number, expected := range map[string][]string{
		"8:0": {"sda"}, "8:1": {"sda"}, "8:17": {"sdb"}, "9:0": {"sda", "sdb"}, "253:0": {"sda", "sdb"}, "0:27": {"0:27"},
	} {
		require.Equal(t, expected, resolveDeviceNames(sysfs, number, &procfs.MountInfo{}), number)
	}
	require.Equal(t, []string{"zfs:tank"}, resolveDeviceNames(sysfs, "0:40", &procfs.MountInfo{FSType: "zfs", Source: "tank/data"}))
	require.Equal(t, []string{"0:39"}, resolveDeviceNames(sysfs, "0:41", &procfs.MountInfo{FSType: "btrfs", MajorMinorVer: "0:39"}))
}
