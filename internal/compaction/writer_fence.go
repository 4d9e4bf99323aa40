package compaction

import (
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// awaitsEpochEnd reports whether row is a sealed standby of an epoch that live writers still use. Those are
// many and take no space, so they wait until one watermark can fence them all.
func (s *Service) awaitsEpochEnd(row *extent.Row) bool {
	return row.State == extent.State_STATE_SEALED && row.Length == 0 &&
		extent.ID(row.Id).Epoch() >= s.config.View.Snapshot().OldestActiveEpoch && !failpoint.IsEnabled("delete-standby-after-timeout")
}

// fenceWriter returns nil once no shard accepts a new reference into the extent. The writer of a sealed extent
// may resume after any time, and append frames for any shard once the disks' fences are deleted (I12, I14).
func (s *Service) fenceWriter(row *extent.Row) error {
	if row.State != extent.State_STATE_SEALED {
		return nil
	}
	if failpoint.IsEnabled("delete-standby-after-timeout") {
		clock.Sleep(s.ctx, 330*time.Second)
		return s.ctx.Err()
	}
	if err := s.fenceSlot.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer s.fenceSlot.Release(1)
	ctx, cancel := context.WithTimeout(s.ctx, sweepTimeout)
	defer cancel()
	id, watermark := extent.ID(row.Id), s.config.View.Snapshot().OldestActiveEpoch
	switch {
	case id.Epoch() < s.fencedWatermark:
		return nil
	case id.Epoch() >= watermark:
		return s.config.Metadata.FenceExtent(ctx, id)
	}
	err := s.config.Metadata.FenceEpochs(ctx, nil, watermark)
	if err == nil {
		s.fencedWatermark = watermark
	}
	return err
}

// raiseWatermarks keeps the watermark recent in the shards that no evacuation concerns.
func (s *Service) raiseWatermarks() {
	s.sweepObjectShards("cannot raise the fence watermark", func(ctx context.Context, shard *topology.Shard) error {
		return s.config.Metadata.FenceEpochs(ctx, shard, s.config.View.Snapshot().OldestActiveEpoch)
	})
}
