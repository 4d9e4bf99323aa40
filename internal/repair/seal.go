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
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/topology"
)

// sealQuorum is the number of nodes that must fence a write replica before a length is final (I10). Each has
// every acknowledged byte, unless its disk was rolled back. If both were, examineLateReplicas corrects the length.
const sealQuorum = 2

// fencedLengths has the length of each replica that is fenced.
type fencedLengths map[topology.DiskID]uint64

func (l fencedLengths) isFenced(disk topology.DiskID) bool {
	_, found := l[disk]
	return found
}

// listLongestFirst orders equal lengths at random, so a retry does not depend on the same disk.
func (l fencedLengths) listLongestFirst() []topology.DiskID {
	return slices.SortedFunc(maps.Keys(l), func(a, b topology.DiskID) int { return cmp.Compare(l[b], l[a]) })
}

func (l fencedLengths) listUnfenced(disks []topology.DiskID) []topology.DiskID {
	return slices.DeleteFunc(slices.Clone(disks), l.isFenced)
}

// verifiedPrefix is the longest prefix of an extent that its fenced replicas supply.
type verifiedPrefix struct {
	length uint64
	// intactDisk has all of it. It is 0 if a unit is lost, or if the longest replica stays damaged.
	intactDisk topology.DiskID
	// unconfirmedBatch is the last batch, if it may never have been acknowledged.
	unconfirmedBatch *extent.Batch
	// needsReferenceScan means that a frame beyond length has an unknown owner, so length may be too short.
	needsReferenceScan bool
}

func (p verifiedPrefix) record(row *extent.Row) {
	rows.SetLength(row, p.length, p.intactDisk)
	if p.unconfirmedBatch != nil {
		row.UnconfirmedBatch = p.unconfirmedBatch
	}
}

// seal fences the writer out of an extent, and records the longest prefix that verifies.
func (c *coordinator) seal(ctx context.Context, plan *planner, row *extent.Row, writer writerStatus) error {
	finish := func(row *extent.Row) {
		row.IsLengthFromReplicas = row.IsLengthFromReplicas || !row.HasFinalLength()
		row.Stopped, row.ExaminedDisks = true, nil
		if writer == writerDead {
			row.State, row.ClosedTime = extent.State_STATE_SEALED, c.config.Clock.Wall().Unix()
		}
	}
	if row.HasFinalLength() {
		return c.editor.UpdateRow(ctx, row, finish)
	}
	lengths := c.fenceReplicas(ctx, plan, row)
	examined := lengths.listLongestFirst()
	// After a reference scan no write into the extent can be committed, however few replicas are fenced.
	isFencedInShards := row.ReferenceEnd != nil
	if isFencedInShards && len(examined) == 0 {
		return c.editor.UpdateRow(ctx, row, func(row *extent.Row) {
			row.UnexaminedDisks = row.Disks
			finish(row)
		})
	}
	if !isFencedInShards && !slices.ContainsFunc(examined, func(disk topology.DiskID) bool {
		return !slices.Contains(row.ExaminedDisks, disk) && (len(row.ExaminedDisks) == 0 || slices.Contains(row.WriteDisks, disk))
	}) {
		return fmt.Errorf("no further replica of extent %v can be fenced: %w", extent.ID(row.Id), extent.ErrUnavailable)
	}
	prefix, err := c.verifyLongestPrefix(ctx, plan, row, lengths, examined)
	if err != nil {
		return err
	}
	if err := c.extendWriteReplicas(ctx, plan, row, lengths, examined, prefix.length); err != nil {
		return err
	}
	isFinal := isFencedInShards || !prefix.needsReferenceScan && isLengthFinal(plan.snapshot, row, lengths, prefix.length)
	err = c.editor.UpdateRow(ctx, row, func(row *extent.Row) {
		// Finality is decided within one pass, so a disk that this pass missed causes another when it returns.
		row.ExaminedDisks, row.NeedsReferenceScan = examined, prefix.needsReferenceScan
		if isFinal || prefix.length > row.Length {
			prefix.record(row)
		}
		if isFinal {
			row.UnexaminedDisks = lengths.listUnfenced(row.Disks)
			finish(row)
		}
	})
	if err == nil && isFinal {
		c.sealedExtents.Inc()
	}
	return err
}

// verifyLongestPrefix also repairs the longest replica, examined[0], from the others.
func (c *coordinator) verifyLongestPrefix(
	ctx context.Context, plan *planner, row *extent.Row, lengths fencedLengths, examined []topology.DiskID,
) (verifiedPrefix, error) {
	var lastBatch *extent.Batch
	hasFailedOverwrite := false
	length, err := c.restoreLongestReplica(ctx, plan, row, lengths, examined, func(step extent.RestoreStep) {
		hasFailedOverwrite = hasFailedOverwrite || step.HasFailedOverwrite
		if step.VerifiedBytes > 0 {
			lastBatch = step.LastBatch
		}
	})
	if err != nil && !extent.HasStatus(err, extent.Status_STATUS_CORRUPT) {
		return verifiedPrefix{}, err
	}
	prefix := verifiedPrefix{length: length, needsReferenceScan: errors.Is(err, references.ErrUnknownOwner)}
	if !errors.Is(err, extent.ErrUnitSkipped) && !hasFailedOverwrite {
		prefix.intactDisk = examined[0]
	}
	if length > getAcknowledgedLength(row, lengths) && lastBatch.GetEnd() == length {
		prefix.unconfirmedBatch = lastBatch
	}
	return prefix, nil
}

