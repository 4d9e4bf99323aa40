package compaction

import (
	"context"
	"errors"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
)

// errRetained postpones a deletion. A pass after the retention evacuates the extent again.
var errRetained = errors.New("the extent is retained for disk snapshots")

func (s *Service) isRetained(row *extent.Row) bool {
	return row.IsRetained(s.config.View.Snapshot(), s.config.Clock.Wall())
}

// retainSource starts the retention of an extent again, once copies of its frames are durable and before records name them.
func (s *Service) retainSource(ctx context.Context, source *extent.Row) error {
	retention := s.config.Retention.NewRetention(s.config.View.Snapshot(), s.config.Clock.Wall())
	if retention == nil || failpoint.IsEnabled("delete-evacuated-extent-without-retention") {
		return nil
	}
	retention.IsRecent = !source.IsMerged && !source.IsEncoded() && !s.isCold(source)
	if retention.IsRecent && s.lacksIntactReplica(source) {
		return nil // Only its deletion ends the report of a loss.
	}
	err := s.config.Metadata.UpdateExtent(ctx, extent.ID(source.Id), func(row *extent.Row) (*extent.Row, error) {
		row.Retention = retention
		return row, nil
	})
	if errors.Is(err, extent.ErrNotFound) {
		return nil
	}
	return err
}
