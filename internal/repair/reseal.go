package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// getConfirmedLength returns the length below which every byte of row has been acknowledged or fully copied.
func getConfirmedLength(row *extent.Row) uint64 {
	return row.Length - min(row.Length, row.UnconfirmedBytes)
}

// reseal handles a lost unit in an extent with an unconfirmed end. A seal must keep a last batch that may have
// been acknowledged. If it was not, it may exist in one zone only, and a tolerated failure can destroy it before
// repair has copied it. So the length is decided again, by the rules of a first seal (I10).
func (c *coordinator) reseal(ctx context.Context, plan *planner, row *extent.Row) error {
	id, lengths := extent.ID(row.Id), c.fenceReplicas(ctx, plan, row)
	examined := sortLongestFirst(lengths)
	if len(examined) == 0 || len(examined) < len(listWorkingDisks(plan.snapshot, row)) {
		return fmt.Errorf("only the disks %v of extent %v can be fenced: %w", examined, id, extent.ErrUnavailable)
	}
	length, err := c.restoreLongestReplica(ctx, plan, row, lengths, examined)
	if err != nil && !extent.HasStatus(err, extent.Status_STATUS_CORRUPT) {
		return err
	}
	hasWriteReplica := slices.ContainsFunc(examined, func(disk topology.DiskID) bool { return slices.Contains(row.WriteDisks, disk) })
	if length < getConfirmedLength(row) || length >= row.Length || !hasWriteReplica {
		// The lost unit was acknowledged, or nothing can show that it was not. The next restore reports it.
		return c.updateRow(ctx, row, func(row *extent.Row) { row.UnconfirmedBytes = 0 })
	}
	isFinal := isLengthFinal(plan.snapshot, row, lengths, length)
	err = c.updateRow(ctx, row, func(row *extent.Row) {
		row.Length, row.UnconfirmedBytes = length, length-getConfirmedLength(row)
		if length == 0 {
			row.IncompleteDisks = nil
		}
		if !isFinal {
			// A failed disk may return with the end, so nothing is dropped or compacted.
			row.State, row.Stopped, row.ClosedTime, row.ExaminedDisks = extent.State_STATE_OPEN, false, 0, examined
		}
	})
	if err == nil {
		c.config.Logger.Warn("the unconfirmed end of an extent is lost", "extent", id, "length", length, "previous_length", row.Length, "is_final", isFinal)
	}
	return err
}
