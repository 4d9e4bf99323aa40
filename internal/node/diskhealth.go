package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	diskCheckInterval  = time.Second
	labelCheckInterval = 30 * time.Second
	// maxStalledChecks is how many consecutive checks may find one operation pending before the disk
	// counts as failed. Counting checks instead of time keeps a paused process from failing its disks.
	maxStalledChecks = 30
	// A disk is full when it has fewer free inodes than this, or than 2% of all if that is less.
	// The rest is left for the journal and for fences.
	maxReservedInodes = 1 << 16
)

func (n *Node) buildRegistration() *control.Registration {
	registration := &control.Registration{
		ClusterId: n.identity.clusterID, Name: n.identity.name, Zone: n.config.Zone,
		Address: n.transport.Address(), Incarnation: n.incarnation, ProtocolVersion: topology.ProtocolVersion,
		StoreNonce:   n.stores.GetRegisteredNonce(),
		MasterKeyIds: n.config.MasterKeys.ListIDs(), LostMasterKeyIds: n.config.MasterKeys.ListLostIDs(),
	}
	for _, dataDisk := range n.dataDisks {
		if dataDisk.label.Label == "" {
			continue
		}
		report := &control.DiskReport{Label: dataDisk.label.Label, Path: dataDisk.Path(), DeviceIds: dataDisk.GetDeviceIDs()}
		if usage, err := dataDisk.getRecentUsage(); err != nil {
			report.State = topology.DiskState_DISK_STATE_FAILED
		} else if usage.TotalBytes > 0 {
			report.TotalBytes, report.AvailableBytes = usage.TotalBytes, usage.AvailableBytes
			report.State = getDiskState(usage)
		}
		registration.Disks = append(registration.Disks, report)
	}
	return registration
}

func getDiskState(usage disk.Usage) topology.DiskState {
	if usage.IsFull() || usage.AvailableInodes < min(maxReservedInodes, usage.TotalInodes/50) {
		return topology.DiskState_DISK_STATE_FULL
	}
	return topology.DiskState_DISK_STATE_ACTIVE
}

// watchDisk fails a disk that has stopped answering, and logs any failure.
func (n *Node) watchDisk(ctx context.Context, watched *nodeDisk) {
	stalledChecks := 0
	for clock.Sleep(ctx, diskCheckInterval) {
		if stalledChecks++; watched.StalledFor() < time.Duration(stalledChecks)*diskCheckInterval {
			stalledChecks = 0
		} else if stalledChecks >= maxStalledChecks {
			_ = watched.MarkFailed(fmt.Errorf("an operation has stalled for %v", watched.StalledFor().Round(time.Second)))
		}
		if err := watched.Err(); err != nil {
			n.logger.Error("the disk has failed", "disk", watched.Path(), "error", err)
			if failpoint.IsEnabled("exit-on-disk-failure") {
				n.cancel(err)
			}
			return
		}
	}
}

// keepLabelIntact rewrites a damaged label while the node still knows it. Otherwise the next start
// would refuse a disk that the cluster counts as healthy.
//
// The labels are also checked after every read error, to tell a bad sector from a dead disk: the latter fails the
// rewrite, or cannot read either label back.
func (n *Node) keepLabelIntact(ctx context.Context, watched *nodeDisk) {
	checkedAt, checkedErrorCount := time.Now(), uint64(0)
	for clock.Sleep(ctx, diskCheckInterval) && watched.Err() == nil {
		errorCount := watched.GetReadErrorCount()
		if errorCount == checkedErrorCount && time.Since(checkedAt) < labelCheckInterval {
			continue
		}
		if checkedAt, checkedErrorCount = time.Now(), errorCount; watched.countLabelErrors(disk.ErrChecksumMismatch, disk.ErrUnreadable) == 0 {
			continue
		}
		n.logger.Warn("rewriting a damaged label", "disk", watched.Path(), "error", watched.writeLabel())
		if watched.countLabelErrors(disk.ErrUnreadable) == len(labelFileNames) && !failpoint.IsEnabled("ignore-unreadable-disk") {
			n.logger.Error("the disk cannot read any label", "disk", watched.Path())
			watched.Fail()
		}
		checkedErrorCount = watched.GetReadErrorCount()
	}
}

// countLabelErrors returns the number of label files whose read fails with one of causes.
func (d *nodeDisk) countLabelErrors(causes ...error) (count int) {
	for _, name := range labelFileNames {
		_, err := d.ReadChecksummedFile(d.Join(name))
		if slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) }) {
			count++
		}
	}
	return count
}

// watchExtentDirectory fails a data disk that was erased, so that its copies are rebuilt. One that is unmounted
// is only reported as failed, through the error of Usage, because it may hold a journal store that a shard needs.
func watchExtentDirectory(ctx context.Context, watched *nodeDisk) {
	for clock.Sleep(ctx, diskCheckInterval) && watched.Err() == nil {
		if _, err := watched.FS().Stat(watched.Join(store.DirectoryName)); errors.Is(err, fs.ErrNotExist) {
			_ = watched.MarkFailed(err)
		}
	}
}

// attachDisk gives a data disk to the extent store as soon as the map has an ID for it.
func (s *services) attachDisk(ctx context.Context, attached *nodeDisk) {
	for attached.Err() == nil {
		snapshot := s.view.Snapshot()
		for _, entry := range snapshot.FindNode(s.view.SelfID()).GetDisks() {
			if entry.Label != attached.label.Label {
				continue
			}
			if err := s.extentStore.AddDisk(entry.Id, attached.Disk); err != nil {
				s.node.logger.Error("cannot open the extents", "disk", attached.Path(), "error", err)
				attached.Fail()
			}
			watchExtentDirectory(ctx, attached)
			return
		}
		select {
		case <-snapshot.Replaced():
		case <-ctx.Done():
			return
		}
	}
}
