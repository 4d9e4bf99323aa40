package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// sealQuorum is the number of nodes that must fence a write replica before a length is final (I10).
// Each has every acknowledged byte, unless its disk was rolled back; so one may have been.
const sealQuorum = 2

// seal fences the writer out of an extent, and records the longest prefix that verifies.
func (c *coordinator) seal(ctx context.Context, plan *planner, row *extent.Row, writer writerStatus) error {
	finish := func(row *extent.Row) {
		row.Stopped, row.ExaminedDisks = true, nil
		if writer == writerDead {
			row.State, row.ClosedTime = extent.State_STATE_SEALED, c.config.Clock.Wall().Unix()
		}
	}
	if row.HasFinalLength() {
		return c.updateRow(ctx, row, finish)
	}
	lengths := c.fenceReplicas(ctx, plan, row)
	examined := slices.SortedFunc(maps.Keys(lengths), func(a, b topology.DiskID) int { return cmp.Compare(lengths[b], lengths[a]) })
	if !slices.ContainsFunc(examined, func(disk topology.DiskID) bool {
		return !slices.Contains(row.ExaminedDisks, disk) && (len(row.ExaminedDisks) == 0 || slices.Contains(row.WriteDisks, disk))
	}) {
		return fmt.Errorf("no further replica of extent %v can be fenced: %w", extent.ID(row.Id), extent.ErrUnavailable)
	}
	longest := examined[0]
	var lastBatch *extent.Batch
	length, err := c.restoreLongestReplica(ctx, plan, row, lengths, examined, func(step extent.RestoreStep) { lastBatch = step.LastBatch })
	if err != nil && !extent.HasStatus(err, extent.Status_STATUS_CORRUPT) {
		return err
	}
	if err := c.extendWriteReplicas(ctx, plan, row, lengths, examined, length); err != nil {
		return err
	}
	isIntact := !errors.Is(err, extent.ErrUnitSkipped)
	isFinal := isLengthFinal(plan.snapshot, row, lengths, length)
	err = c.updateRow(ctx, row, func(row *extent.Row) {
		row.ExaminedDisks = slices.Compact(slices.Sorted(slices.Values(append(row.ExaminedDisks, examined...))))
		if isFinal || length > row.Length {
			// A replica of the right length can still end with a torn write, so each is verified.
			if length > getAcknowledgedLength(row, lengths) && lastBatch.GetEnd() == length {
				row.UnconfirmedBatch = lastBatch
			}
			row.Length = length
			row.IncompleteDisks = filterDisks(row.Disks, func(disk topology.DiskID) bool { return length > 0 && (disk != longest || !isIntact) })
		}
		if isFinal {
			finish(row)
		}
	})
	if err == nil && isFinal {
		c.sealedExtents.Inc()
	}
	return err
}

// restoreLongestReplica returns the results of Restore for examined[0]. That stops at a torn write,
// and continues beyond damage to acknowledged bytes.
func (c *coordinator) restoreLongestReplica(
	ctx context.Context, plan *planner, row *extent.Row, lengths map[topology.DiskID]uint64, examined []topology.DiskID,
	onProgress func(extent.RestoreStep),
) (uint64, error) {
	id, end := extent.ID(row.Id), extent.AlignDown(lengths[examined[0]])
	request := &extent.RestoreRequest{Disk: examined[0], ExtentId: row.Id, Length: end, Sources: examined, SkipBelow: getAcknowledgedLength(row, lengths)}
	length, restoreError := c.client.Restore(ctx, request, onProgress)
	if !extent.HasStatus(restoreError, extent.Status_STATUS_CORRUPT) ||
		countNodesEndingWithin(plan.snapshot, row, lengths, length) >= sealQuorum || !mayBeTornWrite(row, lengths, length) {
		return length, restoreError
	}
	// The disks cannot tell whether the last batches were acknowledged. A record that references one can.
	frames, err := c.client.ListDamagedFrames(ctx, id, examined, length, end)
	var isLive []bool
	if err == nil {
		lookupContext, cancel := context.WithTimeout(ctx, tableTimeout)
		defer cancel()
		isLive, err = c.config.Table.FenceAndFindLiveFrames(lookupContext, id, frames)
	}
	if err != nil {
		return 0, fmt.Errorf("check the frames of extent %v beyond offset %d: %w: %s", id, length, extent.ErrUnavailable, err.Error())
	}
	if !slices.Contains(isLive, true) {
		return length, restoreError
	}
	request.SkipBelow = end
	return c.client.Restore(ctx, request, onProgress)
}

