package repair

import (
	"context"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/topology"
)

func hasUnconfirmedBatch(row *extent.Row) bool {
	return len(row.UnconfirmedBatch.GetFrames()) > 0 && row.UnconfirmedBatch.End == row.Length
}

// truncateLostBatch reports whether it has shortened row, whose restore on disk has found a lost unit.
//
// A seal must keep a last batch that may have been acknowledged. If it was not, it may exist in one zone only, and a
// tolerated failure can destroy it before repair has copied it. The disks cannot show which is the case. So frames
// are cut off only on the proof that compaction uses too: no record references them, and none can later (I12).
func (c *coordinator) truncateLostBatch(ctx context.Context, plan *planner, row *extent.Row, disk topology.DiskID) bool {
	id, batch := extent.ID(row.Id), row.UnconfirmedBatch
	request := &extent.RestoreRequest{Disk: disk, ExtentId: row.Id, Offset: batch.Frames[0].Offset, Length: batch.End, Sources: c.rankSources(plan, row, disk)}
	if _, err := c.client.Restore(ctx, request, func(extent.RestoreStep) {}); !extent.HasStatus(err, extent.Status_STATUS_CORRUPT) {
		return false // The lost unit is before the batch.
	}
	length, err := c.findUnreferencedEnd(ctx, id, batch)
	if err == nil {
		err = c.editor.UpdateRow(ctx, row, func(row *extent.Row) {
			if row.Length, row.UnconfirmedBatch = length, nil; length == 0 {
				row.IncompleteDisks = nil
			}
		})
	}
	if err == nil && length == row.Length {
		return false
	}
	c.config.Logger.Warn("cutting off the lost, unreferenced end of an extent", "extent", id, "length", length, "previous_length", row.Length, "error", err)
	return err == nil
}

// findUnreferencedEnd fences the shards of batch, and returns the first aligned offset from which they reference
// none of its frames. That can be within batch, which includes earlier batches that ended without padding.
func (c *coordinator) findUnreferencedEnd(ctx context.Context, id extent.ID, batch *extent.Batch) (uint64, error) {
	var frames []*extent.Frame
	for _, frame := range batch.Frames {
		frames = append(frames, &extent.Frame{Owner: extent.Owner{BucketID: frame.BucketId, Key: string(frame.Key)}, Offset: frame.Offset})
	}
	ctx, cancel := context.WithTimeout(ctx, rows.TableTimeout)
	defer cancel()
	isLive, err := c.config.Table.FenceAndFindLiveFrames(ctx, id, frames)
	start := batch.End
	for index := len(frames) - 1; err == nil && index >= 0 && !isLive[index]; index-- {
		if offset := frames[index].Offset; offset == extent.AlignDown(offset) {
			start = offset
		}
	}
	return start, err
}
