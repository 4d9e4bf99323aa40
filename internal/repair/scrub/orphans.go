package scrub

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// These bound one node's lookups in the extent table for finding orphans.
	orphanLookupRate  = 20
	orphanLookupBurst = 2000
)

// OrphanChecker handles the local bytes that the extent table does not account for: a file without a row, a file
// that its row does not list, and the tail of a file beyond its row's length. A row can be lost or revert, so the
// table alone never justifies a deletion (I12). Such bytes are deleted if five other copies are confirmed or if
// their owners' shards prove them unreferenced. Otherwise they are recorded in the table again.
type OrphanChecker struct {
	*Scrubber
	// checkedTails has the offset from which the tail of a listed replica was checked, so that it is read once.
	checkedTails map[extent.Replica]uint64
	// rebuildHash is the journal.HashRebuilds for which checkedTails holds.
	rebuildHash uint64
}

// NewOrphanChecker returns a checker for one goroutine, which has checked no tail yet.
func (s *Scrubber) NewOrphanChecker() *OrphanChecker {
	return &OrphanChecker{Scrubber: s, checkedTails: make(map[extent.Replica]uint64)}
}

func (s *Scrubber) checkOrphansContinuously(ctx context.Context) {
	checker, limiter := s.NewOrphanChecker(), rate.NewLimiter(orphanLookupRate, orphanLookupBurst)
	for clock.Sleep(ctx, references.PassInterval) {
		checker.CheckReplicas(ctx, limiter, &Report{}, func(*extent.Row, extent.Replica) {})
	}
}

// CheckReplicas makes one pass over the local replicas, and calls visitListed for those that their rows list.
// The order is random, so that frequent restarts leave no replica out. It returns those that await a reference scan.
func (o *OrphanChecker) CheckReplicas(ctx context.Context, limiter *rate.Limiter, report *Report, visitListed func(*extent.Row, extent.Replica)) (unresolved []extent.Replica) {
	if hash := o.config.GetRebuildHash(); hash != o.rebuildHash {
		o.rebuildHash = hash
		clear(o.checkedTails)
	}
	absent := maps.Clone(o.checkedTails)
	replicas, unlistedDiskCount := o.config.Store.ListReplicas(ctx)
	report.FailedCount += unlistedDiskCount
	o.config.Prover.Scanner.RetainReplicas(replicas)
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	for _, replica := range replicas {
		if delete(absent, replica); limiter.Wait(ctx) != nil {
			return unresolved
		}
		row, isUnresolved := o.lookUpAndCheckReplica(ctx, replica, report)
		if isUnresolved {
			unresolved = append(unresolved, replica)
		}
		if slices.Contains(row.GetDisks(), replica.Disk) {
			visitListed(row, replica)
		}
	}
	for replica := range absent {
		delete(o.checkedTails, replica)
	}
	return unresolved
}

// lookUpAndCheckReplica returns the row of replica or nil, and whether replica awaits a reference scan.
func (o *OrphanChecker) lookUpAndCheckReplica(ctx context.Context, replica extent.Replica, report *Report) (row *extent.Row, isUnresolved bool) {
	row, err := o.config.GetRow(ctx, replica.Extent)
	if errors.Is(err, extent.ErrNotFound) {
		row, err = nil, nil
	}
	if err == nil {
		err = o.CheckReplica(ctx, row, replica, report)
	}
	return row, countCheckError(err, report)
}

// countCheckError adds the result of the check of one file to report, unless the file awaits a reference scan.
func countCheckError(err error, report *Report) (isUnresolved bool) {
	if errors.Is(err, references.ErrUnknownOwner) {
		return true
	}
	if errors.Is(err, references.ErrRetained) {
		report.SkippedCount++
	} else if err != nil && !errors.Is(err, rows.ErrStale) && !errors.Is(err, extent.ErrNotFound) && !errors.Is(err, extent.ErrExists) {
		report.FailedCount++
	}
	return false
}

