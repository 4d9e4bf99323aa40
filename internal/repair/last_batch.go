package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
)

func hasUnconfirmedBatch(row *extent.Row) bool {
	return len(row.UnconfirmedBatch.GetFrames()) > 0 && row.UnconfirmedBatch.End == row.Length
}

// resolveLastBatch handles a lost unit in an extent with an unconfirmed batch. A seal must keep a last batch that
// may have been acknowledged. If it was not, it may exist in one zone only, and a tolerated failure can destroy it
// before repair has copied it. The disks cannot show which is the case. So the batch is cut off only on the proof
// that compaction uses too: no record references its frames, and none can later (I12).
func (c *coordinator) resolveLastBatch(ctx context.Context, row *extent.Row) error {
	id, start := extent.ID(row.Id), row.UnconfirmedBatch.Frames[0].Offset
	var frames []*extent.Frame
	for _, frame := range row.UnconfirmedBatch.Frames {
		frames = append(frames, &extent.Frame{Owner: extent.Owner{BucketID: frame.BucketId, Key: string(frame.Key)}, Offset: frame.Offset})
	}
	lookupContext, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	isLive, err := c.config.Table.FenceAndFindLiveFrames(lookupContext, id, frames)
	if err != nil {
		return fmt.Errorf("check the frames of extent %v beyond offset %d: %w", id, start, err)
	}
	if slices.Contains(isLive, true) {
		return c.updateRow(ctx, row, func(row *extent.Row) { row.UnconfirmedBatch = nil })
	}
	err = c.updateRow(ctx, row, func(row *extent.Row) {
		if row.Length, row.UnconfirmedBatch = start, nil; start == 0 {
			row.IncompleteDisks = nil
		}
	})
	if err == nil {
		c.config.Logger.Warn("cut off the unreferenced last batch of a damaged extent", "extent", id, "length", start, "previous_length", row.Length)
	}
	return err
}
