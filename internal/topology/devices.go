package topology

import (
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// SharesDevice reports whether two disks are of one node and have a device in common, so that their copies count as one.
// Nodes count as separate even on one device (journal/decisions/shared-devices.md).
func (s *Snapshot) SharesDevice(first, second DiskID) bool {
	a, b := s.disks[first], s.disks[second]
	return a.node == b.node && !failpoint.IsEnabled("ignore-shared-device") &&
		slices.ContainsFunc(a.disk.GetDeviceIds(), func(id string) bool { return slices.Contains(b.disk.GetDeviceIds(), id) })
}

// ListSeparateDisks returns disks without each one that shares a device with an earlier one of the result.
func (s *Snapshot) ListSeparateDisks(disks []DiskID) []DiskID {
	separate := make([]DiskID, 0, len(disks))
	for _, disk := range disks {
		if !slices.ContainsFunc(separate, func(other DiskID) bool { return s.SharesDevice(disk, other) }) {
			separate = append(separate, disk)
		}
	}
	return separate
}