// extendWriteReplicas copies the end of the longest replica, examined[0], to the shorter ones before
// length is recorded, since those bytes may never have been acknowledged and so have no other copies.
// It fails only if the other zone refuses them.
func (c *coordinator) extendWriteReplicas(
	ctx context.Context, plan *planner, row *extent.Row, lengths map[topology.DiskID]uint64, examined []topology.DiskID, length uint64,
) error {
	_, origin := plan.snapshot.FindDisk(examined[0])
	var failure error
	isInOtherZone := false
	for _, disk := range examined[1:] {
		if !slices.Contains(row.WriteDisks, disk) {
			continue
		}
		var err error
		if lengths[disk] < length {
			request := &extent.RestoreRequest{Disk: disk, ExtentId: row.Id, Length: length, Sources: examined}
			_, err = c.client.Restore(ctx, request, func(extent.RestoreStep) {})
		}
		if _, node := plan.snapshot.FindDisk(disk); node.GetZone() != origin.GetZone() {
			failure, isInOtherZone = cmp.Or(failure, err), isInOtherZone || err == nil
		}
	}
	if isInOtherZone {
		return nil
	}
	return failure
}

// fenceReplicas returns the length of each replica that is now fenced.
func (c *coordinator) fenceReplicas(ctx context.Context, plan *planner, row *extent.Row) map[topology.DiskID]uint64 {
	lengths := make(map[topology.DiskID]uint64)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, disk := range filterDisks(row.Disks, plan.isReachable) {
		calls.Go(func() {
			if length, err := c.client.Fence(ctx, disk, extent.ID(row.Id)); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				lengths[disk] = length
			}
		})
	}
	calls.Wait()
	return lengths
}

// getAcknowledgedLength returns a length below which no byte can be a torn write. A write replica has at
// most one batch that is not acknowledged, and the other replicas receive none.
func getAcknowledgedLength(row *extent.Row, lengths map[topology.DiskID]uint64) (acknowledged uint64) {
	for disk, length := range lengths {
		if slices.Contains(row.WriteDisks, disk) {
			length -= min(length, extent.MaxBatchSize)
		}
		acknowledged = max(acknowledged, extent.AlignDown(length))
	}
	return acknowledged
}

// isLengthFinal reports whether no acknowledged byte lies, or can come to lie, beyond verifiedLength.
// lengths has the fenced replicas.
func isLengthFinal(snapshot *topology.Snapshot, row *extent.Row, lengths map[topology.DiskID]uint64, verifiedLength uint64) bool {
	return countNodesEndingWithin(snapshot, row, lengths, verifiedLength) >= sealQuorum || mayBeTornWrite(row, lengths, verifiedLength)
}

// countNodesEndingWithin returns the number of nodes with a fenced write replica that ends within verifiedLength.
func countNodesEndingWithin(snapshot *topology.Snapshot, row *extent.Row, lengths map[topology.DiskID]uint64, verifiedLength uint64) int {
	nodes := make(map[*topology.Node]bool)
	for _, disk := range row.WriteDisks {
		if length, isFenced := lengths[disk]; isFenced && length <= verifiedLength {
			_, node := snapshot.FindDisk(disk)
			nodes[node] = true
		}
	}
	return len(nodes)
}

// mayBeTornWrite reports whether the bytes beyond verifiedLength could be the last batch, and all four
// write replicas lack them. Otherwise they may be acknowledged and corrupt, with an intact copy out of reach.
func mayBeTornWrite(row *extent.Row, lengths map[topology.DiskID]uint64, verifiedLength uint64) bool {
	return verifiedLength >= getAcknowledgedLength(row, lengths) && !slices.ContainsFunc(row.WriteDisks, func(disk topology.DiskID) bool {
		_, isFenced := lengths[disk]
		return !isFenced
	})
}
