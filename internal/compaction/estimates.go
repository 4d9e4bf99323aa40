package compaction

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// journal/decisions/garbage-estimation.md has the reasons for these values.
const (
	// maxEstimatesPerSecond bounds the idle cost of a node. Each estimate looks up at most 48 keys.
	maxEstimatesPerSecond = 50
	// maxBatchedEstimates is the number of samples that share the calls to the shards.
	maxBatchedEstimates = 256
	// maxParallelSampleReads is the number of reads of samples that can share a round of the extent table's shard.
	maxParallelSampleReads = 64
	// An unchanged estimate is reused for one Config.Interval per extentsPerReuseInterval extents, and at most maxReuseIntervals.
	extentsPerReuseInterval = 64
	maxReuseIntervals       = 30
)

// examinationBatch examines the rows of one shard in one pass. Its methods return an error only to end the pass.
type examinationBatch struct {
	service *Service
	shard   topology.ShardID
	// consume receives the result for each row, which is nil if that does not qualify.
	consume      func(*candidate) error
	maxReuseTime time.Duration
	// rows await their estimates.
	rows []*extent.Row
}

func (s *Service) newExaminationBatch(shard topology.ShardID, consume func(*candidate) error) *examinationBatch {
	batch := &examinationBatch{service: s, shard: shard, consume: consume}
	if s.getThreshold() == minDeadShare { // Nearly full disks need the space of every deletion at once.
		batch.maxReuseTime = time.Duration(min(s.garbage.countEntries()/extentsPerReuseInterval, maxReuseIntervals)) * s.config.Interval
	}
	return batch
}

// addRow examines row at once if it needs no new estimate.
func (b *examinationBatch) addRow(row *extent.Row) error {
	s := b.service
	if _, isReclaiming := s.reclaiming.Load(row.Id); isReclaiming || s.awaitsEpochEnd(row) {
		return nil
	}
	if s.mayGrow(row) {
		return b.consume(s.examineGrowableExtent(b.shard, row))
	}
	if s.postponesEstimate(row) {
		return nil
	}
	if estimate, isReusable := s.garbage.findReusableEstimate(extent.ID(row.Id), b.maxReuseTime); isReusable {
		return b.consume(s.examineExtent(b.shard, row, estimate))
	}
	if err := s.estimateLimiter.Wait(s.ctx); err != nil {
		return err
	}
	if b.rows = append(b.rows, row); len(b.rows) < maxBatchedEstimates {
		return nil
	}
	return b.flushRows()
}

// flushRows estimates and examines the rows that addRow has collected.
func (b *examinationBatch) flushRows() error {
	s, rows := b.service, b.rows
	b.rows = nil
	estimates := s.estimateDeadShares(rows)
	for _, row := range rows {
		id := extent.ID(row.Id)
		estimate, found := estimates[id]
		if !found {
			s.garbage.keepEntry(id)
			continue
		}
		s.garbage.recordSampling(id, estimate)
		if err := b.consume(s.examineExtent(b.shard, row, estimate)); err != nil {
			return err
		}
	}
	return nil
}

// estimateDeadShares omits the rows whose estimates fail. It returns 1 for an extent without a sample. That one is empty, or
// its writer died; evacuating it costs little more than reading it to take a sample would.
func (s *Service) estimateDeadShares(rows []*extent.Row) map[extent.ID]float64 {
	ctx, cancel := context.WithTimeout(s.ctx, stepTimeout)
	defer cancel()
	s.metrics.estimates.Add(float64(len(rows)))
	var mutex sync.Mutex // Guards the two maps.
	deadShares, samples := make(map[extent.ID]float64), make(map[extent.ID]*extent.Sample)
	var reads errgroup.Group
	reads.SetLimit(maxParallelSampleReads)
	for _, row := range rows {
		reads.Go(func() error {
			id := extent.ID(row.Id)
			sample, err := s.config.Metadata.GetExtentSample(ctx, id)
			if err == nil && len(sample.Frames) == 0 {
				// The sample is also absent if the extent was deleted after the pass read its row.
				_, err = s.config.Metadata.GetExtent(ctx, id)
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case errors.Is(err, extent.ErrNotFound):
				deadShares[id] = 0
			case err != nil:
				return err
			case len(sample.Frames) == 0:
				deadShares[id] = 1
			default:
				samples[id] = sample
			}
			return nil
		})
	}
	readError := reads.Wait()
	sampledShares, lookupError := s.config.Metadata.EstimateDeadShares(ctx, samples)
	maps.Copy(deadShares, sampledShares)
	s.logFailure("cannot estimate the garbage of some extents", errors.Join(readError, lookupError), "extent_count", len(rows)-len(deadShares))
	return deadShares
}

// recordSampling records an estimate that a lookup of the sample has just given.
func (g *garbageTable) recordSampling(id extent.ID, estimate float64) {
	var previous garbageEntry
	g.updateEntry(id, func(entry *garbageEntry) { previous = *entry })
	g.recordEstimate(id, estimate)
	g.updateEntry(id, func(entry *garbageEntry) {
		entry.sampledAt = time.Now()
		if previous.sampledAt.IsZero() || previous.estimate != estimate {
			entry.changedAt = entry.sampledAt
		}
	})
}

// findReusableEstimate reuses an estimate for as long as its lookups have left it unchanged, and at most for maxReuseTime.
func (g *garbageTable) findReusableEstimate(id extent.ID, maxReuseTime time.Duration) (estimate float64, isReusable bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	entry := g.entries[id]
	return entry.estimate, time.Since(entry.sampledAt) < min(entry.sampledAt.Sub(entry.changedAt), maxReuseTime)
}

func (g *garbageTable) countEntries() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.entries)
}
