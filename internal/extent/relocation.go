package extent

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// minRelocationCopies is the number of copies that remain after the loss of a zone and a disk. So a tolerated
// failure does not make an evacuated frame live again.
const minRelocationCopies = 2

// MarkLostRelocations sets isLive for each of frames whose Relocation is not confirmed by minRelocationCopies complete
// replicas. After a restore, a journal can have a move whose destination the disks lack (I12). If replicas that are
// up but have not answered, or await verification, could still confirm a frame, the result is ErrUnavailable, and the
// lost frames are marked.
func (c *Client) MarkLostRelocations(ctx context.Context, getRow func(context.Context, ID) (*Row, error), frames []*Frame, isLive []bool) error {
	requiredLengths := make(map[ID]uint64)
	for _, frame := range frames {
		if frame.Relocation != nil {
			id := ID(frame.Relocation.ExtentId)
			requiredLengths[id] = max(requiredLengths[id], frame.getRelocationEnd())
		}
	}
	confirmedLengths, possibleLengths := make(map[ID]uint64), make(map[ID]uint64)
	for id, requiredLength := range requiredLengths {
		switch row, err := getRow(ctx, id); {
		case err == nil:
			confirmedLengths[id], possibleLengths[id] = c.confirmLength(ctx, row, requiredLength)
		case !errors.Is(err, ErrNotFound):
			return fmt.Errorf("read the row of destination extent %v: %w", id, err)
		}
	}
	var err error
	for index, frame := range frames {
		if frame.Relocation == nil {
			continue
		}
		switch id, end := ID(frame.Relocation.ExtentId), frame.getRelocationEnd(); {
		case end > possibleLengths[id]:
			isLive[index] = true
		case end > confirmedLengths[id]:
			err = fmt.Errorf("confirm the length %d of destination extent %v: %w", end, id, ErrUnavailable)
		}
	}
	return errors.Join(err, ctx.Err())
}

// HasReferencedBytes reports whether the disks confirm the length of an extent that a record references, as MarkLostRelocations
// requires. It assumes so while the length is not final.
func (c *Client) HasReferencedBytes(ctx context.Context, row *Row) bool {
	if !row.HasFinalLength() {
		return true
	}
	confirmedLength, _ := c.confirmLength(ctx, row, row.Length)
	return confirmedLength >= max(1, row.Length, row.GetReferenceEnd())
}

func (f *Frame) getRelocationEnd() uint64 {
	return f.Relocation.Offset + uint64(GetFrameSize(int(f.Length), len(f.Owner.Key)))
}

// confirmLength is confirmReplicaLength, which also accepts fragments that are worth minRelocationCopies.
func (c *Client) confirmLength(ctx context.Context, row *Row, requiredLength uint64) (confirmedLength, possibleLength uint64) {
	confirmedLength, possibleLength = c.confirmReplicaLength(ctx, row, requiredLength)
	if !row.IsEncoded() {
		return confirmedLength, possibleLength
	}
	snapshot, set := c.view.Snapshot(), row.Encoding.Set
	present, unanswered := c.ConfirmFragments(ctx, set, row.Encoding.ListCompleteFragments())
	if set.CountCopies(snapshot, present) >= minRelocationCopies {
		return row.Length, row.Length
	}
	if set.CountCopies(snapshot, append(present, FilterFragments(unanswered, c.isReportedUp)...)) >= minRelocationCopies {
		possibleLength = row.Length
	}
	return confirmedLength, possibleLength
}

// confirmReplicaLength returns a length that minRelocationCopies complete replicas of row have. It asks no further
// disk once that reaches requiredLength. possibleLength also counts the disks that are up but have not answered, and
// the incomplete replicas up to the length of a complete one: after a seal, all but one await verification.
func (c *Client) confirmReplicaLength(ctx context.Context, row *Row, requiredLength uint64) (confirmedLength, possibleLength uint64) {
	var lengths, possibleLengths []uint64
	var maxCompleteLength uint64
	disks := slices.DeleteFunc(c.SortByDistance(c.view.SelfID(), row.GetLayout().ListReplicas(row.Disks)), func(disk topology.DiskID) bool { return !row.IsComplete(disk) })
	for _, disk := range c.view.Snapshot().ListSeparateDisks(disks) {
		length, isConfirmed := c.getPossibleLength(ctx, disk, row.Id, requiredLength)
		if isConfirmed {
			lengths = append(lengths, length)
		}
		if confirmedLength = findCommonLength(lengths); confirmedLength >= requiredLength {
			return confirmedLength, confirmedLength
		}
		possibleLengths, maxCompleteLength = append(possibleLengths, length), max(maxCompleteLength, length)
	}
	for _, disk := range row.GetLayout().ListReplicas(row.IncompleteDisks) {
		if findCommonLength(possibleLengths) < min(requiredLength, maxCompleteLength) {
			length, _ := c.getPossibleLength(ctx, disk, row.Id, requiredLength)
			possibleLengths = append(possibleLengths, min(length, maxCompleteLength))
		}
	}
	return confirmedLength, findCommonLength(possibleLengths)
}

// getPossibleLength returns the length of a replica. Without an answer, that is assumedLength if disk is reported as up, or else 0.
func (c *Client) getPossibleLength(ctx context.Context, disk topology.DiskID, id, assumedLength uint64) (length uint64, isConfirmed bool) {
	switch response, err := c.GetLengths(ctx, disk, []uint64{id}); {
	case err == nil:
		return response[0], true
	case c.isReportedUp(disk):
		return assumedLength, false
	default:
		return 0, false
	}
}

// findCommonLength returns the highest length that minRelocationCopies of lengths reach, or 0. It sorts lengths.
func findCommonLength(lengths []uint64) uint64 {
	if slices.Sort(lengths); len(lengths) < minRelocationCopies {
		return 0
	}
	return lengths[len(lengths)-minRelocationCopies]
}

// isReportedUp is like IsReachable, but uses the cluster's liveness instead of this node's connections.
func (c *Client) isReportedUp(id topology.DiskID) bool {
	disk, node := c.view.Snapshot().FindDisk(id)
	return disk != nil && disk.State != topology.DiskState_DISK_STATE_FAILED && c.view.GetDowntime(node.Id) == 0
}
