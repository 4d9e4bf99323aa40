package compaction

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/encoder"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/rpc"
)

// journal/decisions/erasure-coding.md has the reasons for these values.
const (
	defaultMinEncodedLength = 16 << 20
	// maxMergedCount is the number of small extents that are merged even if they stay below Config.MinEncodedLength.
	maxMergedCount = 64
	// minDeadShareWhenCold replaces minDeadShare for an extent that is encoded, or is due for that.
	minDeadShareWhenCold = 0.2
	// minSampledShareWhenCold replaces it for the estimate of a long extent, which is then two standard errors higher.
	minSampledShareWhenCold = 0.35
	// While the disks have less than lowSpaceShare free, extents are encoded after at most lowSpaceEncodeAfter.
	lowSpaceShare       = 0.2
	lowSpaceEncodeAfter = 5 * time.Minute

	// maxEncodedEstimates is the number of encoded extents that a pass estimates on average, which takes a minute.
	maxEncodedEstimates = 60 * maxEstimatesPerSecond

	maxQueuedColdExtents  = 16 << 10
	minRequestedEncodings = 6
	maxRunningEncodings   = 2
	encodingTimeout       = time.Hour
)

var encodeMethod = rpc.NewMethod[EncodeRequest, rpc.Empty](0x0603, rpc.ClassBackground)

// coldExtents has the extents that are due for encoding. They do not hold up the pass, because after an upgrade all are due.
type coldExtents struct {
	// limits is nil while no extent can be encoded.
	limits atomic.Pointer[coldLimits]
	queue  chan candidate
	// isQueued has the IDs in queue.
	isQueued sync.Map
	// small belongs to the pass. It has the extents that wait to be merged.
	small []candidate
	// turns belongs to it too.
	turns estimateTurns
	// recentBytes is the sum of countRecentBytes in this pass.
	recentBytes uint64
	// isBusy means that recentBytes has exceeded maxRecentBytes in this pass or the previous one.
	isBusy atomic.Bool
}

// coldLimits are the latest values of Row.ClosedTime for an extent to be encoded, and to be merged with however few others.
type coldLimits struct {
	coldTime, overdueTime int64
	// epochCount is the least age of a cold extent in epochs, so that a clock that is ahead does not encode recent data (I14).
	epochCount uint32
}

// beginColdPass decides whether this pass encodes. A merge would lower the redundancy if no encoding could follow it.
func (s *Service) beginColdPass(isUnchecked bool) {
	snapshot, age := s.config.View.Snapshot(), s.config.EncodeAfter
	s.cold.turns.beginPass()
	s.cold.isBusy.Store(s.cold.recentBytes > maxRecentBytes)
	s.cold.recentBytes = 0
	if s.cold.small = nil; age == 0 || isUnchecked || !s.mayEncodeRewrites() {
		s.cold.limits.Store(nil)
		return
	}
	var availableBytes, totalBytes uint64
	for _, node := range snapshot.Nodes {
		for _, entry := range node.Disks {
			availableBytes, totalBytes = availableBytes+entry.AvailableBytes, totalBytes+entry.TotalBytes
		}
	}
	if float64(availableBytes) < lowSpaceShare*float64(totalBytes) {
		age = min(age, lowSpaceEncodeAfter)
	}
	coldTime := s.config.Clock.Wall().Add(-age)
	limits := &coldLimits{coldTime: coldTime.Unix(), overdueTime: coldTime.Add(-age).Unix()}
	if interval := s.config.Retention.EpochInterval; interval > 0 && age > 0 {
		limits.epochCount = uint32(age.Round(interval) / interval)
	}
	s.cold.limits.Store(limits)
}

// isCold reports whether row is due for encoding.
func (s *Service) isCold(row *extent.Row) bool {
	limits, snapshot := s.cold.limits.Load(), s.config.View.Snapshot()
	return limits != nil && encoder.IsEncodable(snapshot, row) &&
		(row.IsMerged || row.ClosedTime <= limits.coldTime && extent.ID(row.Id).Epoch()+limits.epochCount <= snapshot.Epoch)
}

