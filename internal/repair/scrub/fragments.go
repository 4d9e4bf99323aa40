package scrub

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/topology"
)

// attemptTimeout is the age at which an unfinished attempt leaves its row. That fails the attempt if it still runs.
const attemptTimeout = 2 * time.Hour

// scrubFragments verifies the fragments that row lists on disk, rebuilds the damaged ones, and returns the bytes of the others.
func (s *Scrubber) scrubFragments(ctx context.Context, row *extent.Row, disk topology.DiskID, report *Report) (intactBytes uint64) {
	for _, fragment := range row.Encoding.GetFragments() {
		if fragment.Disk != disk {
			continue
		}
		if fragment.IsIncomplete || !row.IsEncoded() {
			report.SkippedCount++
			continue
		}
		file := &extent.FragmentFile{Set: row.Encoding.Set, Index: fragment.Index}
		hasDamage, err := s.config.Client.RestoreFragment(ctx, row.Encoding, fragment)
		if report.ReplicaCount++; err == nil {
			report.VerifiedBytes += file.Set.GetFileLength()
			s.scrubbedBytes.Add(float64(file.Set.GetFileLength()))
		}
		if err == nil && !hasDamage || ctx.Err() != nil {
			intactBytes += file.Set.GetFileLength()
			continue
		}
		// The fragment may have been moved or compacted during the scrub, which is no damage.
		switch current, lookupError := s.config.GetRow(ctx, extent.ID(row.Id)); {
		case errors.Is(lookupError, extent.ErrNotFound), lookupError == nil && current.Encoding.FindFragment(disk, file) == nil:
		case err == nil:
			report.RepairedCount++
			s.config.DamagedReplicas.Inc()
			s.config.Logger.Warn("scrub repaired a fragment", "file", file.GetName(), "disk", disk)
		default:
			if report.FailedCount++; hasDamage {
				_, _ = s.config.MarkFragmentIncomplete(ctx, disk, file) // The next pass repeats a failure.
			}
		}
	}
	return intactBytes
}

// listExtents returns the extents that have a replica, a fence or a fragment on disk, in ascending order.
func (s *Scrubber) listExtents(ctx context.Context, disk topology.DiskID) ([]extent.ID, error) {
	ids, err := s.config.Store.ListExtents(ctx, disk)
	if err != nil {
		return nil, err
	}
	err = s.config.Store.VisitFragments(ctx, disk, func(file *extent.FragmentFile) { ids = append(ids, extent.ID(file.Set.ExtentId)) })
	slices.Sort(ids)
	return slices.Compact(ids), err
}

// CheckFragments is CheckReplicas for the local fragments. It returns those that await a reference scan.
func (s *Scrubber) CheckFragments(ctx context.Context, limiter *rate.Limiter, report *Report, visitListed func(*extent.Row, topology.DiskID)) (unresolved []store.LocalFragment) {
	var withoutRow []extent.Replica
	for disk, device := range s.config.Store.ListDisks() {
		if err := s.config.Store.VisitFragments(ctx, disk, func(file *extent.FragmentFile) {
			if limiter.Wait(ctx) != nil {
				return
			}
			local := store.LocalFragment{Disk: disk, File: file}
			row, isUnresolved := s.lookUpAndCheckFragment(ctx, local, report)
			if row == nil {
				withoutRow = append(withoutRow, extent.Replica{Extent: extent.ID(file.Set.ExtentId)})
			}
			if isUnresolved {
				unresolved = append(unresolved, local)
			}
			if !file.IsPartial && row.GetEncoding().FindFragment(disk, file) != nil {
				visitListed(row, disk)
			}
		}); err != nil && device.Err() == nil {
			report.FailedCount++
		}
	}
	s.config.Prover.FragmentScanner.RetainReplicas(withoutRow)
	return unresolved
}

// checkFragmentsContinuously has a loop of its own, because a pass over the fragments of a full node takes hours.
func (s *Scrubber) checkFragmentsContinuously(ctx context.Context) {
	limiter := rate.NewLimiter(orphanLookupRate, orphanLookupBurst)
	for clock.Sleep(ctx, references.PassInterval) {
		s.CheckFragments(ctx, limiter, &Report{}, func(*extent.Row, topology.DiskID) {})
	}
}

