package compaction

import (
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// callResultLifetime exceeds ten attempts of an AWS SDK, each with a timeout of 60 s and a backoff of 20 s.
	callResultLifetime = 20 * time.Minute
	// callResultEpochs must have passed too: over 10 minutes at the default interval, whatever the wall clocks say.
	callResultEpochs = 2
)

// expireCallResults deletes the results of the conditional calls that no client still retries.
func (s *Service) expireCallResults() {
	snapshot := s.config.View.Snapshot()
	if !snapshot.Supports(topology.FeatureCallResults) || snapshot.Epoch < callResultEpochs {
		return
	}
	cutoff := &metadata.ActivityTime{
		UnixMilliseconds: s.config.Clock.Wall().Add(-callResultLifetime).UnixMilli(),
		Epoch:            snapshot.Epoch - callResultEpochs,
	}
	s.sweepObjectShards("cannot expire the results of calls", func(ctx context.Context, shard *topology.Shard) error {
		return s.config.Metadata.ExpireCallResults(ctx, shard, cutoff)
	})
}
