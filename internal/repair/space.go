package repair

import (
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// isDestination reports whether entry can take a whole new file of length. A move adds no redundancy, so it leaves room for clients.
func (p *planner) isDestination(entry *topology.Disk, length uint64, isMove bool) bool {
	getReserve := disk.GetReserve
	if isMove {
		getReserve = disk.GetMoveReserve
	}
	return p.disks[entry.Id] == diskActive && extent.HasSpace(entry, length, getReserve)
}
