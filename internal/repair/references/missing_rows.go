package references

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
	"github.com/tyto-store/tyto/internal/repair/rows"
)

const (
	maxConcurrentRowLookups = 16
	// pageTimeout is how long RestoreMissingRows repeats one page.
	pageTimeout = 30 * time.Second
)

// RestoreMissingRows creates a row for each extent that a record references and the table lacks. A record that
// has reverted can reference a reclaimed extent, which has no replica that could reveal the loss.
func (r *RecordChecker) RestoreMissingRows(ctx context.Context) error {
	var startKey []byte
	for progressTime := time.Now(); ; {
		startTime := time.Now()
		resumeKey, err := r.restoreRowsOfPage(ctx, startKey)
		// As in a reference scan, a busy leader slows the scan.
		delay := time.Since(startTime)
		switch {
		case err == nil && len(resumeKey) == 0:
			return nil
		case err == nil:
			startKey, progressTime = resumeKey, time.Now()
		case time.Since(progressTime) > pageTimeout:
			return fmt.Errorf("compare the records from key %x with the extent table: %w", startKey, err)
		default:
			delay = pollInterval
		}
		if !clock.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
}

func (r *RecordChecker) restoreRowsOfPage(ctx context.Context, startKey []byte) ([]byte, error) {
	ids, resumeKey, err := r.listReferencedExtents(ctx, startKey)
	if err != nil {
		return nil, err
	}
	isMissing, err := r.findMissingRows(ctx, ids)
	if err != nil {
		return nil, err
	}
	// Compaction may have reclaimed an extent since the first read. The page's keys can now span several pages.
	for page := (keys.Span{End: resumeKey}); len(isMissing) > 0; {
		if ids, startKey, err = r.listReferencedExtents(ctx, startKey); err != nil {
			return nil, err
		}
		for _, id := range slices.DeleteFunc(ids, func(id uint64) bool { return !isMissing[id] }) {
			if err := r.config.RestoreRow(ctx, extent.ID(id), nil, 0); err != nil && !errors.Is(err, extent.ErrExists) {
				return nil, err
			}
		}
		if len(startKey) == 0 || !page.IsBeforeEnd(startKey) {
			break
		}
	}
	return resumeKey, nil
}

func (r *RecordChecker) listReferencedExtents(ctx context.Context, startKey []byte) (ids []uint64, resumeKey []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, rows.TableTimeout)
	defer cancel()
	return r.config.Table.ListReferencedExtents(ctx, startKey)
}

// findMissingRows returns the subset of ids that have no row.
func (r *RecordChecker) findMissingRows(ctx context.Context, ids []uint64) (map[uint64]bool, error) {
	lacksRow := make([]bool, len(ids))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentRowLookups)
	for index, id := range ids {
		lookups.Go(func() error {
			_, err := r.config.GetRow(ctx, extent.ID(id))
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
