package compaction

import (
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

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
