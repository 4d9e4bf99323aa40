package journal

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// SetSnapshotRate lets a small shard take as long to send as a large one.
func (s *Store) SetSnapshotRate(bytesPerSecond float64) {
	s.snapshotLimiter.SetLimit(rate.Limit(bytesPerSecond))
}

// StallSnapshots delays every snapshot that the store sends by many minutes.
func (s *Store) StallSnapshots() {
	s.SetSnapshotRate(1)
	_ = waitForBytes(s.ctx, s.snapshotLimiter, s.snapshotLimiter.Burst())
}

// FenceSurvivors is a Rebuild whose caller dies after the first phase.
func (l LostShard) FenceSurvivors(ctx context.Context, transport *rpc.Transport, view *topology.View) error {
	_, err := l.fenceSurvivors(ctx, transport, view)
	return err
}
