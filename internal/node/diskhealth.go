package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	diskCheckInterval  = time.Second
	labelCheckInterval = 30 * time.Second
	// maxStalledChecks is how many consecutive checks may find one operation pending before the disk
	// counts as failed. Counting checks instead of time keeps a paused process from failing its disks.
	maxStalledChecks = 30
	// A disk is full when it has less free space than this, or than 2% of its size if that is less.
	// The rest is left for the journal and for compaction.
	maxReservedBytes = 1 << 30
)

func (n *Node) buildRegistration() *control.Registration {
	registration := &control.Registration{
		ClusterId: n.identity.clusterID, Name: n.identity.name, Zone: n.config.Zone,
		Address: n.transport.Address(), Incarnation: n.incarnation, ProtocolVersion: topology.ProtocolVersion,
	}
	if directory := n.storeDirectory.Load(); directory != nil {
		registration.StoreNonce = directory.nonce
	}
	for _, dataDisk := range n.dataDisks {
		if dataDisk.label.Label == "" {
			continue
		}
		report := &control.DiskReport{Label: dataDisk.label.Label, Path: dataDisk.Path()}
		if usage, err := dataDisk.Usage(); err != nil || dataDisk.Err() != nil {
			report.State = topology.DiskState_DISK_STATE_FAILED
		} else {
			report.TotalBytes, report.AvailableBytes = usage.TotalBytes, usage.AvailableBytes
			if usage.AvailableBytes < min(maxReservedBytes, usage.TotalBytes/50) {
				report.State = topology.DiskState_DISK_STATE_FULL
			}
		}
		registration.Disks = append(registration.Disks, report)
	}
	return registration
}

// watchDisk fails a disk that has stopped answering, and logs any failure.
func (n *Node) watchDisk(ctx context.Context, watched *nodeDisk) {
	stalledChecks := 0
	for clock.Sleep(ctx, diskCheckInterval) {
		if stalledChecks++; watched.StalledFor() < time.Duration(stalledChecks)*diskCheckInterval {
			stalledChecks = 0
		} else if stalledChecks >= maxStalledChecks {
			n.logger.Error("the disk has stalled", "disk", watched.Path(), "duration", watched.StalledFor())
			watched.Fail()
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
func (n *Node) keepLabelIntact(ctx context.Context, watched *nodeDisk) {
	for clock.Sleep(ctx, labelCheckInterval) && watched.Err() == nil {
		isDamaged := slices.ContainsFunc(labelFileNames, func(name string) bool {
			_, err := readChecksummedFile(watched.Disk, name)
			return errors.Is(err, errChecksumMismatch)
		})
		if isDamaged {
			n.logger.Warn("rewriting a damaged label", "disk", watched.Path(), "error", watched.writeLabel())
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
			return
		}
		select {
		case <-snapshot.Replaced():
		case <-ctx.Done():
			return
		}
	}
}
