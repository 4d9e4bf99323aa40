package compaction

import (
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// expireUploads turns the parts of abandoned uploads into garbage.
func (s *Service) expireUploads() {
	idleSince := &metadata.ActivityTime{
		UnixMilliseconds: s.config.Clock.Wall().Add(-UploadLifetime).UnixMilli(),
		Epoch:            max(s.config.View.Snapshot().Epoch, minIdleEpochs) - minIdleEpochs,
	}
	s.sweepObjectShards("cannot expire uploads", func(ctx context.Context, shard *topology.Shard) error {
		abortedCount, err := s.config.Metadata.ExpireUploads(ctx, shard, idleSince)
		s.metrics.expiredUploads.Add(float64(abortedCount))
		return err
	})
}

func (s *Service) dropUnusedLayouts() {
	s.sweepObjectShards("cannot drop unused layouts", func(ctx context.Context, shard *topology.Shard) error {
		_, err := s.config.Metadata.DropUnusedLayouts(ctx, shard)
		return err
	})
}

func (s *Service) sweepObjectShards(failureMessage string, sweep func(context.Context, *topology.Shard) error) {
	for _, shard := range metadata.GetLedObjectShards(s.config.GetStore()) {
		ctx, cancel := context.WithTimeout(s.ctx, sweepTimeout)
		s.logFailure(failureMessage, sweep(ctx, shard), "shard", shard.Id)
		cancel()
	}
}
