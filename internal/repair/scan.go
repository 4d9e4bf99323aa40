package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	maxQueueLength = 8192
	// rowCost estimates the time to read and assess one row. Measured time would include the waits
	// for failed nodes, and so delay the next scan just when it is needed.
	rowCost        = 5 * time.Microsecond
	encodedRowCost = 20 * time.Microsecond
	// scanTimeout bounds the wait for each page, so that a lost shard does not hold up the others.
	scanTimeout = 10 * time.Second
	pageSize    = 4096
)

// candidate is an extent that needs a step.
type candidate struct {
	id        extent.ID
	shard     topology.ShardID
	copyCount int
	// isLong means that the extent has at least minLongTaskBytes.
	isLong bool
}

// scan is one pass over the rows of the shards that the node leads.
type scan struct {
	coordinator *coordinator
	plan        *planner
	writers     *writerChecker
	shards      []*topology.Shard

	mustProbeWriters bool

	rowCount   int
	candidates []candidate // Fewest copies first, once the scan has ended.
	moves      []move
	retried    map[extent.ID]bool
	summaries  map[topology.ShardID]*Summary // Lacks a shard whose scan failed.
	// unrecoverable has the extents of Summary.UnrecoverableCount. They are sorted once the scan of their shard has ended.
	unrecoverable map[topology.ShardID][]uint64

	rowsAwaitingReferences []*extent.Row
}

func (s *scan) getCost() time.Duration { return time.Duration(s.rowCount) * rowCost }

func (c *coordinator) scanShards(ctx context.Context) *scan {
	s := &scan{coordinator: c, shards: c.config.GetLedShards(), retried: make(map[extent.ID]bool), summaries: make(map[topology.ShardID]*Summary)}
	s.unrecoverable = make(map[topology.ShardID][]uint64)
	previousChecks := c.lengthChecks
	c.lengthChecks = make(map[topology.ShardID]map[topology.DiskID]lengthCheck)
	if len(s.shards) == 0 {
		return s
	}
	s.plan, s.writers = newPlanner(c.config.View.Snapshot(), c.config.View.GetDowntime, c.config.GracePeriod), c.newWriterChecker()
	s.plan.wallTime = c.config.Clock.Wall()
	s.mustProbeWriters = time.Now().Before(c.probeWritersUntil)
	for _, disk := range c.listFailingDestinations() {
		s.plan.excludeDestination(disk)
	}
	c.planner.Store(s.plan)
	for _, shard := range s.shards {
		checker := newLengthChecker(c.Service, s.plan, previousChecks[shard.Id])
		c.lengthChecks[shard.Id] = previousChecks[shard.Id]
		if err := s.scanShard(ctx, shard, checker); err != nil {
			c.config.Logger.Debug("cannot scan the extent table", "shard", shard.Id, "error", err)
			continue
		}
		c.lengthChecks[shard.Id], s.summaries[shard.Id].UncheckedDiskCount = checker.finish(s.getCost())
	}
	s.trimCandidates()
	return s
}

func (s *scan) scanShard(ctx context.Context, shard *topology.Shard, checker *lengthChecker) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(scanTimeout, cancel)
	defer watchdog.Stop()
	summary := newSummary(s.plan.snapshot.Version)
	// These precede the scan, which then includes every row that the check has restored.
	summary.HasUncheckedRebuild = references.IsFirstExtentShard(shard) && s.coordinator.records.HasUncheckedRebuild(s.plan.snapshot)
	summary.HasUncheckedRestart = references.IsFirstExtentShard(shard) && s.coordinator.records.HasUncheckedRestart()
	balance := newBalancer(s.plan, s.coordinator.config.Clock.Wall().Add(-s.coordinator.config.RebalanceMinAge))
	coldTime := s.coordinator.getColdTime()
	var page []*extent.Row
	assessPage := func() {
		watchdog.Stop()
		checker.checkRows(ctx, page)
		for _, row := range page {
			s.assessRow(ctx, shard.Id, row, summary)
			summary.addStoredBytes(row, s.plan, coldTime)
			balance.addRow(row)
		}
		page = page[:0]
		watchdog.Reset(scanTimeout)
	}
	rebuildHash := s.coordinator.editor.GetRebuildHash()
	err := s.coordinator.config.Table.ScanExtents(ctx, shard, func(row *extent.Row) error {
		if row.CheckFormat() != nil {
			summary.UnknownFormatCount++
			return nil
		}
		if rows.DiscardOutdatedScan(row, rebuildHash) {
			summary.HasUncheckedRebuild = true
		}
		if page = append(page, row); len(page) == pageSize {
			assessPage()
		}
		return nil
	})
	if err == nil {
		assessPage()
		moves, byteCount := balance.planMoves(shard.Id)
		summary.RebalanceBytes += byteCount
		slices.Sort(s.unrecoverable[shard.Id])
		s.moves, s.summaries[shard.Id] = append(s.moves, moves...), summary
	}
	return err
}

