package repair

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// maxSteps bounds one task. The next scan queues an extent that needs more.
	maxSteps = 24
	// lackingCPULoad is in running copies.
	lackingCPULoad = 4 * tasksPerNode
)

// restoreFailures has the replicas that one task could not complete, and the first of their errors.
type restoreFailures struct {
	disks []topology.DiskID
	err   error
	// isLastBatchChecked limits truncateLostBatch to one call in a task.
	isLastBatchChecked bool
}

// repairExtent takes steps, each planned from a fresh row, until the extent needs none. A replica that
// cannot be completed, as when a block is lost everywhere, does not hold up the other copies.
func (c *coordinator) repairExtent(ctx context.Context, id extent.ID) error {
	var failures restoreFailures
	for range maxSteps {
		row, err := c.editor.GetRow(ctx, id)
		if err == nil {
			var isDone bool
			if isDone, err = c.takeStep(ctx, row, &failures); isDone {
				break
			}
		}
		if errors.Is(err, extent.ErrNotFound) {
			return nil
		}
		if err != nil && !errors.Is(err, rows.ErrStale) {
			return err
		}
	}
	return failures.err
}

// moveReplica lists the destination, and the source last. The steps of repair then fill the one and
// drop the other, under the same rules as after a failure (I12).
func (c *coordinator) moveReplica(ctx context.Context, planned move) error {
	if planned.source != 0 {
		if !c.client.IsReachable(planned.destination) {
			return nil
		}
		err := c.editor.UpdateRow(ctx, planned.row, func(row *extent.Row) {
			if row.IsEncoded() {
				listFragmentMove(row.Encoding, planned.source, planned.destination)
				return
			}
			row.Disks = append(topology.RemoveDisk(row.Disks, planned.source), planned.destination, planned.source)
			row.IncompleteDisks = append(row.IncompleteDisks, planned.destination)
		})
		if errors.Is(err, rows.ErrStale) || errors.Is(err, extent.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
	}
	err := c.repairExtent(ctx, extent.ID(planned.row.Id))
	if err == nil {
		c.rebalancedBytes.Add(float64(planned.row.GetDataFileLength()))
	}
	return err
}

func (c *coordinator) takeStep(ctx context.Context, row *extent.Row, failures *restoreFailures) (isDone bool, err error) {
	plan, writer := c.planner.Load(), c.newWriterChecker().getStatus(ctx, row)
	// The destination counts as busy from the moment it is chosen, so concurrent tasks spread out.
	c.mutex.Lock()
	next := plan.planStepAfterFailures(row, writer, c.getCostLocked, failures.disks)
	_, destination := plan.snapshot.FindDisk(next.disk)
	c.transfers[destination.GetId()]++
	c.mutex.Unlock()
	defer c.addTransfers(destination.GetId(), -1)
	switch next.kind {
	case stepSeal:
		return false, c.seal(ctx, plan, row, writer)
	case stepExamine:
		return false, c.examineLateReplicas(ctx, plan, row)
	case stepAdd:
		// The disk is listed first, or its node would take the new file for an orphan.
		return false, c.editor.UpdateRow(ctx, row, func(row *extent.Row) {
			row.Disks, row.IncompleteDisks = append(row.Disks, next.disk), append(row.IncompleteDisks, next.disk)
		})
	case stepRestore, stepRestoreInPlace:
		if next.kind == stepRestoreInPlace {
			err = c.checkFullLength(ctx, row, next.disk)
		}
		if err == nil {
			err = c.restoreReplica(ctx, plan, row, next.disk)
			c.recordDestinationResult(ctx, extent.ID(row.Id), next.disk, err)
		}
		if err != nil {
			if !failures.isLastBatchChecked && hasUnconfirmedBatch(row) && extent.HasStatus(err, extent.Status_STATUS_CORRUPT) {
				failures.isLastBatchChecked = true
				if c.truncateLostBatch(ctx, plan, row, next.disk) {
					return false, nil
				}
			}
			failures.disks, failures.err = append(failures.disks, next.disk), cmp.Or(failures.err, err)
			return false, nil
		}
		c.completedReplicas.Inc()
		return false, c.editor.UpdateRow(ctx, row, func(row *extent.Row) { row.IncompleteDisks = topology.RemoveDisk(row.IncompleteDisks, next.disk) })
	case stepFragments:
		failures.err = c.repairFragments(ctx, extent.ID(row.Id))
		return true, nil
	case stepDrop:
		return false, c.dropReplica(ctx, row, next.disk)
	default:
		return true, nil
	}
}

func (c *coordinator) getCostLocked(node *topology.Node, disk *topology.Disk) int {
	if !c.client.IsReachable(disk.Id) {
		return -1
	}
	return c.countLoadLocked(node, disk.Id)
}

// countLoadLocked returns the running copies of node, which has disk. A node that lacks CPU counts as busier than the
// others normally are: its own clients already have the slowest requests.
func (c *coordinator) countLoadLocked(node *topology.Node, disk topology.DiskID) int {
	if c.client.LacksCPU(disk) {
		return c.transfers[node.GetId()] + lackingCPULoad
	}
	return c.transfers[node.GetId()]
}

func (c *coordinator) addTransfers(node topology.NodeID, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transfers[node] += count
}

// rankSources puts intact copies first. Among them, a copy in the destination's zone wins unless
// its node is busier than another.
func (c *coordinator) rankSources(plan *planner, row *extent.Row, destination topology.DiskID) []topology.DiskID {
	_, origin := plan.snapshot.FindDisk(destination)
	// A failed disk never answers, so asking it would make a lost block look only unavailable.
	sources := topology.FilterDisks(row.Disks, func(disk topology.DiskID) bool { return disk != destination && !isDiskFailed(plan.snapshot, disk) })
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	intact := plan.listIntactDisks(row)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	getRank := func(disk topology.DiskID) int {
		_, node := plan.snapshot.FindDisk(disk)
		rank := 2 * c.countLoadLocked(node, disk)
		if node.GetZone() != origin.GetZone() {
			rank += 3
		}
		if !slices.Contains(intact, disk) {
			rank += 1 << 20
		}
		return rank
	}
	slices.SortStableFunc(sources, func(a, b topology.DiskID) int { return cmp.Compare(getRank(a), getRank(b)) })
	return sources
}

func (c *coordinator) restoreReplica(ctx context.Context, plan *planner, row *extent.Row, disk topology.DiskID) error {
	request := &extent.RestoreRequest{Disk: disk, ExtentId: row.Id, Length: row.Length, SkipBelow: row.Length, Sources: c.rankSources(plan, row, disk)}
	if len(request.Sources) > 0 {
		_, source := plan.snapshot.FindDisk(request.Sources[0])
		c.addTransfers(source.GetId(), 1)
		defer c.addTransfers(source.GetId(), -1)
	}
	restoredBytes := uint64(0)
	c.beginCopy(extent.ID(row.Id), plan.countIntactCopies(row))
	defer c.endCopy(extent.ID(row.Id))
	_, err := c.client.WithRepairRate(plan.lacksCopies(row)).Restore(ctx, request, func(step extent.RestoreStep) {
		restoredBytes += step.VerifiedBytes
		c.setProgress(extent.ID(row.Id), restoredBytes)
		c.progress.add(step.VerifiedBytes)
	})
	return err
}

func (c *coordinator) setProgress(id extent.ID, restoredBytes uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	task := c.running[id]
	task.restoredBytes = restoredBytes
	c.running[id] = task
}

// dropReplica unlists disk. If it cannot delete the file, the OrphanChecker of that disk's node decides.
func (c *coordinator) dropReplica(ctx context.Context, row *extent.Row, disk topology.DiskID) error {
	var updated *extent.Row
	err := c.editor.UpdateRow(ctx, row, func(row *extent.Row) {
		row.Disks, row.IncompleteDisks, updated = topology.RemoveDisk(row.Disks, disk), topology.RemoveDisk(row.IncompleteDisks, disk), row
	})
	if err != nil || !c.client.IsReachable(disk) || !c.editor.HasConfirmedCopies(ctx, updated) && !failpoint.IsEnabled("drop-without-confirmed-copies") {
		return err
	}
	if err := c.client.DeleteReplica(ctx, disk, extent.ID(row.Id), row.GetLayout().GetFileLength(disk, row.Length)); err != nil {
		c.config.Logger.Debug("a dropped replica stays as an orphan", "extent", extent.ID(row.Id), "disk", disk, "error", err)
	}
	return nil
}
