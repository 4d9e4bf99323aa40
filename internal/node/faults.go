package node

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/disk"
)

const (
	defaultDiskDelay = 200 * time.Millisecond
	defaultLinkDelay = time.Millisecond
	// corruptionStride is small enough to damage every block of every object.
	corruptionStride = 4096
)

// InjectFault implements admin.Backend.
func (n *Node) InjectFault(fault admin.Fault) error {
	n.logger.Warn("injecting a fault", "action", fault.Action, "disk", fault.Disk)
	switch fault.Action {
	case admin.FaultIsolate:
		n.transport.SetIsolated(true)
		return nil
	case admin.FaultSlowZoneLinks:
		return n.delayZoneLinks(cmp.Or(time.Duration(fault.DelayMilliseconds)*time.Millisecond, defaultLinkDelay), fault.Peers)
	case admin.FaultStepClock:
		n.getInjectableClock().SetOffset(time.Duration(fault.OffsetSeconds) * time.Second)
		return nil
	case admin.FaultStopClock:
		n.getInjectableClock().SetStopped(true)
		return nil
	case admin.FaultHeal:
		n.getInjectableClock().SetOffset(0)
		n.getInjectableClock().SetStopped(false)
		n.transport.SetDelays(nil)
		n.transport.SetIsolated(false)
		for _, healed := range n.disks {
			healed.ClearFaults()
		}
		return nil
	}
	target, err := n.findDisk(fault.Disk)
	if err != nil {
		return err
	}
	switch fault.Action {
	case admin.FaultFailDisk:
		target.Fail()
	case admin.FaultSlowDisk:
		delay := time.Duration(fault.DelayMilliseconds) * time.Millisecond
		if fault.MegabytesPerSecond <= 0 {
			delay = cmp.Or(delay, defaultDiskDelay)
		}
		target.SetDelay(delay)
		target.SetRate(int64(fault.MegabytesPerSecond) * 1e6)
	case admin.FaultFillDisk:
		target.SetFull(true)
	case admin.FaultCorruptDisk:
		return corruptDirectories(target)
	default:
		return &control.RefusalError{Reason: fmt.Sprintf("unknown fault %q", fault.Action)}
	}
	return nil
}

// getInjectableClock returns an unused clock if Config.Clock was given, since its owner controls it.
func (n *Node) getInjectableClock() *clock.OffsetSystem {
	if system, isSystem := n.config.Clock.(*clock.OffsetSystem); isSystem {
		return system
	}
	return new(clock.OffsetSystem)
}

func (n *Node) delayZoneLinks(delay time.Duration, peers []string) error {
	running := n.services.Load()
	if running == nil {
		return &control.RefusalError{Reason: "the node has not joined the cluster, so it knows no zones"}
	}
	delays := make(map[string]time.Duration)
	for _, other := range running.view.Snapshot().Nodes {
		isDefaultPeer := len(peers) == 0 && other.Zone != running.view.Self().GetZone()
		if isDefaultPeer || slices.Contains(peers, other.Name) || slices.Contains(peers, other.Zone) {
			delays[other.Address] = delay
		}
	}
	n.transport.SetDelays(delays)
	return nil
}

// corruptDirectories damages the extents and journal stores of a disk. It spares the label, without
// which the disk would simply count as failed.
func corruptDirectories(target *disk.Disk) error {
	names, err := target.FS().List(target.Path())
	for _, name := range names {
		if isDataDirectory(name) && err == nil {
			_, err = target.Corrupt(target.Join(name), corruptionStride, rand.Uint64())
		}
	}
	return err
}

func (n *Node) findDisk(name string) (*disk.Disk, error) {
	if directory := n.stores.GetDirectory(); name == admin.JournalDisk && directory != nil {
		return directory.Disk.Disk, nil
	}
	if index, err := strconv.Atoi(name); err == nil && index >= 0 && index < len(n.dataDisks) {
		return n.dataDisks[index].Disk, nil
	}
	return nil, &control.RefusalError{Reason: fmt.Sprintf("disk %q: expected an index below %d or %q", name, len(n.dataDisks), admin.JournalDisk)}
}
