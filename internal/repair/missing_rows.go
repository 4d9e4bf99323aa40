package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

const maxConcurrentRowLookups = 16

// shouldScanRecords reports whether a scrub of nodes covers the whole cluster.
func (s *Service) shouldScanRecords(nodes []*topology.Node) bool {
	return !slices.ContainsFunc(s.config.View.Snapshot().Nodes, func(node *topology.Node) bool {
		return len(node.Disks) > 0 && !slices.ContainsFunc(nodes, func(selected *topology.Node) bool { return selected.Id == node.Id })
	})
}

// restoreMissingRows creates a row for each extent that a record references and the table lacks. A record that
// has reverted can reference a reclaimed extent, which has no replica that could reveal the loss.
func (s *Service) restoreMissingRows(ctx context.Context) error {
	var startKey []byte
	for progressTime := time.Now(); ; {
		startTime := time.Now()
		resumeKey, err := s.restoreRowsOfPage(ctx, startKey)
		// As in a reference scan, a busy leader slows the scan.
		delay := time.Since(startTime)
		switch {
		case err == nil && len(resumeKey) == 0:
			return nil
		case err == nil:
			startKey, progressTime = resumeKey, time.Now()
		case time.Since(progressTime) > tableCheckTimeout:
			return fmt.Errorf("compare the records from key %x with the extent table: %w", startKey, err)
		default:
			delay = scanInterval
		}
		if !clock.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
}

func (s *Service) restoreRowsOfPage(ctx context.Context, startKey []byte) ([]byte, error) {
	ids, resumeKey, err := s.listReferencedExtents(ctx, startKey)
	if err != nil {
		return nil, err
	}
	isMissing, err := s.findMissingRows(ctx, ids)
	if err != nil {
		return nil, err
	}
	// Compaction may have reclaimed an extent since the first read. The page's keys can now span several pages.
	for page := (keys.Span{End: resumeKey}); len(isMissing) > 0; {
		if ids, startKey, err = s.listReferencedExtents(ctx, startKey); err != nil {
			return nil, err
		}
		for _, id := range slices.DeleteFunc(ids, func(id uint64) bool { return !isMissing[id] }) {
			if err := s.restoreRow(ctx, extent.ID(id), nil, 0); err != nil && !errors.Is(err, extent.ErrExists) {
				return nil, err
			}
		}
		if len(startKey) == 0 || !page.IsBeforeEnd(startKey) {
			break
		}
	}
	return resumeKey, nil
}

func (s *Service) listReferencedExtents(ctx context.Context, startKey []byte) (ids []uint64, resumeKey []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	return s.config.Table.ListReferencedExtents(ctx, startKey)
}

// findMissingRows returns the subset of ids that have no row.
func (s *Service) findMissingRows(ctx context.Context, ids []uint64) (map[uint64]bool, error) {
	lacksRow := make([]bool, len(ids))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentRowLookups)
	for index, id := range ids {
		lookups.Go(func() error {
			_, err := s.getRow(ctx, extent.ID(id))
			if lacksRow[index] = errors.Is(err, extent.ErrNotFound); lacksRow[index] {
				return nil
			}
			return err
		})
	}
	err := lookups.Wait()
	isMissing := make(map[uint64]bool)
	for index, id := range ids {
		if lacksRow[index] {
			isMissing[id] = true
		}
	}
	return isMissing, err
}
