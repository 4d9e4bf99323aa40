package rows

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// MarkFragmentIncomplete is MarkIncomplete for a fragment of an encoded extent.
func (e *Editor) MarkFragmentIncomplete(ctx context.Context, disk topology.DiskID, file *extent.FragmentFile) (isListed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, TableTimeout)
	defer cancel()
	err = e.Table.UpdateExtent(ctx, extent.ID(file.Set.ExtentId), func(row *extent.Row) (*extent.Row, error) {
		fragment := row.Encoding.FindFragment(disk, file)
		if isListed = fragment != nil; !isListed || fragment.IsIncomplete {
			return nil, ErrUnchanged
		}
		fragment.IsIncomplete = true
		return row, nil
	})
	if err == nil {
		e.DamagedReplicas.Inc()
		e.Logger.Warn("a fragment is damaged", "file", file.GetName(), "disk", disk)
	} else if errors.Is(err, ErrUnchanged) || errors.Is(err, extent.ErrNotFound) {
		return isListed, nil
	}
	return isListed, err
}

// hasConfirmedFragments is HasConfirmedCopies for a row that IsEncoded.
func (e *Editor) hasConfirmedFragments(ctx context.Context, row *extent.Row) bool {
	present, _ := e.Client.ConfirmFragments(ctx, row.Encoding.Set, row.Encoding.ListCompleteFragments())
	return row.Encoding.Set.IsFullyPlaced(e.View.Snapshot(), present) || failpoint.IsEnabled("trust-listed-fragments")
}

// SurveyFragments asks every working disk for the fragments of ids. It returns the sets of each extent, with their
// fragments listed as incomplete. The error means that some disk did not answer.
func (e *Editor) SurveyFragments(ctx context.Context, ids []uint64) (map[uint64][]*extent.Encoding, error) {
	found := make(map[uint64][]*extent.Encoding)
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(MaxParallelDisks)
	for _, disk := range e.ListWorkingDisks() {
		calls.Go(func() error {
			response, err := e.Client.FindFragments(ctx, &extent.FindFragmentsRequest{Disk: disk, ExtentIds: ids})
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, file := range response.Files {
				id := file.Set.ExtentId
				index := slices.IndexFunc(found[id], func(encoding *extent.Encoding) bool { return encoding.Set.EqualVT(file.Set) })
				if index < 0 {
					index, found[id] = len(found[id]), append(found[id], &extent.Encoding{Set: file.Set})
				}
				found[id][index].Fragments = append(found[id][index].Fragments, &extent.Fragment{Index: file.Index, Disk: disk, IsIncomplete: true})
			}
			return nil
		})
	}
	return found, calls.Wait()
}

// ChooseDecodableSet returns the one of found that survives the most losses, or nil if none can be decoded.
func (e *Editor) ChooseDecodableSet(found []*extent.Encoding) (best *extent.Encoding) {
	bestCount := 0
	for _, encoding := range found {
		if count := encoding.Set.CountCopies(e.View.Snapshot(), encoding.Fragments); count > bestCount {
			best, bestCount = encoding, count
		}
	}
	return best
}

// RestoreEncodedRow creates the row of an extent from its fragments.
func (e *Editor) RestoreEncodedRow(ctx context.Context, found *extent.Encoding) error {
	ctx, cancel := context.WithTimeout(ctx, TableTimeout)
	defer cancel()
	row := &extent.Row{FormatVersion: extent.RowFormatVersion, Id: found.Set.ExtentId, CreatedTime: e.Clock.Wall().Unix()}
	e.setEncoding(row, found)
	err := e.Table.CreateExtent(ctx, row)
	if err == nil {
		e.RecoveredReplicas.Add(float64(len(found.Fragments)))
		e.Logger.Warn("restored the missing row of an encoded extent", "extent", extent.ID(row.Id), "fragment_count", len(found.Fragments))
	}
	return err
}

// setEncoding keeps the replicas of row listed. Only a closed extent is encoded, so the length of found is the writer's.
// A row that has reverted to before the close is left to a reference scan and to compaction, as after a seal.
func (e *Editor) setEncoding(row *extent.Row, found *extent.Encoding) {
	if row.State != extent.State_STATE_CLOSED {
		row.State, row.Stopped, row.IsLengthFromReplicas, row.ClosedTime = extent.State_STATE_SEALED, true, true, e.Clock.Wall().Unix()
	}
	if row.Length != found.Set.Length {
		SetLength(row, found.Set.Length, 0)
	}
	row.LayoutKind, row.Encoding, row.ExaminedDisks, row.UnconfirmedBatch = extent.LayoutKind_LAYOUT_KIND_ENCODED, found, nil, nil
}

// ListFragments adds those of fragments that an encoded row lacks, as incomplete.
func (e *Editor) ListFragments(ctx context.Context, row *extent.Row, fragments []*extent.Fragment) error {
	unlisted := slices.DeleteFunc(slices.Clone(fragments), func(fragment *extent.Fragment) bool {
		return slices.ContainsFunc(row.Encoding.Fragments, fragment.IsSameFile)
	})
	if len(unlisted) == 0 {
		return nil
	}
	err := e.UpdateRow(ctx, row, func(row *extent.Row) {
		for _, fragment := range unlisted {
			row.Encoding.Fragments = append(row.Encoding.Fragments, &extent.Fragment{Index: fragment.Index, Disk: fragment.Disk, IsIncomplete: true})
		}
	})
	if err == nil {
		e.RecoveredReplicas.Add(float64(len(unlisted)))
		e.Logger.Info("listed fragments that may be needed", "extent", extent.ID(row.Id), "fragment_count", len(unlisted))
	}
	return err
}

// AdoptFragments records a result of SurveyFragments in a row that may have reverted (I19). It completes the row's own
// set. It switches to another only if the row's files cannot supply the extent. It deletes nothing.
func (e *Editor) AdoptFragments(ctx context.Context, row *extent.Row, found []*extent.Encoding) error {
	best := e.ChooseDecodableSet(found)
	if index := slices.IndexFunc(found, func(encoding *extent.Encoding) bool { return encoding.Set.EqualVT(row.Encoding.GetSet()) }); index >= 0 && row.IsEncoded() {
		if best == nil || e.ChooseDecodableSet(found[index:][:1]) != nil {
			return e.ListFragments(ctx, row, found[index].Fragments)
		}
	}
	if best == nil || row.GetReferenceEnd() > best.Set.Length || failpoint.IsEnabled("never-adopt-fragments") {
		return nil
	}
	if !row.IsEncoded() && row.Length >= best.Set.Length {
		if lengths, _ := e.FindCopies(ctx, extent.ID(row.Id), row.ListCompleteDisks()); len(ListDisksReaching(lengths, row.Length)) > 0 {
			return nil
		}
	}
	err := e.UpdateRow(ctx, row, func(row *extent.Row) { e.setEncoding(row, best) })
	if err == nil {
		e.RecoveredReplicas.Add(float64(len(best.Fragments)))
		e.Logger.Warn("restored the fragments in the row of an extent", "extent", extent.ID(row.Id), "fragment_count", len(best.Fragments))
	}
	return err
}
