package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxFragmentSteps bounds one task, and suffices to verify every fragment of the widest code.
const maxFragmentSteps = 64

// repairFragments is repairExtent for a row that IsEncoded.
func (c *coordinator) repairFragments(ctx context.Context, id extent.ID) (restoreError error) {
	var failed []*extent.Fragment
	for range maxFragmentSteps {
		row, err := c.editor.GetRow(ctx, id)
		if errors.Is(err, extent.ErrNotFound) || err == nil && !row.IsEncoded() {
			return nil
		} else if err != nil {
			return err
		}
		c.mutex.Lock()
		next := c.planner.Load().planFragmentStep(row, c.getCostLocked, failed)
		c.mutex.Unlock()
		switch next.kind {
		case fragmentStepAdd:
			err = c.editor.UpdateRow(ctx, row, func(row *extent.Row) { row.Encoding.Fragments = append(row.Encoding.Fragments, next.fragments...) })
		case fragmentStepRestore:
			if err = c.restoreFragment(ctx, row, next.fragments[0]); extent.HasStatus(err, extent.Status_STATUS_CORRUPT) && len(row.Disks) > 0 {
				err = c.revertToReplicas(ctx, row)
			} else if err != nil && !errors.Is(err, rows.ErrStale) {
				failed, restoreError, err = append(failed, next.fragments[0]), cmp.Or(restoreError, err), nil
			}
		case fragmentStepDrop:
			err = c.dropSurplusFiles(ctx, row, next.fragments)
		case fragmentStepUnlist:
			err = c.editor.UpdateRow(ctx, row, func(row *extent.Row) { row.Encoding.Fragments = next.fragments })
		case fragmentStepRevert:
			err = c.revertToReplicas(ctx, row)
		default:
			return restoreError
		}
		if err != nil && !errors.Is(err, rows.ErrStale) && !errors.Is(err, extent.ErrNotFound) {
			return err
		}
	}
	return restoreError
}

func (c *coordinator) restoreFragment(ctx context.Context, row *extent.Row, fragment *extent.Fragment) error {
	_, destination := c.config.View.Snapshot().FindDisk(fragment.Disk)
	c.addTransfers(destination.GetId(), 1)
	defer c.addTransfers(destination.GetId(), -1)
	plan := c.planner.Load()
	c.beginCopy(extent.ID(row.Id), plan.countIntactCopies(row))
	defer c.endCopy(extent.ID(row.Id))
	_, err := c.client.WithRepairRate(plan.lacksCopies(row)).RestoreFragment(ctx, row.Encoding, fragment)
	if c.recordDestinationResult(ctx, extent.ID(row.Id), fragment.Disk, err); err != nil {
		return err
	}
	c.completedReplicas.Inc()
	c.progress.add(row.Encoding.Set.GetFileLength())
	return c.editor.UpdateRow(ctx, row, func(row *extent.Row) {
		row.Encoding.FindFragment(fragment.Disk, &extent.FragmentFile{Set: row.Encoding.Set, Index: fragment.Index}).IsIncomplete = false
	})
}

// revertToReplicas keeps the fragments listed as an unfinished attempt. Disks that were rolled back can have the
// replicas of an extent instead of its fragments.
func (c *coordinator) revertToReplicas(ctx context.Context, row *extent.Row) error {
	c.config.Logger.Warn("the fragments of an extent cannot be decoded, so its replicas are repaired instead", "extent", extent.ID(row.Id))
	return c.editor.UpdateRow(ctx, row, func(row *extent.Row) { row.LayoutKind = extent.LayoutKind_LAYOUT_KIND_REPLICATED })
}

// dropSurplusFiles removes the replicas of row that are not retained, and its fragments other than placed, once the disks of placed have
// confirmed their files (I12, I19). A row that has reverted can list files that have since been dropped.
// If it cannot delete a file, the orphan check of that disk's node decides.
func (c *coordinator) dropSurplusFiles(ctx context.Context, row *extent.Row, placed []*extent.Fragment) error {
	id, set := extent.ID(row.Id), row.Encoding.Set
	present, unanswered := c.client.ConfirmFragments(ctx, set, placed)
	if failpoint.IsEnabled("drop-without-confirmed-fragments") {
		present, unanswered = placed, nil
	}
	if len(unanswered) > 0 {
		return fmt.Errorf("confirm fragment %d of extent %v on disk %d: %w", unanswered[0].Index, id, unanswered[0].Disk, extent.ErrUnavailable)
	}
	dropped := topology.SubtractDisks(row.Disks, c.planner.Load().listRetainedReplicas(row))
	err := c.editor.UpdateRow(ctx, row, func(row *extent.Row) {
		if len(present) == len(placed) {
			row.Encoding.Fragments, row.Disks, row.IncompleteDisks = placed, topology.SubtractDisks(row.Disks, dropped), topology.SubtractDisks(row.IncompleteDisks, dropped)
			return
		}
		for _, fragment := range row.Encoding.Fragments {
			if slices.ContainsFunc(placed, fragment.IsSameFile) && !slices.ContainsFunc(present, fragment.IsSameFile) {
				fragment.IsIncomplete = true
			}
		}
	})
	if err != nil || len(present) < len(placed) {
		return err
	}
	if len(dropped) > 0 {
		c.client.AnnounceEncoding(set, placed)
	}
	surplus := &extent.Row{Id: row.Id, Length: row.Length, Disks: topology.FilterDisks(dropped, c.client.IsReachable), Encoding: &extent.Encoding{Set: set}}
	for _, fragment := range extent.FilterFragments(row.Encoding.Fragments, c.client.IsReachable) {
		if !slices.Contains(placed, fragment) {
			surplus.Encoding.Fragments = append(surplus.Encoding.Fragments, fragment)
		}
	}
	if err := c.client.DeleteReplicas(ctx, surplus); err != nil {
		c.config.Logger.Debug("a dropped file stays as an orphan", "extent", id, "error", err)
	}
	return nil
}