// mayExpand reports whether replicas that replace fragments now would be encoded again. A pass can outlast the start of an outage.
func (s *Service) mayExpand() bool {
	return s.cold.limits.Load() != nil && s.mayEncodeRewrites()
}

func (s *Service) mayEncodeRewrites() bool {
	return s.encoder.HasPlacement(&extent.Row{IsExpanded: true})
}

// estimateTurns divides the encoded extents among consecutive passes. A pass that estimated all of a leader's 500,000
// would take three hours, in which recent extents would be neither compacted nor encoded.
type estimateTurns struct {
	passCount, turnCount uint64
	// extentCount counts the calls of isDue in this pass.
	extentCount uint64
}

func (t *estimateTurns) beginPass() {
	// A power of two seldom changes, so that no extent keeps missing its turn.
	t.passCount, t.turnCount, t.extentCount = t.passCount+1, 1<<bits.Len64(t.extentCount/maxEncodedEstimates), 0
}

func (t *estimateTurns) isDue(id uint64) bool {
	t.extentCount++
	// The count of a new leader's previous pass is too low, so a pass also gives up estimates as its own count rises.
	return (id+t.passCount)%max(t.turnCount, 1<<bits.Len64(t.extentCount/(2*maxEncodedEstimates))) == 0
}

// postponesEstimate reports whether row is encoded, is not known to qualify for compaction, and has its turn in another pass.
// The row keeps its entry in the garbage table.
func (s *Service) postponesEstimate(row *extent.Row) bool {
	if !row.IsEncoded() || s.cold.turns.isDue(row.Id) || s.lacksIntactReplica(row) || s.config.NeedsRewrite(row) {
		return false
	}
	id, previous := extent.ID(row.Id), garbageEntry{}
	s.garbage.updateEntry(id, func(entry *garbageEntry) { previous = *entry })
	return s.garbage.recordEstimate(id, previous.estimate) < minDeadShareWhenCold && !previous.hasLostMove
}

// hasColdGarbage reports whether row is encoded or due for that, and minDeadShareWhenCold of it is dead. A sample shows that
// much for a quarter of the extents that are 15% dead, so a long one needs a higher estimate or a measurement.
func (s *Service) hasColdGarbage(row *extent.Row, estimate float64) bool {
	if !row.IsEncoded() && !s.isCold(row) {
		return false
	}
	minEstimate, measuredShare := minDeadShareWhenCold, 0.0
	if row.Length >= defaultMinEncodedLength {
		minEstimate = minSampledShareWhenCold
	}
	s.garbage.updateEntry(extent.ID(row.Id), func(entry *garbageEntry) { measuredShare = entry.measuredShare })
	return estimate >= minEstimate || measuredShare >= minDeadShareWhenCold
}

// examineColdExtent queues an extent that does not qualify for compaction, if it isCold. The result of a merge is
// encoded whatever its length, so that the merges end.
func (s *Service) examineColdExtent(next candidate) {
	if !s.isCold(next.row) {
		return
	}
	minLength := s.getMinEncodedLength()
	if next.row.IsMerged || next.liveBytes >= minLength {
		s.enqueueColdExtent(next)
		return
	}
	next.isMerge, next.isLocal = true, true
	s.cold.small = append(s.cold.small, next)
	var liveBytes int64
	for _, small := range s.cold.small {
		liveBytes += small.liveBytes
	}
	if liveBytes >= minLength || len(s.cold.small) >= maxMergedCount {
		s.enqueueSmallExtents()
	}
}

// finishColdPass merges the remaining small extents once one of them has waited for as long again.
func (s *Service) finishColdPass() {
	if limits := s.cold.limits.Load(); slices.ContainsFunc(s.cold.small, func(small candidate) bool { return small.row.ClosedTime <= limits.overdueTime }) {
		s.enqueueSmallExtents()
	}
}

func (s *Service) enqueueSmallExtents() {
	for _, small := range s.cold.small {
		s.enqueueColdExtent(small)
	}
	s.cold.small = nil
}

// enqueueColdExtent leaves to a later pass what does not fit.
func (s *Service) enqueueColdExtent(next candidate) {
	if _, isQueued := s.cold.isQueued.LoadOrStore(next.row.Id, nil); isQueued {
		return
	}
	select {
	case s.cold.queue <- next:
	default:
		s.cold.isQueued.Delete(next.row.Id)
	}
}