// resolveFragments is resolveUnknownOwners for fragments.
func (s *Scrubber) resolveFragments(ctx context.Context, fragments []store.LocalFragment, report *Report) {
	if len(fragments) > 0 {
		s.config.Prover.FragmentScanner.ScanQueuedReplicas(ctx)
	}
	for _, local := range fragments {
		if _, isUnresolved := s.lookUpAndCheckFragment(ctx, local, report); isUnresolved {
			report.FailedCount++
		}
	}
}

func (s *Scrubber) lookUpAndCheckFragment(ctx context.Context, local store.LocalFragment, report *Report) (row *extent.Row, isUnresolved bool) {
	row, err := s.config.GetRow(ctx, extent.ID(local.File.Set.ExtentId))
	if errors.Is(err, extent.ErrNotFound) {
		row, err = nil, nil
	}
	if err == nil {
		err = s.checkFragment(ctx, row, local, report)
	}
	if extent.HasStatus(err, extent.Status_STATUS_REFERENCED) || errors.Is(err, extent.ErrDeletionDeferred) {
		report.SkippedCount++
		return row, false
	}
	return row, countCheckError(err, report)
}

// checkFragment deletes, lists or keeps one file. It accepts a nil row. A row can be lost or revert after the replicas
// were dropped, so the table alone never justifies the deletion of a finished fragment (I12).
func (s *Scrubber) checkFragment(ctx context.Context, row *extent.Row, local store.LocalFragment, report *Report) error {
	file, listed := local.File, row.GetEncoding().FindFragment(local.Disk, local.File)
	switch {
	case listed != nil && !row.IsEncoded():
		return s.checkAttempt(ctx, row, file)
	case listed != nil && (listed.IsIncomplete || !file.IsPartial):
		return nil
	case file.IsPartial, failpoint.IsEnabled("delete-fragment-without-proof"):
	case row == nil:
		return s.checkFragmentWithoutRow(ctx, local, report)
	case row.Length < file.Set.Length || !s.config.HasConfirmedCopies(ctx, row):
		report.SkippedCount++
		if row.IsEncoded() && row.Encoding.Set.EqualVT(file.Set) {
			return s.config.ListFragments(ctx, row, []*extent.Fragment{{Index: file.Index, Disk: local.Disk}})
		}
		return s.adoptFragments(ctx, row)
	}
	err := s.config.Client.DeleteFragmentFile(ctx, local.Disk, file)
	if err == nil {
		report.OrphanCount++
	}
	return err
}

// checkAttempt handles a file of an attempt that has not finished, unless the row has reverted.
func (s *Scrubber) checkAttempt(ctx context.Context, row *extent.Row, file *extent.FragmentFile) error {
	if s.config.Clock.Wall().Sub(time.Unix(row.Encoding.StartTime, 0)).Abs() > attemptTimeout {
		return s.config.UpdateRow(ctx, row, func(row *extent.Row) { row.LayoutKind, row.Encoding = extent.LayoutKind_LAYOUT_KIND_REPLICATED, nil })
	}
	if file.IsPartial || s.config.HasConfirmedCopies(ctx, row) {
		return nil
	}
	return s.adoptFragments(ctx, row)
}

func (s *Scrubber) adoptFragments(ctx context.Context, row *extent.Row) error {
	found, _ := s.config.SurveyFragments(ctx, []uint64{row.Id}) // A disk that is missed is listed by its own node.
	return s.config.AdoptFragments(ctx, row, found[row.Id])
}

// checkFragmentWithoutRow restores the row, or deletes every fragment of the extent, since the proof covers them all.
func (s *Scrubber) checkFragmentWithoutRow(ctx context.Context, local store.LocalFragment, report *Report) error {
	id := local.File.Set.ExtentId
	found, _ := s.config.SurveyFragments(ctx, []uint64{id})
	decodable := s.config.ChooseDecodableSet(found[id])
	err := s.config.Prover.ProveFragmentsUnreferenced(ctx, extent.ID(id), decodable)
	if errors.Is(err, references.ErrLiveFrame) {
		if report.SkippedCount++; decodable == nil {
			return s.config.RestoreRow(ctx, extent.ID(id), nil, 0)
		}
		return s.config.RestoreEncodedRow(ctx, decodable)
	}
	if err == nil {
		err = s.config.Client.DeleteFragmentFile(ctx, local.Disk, local.File)
	}
	if err == nil && decodable != nil {
		_ = s.config.Client.DeleteFragments(ctx, decodable.Set, decodable.Fragments) // A file that stays is checked by its own node.
	}
	if err == nil {
		report.OrphanCount++
	}
	return err
}
