package extent

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// minRelocationCopies is the number of copies that remain after the loss of a zone and a disk. So a tolerated
// failure does not make an evacuated frame live again.
const minRelocationCopies = 2

// MarkLostRelocations sets isLive for each of frames whose Relocation is not confirmed by minRelocationCopies complete
// replicas. After a restore, a journal can have a move whose destination the disks lack (I12).
func (c *Client) MarkLostRelocations(ctx context.Context, getRow func(context.Context, ID) (*Row, error), frames []*Frame, isLive []bool) error {
	requiredLengths := make(map[ID]uint64)
	for _, frame := range frames {
		if frame.Relocation != nil {
			id := ID(frame.Relocation.ExtentId)
			requiredLengths[id] = max(requiredLengths[id], frame.getRelocationEnd())
		}
	}
	confirmedLengths := make(map[ID]uint64)
	for id, requiredLength := range requiredLengths {
		switch row, err := getRow(ctx, id); {
		case err == nil:
			confirmedLengths[id] = c.confirmLength(ctx, row, requiredLength)
		case !errors.Is(err, ErrNotFound):
			return fmt.Errorf("read the row of destination extent %v: %w", id, err)
		}
	}
	for index, frame := range frames {
		if frame.Relocation != nil && frame.getRelocationEnd() > confirmedLengths[ID(frame.Relocation.ExtentId)] {
			isLive[index] = true
		}
	}
	return ctx.Err()
}

func (f *Frame) getRelocationEnd() uint64 {
	return f.Relocation.Offset + uint64(GetFrameSize(int(f.Length), len(f.Owner.Key)))
}

// confirmLength returns a length that minRelocationCopies complete replicas of row have. It asks no further
// disk once that reaches requiredLength.
func (c *Client) confirmLength(ctx context.Context, row *Row, requiredLength uint64) (confirmedLength uint64) {
	var lengths []uint64
	for _, disk := range c.SortByDistance(c.view.SelfID(), row.Disks) {
		if confirmedLength >= requiredLength || slices.Contains(row.IncompleteDisks, disk) {
			continue
		}
		if response, err := c.GetLengths(ctx, disk, []uint64{row.Id}); err == nil {
			lengths = append(lengths, response[0])
		}
		if slices.Sort(lengths); len(lengths) >= minRelocationCopies {
			confirmedLength = lengths[len(lengths)-minRelocationCopies]
		}
	}
	return confirmedLength
}
