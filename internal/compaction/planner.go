package compaction

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// An extent is evacuated when this share of its bytes is dead. At share d, each reclaimed byte
	// costs (1-d)/d copied bytes. The lower threshold applies while any disk isNearlyFull.
	minDeadShare         = 0.6
	minDeadShareWhenFull = 0.2

	minRequestedEvacuations = 8
	evacuationTimeout       = 15 * time.Minute
)

var (
	errRowChanged   = errors.New("the extent's length, state or disks changed during its evacuation")
	errShardRebuilt = errors.New("a shard was rebuilt during the evacuation, and may have lost its fence or its moves")
	errOutdatedScan = errors.New("a shard was rebuilt since the reference scan of the extent, and may have restored a reference")
)

// runPass starts to reclaim every mostly dead extent of the shards that this node leads.
func (s *Service) runPass() {
	startTime, isComplete, hasUnreadableExtent := time.Now(), true, false
	var deferred []candidate
	var temporaryBytes int64
	isUnchecked := s.config.GetLossState(s.ctx) == references.LossUnchecked
	s.beginColdPass(isUnchecked)
	defer s.finishColdPass()
	startOrDefer := func(next *candidate) (err error) {
		if next == nil {
			return nil
		}
		// The worker would refuse the deletion, so only a rewrite or the repair of a lost move is worth an evacuation.
		row := next.row
		if (isUnchecked || s.isHeld(row) && !next.isRewrite) && row.Length > 0 && !s.garbage.hasLostMove(extent.ID(row.Id)) {
			return nil
		}
		if s.fitsShare(*next, false) {
			return s.startReclamation(*next)
		}
		if deferred = append(deferred, *next); len(deferred) == maxDeferredCandidates {
			err, deferred = s.startDeferred(deferred), nil
		}
		return err
	}
	for _, shard := range metadata.GetLedExtentShards(s.config.GetStore()) {
		batch := s.newExaminationBatch(shard.Id, startOrDefer)
		err := s.config.Metadata.ScanExtents(s.ctx, shard, func(row *extent.Row) error {
			if row.CheckFormat() != nil {
				return nil // Repair reports it.
			}
			if s.hasUnreadableBytes(row) {
				hasUnreadableExtent = true
				s.hasUnreadableExtent.Store(true) // A pass can take many minutes.
			}
			if s.hasTemporaryReplicas(row) {
				temporaryBytes += int64(row.Length)
			}
			s.countRecentBytes(row)
			return batch.addRow(row)
		})
		if err == nil {
			err = batch.flushRows()
		}
		s.logFailure("cannot scan the extent table", err, "shard", shard.Id)
		isComplete = isComplete && err == nil
	}
	if isComplete {
		s.garbage.dropEntriesBefore(startTime)
		s.expansions.finishPass(startTime, temporaryBytes)
		s.hasUnreadableExtent.Store(hasUnreadableExtent)
	}
	s.logFailure("cannot start an evacuation", s.startDeferred(deferred))
}

func (s *Service) isHeld(row *extent.Row) bool {
	return s.config.View.Snapshot().DeletionHold.Covers(extent.ID(row.Id).Epoch())
}

// examineExtent returns nil if row does not qualify with the dead share estimate from its sample.
func (s *Service) examineExtent(shard topology.ShardID, row *extent.Row, estimate float64) *candidate {
	deadShare := s.garbage.recordEstimate(extent.ID(row.Id), estimate)
	isRewrite := s.config.NeedsRewrite(row)
	if deadShare >= 1 && s.isRetained(row) && !isRewrite && !s.garbage.hasLostMove(extent.ID(row.Id)) {
		return nil
	}
	// Only its deletion ends the report of an extent with a lost unit, however little of it is dead.
	isDamaged := s.lacksIntactReplica(row) || s.garbage.hasLostMove(extent.ID(row.Id))
	hasGarbage := deadShare >= s.getThreshold() || s.hasColdGarbage(row, estimate)
	if row.State == extent.State_STATE_SEALED {
		deadShare = 0 // It has no sample, and may be wholly live.
	}
	next := &candidate{shard: shard, row: row, liveBytes: int64((1 - deadShare) * float64(row.Length)), isRewrite: isRewrite}
	qualifies := isDamaged || hasGarbage && (!row.IsEncoded() || s.classifyEncodedExtent(next))
	// After a restore, older records can reference an extent that is marked as unreferenced.
	mustMove := isRewrite || row.IsUnreferenced()
	if mustMove && !qualifies {
		next.effect, qualifies = effectMoves, true
	}
	if !qualifies {
		s.examineColdExtent(*next)
		return nil
	}
	return next
}