// resolveUnknownOwners completes the reference scan of replicas now, and counts those without a result as failed.
func (o *OrphanChecker) resolveUnknownOwners(ctx context.Context, replicas []extent.Replica, report *Report) {
	if len(replicas) > 0 {
		o.config.Prover.Scanner.ScanQueuedReplicas(ctx)
	}
	for _, replica := range replicas {
		if _, isUnresolved := o.lookUpAndCheckReplica(ctx, replica, report); isUnresolved {
			report.FailedCount++
		}
	}
}

// CheckReplica deletes, lists or keeps one replica. It accepts a nil row.
func (o *OrphanChecker) CheckReplica(ctx context.Context, row *extent.Row, replica extent.Replica, report *Report) error {
	length, unreferencedLength, err := o.config.Store.InspectReplica(ctx, replica)
	isListed := slices.Contains(row.GetDisks(), replica.Disk)
	switch {
	case err != nil, slices.Contains(row.GetUnexaminedDisks(), replica.Disk):
		return err
	case length == 0, failpoint.IsEnabled("scrub-deletes-without-proof"):
	case row == nil:
		if o.config.GetRebuildHash() != 0 {
			unreferencedLength = 0 // Its proof may precede the rebuild.
		}
		if err = o.config.Prover.ProveUnreferenced(ctx, replica, unreferencedLength, length); errors.Is(err, references.ErrLiveFrame) {
			report.SkippedCount++
			return o.config.RestoreRow(ctx, replica.Extent, []topology.DiskID{replica.Disk}, getRequiredLength(err, length))
		}
	case !isListed && !o.config.HasConfirmedCopies(ctx, row):
		report.SkippedCount++
		return o.config.ListReplica(ctx, row, replica, false, 0)
	case length > row.Length && row.State == extent.State_STATE_OPEN:
		return nil // A fence would refuse the commits that the writer has yet to make.
	case length > row.Length && isListed:
		if start, found := o.checkedTails[replica]; !found || start != row.Length {
			if err = o.checkTail(ctx, row, replica, length); err == nil {
				o.checkedTails[replica] = row.Length
			}
		}
	case length > row.Length:
		if err = o.config.Prover.ProveUnreferenced(ctx, replica, row.Length, length); errors.Is(err, references.ErrLiveFrame) {
			return o.config.ListReplica(ctx, row, replica, true, getRequiredLength(err, length))
		}
	}
	if err != nil || isListed {
		return err
	}
	if err = o.config.Client.DeleteReplica(ctx, replica.Disk, replica.Extent, length); err == nil && length > 0 {
		report.OrphanCount++
	} else if extent.HasStatus(err, extent.Status_STATUS_REFERENCED) || errors.Is(err, extent.ErrDeletionDeferred) {
		// The replica was listed or has grown since its check, or the node defers deletions. Nothing is damaged.
		report.SkippedCount++
		return nil
	}
	return err
}

// checkTail has repair examine replica if a record may reference one of its frames from row.Length to end.
func (s *Scrubber) checkTail(ctx context.Context, row *extent.Row, replica extent.Replica, end uint64) error {
	err := s.config.Prover.CheckTailReferences(ctx, row, []topology.DiskID{replica.Disk}, row.Length, end)
	if errors.Is(err, references.ErrLiveFrame) || errors.Is(err, references.ErrUnknownOwner) {
		return s.config.ListReplica(ctx, row, replica, true, 0)
	}
	return err
}

// getRequiredLength returns the length to record for a replica whose proof ended with proofError. Repair finds
// the length itself, unless it would take a referenced frame without a verified owner for a torn write.
func getRequiredLength(proofError error, replicaLength uint64) uint64 {
	if !errors.Is(proofError, references.ErrLiveUnknownFrame) || failpoint.IsEnabled("restore-row-without-damaged-frame") {
		return 0
	}
	return extent.AlignDown(replicaLength)
}
