package extent

import (
	"cmp"
	"math"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/topology"
)

// GetMaxLength returns the length at which an extent closes on small disks, so that its live bytes fit in the reserves of a full cluster.
func GetMaxLength(snapshot *topology.Snapshot) uint64 {
	return cmp.Or(disk.GetReserve(snapshot.GetMedianTotalBytes())/2, math.MaxInt64)
}

// HasSpace reports whether entry keeps getReserve(its size) free after a file of length, or has no known space.
func HasSpace(entry *topology.Disk, length uint64, getReserve func(totalBytes uint64) uint64) bool {
	return entry.AvailableBytes == 0 || entry.AvailableBytes >= getReserve(entry.TotalBytes)+length
}

// IsInReserve reports whether entry, which may be nil, takes no restored bytes.
// Clients may still write to it, if background work has filled it.
func IsInReserve(entry *topology.Disk) bool {
	return entry != nil && (entry.State == topology.DiskState_DISK_STATE_FULL || !HasSpace(entry, 0, disk.GetReserve))
}