// startReclamation waits for a request slot, and returns an error only to end the pass. It skips an extent that this node
// is already reclaiming or encoding.
func (s *Service) startReclamation(next candidate) error {
	row, requestLimit := next.row, 0
	if row.State == extent.State_STATE_CLOSED { // Sealed extents come in bursts, and would compete with their repair.
		requestLimit = s.countWorkersPerShard()
	}
	releaseSlot, err := s.evacuationRequests.acquireSlot(s.ctx, requestLimit)
	if err != nil {
		return err
	}
	if _, isClaimed := s.reclaiming.LoadOrStore(row.Id, next.shard); isClaimed {
		releaseSlot()
		return nil
	}
	if value, isTracked := s.retained.LoadAndDelete(row.Id); isTracked {
		previous := value.(retainedExtent)
		next.isUnpinned, next.rebuildHash = previous.row.Length == row.Length, previous.rebuildHash
	}
	endEvacuation, endReclamation := s.admitBytes(next)
	s.workers.Go(func() {
		defer s.reclaiming.Delete(row.Id)
		defer endReclamation()
		if err := s.reclaimExtent(next, func() {
			releaseSlot()
			endEvacuation()
		}); err != nil && !errors.Is(err, errPinWaitCancelled) && !errors.Is(err, errRetained) {
			s.metrics.failures.Inc()
			s.logFailure("cannot reclaim an extent", err, "extent", extent.ID(row.Id))
			clock.Sleep(s.ctx, retryIntervals*s.config.Interval)
		}
	})
	return nil
}

// mayGrow reports whether records can reference bytes beyond the length of row, or a replica that its seal did
// not reach can still return (I10).
func (s *Service) mayGrow(row *extent.Row) bool {
	snapshot := s.config.View.Snapshot()
	if row.State == extent.State_STATE_OPEN || row.IsLengthUnconfirmed() || row.LacksReferencedBytes() ||
		len(row.UnexaminedDisks) > 0 && !row.IsTailUnreferenced() || row.HasOutdatedScan(journal.HashRebuilds(snapshot.Shards)) {
		return true
	}
	return slices.ContainsFunc(row.UnexaminedDisks, func(id topology.DiskID) bool {
		disk, _ := snapshot.FindDisk(id)
		if disk == nil {
			return id > snapshot.LastDiskId // Otherwise its node was removed.
		}
		// The reference scan covers the bytes of a failed disk. If it returns, the orphan check of its node decides about its file.
		return disk.State != topology.DiskState_DISK_STATE_FAILED
	})
}

func (s *Service) getThreshold() float64 {
	for _, node := range s.config.View.Snapshot().Nodes {
		if slices.ContainsFunc(node.Disks, isNearlyFull) {
			return minDeadShareWhenFull
		}
	}
	return minDeadShare
}

// reclaimExtent calls onEvacuationEnd once, when the worker has succeeded or failed.
func (s *Service) reclaimExtent(next candidate, onEvacuationEnd func()) error {
	row, rebuildHash := next.row, journal.HashRebuilds(s.config.View.Snapshot().Shards)
	if row.HasOutdatedScan(rebuildHash) {
		onEvacuationEnd()
		return errOutdatedScan
	}
	mayMissFrames := row.Length > 0 && !s.hasIntactCopy(row) && len(s.listReachableDisks(row)) < len(row.ListDataDisks())
	err := s.requestEvacuation(next)
	onEvacuationEnd()
	if err != nil {
		return s.checkFailedEvacuation(row, err)
	}
	if next.skipsDeletion {
		s.garbage.updateEntry(extent.ID(row.Id), func(entry *garbageEntry) { entry.hasLostMove, entry.isMeasured = false, false })
		return nil
	}
	if next.isRewrite {
		if err := s.markUnreferenced(row, rebuildHash); err != nil || s.isHeld(row) {
			return err
		}
	}
	if !next.isUnpinned || next.rebuildHash != rebuildHash {
		if err := s.waitUntilUnused(row); err != nil {
			return err
		}
	}
	if journal.HashRebuilds(s.config.View.Snapshot().Shards) != rebuildHash {
		return errShardRebuilt
	}
	if mayMissFrames {
		// A replica that was not read can have the source of a lost move. The orphan check reads it before it deletes it (I12).
		_, err = s.deleteRow(row)
	} else {
		err = s.deleteExtent(row, rebuildHash)
	}
	if errors.Is(err, errRetained) {
		s.trackRetainedExtent(retainedExtent{shard: next.shard, row: row, rebuildHash: rebuildHash})
	}
	return err
}