// restoreLongestReplica returns the results of Restore for examined[0]. That stops at a torn write,
// and continues beyond damage to acknowledged bytes. The error also matches references.ErrUnknownOwner if only a
// reference scan can tell which of them it has stopped at.
func (c *coordinator) restoreLongestReplica(
	ctx context.Context, plan *planner, row *extent.Row, lengths fencedLengths, examined []topology.DiskID,
	onProgress func(extent.RestoreStep),
) (uint64, error) {
	id, end := extent.ID(row.Id), extent.AlignDown(lengths[examined[0]])
	request := &extent.RestoreRequest{
		Disk: examined[0], ExtentId: row.Id, Length: end, Sources: examined, SkipBelow: getAcknowledgedLength(row, lengths),
		ToleratesFailedOverwrite: true, // No replica can be replaced before the length is recorded.
	}
	for {
		length, restoreError := c.client.WithRepairRate(true).Restore(ctx, request, onProgress)
		if !extent.HasStatus(restoreError, extent.Status_STATUS_CORRUPT) || request.SkipBelow >= end ||
			row.ReferenceEnd == nil && !row.HasFinalLength() && !isLengthFinal(plan.snapshot, row, lengths, length) {
			return length, restoreError
		}
		// The disks cannot tell whether the last batches were acknowledged. A record that references one can.
		err := c.prover.CheckTailReferences(ctx, row, examined, length, end)
		live, isLive := errors.AsType[*references.LiveFrameError](err)
		switch {
		case err == nil:
			return length, restoreError
		case errors.Is(err, references.ErrUnknownOwner):
			return length, errors.Join(restoreError, err)
		case !isLive:
			return 0, fmt.Errorf("check the frames of extent %v beyond offset %d: %w: %s", id, length, extent.ErrUnavailable, err.Error())
		case live.End > request.SkipBelow && !failpoint.IsEnabled("keep-torn-write-after-live-frame"):
			// A torn write may follow, which no replica could ever repair.
			request.SkipBelow = live.End
		default:
			request.SkipBelow = end
		}
	}
}

// extendWriteReplicas copies the end of the longest replica, examined[0], to the shorter ones before
// length is recorded, since those bytes may never have been acknowledged and so have no other copies.
// It fails only if the other zone refuses them.
func (c *coordinator) extendWriteReplicas(
	ctx context.Context, plan *planner, row *extent.Row, lengths fencedLengths, examined []topology.DiskID, length uint64,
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
			request := &extent.RestoreRequest{Disk: disk, ExtentId: row.Id, Length: length, SkipBelow: length, Sources: examined, ToleratesFailedOverwrite: true}
			var end uint64
			end, err = c.client.WithRepairRate(true).Restore(ctx, request, func(extent.RestoreStep) {})
			if end == length && extent.HasStatus(err, extent.Status_STATUS_CORRUPT) {
				err = nil // A unit is lost everywhere, and the rest has been copied.
			}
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

func (c *coordinator) fenceReplicas(ctx context.Context, plan *planner, row *extent.Row) fencedLengths {
	lengths := make(fencedLengths)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, disk := range topology.FilterDisks(row.GetLayout().ListReplicas(topology.AppendMissingDisks(row.Disks, row.UnexaminedDisks)), plan.isReachable) {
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
// most one batch that is not acknowledged, and the other replicas receive none before the length is final.
func getAcknowledgedLength(row *extent.Row, lengths fencedLengths) (acknowledged uint64) {
	for disk, length := range lengths {
		if slices.Contains(row.WriteDisks, disk) {
			length -= min(length, extent.MaxBatchSize)
		} else if row.HasFinalLength() {
			continue // It may end with a batch that has been cut off.
		}
		acknowledged = max(acknowledged, extent.AlignDown(length))
	}
	if row.HasFinalLength() {
		return max(acknowledged, row.Length)
	}
	return acknowledged
}

// isLengthFinal reports whether no acknowledged byte lies, or can come to lie, beyond verifiedLength,
// unless several disks have been rolled back.
func isLengthFinal(snapshot *topology.Snapshot, row *extent.Row, lengths fencedLengths, verifiedLength uint64) bool {
	return countNodesEndingWithin(snapshot, row, lengths, verifiedLength) >= sealQuorum || mayBeTornWrite(row, lengths, verifiedLength)
}

// countNodesEndingWithin returns the number of nodes with a fenced write replica that ends within verifiedLength.
func countNodesEndingWithin(snapshot *topology.Snapshot, row *extent.Row, lengths fencedLengths, verifiedLength uint64) int {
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
func mayBeTornWrite(row *extent.Row, lengths fencedLengths, verifiedLength uint64) bool {
	return verifiedLength >= getAcknowledgedLength(row, lengths) && len(lengths.listUnfenced(row.WriteDisks)) == 0
}
