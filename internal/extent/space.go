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
