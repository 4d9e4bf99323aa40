package health

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// A disk is slow for reads if its mean latency exceeds slowReadFactor times the median over all disks,
	// plus slowReadMargin. The mean over all disks would rise with the slow one.
	slowReadFactor = 2
	slowReadMargin = time.Millisecond
	// maxSampleFactor bounds one sample as a multiple of that limit, so that one outlier marks no disk.
	maxSampleFactor = 4
	// A slow disk gets a duplicate of one in readsPerProbe of the reads that it would have served, and at most one in readProbeInterval.
	readsPerProbe     = 5
	readProbeInterval = 100 * time.Millisecond
	tailStepDivisor   = 128
	// estimateLifetime is how long the mean of a disk counts without a new sample.
	estimateLifetime = 10 * time.Second
)

// ReadLatencies estimates each disk's latency for small reads. It finds the slowness that is too mild or too
// intermittent for hedges to reveal. It is safe for concurrent use; racing updates may lose a sample.
type ReadLatencies struct {
	origin time.Time
	median flow.MovingMedian
	// tail is the 90th percentile in nanoseconds.
	tail atomic.Int64
	// disks maps a topology.DiskID to its *diskLatency.
	disks sync.Map
}

type diskLatency struct {
	mean flow.MovingMean
	// The times are nanoseconds from ReadLatencies.origin.
	sampledAt, probedAt atomic.Int64
	// bypassCount counts the calls of StartProbe since the last probe.
	bypassCount atomic.Int64
}

// NewReadLatencies returns an estimator without samples.
func NewReadLatencies() *ReadLatencies { return &ReadLatencies{origin: time.Now()} }

func (l *ReadLatencies) findDisk(disk topology.DiskID) *diskLatency {
	found, _ := l.disks.Load(disk)
	latency, _ := found.(*diskLatency)
	return latency
}

func (l *ReadLatencies) getLimit() time.Duration {
	return slowReadFactor*l.median.Get() + slowReadMargin
}

// RecordRead takes a read of disk that was sent at sentAt and has just been answered.
func (l *ReadLatencies) RecordRead(disk topology.DiskID, sentAt time.Time) {
	sample := time.Since(sentAt)
	l.median.AddSample(sample)
	l.updateTail(sample)
	latency := l.findDisk(disk)
	if latency == nil {
		latency = new(diskLatency)
		l.disks.Store(disk, latency)
	}
	latency.mean.AddSample(min(sample, maxSampleFactor*l.getLimit()), 8)
	latency.sampledAt.Store(int64(sentAt.Sub(l.origin) + sample))
}

// updateTail rises by nine times the step by which it falls, so it settles where a tenth of the samples exceed it.
func (l *ReadLatencies) updateTail(sample time.Duration) {
	tail := max(l.GetTailLatency(), l.median.Get())
	step := tail / tailStepDivisor
	if sample > tail {
		tail += 9 * step
	} else {
		tail -= step
	}
	l.tail.Store(int64(tail))
}

// GetTailLatency estimates the 90th percentile over all disks. It is 0 without samples.
func (l *ReadLatencies) GetTailLatency() time.Duration { return time.Duration(l.tail.Load()) }

// GetSlowness returns 0 for a disk within the limit, and up to 3 for one that exceeds it.
func (l *ReadLatencies) GetSlowness(disk topology.DiskID, now time.Time) int {
	latency, limit := l.findDisk(disk), l.getLimit()
	if latency == nil || latency.mean.Get() < limit || now.Sub(l.origin)-time.Duration(latency.sampledAt.Load()) > estimateLifetime {
		return 0
	}
	return min(bits.Len64(uint64(latency.mean.Get()/limit)), 3)
}

// StartProbe takes a read that bypasses disk. It reports whether a probe is due, and if so counts it as sent.
func (l *ReadLatencies) StartProbe(disk topology.DiskID, now time.Time) bool {
	latency, elapsed := l.findDisk(disk), int64(now.Sub(l.origin))
	if latency == nil {
		return false
	}
	previous := latency.probedAt.Load()
	if latency.bypassCount.Add(1) < readsPerProbe || elapsed-previous < int64(readProbeInterval) {
		return false
	}
	latency.bypassCount.Store(0)
	return latency.probedAt.CompareAndSwap(previous, elapsed)
}
