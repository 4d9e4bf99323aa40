package compaction

import (
	"context"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// errRetained postpones a deletion. After the retention the extent is evacuated again, because a copy may have been lost meanwhile.
var errRetained = errors.New("the extent is retained for disk snapshots")

// retainedExtent has been evacuated by this node's request at rebuildHash, and no download needs it.
type retainedExtent struct {
	shard       topology.ShardID
	row         *extent.Row
	rebuildHash uint64
}

// isRetained excepts a damaged extent, because only its deletion ends the report of a loss.
func (s *Service) isRetained(row *extent.Row) bool {
	snapshot := s.config.View.Snapshot()
	if !row.IsRetained(snapshot, s.config.Clock.Wall()) || s.lacksIntactReplica(row) {
		return false
	}
	return row.GetLayout().CountCopies(snapshot, topology.FilterDisks(row.ListCompleteDisks(), func(id topology.DiskID) bool {
		entry, _ := snapshot.FindDisk(id)
		return entry.GetState() != topology.DiskState_DISK_STATE_FAILED
	})) > 0
}

// trackRetainedExtent passes next to releaseRetainedExtents. After an error, a pass finds the extent.
func (s *Service) trackRetainedExtent(next retainedExtent) {
	ctx, cancel := context.WithTimeout(s.ctx, stepTimeout)
	defer cancel()
	row, err := s.config.Metadata.GetExtent(ctx, extent.ID(next.row.Id))
	if err == nil && row.Length == next.row.Length {
		next.row = row
		s.retained.Store(row.Id, next)
	}
}

// releaseRetainedExtents reclaims the extents whose retention has ended. Clients can fill a small disk before a pass would.
func (s *Service) releaseRetainedExtents() {
	isLed := s.collectLedShards()
	for id, value := range s.retained.Range {
		next := value.(retainedExtent)
		if isLed[next.shard] && (s.isRetained(next.row) || s.isHeld(next.row)) {
			continue
		}
		if isLed[next.shard] {
			s.logFailure("cannot reclaim an extent after its retention", s.releaseRetainedExtent(next), "extent", extent.ID(next.row.Id))
		}
		s.retained.CompareAndDelete(id, next)
	}
}

func (s *Service) releaseRetainedExtent(next retainedExtent) error {
	ctx, cancel := context.WithTimeout(s.ctx, stepTimeout)
	defer cancel()
	row, err := s.config.Metadata.GetExtent(ctx, extent.ID(next.row.Id))
	if errors.Is(err, extent.ErrNotFound) || err == nil && (row.Length != next.row.Length || s.mayGrow(row)) {
		return nil
	} else if err != nil {
		return err
	}
	return s.startReclamation(candidate{shard: next.shard, row: row})
}

// markUnreferenced records the result of an evacuation that began at rebuildHash as that of a reference scan, which it equals.
// A decommission then need not wait for the deletion, which a pin, the snapshot window or a deletion hold can delay.
func (s *Service) markUnreferenced(evacuated *extent.Row, rebuildHash uint64) error {
	if err := s.fenceWriter(evacuated); err != nil {
		return fmt.Errorf("fence the writer in every shard: %w", err)
	}
	ctx, cancel := context.WithTimeout(s.ctx, stepTimeout)
	defer cancel()
	err := s.config.Metadata.UpdateExtent(ctx, extent.ID(evacuated.Id), func(row *extent.Row) (*extent.Row, error) {
		if row.Length != evacuated.Length || s.mayGrow(row) {
			return nil, errRowChanged
		}
		row.ReferenceEnd, row.ReferenceRebuildHash = new(uint64), rebuildHash
		return row, nil
	})
	if errors.Is(err, extent.ErrNotFound) {
		return nil
	}
	return err
}

// retainSource starts the retention of an extent again, once copies of its frames are durable and before records name them.
func (s *Service) retainSource(ctx context.Context, source *extent.Row) error {
	retention := s.config.Retention.NewRetention(s.config.View.Snapshot(), s.config.Clock.Wall())
	if retention == nil || failpoint.IsEnabled("delete-evacuated-extent-without-retention") {
		return nil
	}
	retention.IsRecent = !source.IsMerged && !source.IsEncoded() && !s.isCold(source)
	err := s.config.Metadata.UpdateExtent(ctx, extent.ID(source.Id), func(row *extent.Row) (*extent.Row, error) {
		row.Retention = retention
		return row, nil
	})
	if errors.Is(err, extent.ErrNotFound) {
		return nil
	}
	return err
}
