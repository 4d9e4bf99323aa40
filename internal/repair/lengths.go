package repair

import (
	"context"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// Lengths are compared again after this interval, or after lengthCheckFactor times the cost of a
	// scan if that is longer.
	lengthCheckInterval = 15 * time.Second
	lengthCheckFactor   = 1000
	lengthCheckFanOut   = 32
)

// lengthCheck is the last successful comparison of one disk with one shard.
type lengthCheck struct {
	incarnation uint64
	expiry      time.Time
}

// lengthChecker finds deleted, truncated and rolled-back files without reading them, by comparing
// their lengths with the table. A disk is due periodically, and at once after its node restarts.
type lengthChecker struct {
	service  *Service
	plan     *planner
	previous map[topology.DiskID]lengthCheck
	// due has the disks that this scan checks. The value turns false when a disk does not answer.
	due map[topology.DiskID]bool
}

func newLengthChecker(service *Service, plan *planner, previous map[topology.DiskID]lengthCheck) *lengthChecker {
	checker := &lengthChecker{service: service, plan: plan, previous: previous, due: make(map[topology.DiskID]bool)}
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

// checkRows marks short replicas as incomplete, in the table and in rows.
func (l *lengthChecker) checkRows(ctx context.Context, rows []*extent.Row) {
	type query struct {
		rows    []*extent.Row
		ids     []uint64
		lengths []uint64
		err     error
	}
	queries := make(map[topology.DiskID]*query)
	for _, row := range rows {
		for _, disk := range row.Disks {
			if l.due[disk] && row.Length > 0 && isComplete(row, disk) {
				if queries[disk] == nil {
					queries[disk] = &query{}
				}
				queries[disk].rows, queries[disk].ids = append(queries[disk].rows, row), append(queries[disk].ids, row.Id)
			}
		}
	}
	var calls errgroup.Group
	calls.SetLimit(lengthCheckFanOut)
	for disk, q := range queries {
		calls.Go(func() error {
			q.lengths, q.err = l.service.client.GetLengths(ctx, disk, q.ids)
			return nil
		})
	}
	_ = calls.Wait() // Each query has its own error.
	for disk, q := range queries {
		for index := 0; index < len(q.rows) && q.err == nil; index++ {
			if row := q.rows[index]; q.lengths[index] < row.Length {
				var isListed bool
				isListed, q.err = l.service.markIncomplete(ctx, extent.Replica{Extent: extent.ID(row.Id), Disk: disk})
				if isListed || q.err != nil {
					row.IncompleteDisks = append(row.IncompleteDisks, disk)
				}
			}
		}
		l.due[disk] = q.err == nil
	}
}

// finish returns the checks after a complete scan, and the number of restarted disks still unchecked.
func (l *lengthChecker) finish(scanCost time.Duration) (checks map[topology.DiskID]lengthCheck, uncheckedCount uint32) {
	checks = make(map[topology.DiskID]lengthCheck)
	maps.Copy(checks, l.previous)
	for disk, hasAnswered := range l.due {
		if _, node := l.plan.snapshot.FindDisk(disk); hasAnswered {
			checks[disk] = lengthCheck{node.Incarnation, time.Now().Add(max(lengthCheckInterval, lengthCheckFactor*scanCost))}
		} else if l.hasRestarted(disk) {
			uncheckedCount++
		}
	}
	return checks, uncheckedCount
}