func (s *Service) processColdExtents() {
	for {
		select {
		case next := <-s.cold.queue:
			releaseSlot, err := s.encodingRequests.acquireSlot(s.ctx, s.countWorkersPerShard())
			if err != nil {
				return
			}
			s.workers.Go(func() {
				defer releaseSlot()
				s.logFailure("cannot encode an extent", s.processColdExtent(next), "extent", extent.ID(next.row.Id))
				s.cold.isQueued.Delete(next.row.Id)
			})
		case <-s.ctx.Done():
			return
		}
	}
}

// processColdExtent encodes next, or starts its merge.
func (s *Service) processColdExtent(next candidate) error {
	id := extent.ID(next.row.Id)
	if _, isReclaiming := s.reclaiming.Load(next.row.Id); isReclaiming || !s.collectLedShards()[next.shard] {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, stepTimeout)
	defer cancel()
	row, err := s.config.Metadata.GetExtent(ctx, id)
	if errors.Is(err, extent.ErrNotFound) || err == nil && (!s.isCold(row) || s.mayGrow(row)) {
		return nil
	} else if err != nil {
		return err
	}
	sample, err := s.config.Metadata.GetExtentSample(ctx, id)
	if err != nil {
		return err
	}
	if next.row = row; next.isMerge || s.hasExcessPadding(row, sample) {
		if next.isMerge = true; s.fitsShare(next, false) {
			return s.startReclamation(next)
		}
	}
	if !s.encoder.HasPlacement(row) {
		return nil
	}
	if _, isClaimed := s.reclaiming.LoadOrStore(row.Id, next.shard); isClaimed {
		return nil
	}
	if err = s.requestEncoding(row); err == nil {
		s.metrics.encodedBytes.Add(float64(row.Length))
		s.reclaiming.Delete(row.Id)
		return nil
	}
	s.metrics.failedEncodings.Inc()
	time.AfterFunc(retryIntervals*s.config.Interval, func() { s.reclaiming.Delete(row.Id) })
	return err
}

func (s *Service) requestEncoding(row *extent.Row) error {
	ctx, cancel := context.WithTimeout(s.ctx, encodingTimeout)
	defer cancel()
	address := s.beginRequest(row)
	defer s.workerLoads.endRequest(address)
	if _, err := encodeMethod.Call(ctx, s.config.Transport, address, &EncodeRequest{ExtentId: row.Id}); err != nil {
		return fmt.Errorf("encoding on %s: %w", address, err)
	}
	return nil
}

func (s *Service) serveEncode(ctx context.Context, _ rpc.Peer, request *EncodeRequest) (*rpc.Empty, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if err := s.encoderSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.encoderSlots.Release(1)
	s.config.Throttle.BeginEncoding()
	defer s.config.Throttle.EndEncoding()
	switch err := s.encoder.Encode(ctx, extent.ID(request.ExtentId)); {
	case err == nil:
		s.metrics.encodedExtents.Inc()
	case !errors.Is(err, encoder.ErrNotEncodable) && !errors.Is(err, extent.ErrNotFound):
		return nil, err
	}
	return &rpc.Empty{}, nil
}

// markMerged sets Row.IsMerged, and Row.IsExpanded if isExpanded, in the extents to which frames have moved, unless isMarked has them.
// An extent that it misses is at worst merged again.
func (s *Service) markMerged(ctx context.Context, frames []*extent.Frame, isExpanded bool, isMarked map[uint64]bool) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for _, frame := range frames {
		if id := frame.Relocation.GetExtentId(); id != 0 && !isMarked[id] {
			isMarked[id] = true
			_ = s.config.Metadata.UpdateExtent(ctx, extent.ID(id), func(row *extent.Row) (*extent.Row, error) {
				if row.IsMerged && (row.IsExpanded || !isExpanded) {
					return nil, rows.ErrUnchanged
				}
				row.IsMerged, row.IsExpanded = true, row.IsExpanded || isExpanded
				return row, nil
			})
		}
	}
}
