package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/topology"
)

// mayReturn reports whether disk is reachable or is expected to become so: it has not failed, and its node has
// not been removed and is not being decommissioned while down.
func (p *planner) mayReturn(id topology.DiskID) bool {
	disk, node := p.snapshot.FindDisk(id)
	if disk == nil {
		return id > p.snapshot.LastDiskId
	}
	return disk.State != topology.DiskState_DISK_STATE_FAILED && (p.isReachable(id) || !node.Draining)
}

// hasLostAllReplicas reports whether row has bytes that may be referenced, and no disk that is expected to supply them.
func (p *planner) hasLostAllReplicas(row *extent.Row) bool {
	return row.HasFinalLength() && row.Length > 0 && !row.IsUnreferenced() && (!row.IsEncoded() || !p.mayDecode(row, p.mayReturn)) &&
		!slices.ContainsFunc(row.Disks, p.mayReturn) && !slices.ContainsFunc(row.UnexaminedDisks, p.mayReturn)
}

// awaitsUnexaminedDisks reports whether row has disks that its seal did not reach, and all are expected to return.
func (p *planner) awaitsUnexaminedDisks(row *extent.Row) bool {
	return len(row.UnexaminedDisks) > 0 && len(topology.FilterDisks(row.UnexaminedDisks, p.mayReturn)) == len(row.UnexaminedDisks)
}

// awaitsUnlistedDisks reports whether row was restored, and so lists only the disks that answered then, while another
// disk is unreachable and expected to return.
func (p *planner) awaitsUnlistedDisks(row *extent.Row) bool {
	if !row.IsRestored() {
		return false
	}
	for disk := range p.disks {
		if !p.isReachable(disk) && p.mayReturn(disk) {
			return true
		}
	}
	return false
}

// mayRefuseFence reports whether a disk is full, draining or not, and so may have no inode for a fence.
func (p *planner) mayRefuseFence(id topology.DiskID) bool {
	disk, _ := p.snapshot.FindDisk(id)
	return p.disks[id] == diskFull || p.disks[id] == diskDraining && disk.GetState() == topology.DiskState_DISK_STATE_FULL
}

// awaitsFence reports whether a reachable replica may still lengthen row. For a disk that may refuse its fence,
// a reference scan decides instead.
func (p *planner) awaitsFence(row *extent.Row) bool {
	return slices.ContainsFunc(row.UnexaminedDisks, func(disk topology.DiskID) bool {
		return p.isReachable(disk) && (!p.mayRefuseFence(disk) || !row.IsTailUnreferenced())
	})
}

// needsReferenceScan reports whether only the records can show how long the extent of row must be.
func (p *planner) needsReferenceScan(row *extent.Row, writer writerStatus) bool {
	switch {
	case row.NeedsReferenceScan, row.LacksReferencedBytes(), p.hasLostAllReplicas(row), p.hasLastCopyOnDrainingNode(row):
		return true
	case row.ReferenceEnd != nil:
		return false
	case row.HasFinalLength():
		// The scan fails the uncommitted writes of a live writer, which only a decommission justifies.
		return slices.ContainsFunc(row.UnexaminedDisks, func(disk topology.DiskID) bool {
			_, node := p.snapshot.FindDisk(disk)
			blocksDecommission := node.GetDraining() || p.mayRefuseFence(disk) && hasDrainingCopy(p.snapshot, row)
			return (!p.mayReturn(disk) || p.mayRefuseFence(disk)) && (writer == writerDead || writer == writerAlive && blocksDecommission)
		})
	case writer == writerAlive, p.planSeal(row).kind != stepNone:
		return false
	default:
		// A decommission does not wait for the other down nodes, which may be next.
		return hasDrainingCopy(p.snapshot, row) ||
			writer == writerDead && !slices.ContainsFunc(topology.SubtractDisks(row.WriteDisks, row.ExaminedDisks), p.mayReturn)
	}
}

// scanReferencesContinuously sets ReferenceEnd in the rows that need it. A row that lacks referenced bytes is
// scanned again after each references.PassInterval, because its records may have been deleted.
func (c *coordinator) scanReferencesContinuously(ctx context.Context) {
	scanner := references.NewScanner(c.getReferencesConfig(), references.RowScanProgressName)
	var nextRescan time.Time
	for clock.Sleep(ctx, scanInterval) {
		c.mutex.Lock()
		awaiting := c.rowsAwaitingReferences
		c.mutex.Unlock()
		isRescanDue := time.Now().After(nextRescan)
		var replicas []extent.Replica
		for _, row := range awaiting {
			if isRescanDue || row.NeedsReferenceScan || row.ReferenceEnd == nil {
				replicas = append(replicas, extent.Replica{Extent: extent.ID(row.Id)})
				scanner.EnqueueReplica(replicas[len(replicas)-1])
			}
		}
		scanner.RetainReplicas(replicas)
		scanner.ScanQueuedReplicas(ctx)
		if err := c.recordReferenceEnds(ctx, scanner, replicas); err != nil {
			c.config.Logger.Debug("cannot record the references of an extent", "error", err)
			clock.Sleep(ctx, rows.TableTimeout)
		} else if isRescanDue {
			nextRescan = time.Now().Add(references.PassInterval)
		}
	}
}

func (c *coordinator) recordReferenceEnds(ctx context.Context, scanner *references.Scanner, replicas []extent.Replica) error {
	for _, replica := range replicas {
		rebuildHash := c.editor.GetRebuildHash() // TakeResult withholds the result if the hash changes in between.
		referenceEnd, state := scanner.TakeResult(replica)
		if state != references.ScanFinished {
			return references.ErrUnknownOwner
		}
		updateContext, cancel := context.WithTimeout(ctx, rows.TableTimeout)
		err := c.config.Table.UpdateExtent(updateContext, replica.Extent, func(row *extent.Row) (*extent.Row, error) {
			if !row.NeedsReferenceScan && row.ReferenceEnd != nil && *row.ReferenceEnd <= referenceEnd && !row.HasOutdatedScan(rebuildHash) {
				return nil, rows.ErrUnchanged
			}
			row.NeedsReferenceScan, row.ReferenceEnd, row.ReferenceRebuildHash = false, &referenceEnd, rebuildHash
			return row, nil
		})
		cancel()
		if err != nil && !errors.Is(err, rows.ErrUnchanged) && !errors.Is(err, extent.ErrNotFound) {
			return err
		}
	}
	return nil
}
