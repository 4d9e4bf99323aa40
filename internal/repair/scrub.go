package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/rpc"
)

const (
	// minScrubRate, in bytes per second, lets a node with little data finish long before ScrubPeriod.
	minScrubRate = 2 << 20
	passInterval = 30 * time.Second
	// These bound one node's lookups in the extent table for finding orphans.
	orphanLookupRate  = 20
	orphanLookupBurst = 2000
)

// visitReplicas passes each local replica that the table lists to visit, and removes the others. The
// order is random, so that frequent restarts leave no replica out. pace runs before each lookup.
func (s *Service) visitReplicas(ctx context.Context, pace func(replicaCount int), visit func(*extent.Row, extent.Replica, *ScrubReport)) *ScrubReport {
	replicas := s.config.Store.ListReplicas(ctx)
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	report := &ScrubReport{}
	for _, replica := range replicas {
		if pace(len(replicas)); ctx.Err() != nil {
			break
		}
		row, err := s.getRow(ctx, replica.Extent)
		switch {
		case err != nil && !errors.Is(err, extent.ErrNotFound):
			report.FailedCount++
		case slices.Contains(row.GetDisks(), replica.Disk):
			visit(row, replica, report)
		case s.client.DeleteReplica(ctx, replica.Disk, replica.Extent) == nil:
			report.OrphanCount++
		}
	}
	return report
}

func (s *Service) removeOrphansContinuously(ctx context.Context) {
	limiter := rate.NewLimiter(orphanLookupRate, orphanLookupBurst)
	for clock.Sleep(ctx, passInterval) {
		s.visitReplicas(ctx, func(int) { clock.Sleep(ctx, limiter.Reserve().Delay()) }, func(*extent.Row, extent.Replica, *ScrubReport) {})
	}
}

func (s *Service) scrubContinuously(ctx context.Context) {
	for clock.Sleep(ctx, passInterval) {
		var dueAt time.Time
		var maxDelay time.Duration
		s.visitReplicas(ctx, func(replicaCount int) {
			maxDelay = s.config.ScrubPeriod / time.Duration(replicaCount)
			clock.Sleep(ctx, time.Until(dueAt))
		}, func(row *extent.Row, replica extent.Replica, report *ScrubReport) {
			// Damage is rarely alone, so the next replica follows at once.
			if startedAt := time.Now(); s.scrubReplica(ctx, row, replica, report) {
				dueAt = startedAt.Add(min(maxDelay, time.Duration(float64(row.Length)/minScrubRate*float64(time.Second))))
			}
		})
	}
}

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
	report := s.visitReplicas(ctx, func(int) {}, func(row *extent.Row, replica extent.Replica, report *ScrubReport) {
		s.scrubReplica(ctx, row, replica, report)
	})
	if journalError != nil {
		report.JournalError = journalError.Error()
	}
	return report, ctx.Err()
}
