package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// These bound one node's lookups in the extent table for finding orphans.
	orphanLookupRate  = 20
	orphanLookupBurst = 2000
	// maxCheckedFrames bounds one liveness query.
	maxCheckedFrames = 1024
)

var (
	errLiveFrame        = errors.New("a record references a frame")
	errUnknownOwner     = errors.New("no replica verifies the header or key of a frame that may be referenced")
	errLiveUnknownFrame = fmt.Errorf("%w whose header or key no replica verifies", errLiveFrame)
)

// orphanChecker handles the local bytes that the extent table does not account for: a file without a row, a file
// that its row does not list, and the tail of a file beyond its row's length. A row can be lost or revert, so the
// table alone never justifies a deletion (I12). Such bytes are deleted if five other copies are confirmed or if
// their owners' shards prove them unreferenced. Otherwise they are recorded in the table again.
type orphanChecker struct {
	*Service
	// checkedTails has the offset from which the tail of a listed replica was checked, so that it is read once.
	checkedTails map[extent.Replica]uint64
	// rebuildHash is the journal.HashRebuilds for which checkedTails holds.
	rebuildHash uint64
}

func (s *Service) newOrphanChecker() *orphanChecker {
	return &orphanChecker{Service: s, checkedTails: make(map[extent.Replica]uint64)}
}

func (s *Service) checkOrphansContinuously(ctx context.Context) {
	checker, limiter := s.newOrphanChecker(), rate.NewLimiter(orphanLookupRate, orphanLookupBurst)
	for clock.Sleep(ctx, passInterval) {
		checker.checkReplicas(ctx, limiter, &ScrubReport{}, func(*extent.Row, extent.Replica) {})
	}
}

