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
)

func (s *Service) scrubContinuously(ctx context.Context) {
	for clock.Sleep(ctx, passInterval) {
		replicas := s.config.Store.ListReplicas(ctx)
		rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
		var dueAt time.Time
		for _, replica := range replicas {
			if !clock.Sleep(ctx, time.Until(dueAt)) {
				return
			}
			row, err := s.getRow(ctx, replica.Extent)
			// Damage is rarely alone, so the next replica follows at once.
			if startedAt := time.Now(); err == nil && slices.Contains(row.Disks, replica.Disk) && s.scrubReplica(ctx, row, replica, &ScrubReport{}) {
				dueAt = startedAt.Add(min(s.config.ScrubPeriod/time.Duration(len(replicas)), time.Duration(float64(row.Length)/minScrubRate*float64(time.Second))))
			}
		}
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
	report := &ScrubReport{}
	s.newOrphanChecker().checkReplicas(ctx, rate.NewLimiter(rate.Inf, 0), report, func(row *extent.Row, replica extent.Replica) {
		s.scrubReplica(ctx, row, replica, report)
	})
	if journalError != nil {
		report.JournalError = journalError.Error()
	}
	return report, ctx.Err()
}
