package repair

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// scrubReplica verifies a replica, repairs it in place, and reports whether it was intact.
func (s *Service) scrubReplica(ctx context.Context, row *extent.Row, replica extent.Replica, report *ScrubReport) bool {
	if row.Length == 0 && row.HasFinalLength() {
		return false
	}
	if row.Length == 0 || !isComplete(row, replica.Disk) {
		report.SkippedCount++
		return false
	}
	request := &extent.RestoreRequest{
		Disk: replica.Disk, ExtentId: row.Id, Length: row.Length, Sources: s.client.SortByDistance(s.config.View.SelfID(), row.Disks),
	}
	isDamaged := false
	_, err := s.client.Restore(ctx, request, func(step extent.RestoreStep) {
		report.VerifiedBytes += step.VerifiedBytes
		s.scrubbedBytes.Add(float64(step.VerifiedBytes))
		isDamaged = isDamaged || step.HasDamage
	})
	report.ReplicaCount++
	if err == nil && !isDamaged || ctx.Err() != nil {
		return true
	}
	// The replica may have been moved or compacted during the scrub, which is no damage.
	current, lookupError := s.getRow(ctx, replica.Extent)
	if errors.Is(lookupError, extent.ErrNotFound) || lookupError == nil && !slices.Contains(current.Disks, replica.Disk) {
		return true
	}
	if err == nil {
		report.RepairedCount++
		s.damagedReplicas.Inc()
		s.config.Logger.Warn("scrub repaired a replica", "extent", replica.Extent, "disk", replica.Disk)
		return false
	}
	if report.FailedCount++; isDamaged {
		s.ReportDamage(replica.Extent, replica.Disk)
	}
	return false
}

// serveScrub makes one pass that only the node's throttle limits.
func (s *Service) serveScrub(ctx context.Context, _ rpc.Peer, _ *rpc.Empty) (*ScrubReport, error) {
	select {
	case s.scrubSlot <- struct{}{}:
		defer func() { <-s.scrubSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	// The journal goes first, because the replicas can take hours.
	journalError := s.config.ScrubJournal(ctx)
	report, startTime, isVisited := &ScrubReport{}, s.config.Clock.Wall(), make(map[topology.DiskID]bool)
	checker := s.newOrphanChecker()
	unresolved := checker.checkReplicas(ctx, rate.NewLimiter(rate.Inf, 0), report, func(row *extent.Row, replica extent.Replica) {
		isVisited[replica.Disk] = true
		// The result of a cancelled call is lost, although the disk may have repaired the replica. So the scrub ends after this one.
		s.scrubReplica(context.WithoutCancel(ctx), row, replica, report)
	})
	checker.resolveUnknownOwners(ctx, unresolved, report)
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
