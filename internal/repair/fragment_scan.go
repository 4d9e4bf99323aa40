package repair

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// maxSearchedExtents bounds the extents that await a search, and searchBatchSize those of one request to each disk.
	maxSearchedExtents = 8192
	searchBatchSize    = 64
	// searchInterval is the least time between two searches for one extent.
	searchInterval = 10 * time.Second
)

// checkFragments marks the absent and short fragments on the disks that are due as incomplete, in the table and in page.
func (l *lengthChecker) checkFragments(ctx context.Context, page []*extent.Row) {
	type query struct {
		request   extent.FindFragmentsRequest
		fragments []*extent.Fragment
		err       error
	}
	queries := make(map[topology.DiskID]*query)
	for _, row := range page {
		for _, fragment := range row.Encoding.GetFragments() {
			if !row.IsEncoded() || fragment.IsIncomplete || !l.due[fragment.Disk] {
				continue
			}
			if queries[fragment.Disk] == nil {
				queries[fragment.Disk] = &query{request: extent.FindFragmentsRequest{Disk: fragment.Disk}}
			}
			q := queries[fragment.Disk]
			q.request.Files, q.fragments = append(q.request.Files, &extent.FragmentFile{Set: row.Encoding.Set, Index: fragment.Index}), append(q.fragments, fragment)
		}
	}
	var calls errgroup.Group
	calls.SetLimit(rows.MaxParallelDisks)
	for disk, q := range queries {
		calls.Go(func() error {
			var response *extent.FindFragmentsResponse
			response, q.err = l.service.client.FindFragments(ctx, &q.request)
			for index := 0; index < len(q.fragments) && q.err == nil; index++ {
				if !response.IsPresent[index] {
					var isListed bool
					isListed, q.err = l.service.editor.MarkFragmentIncomplete(ctx, disk, q.request.Files[index])
					q.fragments[index].IsIncomplete = isListed || q.err != nil
				}
			}
			return nil
		})
	}
	_ = calls.Wait() // Each query has its own error.
	for disk, q := range queries {
		l.due[disk] = q.err == nil
	}
}

// getColdTime returns the latest Row.ClosedTime of an extent that is due for encoding.
func (s *Service) getColdTime() int64 {
	if s.config.EncodeAfter == 0 {
		return math.MinInt64
	}
	return s.config.Clock.Wall().Add(-s.config.EncodeAfter).Unix()
}

// addStoredBytes counts the space that row takes. An extent that was closed by coldTime, in Unix seconds, is due for encoding,
// unless a replica that its seal missed can still lengthen it, or its replicas are only retained.
func (s *Summary) addStoredBytes(row *extent.Row, plan *planner, coldTime int64) {
	s.LogicalBytes += row.Length
	rawBytes := row.Length * uint64(len(row.Disks))
	if row.IsEncoded() {
		s.EncodedBytes += row.Length
		rawBytes += row.Encoding.Set.GetFileLength() * uint64(len(row.Encoding.Fragments))
	}
	s.RawBytes += rawBytes
	if plan.snapshot.DeletionHold.Covers(extent.ID(row.Id).Epoch()) {
		s.HeldRawBytes += rawBytes
	}
	if slices.ContainsFunc(row.UnexaminedDisks, func(disk topology.DiskID) bool { return !plan.isReachable(disk) && plan.mayReturn(disk) }) {
		s.UnexaminedBytes += row.Length
	}
	if row.HasFinalLength() && row.ClosedTime <= coldTime && len(row.Disks) > 0 && len(row.UnexaminedDisks) == 0 && !row.IsRetained(plan.snapshot, plan.wallTime) {
		s.EncodingBacklogBytes += row.Length
	}
}

// fragmentSearch has the extents whose rows list no readable copy. If such a row has reverted or was restored, the extent may
// have fragments that it does not list. The orphan checks find those too, but a pass over a full disk takes hours.
type fragmentSearch struct {
	mutex sync.Mutex
	// isSearched is false for an extent that awaits its search.
	isSearched map[uint64]bool
}

func (f *fragmentSearch) enqueueExtent(id uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isSearched == nil {
		f.isSearched = make(map[uint64]bool)
	}
	if _, found := f.isSearched[id]; !found && len(f.isSearched) < maxSearchedExtents {
		f.isSearched[id] = false
	}
}

// takeExtents returns the extents that await their search. With forgetsSearched, the others can be queued again.
func (f *fragmentSearch) takeExtents(forgetsSearched bool) (ids []uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.isSearched, func(_ uint64, isSearched bool) bool { return isSearched && forgetsSearched })
	for id, isSearched := range f.isSearched {
		if !isSearched {
			ids, f.isSearched[id] = append(ids, id), true
		}
	}
	return ids
}

func (c *coordinator) searchFragmentsContinuously(ctx context.Context) {
	for count := 1; clock.Sleep(ctx, scanInterval); count++ {
		for ids := range slices.Chunk(c.search.takeExtents(count%int(searchInterval/scanInterval) == 0), searchBatchSize) {
			if !c.config.View.Snapshot().Supports(topology.FeatureErasureCoding) {
				break
			}
			found, _ := c.editor.SurveyFragments(ctx, ids) // A disk that is missed is asked in the next search.
			for id, encodings := range found {
				row, err := c.editor.GetRow(ctx, extent.ID(id))
				if err == nil {
					err = c.editor.AdoptFragments(ctx, row, encodings)
				}
				if err != nil {
					c.config.Logger.Debug("cannot list the fragments of an extent", "extent", extent.ID(id), "error", err)
				}
			}
		}
	}
}
