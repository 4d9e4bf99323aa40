package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// examineLateReplicas fences the replicas that the seal of row could not reach, and lengthens row if they
// have more. A seal cannot wait for all replicas, and those that it reaches may all have been rolled back (I10).
func (c *coordinator) examineLateReplicas(ctx context.Context, plan *planner, row *extent.Row) error {
	lengths := c.fenceReplicas(ctx, plan, row)
	late := topology.FilterDisks(row.UnexaminedDisks, lengths.isFenced)
	if len(late) == 0 {
		return fmt.Errorf("no unexamined replica of extent %v can be fenced: %w", extent.ID(row.Id), extent.ErrUnavailable)
	}
	var prefix verifiedPrefix
	if slices.ContainsFunc(late, func(disk topology.DiskID) bool { return extent.AlignDown(lengths[disk]) > row.Length }) {
		var err error
		if prefix, err = c.verifyLongestPrefix(ctx, plan, row, lengths, lengths.listLongestFirst()); err != nil {
			return err
		}
	}
	err := c.editor.UpdateRow(ctx, row, func(row *extent.Row) {
		if row.NeedsReferenceScan = prefix.needsReferenceScan; !row.NeedsReferenceScan {
			row.UnexaminedDisks = lengths.listUnfenced(row.UnexaminedDisks)
		}
		// A replica that adds no length may still have the only intact copy of a unit. So one that has been replaced is
		// listed again, and dropped like any other once five copies are complete (I12).
		if unlisted := topology.SubtractDisks(late, row.Disks); max(row.Length, prefix.length) > 0 {
			row.Disks, row.IncompleteDisks = append(row.Disks, unlisted...), append(row.IncompleteDisks, unlisted...)
		}
		if prefix.length > row.Length {
			prefix.record(row)
		}
	})
	if err == nil && prefix.length > row.Length {
		c.config.Logger.Info("a replica that returned has lengthened a sealed extent", "extent", extent.ID(row.Id), "length", prefix.length, "previous_length", row.Length)
	}
	return err
}
