package compaction

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

func (s *Service) listReachableDisks(row *extent.Row) []topology.DiskID {
	return topology.FilterDisks(row.ListDataDisks(), s.extents.IsReachable)
}

func (s *Service) listIntactDisks(row *extent.Row) []topology.DiskID {
	return topology.FilterDisks(row.ListCompleteDisks(), s.extents.IsReachable)
}

// hasIntactCopy reports whether the complete, reachable disks of row supply every byte.
func (s *Service) hasIntactCopy(row *extent.Row) bool {
	return row.GetLayout().CountCopies(s.config.View.Snapshot(), s.listIntactDisks(row)) > 0
}

// lacksIntactReplica reports whether row has reachable replicas and all are incomplete, as when a unit is lost everywhere.
func (s *Service) lacksIntactReplica(row *extent.Row) bool {
	return (len(row.IncompleteDisks) > 0 || len(row.ListCompleteDisks()) < len(row.ListDataDisks())) && len(s.listReachableDisks(row)) > 0 && !s.hasIntactCopy(row)
}

// evacuateDamagedExtent is evacuateExtent for an extent with a unit that no replica verifies. It reads only the live
// frames, and moves those that are intact. If a frame's owner is unknown, it fails and asks repair for a reference scan,
// unless one has found no reference already.
func (s *Service) evacuateDamagedExtent(ctx context.Context, row *extent.Row) error {
	id, disks := extent.ID(row.Id), s.extents.SortByDistance(s.config.View.SelfID(), s.listReachableDisks(row))
	var damageEnd uint64
	var readError, guardError error
	err := batchFrames(1, func(visit func(*extent.Frame) error) (err error) {
		damageEnd, err = s.extents.ScanOwners(ctx, row.GetLayout(), id, disks, 0, row.Length, visit)
		return err
	}, func(frames []*extent.Frame) error {
		liveFrames, err := s.fenceAndListLiveFrames(ctx, id, frames)
		if err != nil {
			return err
		}
		var intactFrames []*extent.Frame
		for _, frame := range liveFrames {
			if intact, err := s.extents.ReadFrame(ctx, row.GetLayout(), id, disks, frame); err == nil {
				intactFrames = append(intactFrames, intact)
			} else {
				readError = cmp.Or(readError, fmt.Errorf("read key %q of bucket %d: %w", frame.Owner.Key, frame.Owner.BucketID, err))
			}
		}
		if guardError == nil {
			guardError = s.guard.CheckFrames(ctx, slices.DeleteFunc(frames, func(frame *extent.Frame) bool { return slices.Contains(liveFrames, frame) }))
		}
		return s.evacuateFrames(ctx, row, intactFrames)
	})
	if err = cmp.Or(err, readError, guardError); err != nil || damageEnd == 0 {
		return err
	}
	if row.IsUnreferenced() {
		// The scan compares locations only, so it misses the source of a lost move.
		return s.guard.CheckUnknownOwner(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	err = s.config.Metadata.UpdateExtent(ctx, id, func(row *extent.Row) (*extent.Row, error) {
		row.NeedsReferenceScan = true
		return row, nil
	})
	return cmp.Or(err, fmt.Errorf("the header or key that ends at offset %d is damaged, so the extent needs a scan of all records", damageEnd))
}
