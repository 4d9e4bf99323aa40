package scrub

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// ScrubReplica verifies a replica, repairs it in place, and reports whether it was intact.
func (s *Scrubber) ScrubReplica(ctx context.Context, row *extent.Row, replica extent.Replica, report *Report) bool {
	if row.Length == 0 && row.HasFinalLength() {
		return false
	}
	if row.Length == 0 || !row.IsComplete(replica.Disk) {
		report.SkippedCount++
		return false
	}
	request := &extent.RestoreRequest{
		Disk: replica.Disk, ExtentId: row.Id, Length: row.Length, Sources: s.config.Client.SortByDistance(s.config.View.SelfID(), row.Disks),
	}
	isDamaged := false
	_, err := s.config.Client.Restore(ctx, request, func(step extent.RestoreStep) {
		report.VerifiedBytes += step.VerifiedBytes
		s.scrubbedBytes.Add(float64(step.VerifiedBytes))
		isDamaged = isDamaged || step.HasDamage
	})
	report.ReplicaCount++
	if err == nil && !isDamaged || ctx.Err() != nil {
		return true
	}
	// The replica may have been moved or compacted during the scrub, which is no damage.
	current, lookupError := s.config.GetRow(ctx, replica.Extent)
	if errors.Is(lookupError, extent.ErrNotFound) || lookupError == nil && !slices.Contains(current.Disks, replica.Disk) {
		return true
	}
	if err == nil {
		report.RepairedCount++
		s.config.DamagedReplicas.Inc()
		s.config.Logger.Warn("scrub repaired a replica", "extent", replica.Extent, "disk", replica.Disk)
		return false
	}
	if report.FailedCount++; isDamaged {
		s.ReportDamage(replica.Extent, replica.Disk)
	}
	return false
}

// ScrubNode makes one pass that only the node's throttle limits.
func (s *Scrubber) ScrubNode(ctx context.Context) (*Report, error) {
	select {
	case s.scrubSlot <- struct{}{}:
		defer func() { <-s.scrubSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	// The journal goes first, because the replicas can take hours.
	journalError := s.config.ScrubJournal(ctx)
	report, startTime, isVisited := &Report{}, s.config.Clock.Wall(), make(map[topology.DiskID]bool)
	checker := s.NewOrphanChecker()
	unresolved := checker.CheckReplicas(ctx, rate.NewLimiter(rate.Inf, 0), report, func(row *extent.Row, replica extent.Replica) {
		isVisited[replica.Disk] = true
		// The result of a cancelled call is lost, although the disk may have repaired the replica. So the scrub ends after this one.
		s.ScrubReplica(context.WithoutCancel(ctx), row, replica, report)
	})
	checker.resolveUnknownOwners(ctx, unresolved, report)
	s.resolveFragments(ctx, s.CheckFragments(ctx, rate.NewLimiter(rate.Inf, 0), report, func(row *extent.Row, disk topology.DiskID) {
		isVisited[disk] = true
		s.scrubFragments(context.WithoutCancel(ctx), row, disk, report)
	}), report)
	for id := range isVisited {
		if progress, found := s.scrubProgress.Load(id); found && report.FailedCount == 0 && ctx.Err() == nil {
			progress.(*disk.ScrubProgress).MarkVerified(startTime)
		}
	}
	if journalError != nil {
		report.JournalError = journalError.Error()
	}
	return report, ctx.Err()
}
