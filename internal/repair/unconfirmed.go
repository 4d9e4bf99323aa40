package repair

import (
	"context"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// A seal must keep a last batch that may have been acknowledged. If it was not, it may have reached only
// one zone or one disk, and a tolerated failure can destroy it before repair has copied it.

// getConfirmedLength returns the length below which every byte of row has been acknowledged or fully copied.
func getConfirmedLength(row *extent.Row) uint64 {
	return row.Length - min(row.Length, row.UnconfirmedBytes)
}

// isUnconfirmedEndLost reports whether a restore that ended at restoredLength with err shows that no disk
// has the following unconfirmed bytes. Any intact write replica would have them if they had been acknowledged.
func isUnconfirmedEndLost(snapshot *topology.Snapshot, row *extent.Row, restoredLength uint64, err error) bool {
	return extent.HasStatus(err, extent.Status_STATUS_CORRUPT) && getConfirmedLength(row) <= restoredLength && restoredLength < row.Length &&
		slices.ContainsFunc(listWorkingDisks(snapshot, row), func(disk topology.DiskID) bool { return slices.Contains(row.WriteDisks, disk) })
}

// cutUnconfirmedEnd shortens row to length. If a record references what follows, the end is confirmed
// instead, and its loss is reported like any other.
func (c *coordinator) cutUnconfirmedEnd(ctx context.Context, plan *planner, row *extent.Row, length uint64) error {
	isReferenced, err := c.isRangeReferenced(ctx, extent.ID(row.Id), listWorkingDisks(plan.snapshot, row), length, row.Length)
	if err != nil {
		return err
	}
	if isReferenced {
		return c.updateRow(ctx, row, func(row *extent.Row) { row.UnconfirmedBytes = 0 })
	}
	err = c.updateRow(ctx, row, func(row *extent.Row) {
		row.Length, row.UnconfirmedBytes = length, length-getConfirmedLength(row)
		if length == 0 {
			row.IncompleteDisks = nil
		}
	})
	if err == nil {
		c.config.Logger.Warn("cut off the lost, unconfirmed end of an extent", "extent", extent.ID(row.Id), "length", length, "previous_length", row.Length)
	}
	return err
}
