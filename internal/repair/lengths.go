package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// Lengths are compared again after this interval, or after lengthCheckFactor times the cost of a
	// scan if that is longer.
	lengthCheckInterval = 15 * time.Second
	lengthCheckFactor   = 1000
	// appendSettleDelay lets an append that one replica has received reach the others, including the asynchronous one.
	appendSettleDelay = 2 * extent.AsyncReplicaDelay
)

// lengthCheck is the last successful comparison of one disk with one shard.
type lengthCheck struct {
	incarnation uint64
	expiry      time.Time
	// laggingIDs are the open extents of which the disk lacked bytes. It is unchecked until they have closed or caught up.
	laggingIDs []uint64
}

// lengthChecker finds deleted, truncated and rolled-back files without reading them, by comparing
// their lengths with the table. A disk is due periodically, and at once after its node restarts.
type lengthChecker struct {
	service  *Service
	plan     *planner
	previous map[topology.DiskID]lengthCheck
	// due has the disks that this scan checks. The value turns false when a disk does not answer.
	due        map[topology.DiskID]bool
	laggingIDs map[topology.DiskID][]uint64
}

func newLengthChecker(service *Service, plan *planner, previous map[topology.DiskID]lengthCheck) *lengthChecker {
	checker := &lengthChecker{service: service, plan: plan, previous: previous, due: make(map[topology.DiskID]bool), laggingIDs: make(map[topology.DiskID][]uint64)}
	for disk := range plan.disks {
		if plan.isReachable(disk) && (checker.hasRestarted(disk) || time.Now().After(previous[disk].expiry)) {
			checker.due[disk] = true
		}
	}
	return checker
}

func (l *lengthChecker) hasRestarted(disk topology.DiskID) bool {
	_, node := l.plan.snapshot.FindDisk(disk)
	check, found := l.previous[disk]
	return !found || check.incarnation != node.Incarnation
}

// lengthQuery asks one disk for its replicas of rows.
type lengthQuery struct {
	rows    []*extent.Row
	lengths []uint64
	err     error
}

// queryLengths asks the disks that listDisks returns for each of page.
func (l *lengthChecker) queryLengths(ctx context.Context, page []*extent.Row, listDisks func(*extent.Row) []topology.DiskID) map[topology.DiskID]*lengthQuery {
	queries := make(map[topology.DiskID]*lengthQuery)
	for _, row := range page {
		for _, disk := range listDisks(row) {
			if queries[disk] == nil {
				queries[disk] = &lengthQuery{}
			}
			queries[disk].rows = append(queries[disk].rows, row)
		}
	}
	var calls errgroup.Group
	calls.SetLimit(rows.MaxParallelDisks)
	for disk, q := range queries {
		calls.Go(func() error {
			ids := make([]uint64, len(q.rows))
			for index, row := range q.rows {
				ids[index] = row.Id
			}
			q.lengths, q.err = l.service.client.GetLengths(ctx, disk, ids)
			return nil
		})
	}
	_ = calls.Wait() // Each query has its own error.
	return queries
}

// checkRows marks short replicas as incomplete, in the table and in page.
func (l *lengthChecker) checkRows(ctx context.Context, page []*extent.Row) {
	if len(l.due) == 0 {
		return
	}
	for disk, q := range l.queryLengths(ctx, page, func(row *extent.Row) []topology.DiskID {
		return topology.FilterDisks(row.Disks, func(disk topology.DiskID) bool { return l.due[disk] && row.Length > 0 && row.IsComplete(disk) })
	}) {
		for index := 0; index < len(q.rows) && q.err == nil; index++ {
			if row := q.rows[index]; q.lengths[index] < row.GetLayout().GetFileLength(disk, row.Length) {
				var isListed bool
				isListed, q.err = l.service.editor.MarkIncomplete(ctx, extent.Replica{Extent: extent.ID(row.Id), Disk: disk})
				if isListed || q.err != nil {
					row.IncompleteDisks = append(row.IncompleteDisks, disk)
				}
			}
		}
		l.due[disk] = q.err == nil
	}
	l.checkFragments(ctx, page)
	l.checkOpenRows(ctx, page)
	l.checkRestoredRows(ctx, page)
}