// waitUntilUnused returns nil once no writer can reference an evacuated extent, and no download needs it.
func (s *Service) waitUntilUnused(row *extent.Row) error {
	if err := s.fenceWriter(row); err != nil {
		return fmt.Errorf("fence the writer in every shard: %w", err)
	}
	if !clock.Sleep(s.ctx, s.config.Interval) {
		return s.ctx.Err()
	}
	return s.pins.waitUntilUnpinned(s.ctx, row.Id)
}

// checkFailedEvacuation returns cause only if the extent still has the disks of evacuated. A scan cannot
// tell lost replicas from those that a former leader has deleted, or that repair has moved, meanwhile.
func (s *Service) checkFailedEvacuation(evacuated *extent.Row, cause error) error {
	ctx, cancel := context.WithTimeout(s.ctx, stepTimeout)
	defer cancel()
	switch row, err := s.config.Metadata.GetExtent(ctx, extent.ID(evacuated.Id)); {
	case errors.Is(err, extent.ErrNotFound):
		return nil
	case err != nil:
		return fmt.Errorf("read the row after a failed evacuation: %w", err)
	case !slices.Equal(row.ListDataDisks(), evacuated.ListDataDisks()):
		return errRowChanged
	default:
		return cause
	}
}

func (s *Service) requestEvacuation(next candidate) error {
	row := next.row
	// A reference scan has fenced every shard and found nothing to move (I12). A rebuild from a diverged replica
	// can restore a reference, and the scan misses the source of a lost move, so readable frames are checked again.
	if row.IsUnreferenced() && (row.Length == 0 || len(s.listReachableDisks(row)) == 0) {
		return nil
	}
	address, request := s.config.Transport.Address(), &EvacuateRequest{Row: row, IsExclusive: next.isExclusive, IsMerge: next.isMerge}
	if next.isExclusive {
		request.LiveBytes, request.SpaceEffect = next.liveBytes, uint32(next.effect)
		address = s.findExclusiveWorker()
	} else if !next.isLocal {
		address = s.beginRequest(row)
		defer s.workerLoads.endRequest(address)
	}
	ctx, cancel := context.WithTimeout(s.ctx, evacuationTimeout)
	defer cancel()
	if _, err := evacuateMethod.Call(ctx, s.config.Transport, address, request); err != nil {
		return fmt.Errorf("evacuation on %s: %w", address, err)
	}
	return nil
}

// deleteRow returns the row that it has deleted, or nil if there was none.
func (s *Service) deleteRow(evacuated *extent.Row) (deleted *extent.Row, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, stepTimeout)
	defer cancel()
	err = s.config.Metadata.UpdateExtent(ctx, extent.ID(evacuated.Id), func(row *extent.Row) (*extent.Row, error) {
		if row.Length != evacuated.Length || s.mayGrow(row) {
			return nil, errRowChanged
		}
		if s.isRetained(row) {
			return nil, errRetained
		}
		deleted = row
		return nil, nil
	})
	if errors.Is(err, extent.ErrNotFound) {
		return nil, nil
	}
	return deleted, err
}

// deleteExtent deletes the row before the replicas, so that repair never sees them as lost. Scrub
// removes the replicas that are left after a crash in between, or that are unreachable now.
func (s *Service) deleteExtent(evacuated *extent.Row, rebuildHash uint64) error {
	deleted, err := s.deleteRow(evacuated)
	if err != nil || deleted == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, stepTimeout)
	defer cancel()
	// The record check of a rebuild that is committed after this read finds the row absent. An earlier one may have
	// passed, so the replicas are left to the orphan check, which restores the row if a record references them.
	committed, err := s.config.ReadCommittedMap(ctx)
	if err != nil {
		return fmt.Errorf("read the cluster map after the deletion of the row: %w", err)
	}
	if journal.HashRebuilds(committed.Shards) != rebuildHash {
		return errShardRebuilt
	}
	s.metrics.deletedExtents.Inc()
	s.metrics.deletedBytes.Add(float64(deleted.Length))
	if err := s.extents.DeleteReplicas(ctx, deleted); err != nil {
		s.config.Logger.Debug("a replica of a deleted extent is left to scrub", "extent", extent.ID(deleted.Id), "error", err)
	}
	return nil
}