// checkReplicas makes one pass over the local replicas, and calls visitListed for those that their rows list.
// The order is random, so that frequent restarts leave no replica out. It returns those that await a reference scan.
func (o *orphanChecker) checkReplicas(ctx context.Context, limiter *rate.Limiter, report *ScrubReport, visitListed func(*extent.Row, extent.Replica)) (unresolved []extent.Replica) {
	if hash := o.config.getRebuildHash(); hash != o.rebuildHash {
		o.rebuildHash = hash
		clear(o.checkedTails)
	}
	absent := maps.Clone(o.checkedTails)
	replicas, unlistedDiskCount := o.config.Store.ListReplicas(ctx)
	report.FailedCount += unlistedDiskCount
	o.scanner.retainReplicas(replicas)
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
func (o *orphanChecker) lookUpAndCheckReplica(ctx context.Context, replica extent.Replica, report *ScrubReport) (row *extent.Row, isUnresolved bool) {
	row, err := o.getRow(ctx, replica.Extent)
	if errors.Is(err, extent.ErrNotFound) {
		row, err = nil, nil
	}
	if err == nil {
		err = o.checkReplica(ctx, row, replica, report)
	}
	if errors.Is(err, errUnknownOwner) {
		return row, true
	}
	if errors.Is(err, references.ErrRetained) {
		report.SkippedCount++
	} else if err != nil && !errors.Is(err, errStaleRow) && !errors.Is(err, extent.ErrNotFound) && !errors.Is(err, extent.ErrExists) {
		report.FailedCount++
	}
	return row, false
}

// resolveUnknownOwners completes the reference scan of replicas now, and counts those without a result as failed.
func (o *orphanChecker) resolveUnknownOwners(ctx context.Context, replicas []extent.Replica, report *ScrubReport) {
	if len(replicas) > 0 {
		o.scanner.scanQueuedReplicas(ctx)
	}
	for _, replica := range replicas {
		if _, isUnresolved := o.lookUpAndCheckReplica(ctx, replica, report); isUnresolved {
			report.FailedCount++
		}
	}
}

// checkReplica accepts a nil row.
func (o *orphanChecker) checkReplica(ctx context.Context, row *extent.Row, replica extent.Replica, report *ScrubReport) error {
	length, unreferencedLength, err := o.config.Store.InspectReplica(ctx, replica)
	isListed := slices.Contains(row.GetDisks(), replica.Disk)
	switch {
	case err != nil, slices.Contains(row.GetUnexaminedDisks(), replica.Disk):
		return err
	case length == 0, failpoint.IsEnabled("scrub-deletes-without-proof"):
	case row == nil:
		if o.config.getRebuildHash() != 0 {
			unreferencedLength = 0 // Its proof may precede the rebuild.
		}
		if err = o.proveUnreferenced(ctx, replica, unreferencedLength, length); errors.Is(err, errLiveFrame) {
			report.SkippedCount++
			return o.restoreRow(ctx, replica.Extent, []topology.DiskID{replica.Disk}, getRequiredLength(err, length))
		}
	case !isListed && !o.hasConfirmedCopies(ctx, row):
		report.SkippedCount++
		return o.listReplica(ctx, row, replica, false, 0)
	case length > row.Length && row.State == extent.State_STATE_OPEN:
		return nil // A fence would refuse the commits that the writer has yet to make.
	case length > row.Length && isListed:
		if start, found := o.checkedTails[replica]; !found || start != row.Length {
			if err = o.checkTail(ctx, row, replica, length); err == nil {
				o.checkedTails[replica] = row.Length
			}
		}
	case length > row.Length:
		if err = o.proveUnreferenced(ctx, replica, row.Length, length); errors.Is(err, errLiveFrame) {
			return o.listReplica(ctx, row, replica, true, getRequiredLength(err, length))
		}
	}
	if err != nil || isListed {
		return err
	}
	if err = o.client.DeleteReplica(ctx, replica.Disk, replica.Extent, length); err == nil && length > 0 {
		report.OrphanCount++
	} else if extent.HasStatus(err, extent.Status_STATUS_REFERENCED) || errors.Is(err, extent.ErrDeletionDeferred) {
		// The replica was listed or has grown since its check, or the node defers deletions. Nothing is damaged.
		report.SkippedCount++
		return nil
	}
	return err
}

// checkTail has repair examine replica if a record may reference one of its frames from row.Length to end.
func (s *Service) checkTail(ctx context.Context, row *extent.Row, replica extent.Replica, end uint64) error {
	err := s.checkTailReferences(ctx, row, []topology.DiskID{replica.Disk}, row.Length, end)
	if errors.Is(err, errLiveFrame) || errors.Is(err, errUnknownOwner) {
		return s.listReplica(ctx, row, replica, true, 0)
	}
	return err
}

// checkTailReferences returns errLiveFrame if a record references a frame from start to end on disks, and
// errUnknownOwner if that takes a reference scan. A frame whose header or key lies beyond end is a torn write.
func (s *Service) checkTailReferences(ctx context.Context, row *extent.Row, disks []topology.DiskID, start, end uint64) error {
	if row.GetReferenceEnd() > start {
		return errLiveFrame
	}
	// A reference scan compares locations only, so it misses the source of a lost relocation.
	damageEnd, err := s.checkOwners(ctx, extent.ID(row.Id), disks, start, end, func([]*extent.Frame) {})
	if err == nil && row.ReferenceEnd == nil && damageEnd > 0 && damageEnd <= end && !failpoint.IsEnabled("restore-row-without-damaged-frame") {
		return errUnknownOwner
	}
	return err
}

// proveUnreferenced returns nil if no record references a frame of replica from start to end, or ever will, and s.guard allows their deletion.
// A frame without a verified owner passes if every copy ends before its header or key does. Otherwise the result is
// errUnknownOwner until a scan of all records has finished.
func (s *Service) proveUnreferenced(ctx context.Context, replica extent.Replica, start, end uint64) error {
	switch referenceEnd, state := s.scanner.takeResult(replica); {
	case state == scanQueued:
		return errUnknownOwner
	case state == scanFinished && referenceEnd > start:
		return errLiveUnknownFrame
	case state == scanFinished:
		return s.guard.CheckUnknownOwner(ctx)
	}
	// guardError comes last, because a live frame must be reported in any case.
	var guardError error
	checkDeletion := func(frames []*extent.Frame) {
		if guardError == nil {
			guardError = s.guard.CheckFrames(ctx, frames)
		}
	}
	damageEnd, err := s.checkOwners(ctx, replica.Extent, []topology.DiskID{replica.Disk}, start, end, checkDeletion)
	if err != nil || damageEnd == 0 || failpoint.IsEnabled("delete-frame-with-unknown-owner") {
		return cmp.Or(err, guardError)
	}
	// Another copy may have the damaged header or key. Readers need neither, so the frame can still serve an object.
	lengths, surveyError := s.findCopies(ctx, replica.Extent, s.listWorkingDisks())
	for _, length := range lengths {
		end = max(end, length)
	}
	damageEnd, err = s.checkOwners(ctx, replica.Extent, s.client.SortByDistance(s.config.View.SelfID(), listDisksReaching(lengths, 1)), start, end, checkDeletion)
	switch {
	case err != nil || damageEnd == 0:
		return cmp.Or(err, guardError)
	case len(listDisksReaching(lengths, damageEnd)) > 0:
		s.config.Logger.Warn("a damaged replica that no row lists needs a scan of all records", "extent", replica.Extent, "disk", replica.Disk, "offset", damageEnd)
		s.scanner.enqueueReplica(replica)
		return errUnknownOwner
	default:
		return cmp.Or(surveyError, guardError)
	}
}

// checkOwners fences the shards of the frames from start to end, and returns errLiveFrame if a record references
// one, or a lost copy of one. It passes the batches without such a frame to visitUnreferenced.
// damageEnd is that of extent.Client.ScanOwners.
func (s *Service) checkOwners(ctx context.Context, id extent.ID, disks []topology.DiskID, start, end uint64, visitUnreferenced func([]*extent.Frame)) (damageEnd uint64, err error) {
	var frames []*extent.Frame
	checkFrames := func() error {
		fenceContext, cancel := context.WithTimeout(ctx, tableTimeout)
		defer cancel()
		isLive, err := s.config.Table.FenceAndFindLiveFrames(fenceContext, id, frames)
		if err == nil {
			err = s.client.MarkLostRelocations(ctx, s.getRow, frames, isLive)
		}
		if slices.Contains(isLive, true) {
			return errLiveFrame
		}
		if err == nil {
			visitUnreferenced(frames)
		}
		frames = nil
		return err
	}
	damageEnd, err = s.client.ScanOwners(ctx, id, disks, start, end, func(frame *extent.Frame) error {
		if frames = append(frames, frame); len(frames) < maxCheckedFrames {
			return nil
		}
		return checkFrames()
	})
	if err != nil {
		return 0, err
	}
	return damageEnd, checkFrames()
}

// getRequiredLength returns the length to record for a replica whose proof ended with proofError. Repair finds
// the length itself, unless it would take a referenced frame without a verified owner for a torn write.
func getRequiredLength(proofError error, replicaLength uint64) uint64 {
	if !errors.Is(proofError, errLiveUnknownFrame) || failpoint.IsEnabled("restore-row-without-damaged-frame") {
		return 0
	}
	return extent.AlignDown(replicaLength)
}

// restoreRow creates a sealed row of minLength whose replicas are all unexamined, so that examineLateReplicas
// fences them and finds the length. A disk that does not answer now is listed later by its own node.
// A reference scan finds the referenced bytes that no replica has.
func (s *Service) restoreRow(ctx context.Context, id extent.ID, knownDisks []topology.DiskID, minLength uint64) error {
	lengths, _ := s.findCopies(ctx, id, s.listWorkingDisks())
	disks, now := appendMissingDisks(knownDisks, listDisksReaching(lengths, 1)), s.config.Clock.Wall().Unix()
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	row := &extent.Row{
		FormatVersion: extent.RowFormatVersion, Id: uint64(id), State: extent.State_STATE_SEALED, Stopped: true,
		Disks: disks, UnexaminedDisks: disks, CreatedTime: now, ClosedTime: now,
		// IsLengthFromReplicas keeps compaction from deleting the row before that scan.
		IsLengthFromReplicas: !failpoint.IsEnabled("restore-row-without-damaged-frame"), NeedsReferenceScan: len(disks) == 0,
	}
	verifiedPrefix{length: minLength}.record(row)
	err := s.config.Table.CreateExtent(ctx, row)
	if err == nil {
		s.recoveredReplicas.Add(float64(len(disks)))
		s.config.Logger.Warn("restored the missing row of a referenced extent", "extent", id, "disks", disks)
	}
	return err
}

// listReplica makes replica a source for reads and repair. With hasLiveTail, repair also lengthens the extent.
// The length of row becomes at least minLength.
func (s *Service) listReplica(ctx context.Context, row *extent.Row, replica extent.Replica, hasLiveTail bool, minLength uint64) error {
	err := s.updateRow(ctx, row, func(row *extent.Row) {
		if !slices.Contains(row.Disks, replica.Disk) {
			row.Disks, row.IncompleteDisks = append(row.Disks, replica.Disk), append(row.IncompleteDisks, replica.Disk)
		}
		if minLength > row.Length {
			verifiedPrefix{length: minLength}.record(row)
		}
		if hasLiveTail {
			row.UnexaminedDisks = appendMissingDisks(row.UnexaminedDisks, []topology.DiskID{replica.Disk})
		}
	})
	if err == nil {
		s.recoveredReplicas.Inc()
		s.config.Logger.Info("listed a replica that may be needed", "extent", replica.Extent, "disk", replica.Disk, "has_live_tail", hasLiveTail)
	}
	return err
}

// hasConfirmedCopies reports whether a replica that row does not list is surplus up to row.Length. The disks are
// asked, because a row that has reverted lists copies that have since been dropped.
func (s *Service) hasConfirmedCopies(ctx context.Context, row *extent.Row) bool {
	if !row.HasFinalLength() || row.Length == 0 {
		return row.HasFinalLength()
	}
	lengths, _ := s.findCopies(ctx, extent.ID(row.Id), subtractDisks(row.Disks, row.IncompleteDisks))
	return row.GetLayout().CountPlacedCopies(s.config.View.Snapshot(), listDisksReaching(lengths, row.Length)) >= row.GetLayout().CopyCount
}

func (s *Service) listWorkingDisks() (disks []topology.DiskID) {
	for _, node := range s.config.View.Snapshot().Nodes {
		for _, disk := range node.Disks {
			if disk.State != topology.DiskState_DISK_STATE_FAILED {
				disks = append(disks, disk.Id)
			}
		}
	}
	return disks
}

// findCopies returns the length of the file of id on each of disks. A disk that does not answer has 0, and causes an error.
func (s *Service) findCopies(ctx context.Context, id extent.ID, disks []topology.DiskID) (map[topology.DiskID]uint64, error) {
	lengths := make(map[topology.DiskID]uint64)
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(lengthCheckFanOut)
	for _, disk := range disks {
		calls.Go(func() error {
			response, err := s.client.GetLengths(ctx, disk, []uint64{uint64(id)})
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				lengths[disk] = response[0]
			}
			return err
		})
	}
	return lengths, calls.Wait()
}

func listDisksReaching(lengths map[topology.DiskID]uint64, minLength uint64) []topology.DiskID {
	return filterDisks(slices.Sorted(maps.Keys(lengths)), func(disk topology.DiskID) bool { return lengths[disk] >= minLength })
}