func (s *scan) assessRow(ctx context.Context, shard topology.ShardID, row *extent.Row, summary *Summary) {
	if s.rowCount++; row.IsEncoded() {
		s.rowCount += int(encodedRowCost/rowCost) - 1
	}
	id := extent.ID(row.Id)
	copyCount := s.plan.countIntactCopies(row)
	// No read fails for an extent that no record references.
	if copyCount > 0 || !row.IsUnreferenced() {
		summary.BytesByCopyCount[min(copyCount, len(summary.BytesByCopyCount)-1)] += row.Length
	}
	// The source of a rewrite can stay for the snapshot window or a deletion hold, and its code may fit the disks no more.
	isRewritten := row.IsEncoded() && row.IsUnreferenced() && copyCount > 0
	if s.plan.lacksCopies(row) && !isRewritten {
		summary.UnderReplicatedBytes += row.Length
	}
	s.addDrainWaits(row, summary)
	if row.LacksReferencedBytes() {
		summary.BytesByCopyCount[0] += row.GetReferenceEnd() - row.Length
		summary.UnderReplicatedBytes += row.GetReferenceEnd() - row.Length
		if !s.plan.awaitsUnexaminedDisks(row) && !s.plan.awaitsUnlistedDisks(row) {
			s.addUnrecoverable(shard, row, summary)
		}
	} else if s.plan.hasLostAllReplicas(row) {
		s.addUnrecoverable(shard, row, summary)
	}
	if row.LacksReferencedBytes() || copyCount == 0 && row.Length > 0 && !row.IsUnreferenced() || row.IsRestored() && row.ReferenceEnd == nil {
		summary.UnreadableCount++
		s.coordinator.search.enqueueExtent(row.Id)
	}
	writer := s.writers.getStatus(ctx, row)
	needsReferenceScan := s.plan.needsReferenceScan(row, writer)
	// The scan that follows every crash of a writer can take hours, so it does not count toward UnsealedCount.
	if needsReferenceScan || row.IsLengthUnconfirmed() && writer == writerDead {
		s.rowsAwaitingReferences = append(s.rowsAwaitingReferences, row)
	}
	if writer != writerAlive && (row.IsLengthUnconfirmed() || !row.HasFinalLength()) ||
		s.mustProbeWriters && !row.HasFinalLength() && !s.writers.isResponding(ctx, row) {
		summary.UnconfirmedCount++
	}
	isScanPending := needsReferenceScan && row.ReferenceEnd == nil
	if s.plan.awaitsFence(row) || isScanPending ||
		!row.HasFinalLength() && (len(row.ExaminedDisks) > 0 || writer != writerAlive || hasLostCopy(s.plan.snapshot, row)) {
		summary.UnsealedCount++
	}
	next := s.plan.planStep(row, writer, func(*topology.Node, *topology.Disk) int { return 0 })
	if next.kind == stepNone {
		return
	}
	pendingBytes := s.plan.countPendingBytes(row)
	s.coordinator.mutex.Lock()
	pendingBytes -= min(pendingBytes, s.coordinator.running[id].restoredBytes)
	lastFailure, hasFailed := s.coordinator.failures[id]
	s.coordinator.mutex.Unlock()
	destination := s.plan.findMoveDestination(row, next)
	if destination != 0 {
		summary.RebalanceBytes += pendingBytes
	} else {
		summary.PendingBytes += pendingBytes
	}
	if hasFailed {
		s.retried[id] = true
	}
	if lastFailure.isUnrecoverable && !row.LacksReferencedBytes() {
		s.addUnrecoverable(shard, row, summary)
	}
	if time.Now().Before(lastFailure.retryAt) {
		return
	}
	if destination != 0 {
		s.moves = append(s.moves, move{row: row, shard: shard, destination: destination})
		return
	}
	if next.kind == stepSeal {
		copyCount = min(copyCount, minReachableCopies-1) // The table does not know which copies are whole.
	}
	s.candidates = append(s.candidates, candidate{id, shard, copyCount, row.Length >= minLongTaskBytes})
	if len(s.candidates) >= 2*maxQueueLength {
		s.trimCandidates()
	}
}

func (s *scan) addUnrecoverable(shard topology.ShardID, row *extent.Row, summary *Summary) {
	summary.UnrecoverableCount++
	s.unrecoverable[shard] = append(s.unrecoverable[shard], row.Id)
}

func (s *scan) trimCandidates() {
	slices.SortStableFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(a.copyCount, b.copyCount) })
	s.candidates = s.candidates[:min(len(s.candidates), maxQueueLength)]
}
