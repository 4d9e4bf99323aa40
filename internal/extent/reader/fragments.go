package reader

import (
	"context"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// maxCachedEncodings keeps the cache near 50 MB with the widest code.
	maxCachedEncodings = 32 << 10
	// decodeDelayFactor postpones a decode beyond the hedge of a replica, because it reads up to twelve fragments.
	decodeDelayFactor = 2
	// minRowHintTimeout is the shortest wait for one replica of the extent table, after which its leader is asked.
	minRowHintTimeout = 20 * time.Millisecond
)

// readFragments fills verified from the fragments of an extent. Without isRead, a nil error means that the extent
// is not known to be encoded.
func (r *Reader) readFragments(ctx context.Context, blocks blockRange, verified *fetchResult) (isRead bool, err error) {
	id := extent.ID(blocks.segment.ExtentId)
	encoding := r.findEncoding(ctx, id, blocks.isNew)
	if encoding == nil {
		return false, nil
	}
	class, meanLatency, limiter := rpc.ClassData, &r.smallLatency, r.smallDecodes
	if blocks.isLarge() {
		class, meanLatency, limiter = rpc.ClassBulk, &r.bulkLatency, r.bulkDecodes
	}
	startedAt, hedgeDelay := time.Now(), getHedgeDelay(meanLatency.Get(), blocks.isLarge())
	var buffer rpc.ResponseBuffer
	fragments := extent.FragmentReader{
		Client: r.client, Set: encoding.Set, Fragments: encoding.Fragments, Class: class,
		HedgeDelay: decodeDelayFactor * hedgeDelay, Limiter: limiter,
		// Partial sums that time out in long queues would be read again.
		UsesPartialSums: !r.congestion.isCongested(),
		IsSlow: func(disk topology.DiskID) bool {
			condition := r.health.GetCondition(disk, startedAt)
			return condition == health.Slow || condition == health.Down || r.latencies.GetSlowness(disk, startedAt) > 0 || r.client.LacksCPU(disk)
		},
		OnBuffer: func(received rpc.ResponseBuffer) { buffer = received },
		OnResult: func(disk topology.DiskID, isLate bool, err error) { r.recordFragmentResult(id, disk, isLate, err) },
	}
	var slice *extent.BlockSlice
	if blocks.sliceLength > 0 {
		slice = &extent.BlockSlice{Seed: extent.GetBlockSeed(blocks.writeID, blocks.getSequenceIndex(0)), Start: uint32(blocks.sliceStart), Length: uint32(blocks.sliceLength)}
	}
	data, err := fragments.ReadBlocks(ctx, blocks.getStoredOffset(), blocks.getStoredSize(), slice)
	if err != nil {
		return false, err
	}
	if !r.verifyBlocks(blocks, readResult{data: data}, verified.blocks) {
		return false, extent.ErrCorrupt
	}
	verified.buffer = buffer
	latency := time.Since(startedAt)
	meanLatency.AddSample(min(latency, hedgeDelay), 16)
	if class == rpc.ClassData {
		r.config.Throttle.Observe(flow.SignalFetch, latency)
	}
	// Repair may have replaced a fragment that this read has skipped.
	if slices.ContainsFunc(encoding.Fragments, func(fragment *extent.Fragment) bool { return !r.client.IsReachable(fragment.Disk) }) {
		r.locations.markStale(id)
	}
	return true, nil
}

// findEncoding returns nil unless the extent is known to be encoded. If that is probable, it reads the row, which
// saves asking two former replicas first.
func (r *Reader) findEncoding(ctx context.Context, id extent.ID, isNew bool) *extent.Encoding {
	encoding, found := r.locations.encodings.GetIfPresent(id)
	if found || isNew || id.Epoch() >= r.locations.firstReplicatedEpoch.Load() {
		return encoding
	}
	if disks, _ := r.locations.findDisks(id); len(disks) > 0 {
		return nil
	}
	row, err := r.readRowHint(ctx, id)
	if err != nil {
		r.locations.firstReplicatedEpoch.Store(0) // Replicas can be read without the table.
		return nil
	}
	if r.locations.recordEncoding(row); row.IsEncoded() {
		return row.Encoding
	}
	r.locations.setDisks(id, row.GetLayout().ListReplicas(row.Disks))
	return nil
}

// readRowHint may return an outdated row. That costs a failed read and a lookup, and never gives wrong bytes: an offset
// of an extent has only one content (I10), and every block is verified (I11).
func (r *Reader) readRowHint(ctx context.Context, id extent.ID) (*extent.Row, error) {
	if r.config.FindRowHint != nil {
		hintContext, cancel := context.WithTimeout(ctx, max(minRowHintTimeout, getHedgeDelay(r.smallLatency.Get(), false)))
		defer cancel()
		if row := r.config.FindRowHint(hintContext, id); row != nil {
			return row, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, maxHedgeDelay)
	defer cancel()
	return r.config.Table.GetExtent(ctx, id)
}

// serveEncodingHint caches encoding, which like a result of readRowHint may be outdated.
func (r *Reader) serveEncodingHint(_ rpc.Peer, encoding *extent.Encoding, reply func(*rpc.Empty, error)) {
	err := encoding.Set.CheckFormat()
	if err == nil {
		r.locations.encodings.Set(extent.ID(encoding.Set.ExtentId), encoding.CloneVT())
	}
	reply(&rpc.Empty{}, err)
}

func (r *Reader) recordFragmentResult(id extent.ID, disk topology.DiskID, isLate bool, err error) {
	switch {
	case isLate:
		r.hedges.Inc()
		r.health.RecordLag(disk, health.LagSevere, slowReadPenalty)
	case err == nil:
		r.health.RecordLag(disk, health.LagNone, slowReadPenalty)
	case extent.HasStatus(err, extent.Status_STATUS_MISSING):
		r.locations.markStale(id)
	case extent.HasStatus(err, extent.Status_STATUS_CORRUPT):
		r.corruptReads.Inc() // The fragment's own node reports it.
	case !extent.IsQueueFull(err) && !extent.HasStatus(err, extent.Status_STATUS_BUSY):
		r.health.RecordError(disk, err)
	}
}

// recordEncoding makes later reads of the extent use its fragments exactly if row IsEncoded.
func (l *locationCache) recordEncoding(row *extent.Row) {
	epoch, previous := extent.ID(row.Id).Epoch(), l.firstReplicatedEpoch.Load()
	if row.IsEncoded() {
		l.firstReplicatedEpoch.Store(max(previous, epoch+1))
		l.encodings.Set(extent.ID(row.Id), &extent.Encoding{Set: row.Encoding.Set, Fragments: row.Encoding.Fragments})
	} else {
		l.firstReplicatedEpoch.Store(min(previous, epoch))
		l.encodings.Invalidate(extent.ID(row.Id))
	}
}
