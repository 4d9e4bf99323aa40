package rows

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// RestoreRow creates a sealed row of minLength whose replicas are all unexamined, so that repair
// fences them and finds the length. A disk that does not answer now is listed later by its own node.
// A reference scan finds the referenced bytes that no replica has.
func (e *Editor) RestoreRow(ctx context.Context, id extent.ID, knownDisks []topology.DiskID, minLength uint64) error {
	lengths, _ := e.FindCopies(ctx, id, e.ListWorkingDisks())
	disks, now := topology.AppendMissingDisks(knownDisks, ListDisksReaching(lengths, 1)), e.Clock.Wall().Unix()
	ctx, cancel := context.WithTimeout(ctx, TableTimeout)
	defer cancel()
	row := &extent.Row{
		FormatVersion: extent.RowFormatVersion, Id: uint64(id), State: extent.State_STATE_SEALED, Stopped: true,
		Disks: disks, UnexaminedDisks: disks, CreatedTime: now, ClosedTime: now,
		// IsLengthFromReplicas keeps compaction from deleting the row before that scan.
		IsLengthFromReplicas: !failpoint.IsEnabled("restore-row-without-damaged-frame"), NeedsReferenceScan: len(disks) == 0,
	}
	SetLength(row, minLength, 0)
	err := e.Table.CreateExtent(ctx, row)
	if err == nil {
		e.RecoveredReplicas.Add(float64(len(disks)))
		e.Logger.Warn("restored the missing row of a referenced extent", "extent", id, "disks", disks)
	}
	return err
}

// ListReplica makes replica a source for reads and repair. With hasLiveTail, repair also lengthens the extent.
// The length of row becomes at least minLength.
func (e *Editor) ListReplica(ctx context.Context, row *extent.Row, replica extent.Replica, hasLiveTail bool, minLength uint64) error {
	err := e.UpdateRow(ctx, row, func(row *extent.Row) {
		if !slices.Contains(row.Disks, replica.Disk) {
			row.Disks, row.IncompleteDisks = append(row.Disks, replica.Disk), append(row.IncompleteDisks, replica.Disk)
		}
		if minLength > row.Length {
			SetLength(row, minLength, 0)
		}
		if hasLiveTail {
			row.UnexaminedDisks = topology.AppendMissingDisks(row.UnexaminedDisks, []topology.DiskID{replica.Disk})
		}
	})
	if err == nil {
		e.RecoveredReplicas.Inc()
		e.Logger.Info("listed a replica that may be needed", "extent", replica.Extent, "disk", replica.Disk, "has_live_tail", hasLiveTail)
	}
	return err
}

// HasConfirmedCopies reports whether a file that row does not list is surplus up to row.Length. The disks are
// asked, because a row that has reverted lists copies that have since been dropped.
func (e *Editor) HasConfirmedCopies(ctx context.Context, row *extent.Row) bool {
	if !row.HasFinalLength() || row.Length == 0 {
		return row.HasFinalLength()
	}
	if row.IsEncoded() {
		return e.hasConfirmedFragments(ctx, row)
	}
	lengths, _ := e.FindCopies(ctx, extent.ID(row.Id), topology.SubtractDisks(row.Disks, row.IncompleteDisks))
	layout := row.GetLayout()
	return layout.IsFullyPlaced(e.View.Snapshot(), topology.FilterDisks(row.Disks, func(disk topology.DiskID) bool {
		return lengths[disk] >= layout.GetFileLength(disk, row.Length)
	}))
}

// ListWorkingDisks returns the disks of the map that have not failed.
func (e *Editor) ListWorkingDisks() (disks []topology.DiskID) {
	for _, node := range e.View.Snapshot().Nodes {
		for _, disk := range node.Disks {
			if disk.State != topology.DiskState_DISK_STATE_FAILED {
				disks = append(disks, disk.Id)
			}
		}
	}
	return disks
}

// FindCopies returns the length of the file of id on each of disks. A disk that does not answer has 0, and causes an error.
func (e *Editor) FindCopies(ctx context.Context, id extent.ID, disks []topology.DiskID) (map[topology.DiskID]uint64, error) {
	lengths := make(map[topology.DiskID]uint64)
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(MaxParallelDisks)
	for _, disk := range disks {
		calls.Go(func() error {
			response, err := e.Client.GetLengths(ctx, disk, []uint64{uint64(id)})
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				lengths[disk] = response[0]
			}
			return err
		})
	}
	return lengths, calls.Wait()
}

// ListDisksReaching returns the disks of lengths that have at least minLength, in ascending order.
func ListDisksReaching(lengths map[topology.DiskID]uint64, minLength uint64) []topology.DiskID {
	return topology.FilterDisks(slices.Sorted(maps.Keys(lengths)), func(disk topology.DiskID) bool { return lengths[disk] >= minLength })
}