// checkRestoredRows lists the replicas, in the table and in page, of the rows that were restored while none was reachable.
// Otherwise those would count as lost from the return of a node until its orphan check reaches the file.
func (l *lengthChecker) checkRestoredRows(ctx context.Context, page []*extent.Row) {
	for disk, q := range l.queryLengths(ctx, page, func(row *extent.Row) []topology.DiskID {
		if !row.IsRestored() || row.Length > 0 || row.IsUnreferenced() {
			return nil
		}
		return topology.FilterDisks(slices.Collect(maps.Keys(l.due)), func(disk topology.DiskID) bool { return l.due[disk] && !slices.Contains(row.Disks, disk) })
	}) {
		for index := 0; index < len(q.rows) && q.err == nil; index++ {
			if row := q.rows[index]; q.lengths[index] > 0 {
				var current *extent.Row
				if current, q.err = l.service.editor.GetRow(ctx, extent.ID(row.Id)); q.err == nil {
					q.err = l.service.editor.ListReplica(ctx, current, extent.Replica{Extent: extent.ID(row.Id), Disk: disk}, true, 0)
				}
				row.UnexaminedDisks = append(row.UnexaminedDisks, disk)
			}
		}
		l.due[disk] = q.err == nil
	}
}

// checkOpenRows compares restarted disks with the write replicas of open extents, whose rows have no length. A disk
// that is shorter stays unchecked, and the writer is asked to close the extent, so that checkRows can decide.
func (l *lengthChecker) checkOpenRows(ctx context.Context, page []*extent.Row) {
	listRestartedDisks := func(row *extent.Row) []topology.DiskID {
		if row.HasFinalLength() || len(row.ExaminedDisks) > 0 {
			return nil
		}
		return topology.FilterDisks(row.Disks, func(disk topology.DiskID) bool {
			return l.due[disk] && (l.hasRestarted(disk) || slices.Contains(l.previous[disk].laggingIDs, row.Id))
		})
	}
	expectedLengths := make(map[*extent.Row]uint64)
	for _, q := range l.queryLengths(ctx, page, func(row *extent.Row) []topology.DiskID {
		if len(listRestartedDisks(row)) == 0 {
			return nil
		}
		return topology.FilterDisks(row.WriteDisks, l.plan.isReachable)
	}) {
		for index, length := range q.lengths {
			if length > expectedLengths[q.rows[index]] {
				expectedLengths[q.rows[index]] = length
			}
		}
	}
	if len(expectedLengths) == 0 || !clock.Sleep(ctx, appendSettleDelay) {
		return
	}
	writerAddresses := make(map[string]bool)
	for disk, q := range l.queryLengths(ctx, slices.Collect(maps.Keys(expectedLengths)), listRestartedDisks) {
		l.due[disk] = q.err == nil
		for index, length := range q.lengths {
			if row := q.rows[index]; length < expectedLengths[row] {
				l.laggingIDs[disk] = append(l.laggingIDs[disk], row.Id)
				if writer := l.plan.snapshot.FindNode(row.WriterNode); writer != nil && writer.Incarnation == row.WriterIncarnation {
					writerAddresses[writer.Address] = true
				}
			}
		}
	}
	for address := range writerAddresses {
		// A writer that misses this closes the extent at its maximum age.
		_ = rotateMethod.Send(l.service.config.Transport, address, &rpc.Empty{})
	}
}

// finish returns the checks after a complete scan, and the number of restarted disks still unchecked.
func (l *lengthChecker) finish(scanCost time.Duration) (checks map[topology.DiskID]lengthCheck, uncheckedCount uint32) {
	checks = make(map[topology.DiskID]lengthCheck)
	maps.Copy(checks, l.previous)
	for disk, hasAnswered := range l.due {
		if _, node := l.plan.snapshot.FindDisk(disk); hasAnswered && len(l.laggingIDs[disk]) > 0 {
			checks[disk] = lengthCheck{incarnation: node.Incarnation, laggingIDs: l.laggingIDs[disk]}
			uncheckedCount++
		} else if hasAnswered {
			checks[disk] = lengthCheck{incarnation: node.Incarnation, expiry: time.Now().Add(max(lengthCheckInterval, lengthCheckFactor*scanCost))}
		} else if l.hasRestarted(disk) || len(l.previous[disk].laggingIDs) > 0 {
			uncheckedCount++
		}
	}
	return checks, uncheckedCount
}
