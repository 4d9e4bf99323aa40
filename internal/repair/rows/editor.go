// Package rows has the reads and changes of the extent table that repair, scrub and the checks of references share.
package rows

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// TableTimeout bounds one operation on the extent table or the records.
	TableTimeout = 5 * time.Second
	// MaxParallelDisks bounds the concurrent calls of one survey of the disks.
	MaxParallelDisks = 32
)

var (
	// ErrUnchanged ends an update of a row that needs no change.
	ErrUnchanged = errors.New("the row needs no change")
	// ErrStale means that a row has changed since it was read.
	ErrStale = errors.New("the row has changed")
)

// Editor reads and changes rows by compare-and-set. It is safe for concurrent use.
type Editor struct {
	Table  extent.Table
	View   *topology.View
	Clock  clock.Clock
	Client *extent.Client
	Logger *slog.Logger

	DamagedReplicas, RecoveredReplicas prometheus.Counter
}

// GetRebuildHash returns the journal.HashRebuilds of the current map.
func (e *Editor) GetRebuildHash() uint64 { return journal.HashRebuilds(e.View.Snapshot().Shards) }

// GetRow applies DiscardOutdatedScan to its result.
func (e *Editor) GetRow(ctx context.Context, id extent.ID) (*extent.Row, error) {
	ctx, cancel := context.WithTimeout(ctx, TableTimeout)
	defer cancel()
	row, err := e.Table.GetExtent(ctx, id)
	if err == nil {
		DiscardOutdatedScan(row, e.GetRebuildHash())
	}
	return row, err
}

// UpdateRow applies update if the row still has the version of basis, and else returns ErrStale.
func (e *Editor) UpdateRow(ctx context.Context, basis *extent.Row, update func(*extent.Row)) error {
	ctx, cancel := context.WithTimeout(ctx, TableTimeout)
	defer cancel()
	return e.Table.UpdateExtent(ctx, extent.ID(basis.Id), func(row *extent.Row) (*extent.Row, error) {
		if row.Version != basis.Version {
			return nil, ErrStale
		}
		if update(row); len(row.IncompleteDisks) == 0 {
			row.UnconfirmedBatch = nil
		}
		return row, nil
	})
}

// MarkIncomplete makes the leader verify and repair a replica. A false report costs only that.
// isListed is false if the replica has moved or its extent was deleted.
func (e *Editor) MarkIncomplete(ctx context.Context, replica extent.Replica) (isListed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, TableTimeout)
	defer cancel()
	err = e.Table.UpdateExtent(ctx, replica.Extent, func(row *extent.Row) (*extent.Row, error) {
		if isListed = slices.Contains(row.Disks, replica.Disk); !isListed || slices.Contains(row.IncompleteDisks, replica.Disk) {
			return nil, ErrUnchanged
		}
		row.IncompleteDisks = append(row.IncompleteDisks, replica.Disk)
		return row, nil
	})
	if err == nil {
		e.DamagedReplicas.Inc()
		e.Logger.Warn("a replica is damaged", "extent", replica.Extent, "disk", replica.Disk)
	} else if errors.Is(err, ErrUnchanged) || errors.Is(err, extent.ErrNotFound) {
		return isListed, nil
	}
	return isListed, err
}

// DiscardOutdatedScan replaces a scan result that precedes a rebuild by the request for a new scan, in memory only.
// It reports whether it changed row.
func DiscardOutdatedScan(row *extent.Row, rebuildHash uint64) bool {
	isOutdated := row.HasOutdatedScan(rebuildHash)
	if isOutdated {
		row.ReferenceEnd, row.NeedsReferenceScan = nil, true
	}
	return isOutdated
}

// SetLength also marks every disk but intactDisk as incomplete: a replica of the right length can still end with a torn write.
func SetLength(row *extent.Row, length uint64, intactDisk topology.DiskID) {
	row.Length = length
	row.IncompleteDisks = topology.FilterDisks(row.Disks, func(disk topology.DiskID) bool { return length > 0 && disk != intactDisk })
}
